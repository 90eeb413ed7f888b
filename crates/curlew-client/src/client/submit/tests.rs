//! The dispatcher against modeled nodes, in simulated time.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_rpc::tls::ClientAuthority;
use curlew_table::Update;
use curlew_types::genesis::{Spec, generate_cluster};
use curlew_types::{Height, NodeIndex, WireRequest, sign_request};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::time::Instant;
use tonic::{Code, Status};

use super::dispatcher::{Command, Dispatcher};
use super::{SUBMIT_TIMEOUT, Tag};
use crate::client::failure::{FailureKind, NodeFailure};
use crate::{Connector, Error};

/// From the client in region 0. Node `i` is in region `i % 8`.
const ROUND_TRIPS_MS: [u64; 8] = [2, 120, 170, 175, 180, 180, 180, 180];
const COMMIT_MS: u64 = 220;
const FAULT_MS: u64 = 4000;

/// Clusters of 16 and 120 nodes, each with a valid request.
static CLUSTERS: LazyLock<[(Connector, WireRequest); 2]> = LazyLock::new(|| {
    [16, 120].map(|node_count| {
        let generated = generate_cluster(&Spec::new(node_count), &mut rand::rng()).unwrap();
        let update = Update {
            prefix: "192.0.2.0/24".parse().unwrap(),
            version: 1,
            route: None,
        };
        let request =
            sign_request(&generated.cluster, &generated.operator_keys[0], &[update]).unwrap();
        let credential = ClientAuthority::generate()
            .unwrap()
            .issue_credential("client")
            .unwrap();
        (
            Connector::new(Arc::new(generated.cluster), credential, None).unwrap(),
            request,
        )
    })
});

/// A node's reaction to a request. Delays are in milliseconds, beyond those of a healthy node.
#[derive(Clone, Copy, Debug)]
enum Reaction {
    Commit(u64),
    CommitAndDrain,
    /// Sends a receipt whose certificate is from time 0.
    AnswerFromTable,
    RefuseAndDrain,
    Refuse(FailureKind, u64),
    Close(FailureKind, u64),
    Ignore,
}
use Reaction::{AnswerFromTable, Close, Commit, CommitAndDrain, Ignore, Refuse, RefuseAndDrain};

#[derive(Clone, Copy)]
struct Transmission {
    node: NodeIndex,
    tag: Tag,
    time_ms: u64,
    /// Another node got the request first.
    is_copy: bool,
    /// Requests that the node has not answered.
    open_count: usize,
}

impl Transmission {
    fn is_home(&self) -> bool {
        self.node.is_multiple_of(8)
    }
}

#[derive(Default)]
struct Run {
    name: String,
    /// By tag: the time of submission, and of the result.
    submitted_ms: Vec<u64>,
    results: HashMap<Tag, (u64, Result<NodeIndex, Error>)>,
    transmissions: Vec<Transmission>,
    opened_count: usize,
}

impl Run {
    fn simulate(
        cluster_index: usize,
        seed: u64,
        rate: u64,
        duration_ms: u64,
        react: impl Fn(Transmission) -> Reaction,
    ) -> Self {
        Self::simulate_with_timeout(
            cluster_index,
            seed,
            rate,
            duration_ms,
            SUBMIT_TIMEOUT,
            react,
        )
    }

