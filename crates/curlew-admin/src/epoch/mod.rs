//! Coordinates an epoch change (`docs/protocol.md` section 10).
//!
//! The plan file and the files beside it are the only state. The plan becomes the next cluster file
//! before any signature on that file exists, and a rerun replaces it only while none does.

mod calls;
mod closing;
mod collected;
mod coordinator;
mod host;
mod sealing;
mod signers;
mod table_discovery;
mod unreachable_nodes;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use curlew_client::Client;
use curlew_storage::files;
use curlew_types::{
    Cluster, ClusterFile, Height, NodeIndex, NodeInfo, Seal, decode_proof_height, encode_borsh,
    verify_starting_root,
};

use self::calls::{RETRY_INTERVAL, collect_quorum, retry_call, send_file};
pub use self::closing::{Closing, Member, Preparation};
use self::coordinator::Coordinator;
use self::host::find_predecessor;
use self::sealing::{PlanCompletion, SealedEpoch};
use self::signers::{Signers, is_key_reserved};
use super::build_input_error;
use super::sign::{get_proof_path, read_proof};

pub struct EpochChangeOptions {
    /// Is replaced with the signed cluster file.
    pub plan_file: PathBuf,
    /// Administrator keys on this host. At least one must be of the current epoch.
    pub key_files: Vec<PathBuf>,
    /// Commands that run `curlew admin sign -` on other hosts.
    pub signer_commands: Vec<String>,
    /// How long each step waits for its nodes.
    pub timeout: Duration,
    /// Continue without a quorum of the current epoch, which can lose saved updates.
    pub is_forced: bool,
    /// With `is_forced`, the view to start from because no node serves one.
    pub backup_file: Option<PathBuf>,
    /// Receives a line for each completed step and each warning.
    pub report_progress: fn(String),
}

/// One attempt at an epoch change. It locks the plan file.
pub struct EpochChange {
    options: EpochChangeOptions,
    file: ClusterFile,
    signers: Signers,
    _lock: File,
}

impl EpochChange {
    /// Checks the plan and loads the keys, without using the network.
    pub fn open(options: EpochChangeOptions) -> anyhow::Result<Self> {
        let path = &options.plan_file;
        let lock = File::open(path)
            .map_err(|error| build_input_error(files::add_path(error, "open", path)))?;
        lock.try_lock()
            .with_context(|| format!("another process is using {}", path.display()))?;
        let file = files::parse_file("plan", path, ClusterFile::from_toml)?;
        file.check_contents().map_err(build_input_error)?;
        if options.is_forced && !file.has_complete_collection() {
            return Err(build_input_error(
                "--force needs a plan assembled with --collect-tombstones, which makes readers replace their tables",
            ));
        }
        let signers = Signers::load(&options)?;
        Ok(Self {
            options,
            file,
            signers,
            _lock: lock,
        })
    }

    /// Returns the signed cluster file and a certified height of its epoch.
    pub async fn run(self, client: &Client) -> anyhow::Result<(ClusterFile, Height)> {
        let sealing = self
            .prepare_seal(client)
            .await
            .context("this run has sealed no node")?;
        (self.finish_change(client, sealing).await)
            .context("writes may be stopped: fix the cause and run this command again")
    }

