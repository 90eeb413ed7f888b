//! `curlew admin change-epoch`: coordinates an epoch change (`docs/protocol.md` section 10).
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
use clap::Args;
use curlew_client::proto::AddClusterFileRequest;
use curlew_client::proto::cluster_files_client::ClusterFilesClient;
use curlew_client::{Client, files};
use curlew_types::{Cluster, ClusterFile, Seal, encode_borsh};
use serde_json::json;
use tonic::transport::Channel;

use self::calls::{RETRY_INTERVAL, collect_quorum, retry_call};
use self::coordinator::Coordinator;
use self::signers::Signers;
use super::check::describe_cluster;
use super::sign::{get_proof_path, read_proof};
use super::{Report, build_input_error};
use crate::commands::block_on;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct ChangeEpochArguments {
    /// The plan from `assemble --next-epoch`; it is replaced with the signed cluster file
    plan: PathBuf,
    /// An administrator key on this host; at least one must be of the current epoch
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    /// A command that signs elsewhere, such as "ssh HOST curlew admin sign - --key FILE --plan FILE"
    #[arg(long = "signer", value_name = "COMMAND")]
    signers: Vec<String>,
    /// How long each step waits for its nodes
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
    /// Disaster recovery: continue without a quorum of the current epoch. This can lose saved updates
    #[arg(long)]
    force: bool,
    /// With --force, start from this backup of the current epoch, because no node serves a view
    #[arg(long, value_name = "FILE", requires = "force")]
    backup: Option<PathBuf>,
}

pub(super) fn change_epoch(
    arguments: &ChangeEpochArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    let path = &arguments.plan;
    let lock = File::open(path)
        .map_err(|error| build_input_error(files::add_path(error, "open", path)))?;
    lock.try_lock()
        .with_context(|| format!("another process is using {}", path.display()))?;
    let mut file = files::parse_file("plan", path, ClusterFile::from_toml)?;
    file.check_contents().map_err(build_input_error)?;
    if arguments.force && file.get_raised_minimum_request_epoch().is_none() {
        return Err(build_input_error(
            "--force needs a plan assembled with --collect-tombstones, which makes readers replace their tables",
        ));
    }
    let signers = Signers::load(&arguments.keys, &arguments.signers)?;
    let (client, _) = options.open_client()?;
    let timeout = Duration::from_secs(arguments.timeout_s);
    block_on(async {
        let mut sealing = None;
        if file.is_plan() {
            let prepare = async {
                let mut coordinator =
                    Coordinator::connect(&client, &file, &signers, arguments).await?;
                let seal = Seal::from_plan(&signers.sign_file(&file, &[], client.get_cluster())?);
                coordinator.prepare_members().await?;
                anyhow::Ok((coordinator, seal))
            };
            sealing = Some(prepare.await.context("this run has sealed no node")?);
        }
        let finish = async {
            if let Some((coordinator, seal)) = &sealing {
                let proof_file = (!arguments.signers.is_empty()).then(|| get_proof_path(path));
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
            start_epoch(&client, previous, &file, channels, timeout).await
        };
        finish
            .await
            .context("writes may be stopped: fix the cause and run this command again")
    })
}

/// Sends `file` to the nodes of both epochs, and waits for its epoch's first certificate.
async fn start_epoch(
    client: &Client,
    previous: &Cluster,
    file: &ClusterFile,
    open_channels: impl Iterator<Item = &Channel>,
    timeout: Duration,
) -> anyhow::Result<Report> {
    let connector = client.get_connector();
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
    )
    .await?;
    connector.get_chain().add_file(file.clone()).await?;
    let height = retry_call(timeout, || async {
        let height = client.read_certificate().await?.certificate.get_height();
        anyhow::ensure!(
            height.epoch >= file.epoch,
            "the newest height is {height}, expected epoch {}",
            file.epoch
        );
        Ok(height)
    });
    let mut report = describe_cluster("started", file);
    output::merge_fields(&mut report.fields, json!({ "height": height.await? }));
    Ok(report)
}