    fn simulate_with_timeout(
        cluster_index: usize,
        seed: u64,
        rate: u64,
        duration_ms: u64,
        timeout: Duration,
        react: impl Fn(Transmission) -> Reaction,
    ) -> Self {
        let ((connector, request), start) = (&CLUSTERS[cluster_index], Instant::now());
        let mut dispatcher =
            Dispatcher::new(connector.clone(), &mut StdRng::seed_from_u64(seed), start);
        let mut run = Self {
            name: format!("cluster_index {cluster_index}, seed {seed}, rate {rate}"),
            ..Self::default()
        };
        // An event without a reaction completes the handshakes.
        let mut events = BTreeMap::<(u64, NodeIndex, Tag), Option<Reaction>>::new();
        let (mut streams, mut deadline) = (HashMap::<NodeIndex, (u64, usize)>::new(), None);
        for time_ms in 0..duration_ms + 3400 {
            let now = start + Duration::from_millis(time_ms);
            while time_ms < duration_ms && run.submitted_ms.len() as u64 * 1000 <= time_ms * rate {
                dispatcher.submit_request(
                    run.submitted_ms.len() as Tag,
                    request.clone(),
                    now + timeout,
                    now,
                );
                run.submitted_ms.push(time_ms);
                deadline = Some(now);
            }
            while let Some(entry) = events
                .first_entry()
                .filter(|entry| entry.key().0 <= time_ms)
            {
                let ((_, node, tag), reaction) = entry.remove_entry();
                streams.get_mut(&node).unwrap().1 -= usize::from(reaction.is_some());
                deadline = Some(now);
                dispatcher.handle_credit(
                    node,
                    24_750,
                    matches!(reaction, Some(CommitAndDrain | RefuseAndDrain)),
                    now,
                );
                match reaction {
                    None => dispatcher.handle_connection(node, now),
                    Some(Refuse(kind, _)) => dispatcher.handle_refusal(
                        node,
                        tag,
                        &NodeFailure::new(kind, "refusal"),
                        now,
                    ),
                    Some(RefuseAndDrain) => dispatcher.handle_refusal(
                        node,
                        tag,
                        &NodeFailure::new(FailureKind::Unavailable, "stopping"),
                        now,
                    ),
                    Some(Close(kind, _)) => {
                        dispatcher.close_stream(node, NodeFailure::new(kind, "closed"), now);
                        events.retain(|key, _| key.1 != node);
                    }
                    Some(reaction) => {
                        let sequence = time_ms * u64::from(!matches!(reaction, AnswerFromTable));
                        dispatcher.handle_receipt(
                            node,
                            tag,
                            true,
                            Height::new(1, 0, sequence),
                            now,
                        );
                        run.results.entry(tag).or_insert((time_ms, Ok(node)));
                    }
                }
            }
            if deadline.is_none_or(|deadline| now < deadline) {
                continue;
            }
            for command in dispatcher.poll_commands(now) {
                match command {
                    Command::Open(node) => {
                        run.opened_count += 1;
                        let ready_ms = time_ms + 2 * ROUND_TRIPS_MS[usize::from(node) % 8];
                        assert!(streams.insert(node, (ready_ms, 0)).is_none());
                        events.insert((ready_ms, node, 0), None);
                    }
                    Command::Send(node, tag, _) => {
                        let (ready_ms, open_count) = streams.get_mut(&node).unwrap();
                        let is_copy = run.submitted_ms[tag as usize] < time_ms
                            || run.transmissions.last().is_some_and(|last| last.tag == tag);
                        let transmission = Transmission {
                            node,
                            tag,
                            time_ms,
                            is_copy,
                            open_count: *open_count,
                        };
                        *open_count += 1;
                        run.transmissions.push(transmission);
                        let reaction = react(transmission);
                        let delay_ms = match reaction {
                            Commit(delay_ms) => COMMIT_MS + delay_ms,
                            CommitAndDrain => COMMIT_MS,
                            RefuseAndDrain | AnswerFromTable => 0,
                            Refuse(_, delay_ms) | Close(_, delay_ms) => delay_ms,
                            Ignore => continue,
                        };
                        let answer_ms = time_ms.max(*ready_ms)
                            + ROUND_TRIPS_MS[usize::from(node) % 8]
                            + delay_ms;
                        events.insert((answer_ms, node, tag), Some(reaction));
                    }
                    Command::Close(node) => {
                        streams.remove(&node);
                        events.retain(|key, _| key.1 != node);
                    }
                    Command::Fail(tag, error) => {
                        assert!(run.results.insert(tag, (time_ms, Err(error))).is_none())
                    }
                }
            }
            deadline = dispatcher.get_deadline(now);
            assert!(deadline.is_none_or(|deadline| deadline > now));
        }
        assert_eq!(run.results.len(), run.submitted_ms.len(), "{}", run.name);
        run
    }

