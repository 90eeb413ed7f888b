//! `curlew-harness simulate-latency`: commit latency on the testnet's topology, without processing time.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use curlew_types::{Height, NodeIndex, NodeSet, RegionIndex, Request};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp;

use super::adversary::build_controlled_factory;
use super::{Config, Fault, Simulator, build_update};
use crate::byzantine::process::compute_clock_offset_us;
use crate::byzantine::{AttackConfig, Behavior, Control};

/// Long enough for the role of proposer to move to the best region.
const WARM_UP_DURATION: Duration = Duration::from_secs(12);
/// A client without a receipt sends its request to `RETRY_NODE_COUNT` random nodes at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_NODE_COUNT: usize = 5;
/// The load starts this long before the fault.
const FAULT_DELAY: Duration = Duration::from_secs(1);
const DRAIN_DURATION: Duration = Duration::from_secs(3);
/// The region that is cut or faulty: the most remote one.
const AFFECTED_REGION: RegionIndex = 4;
/// The transport repeats a lost packet after the round trip plus about this long.
const LOSS_DETECTION_DELAY: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    Healthy,
    /// 1% of the messages between regions need a retransmission
    Loss,
    CutRegion,
    /// f random nodes other than the proposer are silent
    SilentVoters,
    /// In one region, each node that becomes the broadcaster equivocates
    EquivocateBatches,
    WithholdBatches,
    DelayBatches,
}

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LatencyOptions {
    pub scenario: Scenario,
    #[arg(long = "nodes", default_value_t = 16, value_parser = clap::value_parser!(u16).range(16..=192))]
    pub node_count: u16,
    /// Enable the leaderless fast path
    #[arg(long = "fast-path")]
    pub has_fast_path: bool,
    /// Requests per second, spread evenly over the regions with an honest, connected node
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    pub rate: u16,
    #[arg(long, default_value_t = 30)]
    pub duration_s: u16,
    /// Spread the nodes' wall clocks evenly from minus to plus this offset
    #[arg(long, default_value_t = 0)]
    pub max_clock_offset_ms: u16,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Debug)]
pub struct LatencyReport {
    pub request_count: usize,
    /// The share of honest nodes' receipts whose certificate is a tick's.
    pub fast_path_percent: usize,
    pub p50_ms: u128,
    pub p99_ms: u128,
    pub max_ms: u128,
    pub term_change_count: u64,
    /// Message payloads between regions, without transport overhead.
    pub wide_area_bytes: u64,
    pub wide_area_message_count: u64,
}

