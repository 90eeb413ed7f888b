//! A faulty node as a process. Two files beside its configuration connect it to `replay`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use curlew_client::Connector;
use curlew_node::{Hooks, NodeConfig, run_node_with};
use curlew_rpc::proto::SubmitRequest;
use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_simulator::byzantine::{AttackConfig, Control, FaultyNode, OperatorSigner};
use curlew_storage::files::{get_parent_directory, write_atomically};
use curlew_testnet::Testnet;
use curlew_types::{OperatorKey, sign_request};
use serde::Serialize;

use crate::workload::COLLUDING_OPERATOR;

const ATTACK_CONFIG_EXTENSION: &str = "attack.json";
const COUNTS_EXTENSION: &str = "attack-counts.json";
const ATTACK_CONFIG_POLL_INTERVAL: Duration = Duration::from_millis(50);
const SUBMISSION_POLL_INTERVAL: Duration = Duration::from_millis(25);
const COUNTS_INTERVAL: Duration = Duration::from_millis(500);

/// Runs a node that is honest until `write_attack_config` is called with the same `config_path`.
pub fn run_faulty_node(config_path: PathBuf) -> Result<()> {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .init();
    let config = NodeConfig::load(&config_path)?;
    let control = Arc::new(Control::default());
    let (thread_control, operator) = (control.clone(), load_colluding_operator(&config)?);
    let (testnet, key) = operator.unzip();
    thread::spawn(move || {
        run_attack(&config_path, &thread_control, testnet)
            .expect("the attack's control files must be accessible")
    });
    Ok(run_node_with(
        config,
        Hooks::new(move |replica, config| {
            // Each epoch builds a new replica, so the operator signs for the current one.
            let cluster = config.cluster.clone();
            let signer = key.clone().map(|key| -> OperatorSigner {
                Arc::new(move |updates| {
                    sign_request(&cluster, &key, updates).expect("the updates are well-formed")
                })
            });
            Box::new(FaultyNode::new(replica, config, control.clone(), signer))
        }),
    )?)
}

/// Returns `None` unless the node belongs to a testnet with `COLLUDING_OPERATOR`.
fn load_colluding_operator(config: &NodeConfig) -> Result<Option<(Testnet, Arc<OperatorKey>)>> {
    let directory = get_parent_directory(&config.cluster_file);
    if !Testnet::exists(directory) {
        return Ok(None);
    }
    let testnet = Testnet::open(directory)?;
    let key = testnet
        .load_operator_keys()?
        .into_iter()
        .nth(COLLUDING_OPERATOR as usize);
    Ok(key.map(|key| (testnet, Arc::new(key))))
}

/// Sends the colluding operator's requests to the other nodes of `testnet`, and ignores the answers.
async fn submit_colluding_requests(control: &Control, testnet: Option<Testnet>) -> Result<()> {
    let Some(testnet) = testnet else {
        return Ok(());
    };
    let connector = Connector::from_config(&testnet.get_direct_client_config(0), None)?;
    let mut channels = BTreeMap::new();
    loop {
        for (ingress, request) in control.take_submissions() {
            let channel = match channels.entry(ingress) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => entry.insert(connector.connect_node(ingress)?),
            };
            let mut client = UpdatesClient::new(channel.clone());
            let request = SubmitRequest {
                request: request.get_bytes().clone(),
                ..SubmitRequest::default()
            };
            tokio::spawn(async move { client.submit(request).await.ok() });
        }
        tokio::time::sleep(SUBMISSION_POLL_INTERVAL).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_attack(config_path: &Path, control: &Control, testnet: Option<Testnet>) -> Result<()> {
    let attack_path = config_path.with_extension(ATTACK_CONFIG_EXTENSION);
    while !attack_path.exists() {
        tokio::time::sleep(ATTACK_CONFIG_POLL_INTERVAL).await;
    }
    control.start_attack(serde_json::from_slice(&fs::read(attack_path)?)?);
    tokio::try_join!(
        publish_counts(config_path, control),
        submit_colluding_requests(control, testnet)
    )?;
    Ok(())
}

async fn publish_counts(config_path: &Path, control: &Control) -> Result<()> {
    loop {
        replace_json_file(
            &config_path.with_extension(COUNTS_EXTENSION),
            &control.get_counts(),
        )?;
        tokio::time::sleep(COUNTS_INTERVAL).await;
    }
}

/// Atomic for readers. Does not fsync, which would load the disk that the measured nodes share.
fn replace_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, serde_json::to_vec(value)?)?;
    Ok(fs::rename(temporary_path, path)?)
}

/// Durable, so that the node resumes the attack after a power loss.
pub fn write_attack_config(config_path: &Path, attack_config: &AttackConfig) -> Result<()> {
    let path = config_path.with_extension(ATTACK_CONFIG_EXTENSION);
    Ok(write_atomically(&path, serde_json::to_vec(attack_config)?)?)
}

/// Returns what the node has sent, withheld or delayed, by kind.
pub fn read_counts(config_path: &Path) -> Result<BTreeMap<String, u64>> {
    let path = config_path.with_extension(COUNTS_EXTENSION);
    let bytes = fs::read(&path)
        .with_context(|| format!("the attack did not start: cannot read {}", path.display()))?;
    Ok(serde_json::from_slice(&bytes)?)
}
