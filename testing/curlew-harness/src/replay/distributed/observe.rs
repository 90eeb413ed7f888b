//! `distributed observe`: measures one host's nodes, and runs their subscribers.

use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::follower::{CertificateFollower, FollowerConfig};
use curlew_client::{Connector, get_unix_time_us};
use curlew_node::{Milestone, MilestoneRecord, Subject};
use curlew_testnet::{NodeState, Testnet};
use curlew_types::NodeIndex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::recording::Trailer;
use crate::replay::phases::observe_host;
use crate::replay::subscribers::{SubscriberOptions, Subscribers};

#[derive(clap::Args)]
pub struct ObserveOptions {
    /// The same as that of `up`.
    #[arg(long)]
    host: usize,
    /// The same as that of `play`.
    #[arg(long)]
    pub start_time: u64,
    /// The length of the trace.
    #[arg(long)]
    duration_s: u64,
    /// Lightweight subscribers for each node of this host. They use no other node.
    #[arg(long, default_value_t = 0)]
    subscribers_per_node: usize,
}

/// Follows `node` like its other subscribers, and records when each certificate arrives.
async fn record_deliveries(
    config: FollowerConfig,
    node: NodeIndex,
    stop: CancellationToken,
) -> (NodeIndex, Vec<MilestoneRecord>) {
    let (mut follower, mut records) =
        (CertificateFollower::start_without_table(config), Vec::new());
    while let Some(result) = stop
        .run_until_cancelled(follower.receive_certificate())
        .await
    {
        // After an error the follower keeps trying.
        records.extend(result.map(|certificate| MilestoneRecord {
            unix_us: get_unix_time_us(),
            subject: Subject::View(certificate.get_height()),
            milestone: Milestone::Delivered,
        }));
    }
    (node, records)
}

pub async fn observe_nodes(
    testnet: &Testnet,
    options: &ObserveOptions,
    start: Instant,
) -> Result<Trailer> {
    let (stop, mut processes, mut followers) =
        (CancellationToken::new(), JoinSet::new(), JoinSet::new());
    let (statuses, mut subscribers) = (testnet.get_status()?.nodes, Vec::new());
    for node in testnet.get_cluster().get_all_nodes().iter() {
        if options.subscribers_per_node == 0
            || statuses[usize::from(node)].state == NodeState::Remote
        {
            continue;
        }
        let subscriber_options = SubscriberOptions {
            subscribers: options.subscribers_per_node,
            subscriber_node: Some(node),
            subscriber_start_s: None,
        };
        subscribers.push(Subscribers::start(testnet, &subscriber_options, &mut processes).await?);
        let connector = Connector::from_config(&testnet.get_direct_client_config(0), None)?;
        let config = FollowerConfig::new(connector.with_pinned_node(node)?);
        followers.spawn(record_deliveries(config, node, stop.clone()));
    }

    subscribers
        .iter()
        .try_for_each(Subscribers::yield_processors)?;
    tokio::time::sleep_until(start.into()).await;
    let observer = tokio::spawn(observe_host(testnet.clone(), options.host, stop.clone()));
    let mut subscriber_totals = Vec::new();
    for second in 0..=options.duration_s {
        tokio::time::sleep_until((start + Duration::from_secs(second)).into()).await;
        subscriber_totals.push(subscribers.iter().map(Subscribers::get_totals).sum());
    }
    stop.cancel();
    let mut observation = observer.await??;
    for (node, records) in followers.join_all().await {
        let node = observation.nodes.entry(node).or_default();
        node.records.extend(records);
    }
    if let Some(ended) = processes.try_join_next() {
        ended??;
    }
    Ok(Trailer::Observe {
        start_time: options.start_time,
        observation,
        subscriber_count: subscribers.len() * options.subscribers_per_node,
        subscriber_totals,
    })
}
