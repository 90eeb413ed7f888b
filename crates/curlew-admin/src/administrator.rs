//! An administrator key that signs at most one cluster file per epoch change.
//!
//! Two sets of more than half the keys share one, so at most one file of an epoch becomes valid.
//! A key that has signed a run's plan signs nothing for an earlier run. So the latest run whose plan
//! has reached the threshold can complete, and concurrent runs cannot divide the keys.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use curlew_storage::files;
use curlew_types::{AdministratorKey, ClusterFile, Hash};

use super::{Error, build_input_error};

/// Orders the runs of `change-epoch`: about the Unix time of a run's start, in microseconds.
pub type RunNumber = u64;

/// The context of the error of a key that this later run has reserved.
#[derive(Debug, thiserror::Error)]
#[error("run {0} has reserved the key")]
pub struct Reservation(pub RunNumber);

pub struct Administrator {
    pub(crate) key: AdministratorKey,
    /// `KEY_FILE.signed`, with an unsigned copy of each file that the key has signed.
    record_directory: PathBuf,
}

impl Administrator {
    pub fn load(key_file: &Path) -> anyhow::Result<Self> {
        Ok(Self {
            key: files::parse_file("--key", key_file, AdministratorKey::from_toml)?,
            record_directory: key_file
                .canonicalize()
                .map_err(|error| files::add_path(error, "resolve", key_file))?
                .with_added_extension("signed"),
        })
    }

    /// Adds this key's signature to `file`, unless it has signed another file of that epoch or the
    /// plan of a later run. A file that an administrator signs by hand has no `run_number`.
    pub(crate) fn sign_file(
        &self,
        file: &mut ClusterFile,
        run_number: Option<RunNumber>,
    ) -> anyhow::Result<()> {
        if file.previous_hash.is_some() {
            // Also for a plan, so that a read-only key directory fails before any node is sealed.
            let _lock = self.lock_records()?;
            run_number.map_or(Ok(()), |number| self.check_reservation(file, number))?;
            if !file.is_plan() {
                self.record_file(file)?;
            }
        }
        file.add_signature(&self.key);
        Ok(())
    }

    /// Reserves this key for `run_number`, unless it has signed a file other than `resumed_hash`.
    pub(crate) fn reserve_key(
        &self,
        plan: &ClusterFile,
        resumed_hash: Option<Hash>,
        run_number: Option<RunNumber>,
    ) -> anyhow::Result<()> {
        let _lock = self.lock_records()?;
        self.check_record(plan, resumed_hash)?;
        if let Some(run_number) = run_number {
            self.check_reservation(plan, run_number)?;
            files::write_atomically(&self.get_reservation_path(plan), run_number.to_string())?;
        }
        Ok(())
    }

    fn get_reservation_path(&self, file: &ClusterFile) -> PathBuf {
        self.get_record_path(file).with_extension("run")
    }

    /// Returns the latest run that has reserved this key for `file`'s epoch, or 0.
    pub(crate) fn read_reservation(&self, file: &ClusterFile) -> anyhow::Result<RunNumber> {
        let path = self.get_reservation_path(file);
        if !path.try_exists()? {
            return Ok(0);
        }
        Ok(files::parse_file(
            "reservation",
            &path,
            str::parse::<RunNumber>,
        )?)
    }

    fn check_reservation(&self, file: &ClusterFile, run_number: RunNumber) -> anyhow::Result<()> {
        let reserved = self.read_reservation(file)?;
        if run_number < reserved {
            let message = format!("run_number is {run_number}, expected at least {reserved}");
            return Err(Error::Unavailable(message)).context(Reservation(reserved));
        }
        Ok(())
    }

    fn lock_records(&self) -> anyhow::Result<File> {
        let lock = self.open_lock_file("lock")?;
        (lock.lock()).map_err(|error| files::add_path(error, "lock", &self.record_directory))?;
        Ok(lock)
    }

    fn open_lock_file(&self, name: &str) -> anyhow::Result<File> {
        files::create_directory(&self.record_directory)?;
        let path = self.record_directory.join(name);
        Ok(File::create(&path).map_err(|error| files::add_path(error, "lock", &path))?)
    }

    /// Keeps this key out of other epoch changes until the result is dropped. Two coordinators that
    /// need each other's keys would otherwise bind them to different files.
    pub(crate) fn lock_for_change(&self) -> anyhow::Result<File> {
        let lock = self.open_lock_file("change-lock")?;
        lock.try_lock().with_context(|| {
            format!(
                "another epoch change is using {}",
                self.record_directory.display()
            )
        })?;
        Ok(lock)
    }

    fn get_record_path(&self, file: &ClusterFile) -> PathBuf {
        (self.record_directory).join(format!("{}-{}.toml", file.cluster_id, file.epoch))
    }

    /// Checks that this key has signed no cluster file of `file`'s epoch but the one with `allowed_hash`.
    fn check_record(&self, file: &ClusterFile, allowed_hash: Option<Hash>) -> anyhow::Result<()> {
        let path = self.get_record_path(file);
        if path.try_exists()? {
            let recorded = files::parse_file("signing record", &path, ClusterFile::from_toml)?;
            let recorded_hash = recorded.compute_hash();
            if allowed_hash != Some(recorded_hash) {
                return Err(build_input_error(format!(
                    "this key has already signed cluster file {recorded_hash} for epoch {}, and \
                     refuses another: run change-epoch on a copy of {}",
                    file.epoch,
                    path.display()
                )));
            }
        }
        Ok(())
    }

    fn record_file(&self, file: &ClusterFile) -> anyhow::Result<()> {
        self.check_record(file, Some(file.compute_hash()))?;
        let path = self.get_record_path(file);
        // An existing record is written again, since its writer may have ended before the fsync.
        let unsigned = ClusterFile {
            signatures: Vec::new(),
            ..file.clone()
        };
        Ok(files::write_atomically(&path, unsigned.to_toml())?)
    }
}
