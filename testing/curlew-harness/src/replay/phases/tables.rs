//! The tables that show where the time of a replay went (`docs/replay.md`).

use std::collections::BTreeMap;
use std::fmt;

use curlew_node::Milestone;
use curlew_types::NodeIndex;
use serde::Serialize;

use super::HostObservation;
use super::observer::{IDLE_INDEX, STEAL_INDEX, TIME_CATEGORIES};
use super::traces::{RequestTrace, Traces, ViewTrace, get_quantile};
use crate::replay::outcomes::Outcome;

const REQUEST_PHASES: [&str; 4] = [
    "Client to admission",
    "Admission to proposal",
    "Proposal to reply",
    "Reply to verified receipt",
];
const VIEW_MILESTONES: [(Milestone, &str); 5] = [
    (Milestone::Signed, "Received, verified, joined and signed"),
    (Milestone::Synced, "Vote on disk and sent"),
    (Milestone::Certified, "Certificate verified"),
    (Milestone::Published, "Published"),
    (Milestone::Delivered, "At a subscriber"),
];
const MAX_LAST_NODE_COUNT: usize = 4;

/// Displays as Markdown.
#[derive(Serialize)]
pub struct PhaseTable {
    pub title: String,
    pub columns: Vec<&'static str>,
    pub rows: Vec<(String, Vec<f64>)>,
}

impl fmt::Display for PhaseTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "| {} | {} |",
            self.title,
            self.columns.join(" | ")
        )?;
        writeln!(formatter, "|{}", " --- |".repeat(1 + self.columns.len()))?;
        for (label, values) in &self.rows {
            let format_value = |value: &f64| match value.abs() {
                ..1.0 => format!("{value:.2}"),
                ..10.0 => format!("{value:.1}"),
                _ => format!("{value:.0}"),
            };
            let cells = Vec::from_iter(values.iter().map(format_value));
            writeln!(formatter, "| {label} | {} |", cells.join(" | "))?;
        }
        Ok(())
    }
}

fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / f64::max(count, 1.0)
}

/// The lowest measured round trips between all nodes.
struct RoundTrips<'a> {
    by_node: BTreeMap<NodeIndex, &'a BTreeMap<NodeIndex, u64>>,
    quorum: usize,
}

impl RoundTrips<'_> {
    fn get_one_way_ms(&self, from: NodeIndex, to: NodeIndex) -> f64 {
        let round_trip_us = self.by_node.get(&from).and_then(|peers| peers.get(&to));
        match round_trip_us {
            _ if from == to => 0.0,
            Some(round_trip_us) => *round_trip_us as f64 / 2e3,
            None => f64::INFINITY,
        }
    }

    /// Returns the time from `ingress` through `proposer` to a quorum, and back.
    fn compute_limit_ms(&self, ingress: NodeIndex, proposer: NodeIndex) -> f64 {
        let mut paths_ms = Vec::from_iter(self.by_node.keys().map(|&voter| {
            self.get_one_way_ms(proposer, voter) + self.get_one_way_ms(voter, ingress)
        }));
        paths_ms.sort_by(f64::total_cmp);
        let quorum_ms = paths_ms.get(self.quorum - 1).unwrap_or(&f64::INFINITY);
        self.get_one_way_ms(ingress, proposer) + quorum_ms
    }
}