    /// Returns the latency and the result of each request that was submitted during `period_ms`.
    fn list_results(&self, period_ms: Range<u64>) -> Vec<(u64, &Result<NodeIndex, Error>)> {
        let requests = (0..)
            .zip(&self.submitted_ms)
            .filter(|(_, time_ms)| period_ms.contains(time_ms));
        requests
            .map(|(tag, time_ms)| (self.results[&tag].0 - time_ms, &self.results[&tag].1))
            .collect()
    }

    #[track_caller]
    fn check_latency(&self, period_ms: Range<u64>, percentile: usize, limit_ms: u64) {
        let mut results = self.list_results(period_ms);
        let error = results.iter().find(|(_, result)| result.is_err());
        assert!(error.is_none(), "{}: {error:?}", self.name);
        results.sort_by_key(|(latency_ms, _)| *latency_ms);
        let latency_ms = results[(results.len() - 1) * percentile / 100].0;
        assert!(
            latency_ms < limit_ms,
            "{}: p{percentile} is {latency_ms} ms",
            self.name
        );
    }

    #[track_caller]
    fn check_extra_transmissions(&self, limit: u64) {
        let extra_count = self
            .transmissions
            .len()
            .saturating_sub(self.submitted_ms.len());
        assert!(
            extra_count as u64 <= limit,
            "{}: {extra_count} extra transmissions, expected at most {limit}",
            self.name
        );
    }
}

/// Simulates both clusters at several seeds and rates. Nodes are healthy before [`FAULT_MS`].
fn simulate_fault(
    duration_ms: u64,
    react: impl Fn(Transmission) -> Reaction + Copy,
) -> impl Iterator<Item = (Run, u64)> {
    let react = move |sent: Transmission| {
        if sent.time_ms < FAULT_MS {
            Commit(0)
        } else {
            react(sent)
        }
    };
    (0..240).map(move |seed| {
        let rate = if seed % 24 < 4 { 500 } else { 20 };
        (
            Run::simulate(seed as usize % 2, seed, rate, duration_ms, react),
            rate,
        )
    })
}

#[test]
fn send_each_request_once_and_spread_clients_over_region() {
    let mut client_counts = BTreeMap::<NodeIndex, usize>::new();
    for seed in 0..300 {
        let run = Run::simulate(1, seed, 20, 1200, |_| Commit(0));
        run.check_extra_transmissions(0);
        let node = run.transmissions[0].node;
        assert!(
            run.transmissions
                .iter()
                .all(|sent| sent.node == node && sent.is_home())
        );
        *client_counts.entry(node).or_default() += 1;
    }
    assert!(
        client_counts.len() == 15 && client_counts.values().all(|count| (8..35).contains(count)),
        "{client_counts:?}"
    );
}

#[test]
fn leave_failed_home_region_and_return_after_heal() {
    for reaction in [
        Ignore,
        Refuse(FailureKind::Unavailable, 0),
        Close(FailureKind::Unreachable, 0),
    ] {
        let react = |sent: Transmission| {
            if sent.is_home() && sent.time_ms < 14_000 {
                reaction
            } else {
                Commit(0)
            }
        };
        for (run, rate) in simulate_fault(18_000, react) {
            run.check_latency(0..18_000, 100, 1000);
            run.check_extra_transmissions(rate + 80);
            let results = run.list_results(16_000..18_000);
            assert!(
                results
                    .iter()
                    .all(|(_, result)| matches!(result, Ok(node) if node % 8 == 0)),
                "{}",
                run.name
            );
        }
    }
}

#[test]
fn move_peak_load_of_gateway_from_paused_region() {
    let react = |sent: Transmission| {
        if sent.is_home() && sent.time_ms >= FAULT_MS {
            Ignore
        } else {
            Commit(0)
        }
    };
    Run::simulate(0, 0, 20_000, 6000, react).check_latency(0..6000, 100, 1000);
}

