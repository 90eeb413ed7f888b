//! The administrator keys that sign an epoch change, on this host and on others.

use std::fs::File;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use curlew_types::{AdministratorKey, AdministratorSignature, Cluster, ClusterFile, Hash};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::time::timeout;

use super::EpochChangeOptions;
use crate::administrator::{Administrator, Reservation, RunNumber};
use crate::sign::{decode_reservation, encode_signer_input};
use crate::{Error, build_input_error};

/// Time that the remaining commands get once the others have met the thresholds.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The exit code `unavailable`, with which `admin sign` reports that a later run has reserved its key.
const RESERVED_EXIT_CODE: i32 = 4;

pub struct Signers {
    administrators: Vec<Administrator>,
    /// Each is a program and its arguments.
    commands: Vec<Vec<String>>,
    /// Of the last reservation.
    run_number: AtomicU64,
    timeout: Duration,
    report_progress: fn(String),
    _key_locks: Vec<File>,
}

impl Signers {
    /// Locks the local keys against other runs.
    pub fn load(options: &EpochChangeOptions) -> anyhow::Result<Self> {
        let mut administrators = Vec::<Administrator>::new();
        for path in &options.key_files {
            let administrator = Administrator::load(path)?;
            let public_key = administrator.key.get_public_key();
            administrators.retain(|other| other.key.get_public_key() != public_key);
            administrators.push(administrator);
        }
        let commands = options.signer_commands.iter().map(|command| {
            (shlex::split(command).filter(|words| !words.is_empty())).ok_or_else(|| {
                build_input_error(format!("--signer is {command:?}, expected a command"))
            })
        });
        Ok(Self {
            run_number: AtomicU64::default(),
            _key_locks: administrators
                .iter()
                .map(Administrator::lock_for_change)
                .collect::<Result<_, _>>()?,
            administrators,
            timeout: options.timeout,
            report_progress: options.report_progress,
            commands: commands.collect::<Result<_, _>>()?,
        })
    }

    /// Returns a local key of an administrator of `cluster`.
    pub fn find_key(&self, cluster: &Cluster) -> anyhow::Result<&AdministratorKey> {
        let listed_keys = &cluster.get_file().administrator_keys;
        (self
            .administrators
            .iter()
            .map(|administrator| &administrator.key)
            .find(|key| listed_keys.contains(&key.get_public_key())))
        .ok_or_else(|| {
            build_input_error(format!(
                "no --key is among the administrator_keys of epoch {}",
                cluster.get_epoch()
            ))
        })
    }

    /// Like [`Self::sign_file`], and reserves the keys for this run. A key refuses if it has signed a
    /// cluster file of the plan's epoch, unless that is the file with `resumed_hash`.
    pub async fn sign_plan(
        &self,
        plan: &ClusterFile,
        resumed_hash: Option<Hash>,
        previous: &Cluster,
    ) -> anyhow::Result<ClusterFile> {
        let result = self.reserve_keys(plan, resumed_hash, previous, 0).await;
        // The other run may have ended, on a host whose clock is ahead.
        match (result.as_ref().err()).and_then(anyhow::Error::downcast_ref) {
            Some(&Reservation(other)) => {
                self.reserve_keys(plan, resumed_hash, previous, other).await
            }
            None => result,
        }
    }

    async fn reserve_keys(
        &self,
        plan: &ClusterFile,
        resumed_hash: Option<Hash>,
        previous: &Cluster,
        other_run_number: RunNumber,
    ) -> anyhow::Result<ClusterFile> {
        // A rerun outranks this host's earlier runs, even if its clock has stepped back.
        let mut reserved = other_run_number;
        for administrator in &self.administrators {
            reserved = reserved.max(administrator.read_reservation(plan)?);
        }
        let mut run_number = UNIX_EPOCH.elapsed()?.as_micros() as RunNumber;
        if run_number <= reserved {
            // A key accepts an equal number, so two runs above one reservation must differ.
            run_number = reserved.saturating_add(rand::random_range(1..1 << 32));
        }
        self.run_number.store(run_number, Ordering::Relaxed);
        for administrator in &self.administrators {
            administrator.reserve_key(plan, resumed_hash, Some(run_number))?;
        }
        let attachment = resumed_hash.as_ref().map_or(&[][..], |hash| &hash.0);
        self.sign_file(plan, attachment, previous).await
    }

