//! The administrator keys that sign an epoch change, on this host and on others.

use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::Context;
use curlew_types::{AdministratorKey, AdministratorSignature, Cluster, ClusterFile};

use crate::administrator::Administrator;
use crate::build_input_error;
use crate::sign::PROOF_SEPARATOR;

pub struct Signers {
    administrators: Vec<Administrator>,
    /// Each is a program and its arguments.
    commands: Vec<Vec<String>>,
}

impl Signers {
    pub fn load(key_files: &[PathBuf], commands: &[String]) -> anyhow::Result<Self> {
        let administrators = key_files.iter().map(|path| Administrator::load(path));
        let commands = commands.iter().map(|command| {
            (shlex::split(command).filter(|words| !words.is_empty())).ok_or_else(|| {
                build_input_error(format!("--signer is {command:?}, expected a command"))
            })
        });
        Ok(Self {
            administrators: administrators.collect::<Result<_, _>>()?,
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

    /// Returns `file` with exactly these signers' signatures, if they meet both epochs' thresholds.
    /// The commands check its `starting_root` against `proof`.
    pub fn sign_file(
        &self,
        file: &ClusterFile,
        proof: &[u8],
        previous: &Cluster,
    ) -> anyhow::Result<ClusterFile> {
        let mut file = ClusterFile {
            signatures: Vec::new(),
            ..file.clone()
        };
        let input = &[file.to_toml().as_bytes(), &[PROOF_SEPARATOR], proof].concat();
        // Writes are stopped while the cluster file is signed, so the commands run concurrently.
        std::thread::scope(|scope| {
            let threads: Vec<_> = (self.commands.iter())
                .map(|command| (command, scope.spawn(move || run_signer(command, input))))
                .collect();
            threads.into_iter().try_for_each(|(command, thread)| {
                let result = thread.join().expect("running a signer does not panic");
                file.signatures.extend(
                    result.with_context(|| format!("--signer {:?} failed", command.join(" ")))?,
                );
                anyhow::Ok(())
            })
        })?;
        // Last, so that a file that another signer refuses does not bind the local keys.
        for administrator in &self.administrators {
            administrator.sign_file(&mut file)?;
        }
        for epoch in [previous.get_file(), &file] {
            let signer_count = (epoch.administrator_keys.iter())
                .filter(|key| {
                    file.signatures
                        .iter()
                        .any(|signed| signed.public_key == **key)
                })
                .count();
            if signer_count < epoch.administrator_threshold as usize {
                return Err(build_input_error(format!(
                    "--key and --signer cover {signer_count} administrator_keys of epoch {}, \
                     expected at least administrator_threshold {}",
                    epoch.epoch, epoch.administrator_threshold
                )));
            }
        }
        Ok(file)
    }
}

fn run_signer(command: &[String], input: &[u8]) -> anyhow::Result<Vec<AdministratorSignature>> {
    let mut child = Command::new(&command[0])
        .args(&command[1..])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    // A signer reads all its input before it writes. If it exits early, its status says more.
    let written = child
        .stdin
        .take()
        .context("no standard input")?
        .write_all(input);
    let output = child.wait_with_output()?;
    anyhow::ensure!(output.status.success(), "{}", output.status);
    written?;
    Ok(ClusterFile::from_toml(str::from_utf8(&output.stdout)?)?.signatures)
}