#[test]
fn bound_delay_by_faulty_home_region() {
    let attacks: [fn(Transmission) -> Reaction; 13] = [
        |_| Ignore,
        |_| Commit(270),
        |sent| Commit(if sent.is_copy { 0 } else { 270 }),
        |sent| if sent.is_copy { Commit(0) } else { Ignore },
        |sent| if sent.tag % 7 == 3 { Ignore } else { Commit(0) },
        |sent| Commit(if sent.tag % 3 == 1 { 270 } else { 0 }),
        |sent| {
            if sent.open_count == 0 {
                Commit(0)
            } else {
                Refuse(FailureKind::Overloaded, 0)
            }
        },
        |_| Refuse(FailureKind::Overloaded, 0),
        |_| Refuse(FailureKind::Overloaded, 240),
        |_| Refuse(FailureKind::Overloaded, 490),
        |_| Refuse(FailureKind::Unavailable, 490),
        |_| Refuse(FailureKind::Refused, 490),
        |_| Close(FailureKind::InvalidResponse, 490),
    ];
    for (index, attack) in attacks.into_iter().enumerate() {
        // 5 of 16 nodes, or 39 of 120. Region 1, the only one that allows 400 ms, has honest nodes.
        let is_faulty = |node| {
            node % 8 == 0
                || [1, 2, 3].contains(&node)
                || (node >= 16 && node % 5 == 1)
                || [17, 18, 19].contains(&node)
        };
        assert_eq!(
            [16, 120].map(|count| (0..count).filter(|&node| is_faulty(node)).count()),
            [5, 39]
        );
        let react = |sent: Transmission| {
            if is_faulty(sent.node) {
                attack(sent)
            } else {
                Commit(0)
            }
        };
        for (mut run, _) in simulate_fault(34_000, react) {
            run.name += &format!(", attack {index}");
            run.check_latency(0..34_000, 100, 1500);
            run.check_latency(FAULT_MS + 10_000..34_000, 99, 405);
        }
    }
}

#[test]
fn keep_promise_when_faulty_nodes_imitate_slow_cluster() {
    let react = |sent: Transmission| match sent.node % 8 {
        0 | 1 if sent.tag % 5 == 4 && sent.time_ms > FAULT_MS + 300 => Ignore,
        0 | 1 => Commit(200),
        _ => Commit(0),
    };
    for (run, _) in simulate_fault(12_000, react) {
        run.check_latency(0..12_000, 100, 2000);
    }
}

#[test]
fn return_home_after_each_stall_of_the_cluster() {
    for stall_ms in [400_u64, 700, 2000] {
        let react = |sent: Transmission| Commit(stall_ms.saturating_sub(sent.time_ms % FAULT_MS));
        for (mut run, rate) in simulate_fault(24_000, react) {
            run.name += &format!(", stall_ms {stall_ms}");
            run.check_latency(0..24_000, 100, stall_ms + 500);
            run.check_latency(23_500..24_000, 100, 230);
            run.check_extra_transmissions(5 * (2 * rate + 40));
        }
    }
}

#[test]
fn hedge_rare_requests_although_a_stall_has_demoted_all_streams() {
    let react = |sent: Transmission| match sent.time_ms {
        ..FAULT_MS => Commit(0),
        FAULT_MS..5000 => Commit(5000 - sent.time_ms),
        _ if sent.is_home() => Ignore,
        _ => Commit(0),
    };
    for seed in 0..240 {
        Run::simulate(seed as usize % 2, seed, 1, 12_000, react).check_latency(
            0..12_000,
            100,
            2000,
        );
    }
}

#[test]
fn stop_failing_over_while_all_regions_are_slow() {
    for (run, rate) in simulate_fault(20_000, |_| Commit(900)) {
        run.check_latency(10_000..20_000, 100, 1400);
        let sent_count = run
            .transmissions
            .iter()
            .filter(|sent| sent.time_ms >= 10_000)
            .count();
        assert!(
            sent_count as u64 <= 10 * (rate + 4),
            "{}: {sent_count}",
            run.name
        );
    }
}

