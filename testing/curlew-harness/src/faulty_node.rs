//! A faulty node as a process. Two files beside its configuration connect it to `replay`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use curlew_node::{Hooks, NodeConfig, run_node_with};
use curlew_simulator::byzantine::{AttackConfig, Control, FaultyNode, OperatorSigner};
use curlew_storage::files::{get_parent_directory, write_atomically};
use curlew_testnet::Testnet;
use curlew_types::sign_request;
use serde::Serialize;

use crate::workload::COLLUDING_OPERATOR;

const ATTACK_CONFIG_EXTENSION: &str = "attack.json";
const COUNTS_EXTENSION: &str = "attack-counts.json";
const ATTACK_CONFIG_POLL_INTERVAL: Duration = Duration::from_millis(50);
const COUNTS_INTERVAL: Duration = Duration::from_millis(500);

/// Runs a node that is honest until `write_attack_config` is called with the same `config_path`.
pub fn run_faulty_node(config_path: PathBuf) -> Result<()> {
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .init();
    let config = NodeConfig::load(&config_path)?;
    let signer = load_colluding_signer(&config)?;
    let control = Arc::new(Control::default());
    let thread_control = control.clone();
    thread::spawn(move || {
        exchange_files(&config_path, &thread_control)
            .expect("the attack's control files must be accessible")
    });
    Ok(run_node_with(
        config,
        Hooks::new(move |replica, config| {
            Box::new(FaultyNode::new(
                replica,
                config,
                control.clone(),
                signer.clone(),
            ))
        }),
    )?)
}

/// Returns `None` unless the node belongs to a testnet with `COLLUDING_OPERATOR`.
fn load_colluding_signer(config: &NodeConfig) -> Result<Option<OperatorSigner>> {
    let directory = get_parent_directory(&config.cluster_file);
    if !Testnet::exists(directory) {
        return Ok(None);
    }
    let testnet = Testnet::open(directory)?;
    let key = testnet
        .load_operator_keys()?
        .into_iter()
        .nth(COLLUDING_OPERATOR as usize);
    Ok(key.map(|key| -> OperatorSigner {
        Arc::new(move |updates| {
            sign_request(testnet.get_cluster(), &key, updates).expect("the updates are well-formed")
        })
    }))
}

fn exchange_files(config_path: &Path, control: &Control) -> Result<()> {
    let attack_path = config_path.with_extension(ATTACK_CONFIG_EXTENSION);
    while !attack_path.exists() {
        thread::sleep(ATTACK_CONFIG_POLL_INTERVAL);
    }
    control.start_attack(serde_json::from_slice(&fs::read(attack_path)?)?);
    loop {
        replace_json_file(
            &config_path.with_extension(COUNTS_EXTENSION),
            &control.get_counts(),
        )?;
        thread::sleep(COUNTS_INTERVAL);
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