fn build_request_table(requests: &[RequestTrace], round_trips: &RoundTrips) -> PhaseTable {
    let mut rows = Vec::new();
    if !requests.is_empty() {
        let tail_ms = get_quantile(requests.iter().map(RequestTrace::get_latency_ms), 0.99);
        let is_slowest = |request: &&RequestTrace| request.get_latency_ms() >= tail_ms;
        let mut add_row = |label: &str, get_ms: &dyn Fn(&RequestTrace) -> f64| {
            let values_ms = Vec::from_iter(requests.iter().map(get_ms));
            let [p50, p99] = [0.5, 0.99].map(|fraction| get_quantile(values_ms.clone(), fraction));
            let slowest = compute_mean(requests.iter().filter(is_slowest).map(get_ms));
            rows.push((label.to_owned(), vec![p50, p99, slowest]));
        };
        for (index, label) in REQUEST_PHASES.into_iter().enumerate() {
            add_row(label, &|request| {
                request.times_ms[index + 1] - request.times_ms[index]
            });
        }
        add_row("**Total**", &RequestTrace::get_latency_ms);
        add_row("Limit through the proposer", &|request| {
            round_trips.compute_limit_ms(request.ingress, request.proposer)
        });
        add_row("Limit of one round trip to a quorum", &|request| {
            round_trips.compute_limit_ms(request.ingress, request.ingress)
        });
    }
    PhaseTable {
        title: format!("Phases of {} sampled requests, ms", requests.len()),
        columns: vec!["p50", "p99", "Mean of the slowest 1%"],
        rows,
    }
}

fn build_view_table(views: &[ViewTrace]) -> PhaseTable {
    let build_row = |(index, (milestone, label)): (usize, (Milestone, &str))| {
        // A node skips the certificate of a view if that of a later one arrives first.
        let reached = Vec::from_iter(
            (views.iter()).filter_map(|view| Some((view, view.milestones.get(&milestone)?))),
        );
        reached.first()?;
        let mut values = Vec::from([0.5, 0.9, 1.0].map(|fraction| {
            let delays_ms = reached.iter().map(|(view, times_ms)| {
                get_quantile(times_ms.values().copied(), fraction) - view.proposed_ms
            });
            get_quantile(delays_ms, 0.5)
        }));
        let durations_ms = Vec::from_iter(reached.iter().flat_map(|(view, times_ms)| {
            times_ms.iter().filter_map(|(node, time_ms)| match index {
                0 => Some(time_ms - view.proposed_ms),
                _ => Some(
                    time_ms
                        - view
                            .milestones
                            .get(&VIEW_MILESTONES[index - 1].0)?
                            .get(node)?,
                ),
            })
        }));
        durations_ms.first()?;
        values.extend([0.5, 0.99].map(|fraction| get_quantile(durations_ms.clone(), fraction)));
        Some((label.to_owned(), values))
    };
    PhaseTable {
        title: format!("Median of {} views, ms since the proposal", views.len()),
        columns: vec![
            "Half of the nodes",
            "90%",
            "Last",
            "Since the row above, p50",
            "p99",
        ],
        rows: (VIEW_MILESTONES.into_iter().enumerate())
            .filter_map(build_row)
            .collect(),
    }
}

/// The last column is the machine of the node that proposed most often, on which every request depends.
fn build_host_table(hosts: &[HostObservation], views: &[ViewTrace]) -> PhaseTable {
    let count_proposals = |host: &&HostObservation| {
        let proposers =
            (views.iter()).flat_map(|view| view.milestones[&Milestone::Proposed].keys());
        proposers
            .filter(|node| host.nodes.contains_key(node))
            .count()
    };
    let proposer_host = hosts.iter().max_by_key(count_proposals);
    let build_row = |label: String, get_value: &dyn Fn(&HostObservation) -> f64| {
        let values =
            [0.5, 0.9, 1.0].map(|fraction| get_quantile(hosts.iter().map(get_value), fraction));
        (
            label,
            values
                .into_iter()
                .chain(proposer_host.map(get_value))
                .collect(),
        )
    };
    let mut rows = Vec::new();
    if !hosts.is_empty() {
        rows.extend(TIME_CATEGORIES.iter().enumerate().map(|(index, name)| {
            build_row(format!("{name}, % of the time"), &|host| {
                100.0 * host.time_fractions[index]
            })
        }));
        rows.push(build_row("Sent Mbit/s".into(), &|host| host.sent_mbit_s));
        rows.push(build_row(
            "Threads per node that wait for a core".into(),
            &|host| host.queued_thread_count / host.nodes.len().max(1) as f64,
        ));
        for name in hosts[0].thread_cores.keys() {
            let (label, values): (_, Vec<f64>) =
                build_row(format!("Cores per node in `{name}`"), &|host| {
                    host.thread_cores.get(name).unwrap_or(&0.0) / host.nodes.len().max(1) as f64
                });
            if values[2] >= 0.01 {
                rows.push((label, values));
            }
        }
    }
    PhaseTable {
        title: format!("{} machines with nodes", hosts.len()),
        columns: vec!["Median", "90%", "Highest", "The proposer's"],
        rows,
    }
}