    /// Returns `None` if an earlier run has ended the epoch for good, so that its file is final.
    async fn prepare_seal(
        &self,
        client: &Client,
    ) -> anyhow::Result<Option<(Sealing, Preparation)>> {
        let (options, signers, file) = (&self.options, &self.signers, &self.file);
        let has_started = || !file.is_plan() && client.get_cluster().get_epoch() >= file.epoch;
        let mut proof = Vec::new();
        if !file.is_plan() {
            proof = read_proof(&options.plan_file)?;
            // Only a complete collection can be forced.
            if !file.has_complete_collection()
                || has_started()
                || verify_starting_root(file, &proof).is_ok()
            {
                return Ok(None);
            }
        }
        let plan = file.to_plan();
        let coordinator = match Coordinator::connect(client, &plan, signers, options).await {
            Err(_) if has_started() => return Ok(None),
            result => result?,
        };
        let cluster = client.get_cluster();
        let mut signed_plan = signers.sign_plan(&plan, None, cluster).await;
        // Keys that have signed the earlier run's file sign no other.
        let keeps_file = !file.is_plan() && (signed_plan.is_err() || !file.signatures.is_empty());
        if keeps_file {
            signed_plan = signers
                .sign_plan(&plan, Some(file.compute_hash()), cluster)
                .await;
        }
        let seal = Seal::from_plan(&signed_plan?);
        let height = coordinator.get_view().get_height();
        let preparation = if !keeps_file {
            coordinator.prepare_members(signers).await?
        } else if decode_proof_height(&proof, cluster).is_ok_and(|proven| proven < height) {
            return Err(build_outdated_error(file, height));
        } else {
            coordinator.start_preparation()
        };
        let sealing = Sealing {
            coordinator,
            seal,
            keeps_file,
        };
        Ok(Some((sealing, preparation)))
    }