#[test]
fn add_little_load_and_no_connection_while_latency_varies_around_timeout() {
    let react = |sent: Transmission| Commit(130 + sent.time_ms / 100 * 37 % 200);
    for (run, rate) in simulate_fault(13_000, react) {
        run.check_latency(0..13_000, 100, 800);
        // The requests of one second, and 8 probes per second.
        run.check_extra_transmissions(rate + 9 * 8);
        // Seven streams, and one replacement per 10 s.
        assert!(run.opened_count <= 8, "{}: {}", run.name, run.opened_count);
    }
}

#[test]
fn report_unavailable_without_quorum_and_commit_soon_after_heal() {
    for outage in [
        Ignore,
        Refuse(FailureKind::Unavailable, 0),
        Close(FailureKind::Unreachable, 0),
    ] {
        for (home, is_lying) in [(outage, false), (Refuse(FailureKind::Overloaded, 0), true)] {
            let react = |sent: Transmission| match sent.time_ms {
                14_000.. => Commit(0),
                _ if sent.is_home() => home,
                _ => outage,
            };
            for (mut run, rate) in simulate_fault(18_000, react) {
                run.name += &format!(", outage {outage:?}, home {home:?}");
                for (_, result) in run.list_results(FAULT_MS..10_500) {
                    assert!(
                        matches!(result, Err(Error::Unavailable(_))),
                        "{}: {result:?}",
                        run.name
                    );
                }
                let is_early = |(time_ms, result): &(u64, Result<_, _>)| {
                    (14_000..if is_lying { 15_500 } else { 15_000 }).contains(time_ms)
                        && result.is_ok()
                };
                assert!(run.results.values().any(is_early), "{}", run.name);
                run.check_latency(16_000..18_000, 100, 230);
                let sent_count = run
                    .transmissions
                    .iter()
                    .filter(|sent| (9000..14_000).contains(&sent.time_ms))
                    .count();
                let limit = if is_lying {
                    100 + 5 * rate as usize
                } else {
                    100
                };
                assert!(sent_count <= limit, "{}: {sent_count}", run.name);
            }
        }
    }
}

#[test]
fn open_no_more_streams_and_commit_after_outage_despite_false_denial() {
    for kind in [FailureKind::Unavailable, FailureKind::Overloaded] {
        let react = |sent: Transmission| match sent.time_ms {
            _ if sent.is_home() => Refuse(FailureKind::Refused, 0),
            ..5000 => Refuse(kind, 0),
            _ => Commit(0),
        };
        for (run, rate) in simulate_fault(6000, react) {
            run.check_latency(0..6000, 100, 3000);
            run.check_extra_transmissions(10 * rate + 40);
            assert!(
                run.opened_count <= 9 + rate as usize / 100,
                "{}: {}",
                run.name,
                run.opened_count
            );
        }
    }
}

#[test]
fn report_unavailable_although_most_streams_claim_overload() {
    let react = |sent: Transmission| match sent.node % 8 {
        ..5 => Refuse(FailureKind::Overloaded, 0),
        _ => Refuse(FailureKind::Unavailable, 0),
    };
    for (run, _) in simulate_fault(6000, react) {
        for (_, result) in run.list_results(FAULT_MS..6000) {
            assert!(
                matches!(result, Err(Error::Unavailable(_))),
                "{}: {result:?}",
                run.name
            );
        }
    }
}

#[test]
fn report_unavailable_although_decided_requests_get_receipts() {
    let react = |sent: Transmission| match sent.tag % 2 {
        0 if sent.is_home() => AnswerFromTable,
        _ if sent.is_home() => Refuse(FailureKind::Overloaded, 0),
        _ => Refuse(FailureKind::Unavailable, 0),
    };
    for (run, _) in simulate_fault(8000, react) {
        for (_, result) in run.list_results(FAULT_MS + 500..8000) {
            assert!(
                matches!(result, Ok(_) | Err(Error::Unavailable(_))),
                "{}: {result:?}",
                run.name
            );
        }
    }
}

