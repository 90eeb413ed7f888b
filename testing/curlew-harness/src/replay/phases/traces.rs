//! Joins the milestones of all nodes and clients on one clock.
//!
//! Times are milliseconds since the start of the trace, on the median of the nodes' clocks.

use std::collections::BTreeMap;

use curlew_node::{Milestone, Subject};
use curlew_types::NodeIndex;

use super::HostObservation;
use crate::replay::outcomes::Outcome;

/// When each node first reached each milestone of one view or request.
type Milestones = BTreeMap<Milestone, BTreeMap<NodeIndex, f64>>;

/// `values` is not empty.
pub fn get_quantile(values: impl IntoIterator<Item = f64>, fraction: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    let index = ((fraction * values.len() as f64) as usize).min(values.len() - 1);
    *values.select_nth_unstable_by(index, f64::total_cmp).1
}

fn find_first(milestones: &Milestones, milestone: Milestone) -> Option<(NodeIndex, f64)> {
    let times = milestones.get(&milestone)?.iter();
    (times.map(|(node, time_ms)| (*node, *time_ms)))
        .min_by(|left, right| left.1.total_cmp(&right.1))
}

pub struct ViewTrace {
    pub proposed_ms: f64,
    pub milestones: Milestones,
}

pub struct RequestTrace {
    pub region: usize,
    /// The node that replied first.
    pub ingress: NodeIndex,
    pub proposer: NodeIndex,
    /// Scheduled, admitted, proposed, replied, and the receipt verified.
    pub times_ms: [f64; 5],
}

impl RequestTrace {
    pub fn get_latency_ms(&self) -> f64 {
        self.times_ms[4] - self.times_ms[0]
    }
}

pub struct Traces {
    pub views: Vec<ViewTrace>,
    pub requests: Vec<RequestTrace>,
}

impl Traces {
    pub fn new(hosts: &[HostObservation], outcomes: &[Outcome], start_us: u64) -> Self {
        let mut subjects = BTreeMap::<Subject, Milestones>::new();
        for host in hosts {
            // The nodes of one host share a clock, and a single host needs no correction.
            let offsets_ms = (host.nodes.values()).flat_map(|node| &node.clock_offsets_ms);
            let offset_ms = match (hosts.len(), offsets_ms.clone().next()) {
                (2.., Some(_)) => get_quantile(offsets_ms.map(|offset| *offset as f64), 0.5),
                _ => 0.0,
            };
            for (node, observation) in &host.nodes {
                for record in &observation.records {
                    let time_ms = (record.unix_us as f64 - start_us as f64) / 1e3 - offset_ms;
                    let milestones = subjects.entry(record.subject).or_default();
                    let times_ms = milestones.entry(record.milestone).or_default();
                    times_ms.entry(*node).or_insert(time_ms);
                }
            }
        }
        let trace_request = |outcome: &Outcome| {
            let milestones = subjects.get(&outcome.sample?)?;
            let (ingress, replied_ms) = find_first(milestones, Milestone::Replied)?;
            let (proposer, proposed_ms) = find_first(milestones, Milestone::Proposed)?;
            let scheduled_ms = outcome.scheduled_at.as_secs_f64() * 1e3;
            Some(RequestTrace {
                region: outcome.region,
                ingress,
                proposer,
                times_ms: [
                    scheduled_ms,
                    find_first(milestones, Milestone::Admitted)?.1,
                    proposed_ms,
                    replied_ms,
                    scheduled_ms + outcome.get_commit_latency()?.as_secs_f64() * 1e3,
                ],
            })
        };
        let mut requests = Vec::from_iter(outcomes.iter().filter_map(trace_request));
        if hosts.len() > 1 {
            correct_client_clocks(&mut requests);
        }
        add_implied_deliveries(&mut subjects);
        let trace_view = |(subject, milestones): (Subject, Milestones)| {
            let (_, proposed_ms) = find_first(&milestones, Milestone::Proposed)?;
            matches!(subject, Subject::View(_)).then_some(ViewTrace {
                proposed_ms,
                milestones,
            })
        };
        Self {
            views: subjects.into_iter().filter_map(trace_view).collect(),
            requests,
        }
    }
}