    /// Stores the starting table, the unsigned cluster file and the proof of its root.
    async fn close_epoch(
        &self,
        sealing: &Sealing,
        sealed: &mut SealedEpoch<'_>,
        previous: &Cluster,
    ) -> anyhow::Result<ClusterFile> {
eprintln!("XT c_sealed {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let (table, path) = (sealed.get_starting_table(), &self.options.plan_file);
        if self.options.is_forced {
            collected::store_collected(path, previous, table)?;
        }
        let file = if !sealing.keeps_file {
            sealed.store_starting_table().await?
        } else if self.file.compute_starting_root(&table.table) == self.file.starting_root {
            self.file.clone()
        } else {
            return Err(build_outdated_error(
                &self.file,
                sealing.coordinator.get_view().get_height(),
            ));
        };
eprintln!("XT c_holders {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        // The proof also tells a rerun whether a tombstone collection was forced.
        if !self.options.signer_commands.is_empty() || file.has_complete_collection() {
            // Like a backup, it holds the whole table.
            let proof_path = get_proof_path(path);
            std::fs::remove_file(&proof_path).ok();
            files::write_secret(&proof_path, sealed.encode_proof())?;
        }
        files::write_atomically(path, file.to_toml())?;
        Ok(file)
    }

    async fn finish_change(
        &self,
        client: &Client,
        sealing: Option<(Sealing, Preparation)>,
    ) -> anyhow::Result<(ClusterFile, Height)> {
        let (sealing, preparation) = sealing.unzip();
        let path = &self.options.plan_file;
        let previous = client.get_cluster().select_epoch(
            self.file
                .previous_hash
                .context("previous_hash is missing")?,
        );
        let _seal_tasks = (sealing.as_ref())
            .map(|sealing| sealing.coordinator.seal_returning_nodes(&sealing.seal));
        let (mut file, sealed) = match sealing.as_ref().zip(preparation) {
            Some((sealing, preparation)) => {
eprintln!("XT c_seal {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
                let closing = Closing::new(preparation);
                let mut sealed =
                    SealedEpoch::seal_nodes(&sealing.coordinator, closing, &sealing.seal).await?;
                (
                    self.close_epoch(sealing, &mut sealed, previous).await?,
                    Some(sealed),
                )
            }
            None => (self.file.clone(), None),
        };
eprintln!("XT c_file1 {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let forcing_coordinator = (sealing.as_ref().map(|sealing| &sealing.coordinator))
            .filter(|_| sealed.as_ref().is_some_and(|sealed| !sealed.has_quorum));
        // A signature binds a key, and the signed file makes a reachable node discard its table.
        let check_discovery = || forcing_coordinator.map_or(Ok(()), Coordinator::check_discovery);
        check_discovery()?;
        let verify = |file: &ClusterFile| {
            Cluster::new(file.clone()).and_then(|next| previous.verify_successor(&next))
        };
        if file.signatures.is_empty() || verify(&file).is_err() {
            let proof = read_proof(path)?;
            let sign_file = || self.signers.sign_file(&file, &proof, previous);
            file = if sealing.is_some()
                && let result = sign_file().await
                && !result.as_ref().is_err_and(is_key_reserved)
            {
                result?
            } else {
                // Another run may have reserved the keys since this file's plan, and ended.
                let (plan, hash) = (file.to_plan(), file.compute_hash());
                self.signers.sign_plan(&plan, Some(hash), previous).await?;
                sign_file().await?
            };
eprintln!("XT c_signed {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
            verify(&file).map_err(build_input_error)?;
            files::write_atomically(path, file.to_toml())?;
        }
        check_discovery()?;
eprintln!("XT c_send {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let completions = (sealed.as_ref().zip(sealing.as_ref()))
            .map(|(sealed, sealing)| sealed.send_file(&file, !sealing.keeps_file))
            .unwrap_or_default();
        let height = start_epoch(client, previous, &file, completions, &self.options).await?;
        Ok((file, height))
    }
}

/// What a run needs to end the current epoch.
struct Sealing {
    coordinator: Coordinator,
    seal: Seal,
    /// Whether the run may only confirm the `starting_root` of an earlier one.
    keeps_file: bool,
}

fn build_outdated_error(file: &ClusterFile, height: Height) -> anyhow::Error {
    build_input_error(format!(
        "the nodes' table at height {height} differs from the starting table of cluster file {}, \
         which a key has signed: destroy every copy of that file, delete its records of epoch {} \
         from each KEY_FILE.signed, and assemble the plan again",
        file.compute_hash(),
        file.epoch
    ))
}

/// Sends `file` to the nodes of both epochs, and waits for its epoch's first certificate.
async fn start_epoch(
    client: &Client,
    previous: &Cluster,
    file: &ClusterFile,
    completions: BTreeMap<NodeIndex, PlanCompletion>,
    options: &EpochChangeOptions,
) -> anyhow::Result<Height> {
    let (connector, timeout) = (client.get_connector(), options.timeout);
    let cluster_file = bytes::Bytes::from(encode_borsh(file));
    let send_to = |node: &NodeInfo, member: Option<NodeIndex>| {
        let channel = connector.connect_identity(node.api_address, node.identity_key)?;
        let completion = member.and_then(|member| completions.get(&member).cloned());
        anyhow::Ok(send_file(
            channel,
            cluster_file.clone(),
            completion,
            timeout,
        ))
    };
    // A node with a new address or key is still reached through its old ones.
    for (node, index) in previous.get_file().nodes.iter().zip(0..) {
        let get_identity = |node: &NodeInfo| (node.api_address, node.identity_key);
        if !(file.nodes.iter()).any(|next| get_identity(next) == get_identity(node)) {
            let is_successor = |next| find_predecessor(previous, next) == Some(index);
            let member = file.nodes.iter().position(is_successor);
            tokio::spawn(send_to(node, member.map(|member| member as NodeIndex))?);
        }
    }
    let deliveries = (file.nodes.iter().zip(0..))
        .map(|(node, member)| send_to(node, Some(member)))
        .collect::<anyhow::Result<Vec<_>>>()?;
    collect_quorum(
        "accepted the cluster file",
        file,
        RETRY_INTERVAL * 10,
        deliveries,
        options.report_progress,
    )
    .await?;
    connector.get_history().add_file(file.clone()).await?;
    retry_call(timeout, || async {
        let height = client.read_certificate().await?.certificate.get_height();
        anyhow::ensure!(
            height.epoch >= file.epoch,
            "the newest height is {height}, expected epoch {}",
            file.epoch
        );
        Ok(height)
    })
    .await
}