#[test]
fn use_capacity_only_for_requests_that_can_finish() {
    let react = |sent: Transmission| {
        if sent.open_count < 10 {
            Commit(0)
        } else {
            Refuse(FailureKind::Overloaded, 0)
        }
    };
    let run = Run::simulate(0, 0, 1500, 12_000, react);
    let admitted = run
        .transmissions
        .iter()
        .filter(|sent| sent.time_ms >= 6000 && sent.open_count < 10);
    let (committed, expired): (Vec<&Transmission>, Vec<_>) =
        admitted.partition(|sent| run.results[&sent.tag].1.is_ok());
    assert!(
        committed.len() > 2000 && committed.len() > 20 * expired.len(),
        "{} and {}",
        committed.len(),
        expired.len()
    );
    assert!(
        run.results
            .values()
            .all(|(_, result)| matches!(result, Ok(_) | Err(Error::Overloaded(_))))
    );
}

#[test]
fn limit_retries_while_all_nodes_are_overloaded() {
    // With the longest round trip, the last delay is just under the failover timeout.
    for delay_ms in [0, 90, 150, 240, 310] {
        for seed in 0..10 {
            let mut run = Run::simulate(0, seed, 499_000, 2, |_| {
                Refuse(FailureKind::Overloaded, delay_ms)
            });
            run.name += &format!(", delay_ms {delay_ms}");
            let sent_tags: HashSet<_> = run.transmissions.iter().map(|sent| sent.tag).collect();
            assert_eq!((sent_tags.len(), run.results.len()), (500, 500));
            assert!(
                run.results
                    .values()
                    .all(|(_, result)| matches!(result, Err(Error::Overloaded(_))))
            );
            // A burst of 20 retries, then 22 per second for 3.3 s.
            run.check_extra_transmissions(20 + 73);
        }
    }
}

#[test]
fn limit_retries_under_overload_and_outage() {
    // Without a limit, each request would go to all 16 nodes.
    for (code, request_count, burst_count) in [
        (Code::ResourceExhausted, 500, 20),
        (Code::Unavailable, 1500, 3000),
    ] {
        let kind = NodeFailure::from(Status::new(code, "")).kind;
        for seed in 0..40 {
            let mut run = Run::simulate(0, seed, (request_count as u64 - 1) * 1000, 2, |sent| {
                Refuse(kind, sent.tag % 100 * seed / 20)
            });
            run.name += &format!(", code {code:?}");
            let sent_tags: HashSet<_> = run.transmissions.iter().map(|sent| sent.tag).collect();
            assert_eq!(sent_tags.len(), request_count, "{}", run.name);
            for (_, result) in run.results.values() {
                assert!(
                    matches!(
                        (code, result),
                        (Code::ResourceExhausted, Err(Error::Overloaded(_)))
                            | (Code::Unavailable, Err(Error::Unavailable(_)))
                    ),
                    "{}: {result:?}",
                    run.name
                );
            }
            // 22 retries per second for 3.3 s.
            run.check_extra_transmissions(burst_count + 72);
        }
    }
}

#[test]
fn leave_draining_region_without_repeating_requests() {
    let react = |sent: Transmission| match sent.time_ms {
        _ if !sent.is_home() => Commit(0),
        ..4200 => CommitAndDrain,
        _ => RefuseAndDrain,
    };
    for (run, _) in simulate_fault(7000, react) {
        run.check_latency(0..7000, 100, 405);
        run.check_extra_transmissions(40);
        assert!(
            run.transmissions
                .iter()
                .all(|sent| sent.time_ms < 5000 || sent.is_copy || !sent.is_home()),
            "{}",
            run.name
        );
    }
}

