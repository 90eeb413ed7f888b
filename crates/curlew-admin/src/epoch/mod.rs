//! Coordinates an epoch change (`docs/protocol.md` section 10).
//!
//! The plan file and the files beside it are the only state. The plan becomes the next cluster file
//! before any signature on that file exists, and a rerun replaces it only while none does.

mod calls;
mod collected;
mod coordinator;
mod host;
mod signers;
mod survey;
mod unreachable_nodes;

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use curlew_client::Client;
use curlew_rpc::proto::AddClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::transport::Channel;
use curlew_storage::files;
use curlew_types::{
    Cluster, ClusterFile, Height, Seal, decode_proof_height, encode_borsh, verify_starting_root,
};

use self::calls::{RETRY_INTERVAL, collect_quorum, retry_call};
use self::coordinator::{Coordinator, SealedEpoch};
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
    async fn prepare_seal(&self, client: &Client) -> anyhow::Result<Option<Sealing>> {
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
        let mut coordinator = match Coordinator::connect(client, &plan, signers, options).await {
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
        if !keeps_file {
            coordinator.prepare_members(signers).await?;
        } else if decode_proof_height(&proof, cluster)
            .is_ok_and(|height| height < coordinator.get_height())
        {
            return Err(build_outdated_error(file, coordinator.get_height()));
        }
        Ok(Some(Sealing {
            coordinator,
            seal,
            keeps_file,
        }))
    }

    /// Stores the starting table, the unsigned cluster file and the proof of its root.
    async fn close_epoch(
        &self,
        sealing: &Sealing,
        sealed: &SealedEpoch,
        previous: &Cluster,
    ) -> anyhow::Result<ClusterFile> {
        let (coordinator, path) = (&sealing.coordinator, &self.options.plan_file);
        if self.options.is_forced {
            collected::store_collected(path, previous, &sealed.starting_table)?;
        }
        let file = if !sealing.keeps_file {
            coordinator
                .store_starting_table(&sealed.starting_table)
                .await?
        } else if self
            .file
            .compute_starting_root(&sealed.starting_table.table)
            == self.file.starting_root
        {
            self.file.clone()
        } else {
            return Err(build_outdated_error(&self.file, coordinator.get_height()));
        };
        // The proof also tells a rerun whether a tombstone collection was forced.
        if !self.options.signer_commands.is_empty() || file.has_complete_collection() {
            // Like a backup, it holds the whole table.
            let proof_path = get_proof_path(path);
            std::fs::remove_file(&proof_path).ok();
            files::write_secret(&proof_path, sealed.encode_proof(previous))?;
        }
        files::write_atomically(path, file.to_toml())?;
        Ok(file)
    }

    async fn finish_change(
        &self,
        client: &Client,
        sealing: Option<Sealing>,
    ) -> anyhow::Result<(ClusterFile, Height)> {
        let path = &self.options.plan_file;
        let previous = client.get_cluster().select_epoch(
            self.file
                .previous_hash
                .context("previous_hash is missing")?,
        );
        let _seal_tasks = (sealing.as_ref())
            .map(|sealing| sealing.coordinator.seal_returning_nodes(&sealing.seal));
        let (mut file, forcing_coordinator) = match &sealing {
            Some(sealing) => {
                let sealed = sealing.coordinator.seal_nodes(&sealing.seal).await?;
                let file = self.close_epoch(sealing, &sealed, previous).await?;
                (file, (!sealed.has_quorum).then_some(&sealing.coordinator))
            }
            None => (self.file.clone(), None),
        };
        // A signature binds a key, and the signed file makes a survivor discard its table.
        let check_survey = || forcing_coordinator.map_or(Ok(()), Coordinator::check_survey);
        check_survey()?;
        let verify = |file: &ClusterFile| {
            Cluster::new(file.clone()).and_then(|next| previous.verify_successor(&next))
        };
        if verify(&file).is_err() {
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
            verify(&file).map_err(build_input_error)?;
            files::write_atomically(path, file.to_toml())?;
        }
        check_survey()?;
        let channels = (sealing.iter()).flat_map(|sealing| sealing.coordinator.iter_channels());
        let height = start_epoch(client, previous, &file, channels, &self.options).await?;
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
    open_channels: impl Iterator<Item = &Channel>,
    options: &EpochChangeOptions,
) -> anyhow::Result<Height> {
    let (connector, timeout) = (client.get_connector(), options.timeout);
    let request = AddClusterFileRequest {
        cluster_file: encode_borsh(file).into(),
    };
    let send_file = |channel| {
        let (client, request) = (ClusterFilesClient::new(channel), request.clone());
        retry_call(timeout, move || {
            let (mut client, request) = (client.clone(), request.clone());
            async move { Ok(client.add_cluster_file(request).await?) }
        })
    };
    // These need no handshakes, which would add two round trips to the commit gap.
    for channel in open_channels {
        tokio::spawn(send_file(channel.clone()));
    }
    // A node with a new address or key is still reached through its old ones.
    for node in &previous.get_file().nodes {
        let identity = (node.api_address, node.identity_key);
        if !file
            .nodes
            .iter()
            .any(|next| (next.api_address, next.identity_key) == identity)
        {
            tokio::spawn(send_file(
                connector.connect_identity(identity.0, identity.1)?,
            ));
        }
    }
    let mut deliveries = Vec::new();
    for node in &file.nodes {
        deliveries.push(send_file(
            connector.connect_identity(node.api_address, node.identity_key)?,
        ));
    }
    collect_quorum(
        "accepted the cluster file",
        file,
        RETRY_INTERVAL * 10,
        deliveries,
        options.report_progress,
    )
    .await?;
    connector.get_chain().add_file(file.clone()).await?;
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
