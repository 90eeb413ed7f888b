//! Coordinates an epoch change (`docs/protocol.md` section 10).
//!
//! The plan file and the proof beside it are the only state. The plan becomes the next cluster file
//! before any signature on that file exists, so a rerun never produces a second one.

mod calls;
mod coordinator;
mod signers;

use std::fs::File;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use curlew_client::Client;
use curlew_rpc::proto::AddClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::transport::Channel;
use curlew_storage::files;
use curlew_types::{Cluster, ClusterFile, Height, Seal, encode_borsh};

use self::calls::{RETRY_INTERVAL, collect_quorum, retry_call};
use self::coordinator::Coordinator;
use self::signers::Signers;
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
        if options.is_forced && file.get_raised_minimum_request_epoch().is_none() {
            return Err(build_input_error(
                "--force needs a plan assembled with --collect-tombstones, which makes readers replace their tables",
            ));
        }
        let signers = Signers::load(&options.key_files, &options.signer_commands)?;
        Ok(Self {
            options,
            file,
            signers,
            _lock: lock,
        })
    }

    /// Returns the signed cluster file and a certified height of its epoch.
    pub async fn run(self, client: &Client) -> anyhow::Result<(ClusterFile, Height)> {
        let (options, signers, mut file) = (&self.options, &self.signers, self.file);
        let path = &options.plan_file;
        let mut sealing = None;
        if file.is_plan() {
            let prepare = async {
                let mut coordinator = Coordinator::connect(client, &file, signers, options).await?;
                let seal = Seal::from_plan(&signers.sign_file(&file, &[], client.get_cluster())?);
                coordinator.prepare_members().await?;
                anyhow::Ok((coordinator, seal))
            };
            sealing = Some(prepare.await.context("this run has sealed no node")?);
        }
        let finish = async {
            if let Some((coordinator, seal)) = &sealing {
                let proof_file =
                    (!options.signer_commands.is_empty()).then(|| get_proof_path(path));
                file = coordinator.close_epoch(seal, proof_file.as_deref()).await?;
                files::write_atomically(path, file.to_toml())?;
            }
            let previous = client
                .get_cluster()
                .select_epoch(file.previous_hash.context("previous_hash is missing")?);
            let verify = |file: &ClusterFile| {
                Cluster::new(file.clone()).and_then(|next| previous.verify_successor(&next))
            };
            if verify(&file).is_err() {
                file = signers.sign_file(&file, &read_proof(path)?, previous)?;
                verify(&file).map_err(build_input_error)?;
                files::write_atomically(path, file.to_toml())?;
            }
            let channels = sealing
                .iter()
                .flat_map(|(coordinator, _)| coordinator.get_channels());
            start_epoch(client, previous, &file, channels, options).await
        };
        let height = finish
            .await
            .context("writes may be stopped: fix the cause and run this command again")?;
        Ok((file, height))
    }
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