#[test]
fn confirm_refusals_after_outage_without_any_receipt() {
    for seed in 0..20 {
        let run = Run::simulate(0, seed, 1, 30_000, |sent| match sent.time_ms {
            ..FAULT_MS => Refuse(FailureKind::Unavailable, 0),
            _ => Refuse(FailureKind::Refused, 0),
        });
        for (_, result) in run.list_results(10_000..30_000) {
            assert!(
                matches!(result, Err(Error::Refused(_))),
                "{}: {result:?}",
                run.name
            );
        }
    }
}

#[test]
fn commit_through_any_single_working_node() {
    for node in 0..16 {
        let run = Run::simulate(0, 0, 1, 1, |sent| match sent.node == node {
            true => Commit(0),
            false => Refuse(FailureKind::Unavailable, 0),
        });
        let is_tried = run.transmissions.iter().any(|sent| sent.node == node);
        assert!(is_tried, "the working node was not tried: {node}");
        assert!(run.results[&0].1.is_ok());
    }
}

#[test]
fn find_node_that_starts_to_work_during_outage() {
    for outage in [
        Ignore,
        Refuse(FailureKind::Unavailable, 0),
        Close(FailureKind::Unreachable, 0),
    ] {
        for (node, rate) in (0..16).flat_map(|node| [(node, 1), (node, 20)]) {
            let mut run = Run::simulate(0, node.into(), rate, 30_000, |sent| {
                match sent.node == node && sent.time_ms >= 10_000 {
                    true => Commit(0),
                    false => outage,
                }
            });
            run.name += &format!(", outage {outage:?}");
            run.check_latency(16_000..30_000, 100, 2000);
        }
    }
}

#[test]
fn connect_to_each_refusing_node_once_per_outage() {
    for (cluster_index, node_count) in [(0, 16), (1, 120)] {
        let run = Run::simulate(cluster_index, 0, 20, 60_000, |_| {
            Refuse(FailureKind::Unavailable, 0)
        });
        let nodes: HashSet<_> = run.transmissions.iter().map(|sent| sent.node).collect();
        assert_eq!((nodes.len(), run.opened_count), (node_count, node_count));
    }
}

#[test]
fn report_unavailable_after_trying_each_node_once() {
    for seed in 0..240 {
        let run = Run::simulate(0, seed, 1, 1, |_| Refuse(FailureKind::Unavailable, 0));
        assert!(matches!(run.results[&0].1, Err(Error::Unavailable(_))));
        let nodes: HashSet<_> = run.transmissions.iter().map(|sent| sent.node).collect();
        assert_eq!((nodes.len(), run.opened_count), (16, 16), "{}", run.name);
        // The rest are probes, 4 per second.
        run.check_extra_transmissions(15 + run.results[&0].0.div_ceil(250));
    }
}

#[test]
fn find_working_node_before_short_deadline() {
    for node in 0..16 {
        let timeout = Duration::from_millis(1800);
        let run = Run::simulate_with_timeout(0, 0, 1, 1, timeout, |sent| match sent.node == node {
            true => Commit(0),
            false => Refuse(FailureKind::Unavailable, 0),
        });
        run.check_latency(0..1, 100, 1800);
    }
}

#[test]
fn repeat_expired_request_once_and_only_before_its_deadline() {
    let ((connector, request), start) = (&CLUSTERS[0], Instant::now());
    let failure = NodeFailure::from(Status::deadline_exceeded("expired"));
    for (delay, expected) in [
        (Duration::ZERO, [true, false]),
        (SUBMIT_TIMEOUT, [false; 2]),
    ] {
        let mut dispatcher =
            Dispatcher::new(connector.clone(), &mut StdRng::seed_from_u64(0), start);
        dispatcher.submit_request(0, request.clone(), start + SUBMIT_TIMEOUT, start);
        let Some(Command::Send(node, ..)) = dispatcher.poll_commands(start).pop() else {
            panic!("the request is not sent");
        };
        let is_repeated =
            |()| (dispatcher.handle_expiry(node, 0, &failure, start + delay)).is_some();
        assert_eq!([(); 2].map(is_repeated), expected);
        assert_eq!(dispatcher.has_demoted_stream(), delay.is_zero());
    }
}