/// A subscriber gets the changes of a view that was not released with the next view that is.
fn add_implied_deliveries(subjects: &mut BTreeMap<Subject, Milestones>) {
    let mut next_times_ms = BTreeMap::new();
    for (subject, milestones) in subjects.iter_mut().rev() {
        next_times_ms.extend(
            milestones
                .remove(&Milestone::Delivered)
                .into_iter()
                .flatten(),
        );
        if matches!(subject, Subject::View(_)) && !next_times_ms.is_empty() {
            milestones.insert(Milestone::Delivered, next_times_ms.clone());
        }
    }
}

/// Shifts each region's client times so that its fastest requests and replies take equally long.
fn correct_client_clocks(requests: &mut [RequestTrace]) {
    requests.sort_by_key(|request| request.region);
    for requests in requests.chunk_by_mut(|left, right| left.region == right.region) {
        let [outbound_ms, inbound_ms] = [0, 3].map(|index| {
            let times_ms = requests.iter().map(|request| request.times_ms);
            get_quantile(times_ms.map(|times| times[index + 1] - times[index]), 0.1)
        });
        for request in requests {
            request.times_ms[0] += (outbound_ms - inbound_ms) / 2.0;
            request.times_ms[4] += (outbound_ms - inbound_ms) / 2.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use curlew_node::MilestoneRecord;
    use curlew_types::Height;

    use super::super::observer::NodeObservation;
    use super::*;
    use crate::replay::report::tests::COMMITTED;

    fn build_host(node: NodeIndex, offset_ms: i64, times: &[(Milestone, i64)]) -> HostObservation {
        let build_record = |&(milestone, time_ms): &(Milestone, i64)| MilestoneRecord {
            unix_us: (1000 + time_ms + offset_ms) as u64 * 1000,
            subject: Subject::Request(7),
            milestone,
        };
        let observation = NodeObservation {
            clock_offsets_ms: vec![offset_ms, 900, offset_ms],
            records: times.iter().map(build_record).collect(),
            ..NodeObservation::default()
        };
        HostObservation {
            nodes: [(node, observation)].into(),
            ..HostObservation::default()
        }
    }

    #[test]
    fn deliver_skipped_view_with_next_released_view() {
        let deliveries: [&[(NodeIndex, f64)]; 4] =
            [&[(0, 10.0)], &[], &[(0, 60.0), (1, 70.0)], &[]];
        let mut subjects =
            BTreeMap::from_iter((0..).zip(deliveries).map(|(sequence, times_ms)| {
                let height = Height {
                    sequence,
                    ..Height::default()
                };
                let times_ms = times_ms.iter().copied().collect();
                (
                    Subject::View(height),
                    Milestones::from([(Milestone::Delivered, times_ms)]),
                )
            }));
        add_implied_deliveries(&mut subjects);
        let list_times_ms = |milestones: &Milestones| {
            Some(Vec::from_iter(
                milestones.get(&Milestone::Delivered)?.values().copied(),
            ))
        };
        let expected = [
            Some(vec![10., 70.]),
            Some(vec![60., 70.]),
            Some(vec![60., 70.]),
            None,
        ];
        assert_eq!(
            Vec::from_iter(subjects.values().map(list_times_ms)),
            expected
        );
    }

    #[test]
    fn join_request_across_clocks_of_client_and_hosts() {
        let hosts = [
            build_host(
                1,
                40,
                &[(Milestone::Admitted, 5), (Milestone::Replied, 235)],
            ),
            build_host(2, -25, &[(Milestone::Proposed, 55)]),
        ];
        // The client's clock is 100 ms ahead.
        let outcome = Outcome {
            scheduled_at: Duration::from_millis(100),
            finished_at: Duration::from_millis(340),
            status: COMMITTED,
            sample: Some(Subject::Request(7)),
            ..Outcome::default()
        };
        let traces = Traces::new(&hosts, &[outcome], 1_000_000);
        let request = &traces.requests[0];
        assert_eq!((request.ingress, request.proposer), (1, 2));
        assert_eq!(request.times_ms.map(f64::round), [0., 5., 55., 235., 240.]);
    }
}