/// Fails if safety is violated, or a request has no receipt at the end.
pub fn measure_latency(options: LatencyOptions) -> Result<LatencyReport> {
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let controls: Vec<Arc<Control>> = (0..options.node_count).map(|_| Arc::default()).collect();
    let mut simulator = Simulator::new(Config {
        has_fast_path: options.has_fast_path,
        has_testnet_topology: true,
        dormant_behaviors: (0..)
            .zip(controls.iter().cloned().map(build_controlled_factory))
            .collect(),
        ..Config::new(options.node_count.into(), options.seed)
    })?;
    let mut ingresses = simulator.get_all_processes();
    for node in ingresses.iter() {
        let offset_us = compute_clock_offset_us(node, options.max_clock_offset_ms);
        simulator.apply_fault(
            NodeSet::from_node(node),
            Fault::SetClockOffset { offset_us },
        )?;
    }
    simulator.wait_until_current(ingresses, Height::default(), WARM_UP_DURATION)?;
    simulator.run_for(WARM_UP_DURATION)?;

    let (first_term, _) = simulator.get_term_and_proposer().context("no proposer")?;
    (
        simulator.network.wide_area_bytes,
        simulator.network.wide_area_message_count,
    ) = (0, 0);
    let end = simulator.now + Duration::from_secs(options.duration_s.into());
    let mut fault_at = Some(simulator.now + FAULT_DELAY);
    let (mut submissions, mut retries) = (Vec::new(), Vec::<(Request, Duration)>::new());
    while simulator.now < end || (!retries.is_empty() && simulator.now < end + DRAIN_DURATION) {
        let now = simulator.now;
        if fault_at.take_if(|time| now >= *time).is_some() {
            ingresses -= start_scenario(&mut simulator, options.scenario, &controls, &mut rng)?;
        }
        if now < end {
            let index = submissions.len() as u32;
            let request = simulator.sign_updates(&[build_update(
                index % 64,
                u64::from(index) + 1,
                Some(1),
            )])?;
            let ingress = ingresses.iter().choose(&mut rng).context("no ingress")?;
            simulator.submit_request(ingress, &request, false);
            submissions.push((request.get_id(), now));
            retries.push((request, now + RETRY_INTERVAL));
        }
        retries.retain(|(request, _)| !simulator.receipt_times.contains_key(&request.get_id()));
        for (request, retry_at) in retries.iter_mut().filter(|(_, time)| now >= *time) {
            *retry_at = now + RETRY_INTERVAL;
            for node in ingresses.iter().sample(&mut rng, RETRY_NODE_COUNT) {
                simulator.submit_request(node, request, true);
            }
        }
        simulator.run_for(Duration::from_secs_f64(
            rng.sample(Exp::new(f64::from(options.rate))?),
        ))?;
    }

    let mut latencies = submissions
        .iter()
        .map(|(id, submitted_at)| Some(*simulator.receipt_times.get(id)? - *submitted_at))
        .collect::<Option<Vec<_>>>()
        .filter(|latencies| !latencies.is_empty())
        .with_context(|| {
            format!(
                "{} of {} requests have no receipt\n{simulator}",
                retries.len(),
                submissions.len()
            )
        })?;
    latencies.sort_unstable();
    let get_percentile_ms =
        |percent: usize| latencies[(latencies.len() - 1) * percent / 100].as_millis();
    let receipts = simulator.replies.values().flatten();
    let tick_count = receipts
        .clone()
        .filter(|view| curlew_protocol::fast_path::is_tick_height(view.get_height()))
        .count();
    Ok(LatencyReport {
        request_count: latencies.len(),
        fast_path_percent: 100 * tick_count / receipts.count().max(1),
        p50_ms: get_percentile_ms(50),
        p99_ms: get_percentile_ms(99),
        max_ms: get_percentile_ms(100),
        term_change_count: simulator.get_term_and_proposer().context("no proposer")?.0 - first_term,
        wide_area_bytes: simulator.network.wide_area_bytes,
        wide_area_message_count: simulator.network.wide_area_message_count,
    })
}

/// Returns the nodes that clients no longer use.
fn start_scenario(
    simulator: &mut Simulator,
    scenario: Scenario,
    controls: &[Arc<Control>],
    rng: &mut ChaCha8Rng,
) -> Result<NodeSet> {
    let cluster = simulator.keys.cluster.clone();
    let region_nodes = cluster.get_region_nodes(AFFECTED_REGION);
    let (behavior, faulty_nodes) = match scenario {
        Scenario::Healthy => return Ok(NodeSet::default()),
        Scenario::Loss => {
            let mut rng = ChaCha8Rng::seed_from_u64(rng.random());
            let round_trips_ms = curlew_testnet::Topology::default().round_trip_ms;
            simulator.set_message_filter(move |from, to, _| {
                let (from, to) = (cluster.get_region(from), cluster.get_region(to));
                let repair_delay =
                    Duration::from_secs_f64(round_trips_ms[from][to] / 1e3) + LOSS_DETECTION_DELAY;
                Some(repair_delay * u32::from(from != to && rng.random_ratio(1, 100)))
            });
            return Ok(NodeSet::default());
        }
        Scenario::CutRegion => {
            return simulator
                .apply_fault(region_nodes, Fault::Isolate)
                .map(|()| region_nodes);
        }
        Scenario::SilentVoters => {
            let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
            let candidates = cluster.get_all_nodes() - NodeSet::from_node(proposer);
            let nodes: Vec<NodeIndex> = candidates
                .iter()
                .sample(rng, cluster.get_max_faulty_count());
            (Behavior::Silent, nodes.into_iter().collect())
        }
        Scenario::EquivocateBatches => (Behavior::EquivocateBatches, region_nodes),
        Scenario::WithholdBatches => (Behavior::WithholdBatches, region_nodes),
        Scenario::DelayBatches => (Behavior::DelayBatches, region_nodes),
    };
    for node in faulty_nodes.iter() {
        simulator.mark_faulty(node)?;
        controls[usize::from(node)].start_attack(AttackConfig {
            behavior,
            faulty_nodes,
        });
    }
    // A faulty broadcaster needs its region's requests, and answers their clients correctly.
    Ok(if behavior == Behavior::Silent {
        faulty_nodes
    } else {
        NodeSet::default()
    })
}
