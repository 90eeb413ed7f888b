//! An administrator key that signs at most one cluster file per epoch change.
//!
//! Two sets of more than half the keys share one, so at most one file of an epoch becomes valid.

use std::fs::File;
use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_types::{AdministratorKey, ClusterFile};

use super::build_input_error;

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

    /// Adds this key's signature to `file`, unless it has signed another file of that epoch.
    pub(crate) fn sign_file(&self, file: &mut ClusterFile) -> anyhow::Result<()> {
        if file.previous_hash.is_some() {
            // Also for a plan, so that a read-only key directory fails before any node is sealed.
            files::create_directory(&self.record_directory)?;
            let lock_path = self.record_directory.join("lock");
            let _lock = File::create(&lock_path)
                .and_then(|lock| lock.lock().map(|()| lock))
                .map_err(|error| files::add_path(error, "lock", &lock_path))?;
            if !file.is_plan() {
                self.record_file(file)?;
            }
        }
        file.add_signature(&self.key);
        Ok(())
    }

    fn record_file(&self, file: &ClusterFile) -> anyhow::Result<()> {
        let name = format!("{}-{}.toml", file.cluster_id, file.epoch);
        let path = self.record_directory.join(name);
        if path.try_exists()? {
            let recorded = files::parse_file("signing record", &path, ClusterFile::from_toml)?;
            let (actual, expected) = (file.compute_hash(), recorded.compute_hash());
            if actual != expected {
                return Err(build_input_error(format!(
                    "this key has already signed cluster file {expected} for epoch {}, and \
                     refuses {actual}: run change-epoch on a copy of {}",
                    file.epoch,
                    path.display()
                )));
            }
        }
        // An existing record is written again, since its writer may have ended before the fsync.
        let unsigned = ClusterFile {
            signatures: Vec::new(),
            ..file.clone()
        };
        Ok(files::write_atomically(&path, unsigned.to_toml())?)
    }
}