/// Lists the nodes that most often signed a view last, with what tells a distant node from a slow one.
fn build_last_node_table(
    traces: &Traces,
    hosts: &[HostObservation],
    round_trips: &RoundTrips,
) -> PhaseTable {
    // By node: for each view that it signed last, its distance and its remaining delay.
    let mut delays_ms = BTreeMap::<NodeIndex, Vec<(f64, f64)>>::new();
    for view in &traces.views {
        let signers = view
            .milestones
            .get(&Milestone::Signed)
            .into_iter()
            .flatten();
        if let Some((&node, time_ms)) = signers.max_by(|left, right| left.1.total_cmp(right.1))
            && let Some((&proposer, _)) = view.milestones[&Milestone::Proposed].first_key_value()
        {
            let distance_ms = round_trips.get_one_way_ms(proposer, node);
            let delay_ms = (distance_ms, time_ms - view.proposed_ms - distance_ms);
            delays_ms.entry(node).or_default().push(delay_ms);
        }
    }
    let mut nodes = Vec::from_iter(delays_ms);
    nodes.sort_by_key(|(_, delays_ms)| std::cmp::Reverse(delays_ms.len()));
    let build_row = |(node, delays_ms): (NodeIndex, Vec<(f64, f64)>)| {
        let host = hosts.iter().find(|host| host.nodes.contains_key(&node))?;
        let values = vec![
            100.0 * delays_ms.len() as f64 / traces.views.len() as f64,
            get_quantile(delays_ms.iter().map(|delay| delay.0), 0.5),
            get_quantile(delays_ms.iter().map(|delay| delay.1), 0.5),
            100.0 * host.time_fractions[STEAL_INDEX],
            100.0 * host.time_fractions[IDLE_INDEX],
        ];
        Some((format!("Node {node} on host {}", host.host), values))
    };
    PhaseTable {
        title: "The last to sign".into(),
        columns: vec![
            "% of views",
            "Network ms",
            "Other ms",
            "Host's steal %",
            "Host's idle %",
        ],
        rows: (nodes.into_iter().take(MAX_LAST_NODE_COUNT))
            .filter_map(build_row)
            .collect(),
    }
}

/// Returns the tables that have rows. The trace began at the wall-clock time `start_us`.
pub fn build_phase_tables(
    hosts: &[HostObservation],
    outcomes: &[Outcome],
    start_us: u64,
    quorum: usize,
) -> Vec<PhaseTable> {
    let traces = Traces::new(hosts, outcomes, start_us);
    let nodes = hosts.iter().flat_map(|host| &host.nodes);
    let round_trips = RoundTrips {
        by_node: (nodes.map(|(node, observation)| (*node, &observation.round_trips_us))).collect(),
        quorum,
    };
    let mut tables = vec![
        build_request_table(&traces.requests, &round_trips),
        build_view_table(&traces.views),
        build_host_table(hosts, &traces.views),
        build_last_node_table(&traces, hosts, &round_trips),
    ];
    tables.retain(|table| !table.rows.is_empty());
    tables
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compute_limit_from_path_to_nearest_quorum() {
        // Four nodes on a line, 10 ms apart.
        let build_peers = |node: NodeIndex| {
            BTreeMap::from_iter((0..4).map(|peer| (peer, 20_000 * u64::from(node.abs_diff(peer)))))
        };
        let peers = [0, 1, 2, 3].map(build_peers);
        let round_trips = RoundTrips {
            by_node: (0..).zip(&peers).collect(),
            quorum: 3,
        };
        assert_eq!(round_trips.compute_limit_ms(0, 0), 40.0);
        assert_eq!(round_trips.compute_limit_ms(0, 3), 60.0);
    }
}
