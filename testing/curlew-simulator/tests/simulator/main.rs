//! Tests in simulated time. The simulator checks safety after every event of each of them.

mod aggregators;
mod attacks;
mod cuts;
mod failures;
mod forwarding;
mod lane_forks;
mod lane_owners;
mod latency_promise;
mod leases;
mod load;
mod narrow_links;
mod negative_balances;
mod peer_states;
mod rate_limits;
mod reinstallation;
mod restarts;
mod sealing;
mod seeds;
mod selective_proposers;
mod storage;
mod takeovers;
mod timeouts;
mod unavailable_views;

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_protocol::Counters;
use curlew_protocol::message::Message;
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_table::{BootRecord, Route, Update};
use curlew_types::{
    Candidates, Height, NodeIndex, NodeSet, TermCertificate, TermVote, View, WireRequest,
    combine_term_votes, sign_boot_request,
};

const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(20);
/// The latency promise.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a cluster whose honest nodes all vote, and its proposer.
fn start_cluster(config: Config) -> Result<(Simulator, NodeIndex)> {
    let mut simulator = Simulator::new(config)?;
    simulator.wait_until_current(simulator.get_honest_nodes(), Height::default(), TIMEOUT)?;
    // Let the role of proposer move to the best region.
    simulator.run_for(10 * SECOND)?;
    let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
    Ok((simulator, proposer))
}

fn get_term(simulator: &Simulator) -> u64 {
    simulator
        .get_term_and_proposer()
        .map_or(0, |(term, _)| term)
}

/// Returns the term that follows if the current proposer fails.
fn find_failover_term(simulator: &Simulator) -> u64 {
    let (term, proposer) = simulator
        .get_term_and_proposer()
        .expect("there is a proposer");
    let cluster = &simulator.get_keys().cluster;
    Candidates::Outside(cluster.get_region(proposer)).find_next_term(cluster, term)
}

/// Returns whether a proposer learns of clients' requests from `message`.
fn is_about_requests(message: &Message) -> bool {
    matches!(
        message,
        Message::Forward(_)
            | Message::LaneBatch { .. }
            | Message::LaneHeaders(_)
            | Message::LaneReport(_)
    )
}

fn get_counters(simulator: &Simulator, node: NodeIndex) -> Counters {
    simulator.get_status(node).expect("the node runs").counters
}

/// Returns the other nodes of `node`'s region.
fn get_region_peers(simulator: &Simulator, node: NodeIndex) -> NodeSet {
    let cluster = &simulator.get_keys().cluster;
    cluster.get_region_nodes(cluster.get_region(node)) - NodeSet::from_node(node)
}

fn certify_term(simulator: &Simulator, term: u64) -> TermCertificate {
    let keys = simulator.get_keys();
    let sign_vote = |node| TermVote::sign(&keys.cluster, term, node, &*keys.get_signer(node));
    let votes: Vec<_> = keys.cluster.get_all_nodes().iter().map(sign_vote).collect();
    combine_term_votes(&votes, &keys.cluster).expect("all shares are valid")
}

fn sign_boot_record(simulator: &Simulator, node: NodeIndex, height: Height) -> WireRequest {
    let (keys, nonce) = (simulator.get_keys(), [0; 16]);
    let record = BootRecord { height, nonce };
    sign_boot_request(&keys.cluster, node, &*keys.get_signer(node), record).to_wire()
}

/// Returns a boot record at the height that all nodes have decided, and so accept. Its rank rises with `index`.
fn sign_accepted_boot_record(simulator: &Simulator, node: NodeIndex, index: u64) -> WireRequest {
    let (keys, nodes) = (simulator.get_keys(), simulator.get_honest_nodes().iter());
    let heights = nodes.filter_map(|node| Some(simulator.get_published_view(node)?.get_height()));
    let record = BootRecord {
        height: heights.min().expect("a node has a view"),
        nonce: u128::from(index).to_be_bytes(),
    };
    sign_boot_request(&keys.cluster, node, &*keys.get_signer(node), record).to_wire()
}

/// Returns `update_count` updates of one prefix, each of about the maximum size.
fn build_large_updates(prefix_index: u32, version: u64, update_count: u32) -> Vec<Update> {
    let next_hops: Vec<IpAddr> = (1..=8)
        .map(|host| [0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into())
        .collect();
    (0..update_count)
        .map(|metric| Update {
            route: Route::new(&next_hops, metric).ok(),
            ..build_update(prefix_index, version, None)
        })
        .collect()
}

/// Returns the lowest honest nodes other than `excluded`.
fn select_others<const COUNT: usize>(
    simulator: &Simulator,
    excluded: NodeIndex,
) -> [NodeIndex; COUNT] {
    let mut nodes = (simulator.get_honest_nodes() - NodeSet::from_node(excluded)).iter();
    [(); COUNT].map(|()| nodes.next().expect("the cluster has enough honest nodes"))
}

/// Commits an update that outranks all earlier ones of this function.
fn commit_update(simulator: &mut Simulator, ingress: NodeIndex, timeout: Duration) -> Result<View> {
    let update = build_update(0, simulator.get_time().as_micros() as u64, Some(1));
    simulator.commit_updates(ingress, &[update], timeout)
}

fn restart_nodes(simulator: &mut Simulator, nodes: NodeSet, fault: Fault) -> Result<()> {
    simulator.apply_fault(nodes, fault)?;
    simulator.apply_fault(nodes, Fault::Start)
}

/// Ends all faults of the honest nodes, and waits until each serves a new update.
fn heal_and_converge(simulator: &mut Simulator) -> Result<View> {
    let honest = simulator.get_honest_nodes();
    simulator.clear_faults(honest)?;
    let view = commit_update(
        simulator,
        honest.iter().next().context("no honest node")?,
        TIMEOUT,
    )?;
    simulator.wait_until_current(honest, view.get_height(), TIMEOUT)?;
    Ok(view)
}
