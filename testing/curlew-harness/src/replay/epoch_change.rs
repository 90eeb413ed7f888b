//! The actions that run `curlew admin change-epoch` while the trace plays.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use curlew_client::{ClientConfig, Error};
use curlew_storage::files;
use curlew_table::Route;
use curlew_testnet::Testnet;
use curlew_types::{CLUSTER_FORMAT_VERSION, ClusterFile, NodeIndex, WireRequest};
use serde_json::{Value, json};

use super::recorder::HistoryEvent;
use super::replacement::build_replacement_plan;
use super::supervisor::Programs;
use super::writers::submit_until_committed;
use super::{Run, SETUP_TIMEOUT};
use crate::history::Collection;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// As in `curlew admin collect-tombstones`.
const COLLECTION_DELAY: Duration = Duration::from_secs(10);

/// Replaces nodes with the standby hosts, and revokes the testnet's restricted operator. Fails
/// unless that operator commits before the change and is refused after it. Returns the report's fields.
pub async fn change_epoch(run: &Run) -> Result<Value> {
    let (testnet, directory) = (&run.testnet, run.testnet.get_directory());
    let key = ClientConfig::load(&directory.join("client-restricted.toml"))?.load_operator_key()?;
    let operator = (testnet.get_cluster().get_operator(key.get_operator_id()))
        .context("the cluster file lacks the restricted operator")?;
    let client = run.writers.get_gateway(0);
    let sign_route = |metric| {
        let route = Route::new(&[[192, 0, 2, 1].into()], metric)?;
        anyhow::Ok(client.sign_changes(&key, &[(operator.scopes[0], Some(route))])?)
    };
    let (early_request, late_request) = (sign_route(1)?, sign_route(2)?);
    (submit_until_committed(run, client, early_request).await)
        .context("the operator cannot commit before its revocation")?;

    let replaced_nodes = select_replaced_nodes(run)?;
    let mut plan =
        tokio::task::block_in_place(|| build_replacement_plan(testnet, &replaced_nodes))?;
    plan.operators.retain(|other| other.id != operator.id);
    let log = run_change(testnet, &run.programs, &plan).await?;

    for request in [late_request, sign_route(3)?] {
        expect_unauthorized(run, request).await?;
    }
    Ok(json!({
        "replaced_nodes": replaced_nodes,
        "refused_operator": operator.id,
        "log": log.lines().collect::<Vec<_>>(),
    }))
}

pub async fn collect_tombstones(run: &Run) -> Result<Value> {
    let (testnet, file) = (&run.testnet, run.testnet.get_cluster().get_file());
    let record =
        |collection| (run.recorder).record_event(move || HistoryEvent::Collection(collection));
    let log = run_collection(testnet, &run.programs, file, record).await?;
    Ok(json!({ "log": log.lines().collect::<Vec<_>>() }))
}

/// Returns the plan that changes only the epoch and the format of `file`.
pub fn build_plan(file: &ClusterFile) -> ClusterFile {
    ClusterFile {
        format_version: CLUSTER_FORMAT_VERSION,
        epoch: file.epoch + 1,
        previous_hash: Some(file.compute_hash()),
        ..file.to_plan()
    }
}

/// Makes the two changes of `curlew admin collect-tombstones`, from the current `file`, and returns
/// their logs. A testnet has no specification for that command.
pub async fn run_collection(
    testnet: &Testnet,
    programs: &Programs,
    file: &ClusterFile,
    record_collection: impl FnOnce(Collection),
) -> Result<String> {
    let log = run_change(testnet, programs, &build_plan(file)).await?;
    tokio::time::sleep(COLLECTION_DELAY).await;
    let path = testnet.get_directory().join("plan.toml");
    let mut plan = build_plan(&files::parse_file("plan", &path, ClusterFile::from_toml)?);
    (plan.minimum_request_epoch, plan.lagging_collection_epoch) = (plan.epoch - 1, plan.epoch);
    record_collection(Collection {
        table_epoch: plan.epoch,
        minimum_request_epoch: plan.minimum_request_epoch,
    });
    Ok(log + &run_change(testnet, programs, &plan).await?)
}

/// Returns the command's log.
pub async fn run_change(
    testnet: &Testnet,
    programs: &Programs,
    plan: &ClusterFile,
) -> Result<String> {
    let directory = testnet.get_directory();
    files::write_atomically(&directory.join("plan.toml"), plan.to_toml())?;
    let output = tokio::process::Command::new(&programs.curlew)
        .args(["admin", "change-epoch", "plan.toml"])
        .args([
            "--key",
            "keys/administrator.toml",
            "--config",
            "client.toml",
        ])
        .current_dir(directory)
        .kill_on_drop(true)
        .output()
        .await?;
    let log = String::from_utf8_lossy(&output.stderr);
    eprint!("{log}");
    ensure!(output.status.success(), "change-epoch failed: {log}");
    Ok(log.into_owned())
}

/// Selects a node in each standby host's region. Prefers honest ones, so that the faulty nodes
/// are members of both epochs.
fn select_replaced_nodes(run: &Run) -> Result<Vec<NodeIndex>> {
    let (honest_nodes, mut replaced_nodes) = (run.get_measured_nodes(), Vec::new());
    for host in run.testnet.iter_standby_hosts() {
        let region = run.testnet.get_topology().get_node_region(host);
        let node = (run.testnet.get_cluster().get_region_nodes(region).iter())
            .filter(|node| !replaced_nodes.contains(node))
            .min_by_key(|node| !honest_nodes.contains(*node));
        replaced_nodes.push(node.context("replaced_node_count is above node_count")?);
    }
    Ok(replaced_nodes)
}

/// The history does not list `request` as signed, so it also violates P3 if it reaches the table.
async fn expect_unauthorized(run: &Run, request: WireRequest) -> Result<()> {
    let deadline = Instant::now() + SETUP_TIMEOUT;
    loop {
        match run
            .writers
            .get_gateway(0)
            .submit_request(request.clone())
            .await
        {
            Err(Error::Unauthorized(_)) => return Ok(()),
            Err(Error::Unavailable(_) | Error::Overloaded(_)) if Instant::now() < deadline => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => bail!(
                "the revoked operator's request ended in {:?}, expected unauthorized",
                result.map(|commit| commit.certificate.get_height())
            ),
        }
    }
}