    /// Returns `file` with only these signers' signatures, if they meet both epochs' thresholds.
    /// The commands check its `starting_root` against `proof`. [`Self::sign_plan`] must come first.
    pub async fn sign_file(
        &self,
        file: &ClusterFile,
        proof: &[u8],
        previous: &Cluster,
    ) -> anyhow::Result<ClusterFile> {
        let mut file = ClusterFile {
            signatures: Vec::new(),
            ..file.clone()
        };
        let run_number = self.run_number.load(Ordering::Relaxed);
        let input = &encode_signer_input(&file, proof, run_number);
        let is_sealed = !file.is_plan() || !proof.is_empty();
        // Writes are stopped while the cluster file is signed, so the commands run concurrently.
        let mut runs: FuturesUnordered<_> = (self.commands.iter())
            .map(|command| async move { (command, run_signer(command, input).await) })
            .collect();
        let (mut unfinished, mut errors) = (Vec::from_iter(&self.commands), Vec::new());
        let describe_command =
            |command: &[String]| format!("--signer {:?} failed", command.join(" "));
        while !runs.is_empty() {
            let limit = match self.check_thresholds(&file, previous) {
                Ok(()) if is_sealed => GRACE_PERIOD,
                _ => self.timeout,
            };
            let Ok(Some((command, result))) = timeout(limit, runs.next()).await else {
                errors.extend(unfinished.iter().map(|command| {
                    anyhow::anyhow!("no signature within {limit:?}")
                        .context(describe_command(command))
                }));
                break;
            };
            unfinished.retain(|other| *other != command);
            match result {
                Ok(signatures) => file.signatures.extend(signatures),
                Err(error) => errors.push(error.context(describe_command(command))),
            }
        }
        drop(runs);
        errors.sort_by_key(|error| error.downcast_ref().map(|&Reservation(number)| number));
        let result =
            (self.check_thresholds(&file, previous)).map_err(|error| errors.pop().unwrap_or(error));
        for error in errors {
            (self.report_progress)(format!("warning: {error:#}"));
        }
        result?;
        // Last, so that a file that the other signers refuse does not bind the local keys.
        for administrator in &self.administrators {
            administrator.sign_file(&mut file, Some(run_number))?;
        }
        Ok(file)
    }

    /// Counts the signatures of `file` and the local keys.
    fn check_thresholds(&self, file: &ClusterFile, previous: &Cluster) -> anyhow::Result<()> {
        let local_keys =
            (self.administrators.iter()).map(|administrator| administrator.key.get_public_key());
        let signing_keys: Vec<_> = (file.signatures.iter().map(|signed| signed.public_key))
            .chain(local_keys)
            .collect();
        for epoch in [previous.get_file(), file] {
            let signer_count = (epoch.administrator_keys.iter())
                .filter(|key| signing_keys.contains(key))
                .count();
            if signer_count < epoch.administrator_threshold as usize {
                return Err(build_input_error(format!(
                    "--key and --signer cover {signer_count} administrator_keys of epoch {}, \
                     expected at least administrator_threshold {}",
                    epoch.epoch, epoch.administrator_threshold
                )));
            }
        }
        Ok(())
    }
}

pub fn is_key_reserved(error: &anyhow::Error) -> bool {
    error.is::<Reservation>()
}

/// Dropping the future kills the command.
async fn run_signer(
    command: &[String],
    input: &[u8],
) -> anyhow::Result<Vec<AdministratorSignature>> {
    let mut child = Command::new(&command[0])
        .args(&command[1..])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()?;
    // A signer reads all its input before it writes. If it exits early, its status says more.
    let mut stdin = child.stdin.take().context("no standard input")?;
    let written = stdin.write_all(input).await;
    drop(stdin);
    let output = child.wait_with_output().await?;
    if output.status.code() == Some(RESERVED_EXIT_CODE) {
        let reservation = Reservation(decode_reservation(&output.stdout).unwrap_or_default());
        return Err(Error::Unavailable("let that run finish".into())).context(reservation);
    }
    anyhow::ensure!(output.status.success(), "{}", output.status);
    written?;
    Ok(ClusterFile::from_toml(str::from_utf8(&output.stdout)?)?.signatures)
}
