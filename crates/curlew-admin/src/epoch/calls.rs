//! Calls to many nodes, of which some may fail.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::sanitize_message;
use curlew_rpc::proto::AddClusterFileRequest;
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::transport::Channel;
use curlew_types::{ClusterFile, compute_quorum};
use futures::StreamExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::Error;

pub const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Describes the cause of a failed call. A faulty node chooses the text, so it is sanitized.
pub fn describe_failure(error: &anyhow::Error) -> String {
    let cause = error.root_cause();
    let message = (cause.downcast_ref::<tonic::Status>())
        .map_or_else(|| cause.to_string(), |status| status.message().to_owned());
    sanitize_message(&message)
}

/// Repeats `call` until it succeeds. After `timeout`, returns its last error.
pub async fn retry_call<T, F>(timeout: Duration, call: impl Fn() -> F) -> anyhow::Result<T>
where
    F: Future<Output = anyhow::Result<T>>,
{
    let deadline = Instant::now() + timeout;
    let mut message = format!("no answer within {timeout:?}");
    while Instant::now() < deadline {
        match timeout_at(deadline, call()).await {
            Ok(Ok(value)) => return Ok(value),
            Ok(Err(error)) => message = describe_failure(&error),
            Err(_) => break,
        }
        sleep(RETRY_INTERVAL).await;
    }
    Err(Error::Unavailable(message).into())
}

/// Sends `cluster_file` until it is accepted, unless `completion` yields that it has been. An earlier
/// copy could overtake the starting table.
pub async fn send_file(
    channel: Channel,
    cluster_file: Bytes,
    completion: Option<impl Future<Output = bool>>,
    timeout: Duration,
) -> anyhow::Result<()> {
    if OptionFuture::from(completion).await == Some(true) {
        return Ok(());
    }
    let request = AddClusterFileRequest { cluster_file };
    retry_call(timeout, || async {
        let mut client = ClusterFilesClient::new(channel.clone());
        client.add_cluster_file(request.clone()).await?;
        Ok(())
    })
    .await
}

pub fn build_quorum_error(
    step: &str,
    file: &ClusterFile,
    success_count: usize,
    failures: &[String],
) -> anyhow::Error {
    Error::Unavailable(format!(
        "{success_count} nodes of epoch {} {step}, expected at least quorum {}: {}",
        file.epoch,
        compute_quorum(file.nodes.len()),
        failures.join("; ")
    ))
    .into()
}

/// Runs one of `calls` for each node of `file`, and returns the results by node index. Once a quorum
/// has succeeded, the other calls get `grace_period` more, or as long again if that is longer: the
/// check of a plan with a collection takes many seconds for a large table.
pub async fn collect_quorum<T>(
    step: &str,
    file: &ClusterFile,
    grace_period: Duration,
    calls: impl IntoIterator<Item = impl Future<Output = anyhow::Result<T>>>,
    report_progress: fn(String),
) -> anyhow::Result<Vec<Option<T>>> {
    let (node_count, started_at) = (file.nodes.len(), Instant::now());
    let quorum = compute_quorum(node_count);
    let mut calls: FuturesUnordered<_> = calls
        .into_iter()
        .enumerate()
        .map(|(index, call)| async move { (index, call.await) })
        .collect();
    let mut results: Vec<_> = file.nodes.iter().map(|_| None).collect();
    let (mut success_count, mut failures, mut quorum_at) = (0, BTreeMap::new(), started_at);
    while !calls.is_empty() {
        tokio::select! {
            Some((index, result)) = calls.next() => match result {
                Ok(value) => {
                    results[index] = Some(value);
                    success_count += 1;
                    if success_count == quorum {
                        quorum_at = Instant::now();
                    }
                }
                Err(error) => drop(failures.insert(index, describe_failure(&error))),
            },
            () = sleep_until(quorum_at + grace_period.max(quorum_at - started_at)), if success_count >= quorum => break,
        }
    }
    let failures: Vec<_> = (file.nodes.iter().enumerate())
        .filter(|(index, _)| results[*index].is_none())
        .map(|(index, node)| match failures.get(&index) {
            Some(failure) => format!("{:?}: {failure}", node.name),
            None => format!("{:?} has not yet {step}", node.name),
        })
        .collect();
    if success_count < quorum {
        return Err(build_quorum_error(step, file, success_count, &failures));
    }
    for failure in failures {
        report_progress(format!("warning: node {failure}"));
    }
    report_progress(format!(
        "{success_count} of {node_count} nodes {step} in {} ms",
        started_at.elapsed().as_millis()
    ));
    Ok(results)
}
