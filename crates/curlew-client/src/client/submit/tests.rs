//! The dispatcher against modeled nodes, in simulated time.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_rpc::tls::ClientAuthority;
use curlew_table::Update;
use curlew_types::genesis::{Spec, generate_cluster};
use curlew_types::{DELTA, Height, NodeIndex, WireRequest, sign_request};
use rand::rngs::{SmallRng, StdRng};
use rand::{RngExt, SeedableRng};
use tokio::time::Instant;
use tonic::{Code, Status};

use super::dispatcher::{Command, Dispatcher};
use super::stream_set::StreamIndex;
use super::{SUBMIT_TIMEOUT, Tag};
use crate::failure::{FailureKind, NodeFailure};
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
    /// Forwards nothing, and sends the receipt once another node has got the request decided.
    Censor,
}
use Reaction::{
    AnswerFromTable, Censor, Close, Commit, CommitAndDrain, Ignore, Refuse, RefuseAndDrain,
};

/// The reactions of a paused, an isolated and a killed node, given the time until the heal.
const OUTAGES: [fn(u64) -> Reaction; 3] = [
    Commit,
    |_| Refuse(FailureKind::Unavailable, 0),
    |_| Close(FailureKind::Unreachable, 0),
];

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

#[derive(Clone, Copy)]
struct Options {
    timeout: Duration,
    /// Each node with an unanswered request sends responses all the time, also one that ignores it.
    has_keep_alives: bool,
}

const DEFAULTS: Options = Options {
    timeout: SUBMIT_TIMEOUT,
    has_keep_alives: false,
};
const KEEP_ALIVES: Options = Options {
    has_keep_alives: true,
    ..DEFAULTS
};

#[derive(Default)]
struct Run {
    name: String,
    /// By tag: the time of submission, and of the result.
    submitted_ms: Vec<u64>,
    results: HashMap<Tag, (u64, Result<NodeIndex, Error>)>,
    transmissions: Vec<Transmission>,
    opened_count: usize,
    /// The time of each connection that replaced an earlier one of its stream.
    reconnected_ms: Vec<u64>,
    called_nodes: HashSet<NodeIndex>,
}

impl Run {
    fn simulate(
        cluster_index: usize,
        seed: u64,
        rate: u64,
        duration_ms: u64,
        react: impl Fn(Transmission) -> Reaction,
    ) -> Self {
        Self::simulate_with(cluster_index, seed, rate, duration_ms, DEFAULTS, react)
    }

    fn simulate_with(
        cluster_index: usize,
        seed: u64,
        rate: u64,
        duration_ms: u64,
        options: Options,
        react: impl Fn(Transmission) -> Reaction,
    ) -> Self {
        let ((connector, request), start) = (&CLUSTERS[cluster_index], Instant::now());
        let mut dispatcher =
            Dispatcher::new(connector.clone(), &mut StdRng::seed_from_u64(seed), start);
        let mut run = Self {
            name: format!(
                "cluster_index {cluster_index}, seed {seed}, rate {rate}, has_keep_alives {}",
                options.has_keep_alives
            ),
            ..Self::default()
        };
        // An event without a reaction completes the handshakes.
        let mut events = BTreeMap::<(u64, StreamIndex, Tag), Option<Reaction>>::new();
        let mut streams = HashMap::<StreamIndex, (u64, usize, NodeIndex)>::new();
        let mut used_indexes = HashSet::new();
        let (mut sent_tags, mut censored) = (HashSet::new(), HashMap::<Tag, Vec<_>>::new());
        let mut next_ms = 0;
        while next_ms < duration_ms + 3400 {
            let (time_ms, now) = (next_ms, start + Duration::from_millis(next_ms));
            while time_ms < duration_ms && run.submitted_ms.len() as u64 * 1000 <= time_ms * rate {
                dispatcher.submit_request(
                    run.submitted_ms.len() as Tag,
                    request.clone(),
                    now + options.timeout,
                    now,
                );
                run.submitted_ms.push(time_ms);
            }
            while let Some(entry) = events
                .first_entry()
                .filter(|entry| entry.key().0 <= time_ms)
            {
                let ((_, index, tag), reaction) = entry.remove_entry();
                let (_, open_count, node) = streams.get_mut(&index).unwrap();
                *open_count -= usize::from(reaction.is_some());
                let is_draining = matches!(reaction, Some(CommitAndDrain | RefuseAndDrain));
                dispatcher.handle_credit(index, 24_750, is_draining, now);
                let build_failure = |kind| NodeFailure::new(kind, "refusal");
                match reaction {
                    None => dispatcher.handle_connection(index, now),
                    Some(Refuse(kind, _)) => {
                        dispatcher.handle_refusal(index, tag, &build_failure(kind), now)
                    }
                    Some(RefuseAndDrain) => {
                        let failure = build_failure(FailureKind::Unavailable);
                        dispatcher.handle_refusal(index, tag, &failure, now)
                    }
                    Some(Close(kind, _)) => {
                        dispatcher.close_stream(index, build_failure(kind), now);
                        events.retain(|key, _| key.1 != index);
                    }
                    Some(reaction) => {
                        let sequence = time_ms * u64::from(!matches!(reaction, AnswerFromTable));
                        let height = Height::new(1, 0, sequence);
                        dispatcher.handle_receipt(index, tag, true, height, now);
                        run.results.entry(tag).or_insert((time_ms, Ok(*node)));
                    }
                }
            }
            for (&index, &(ready_ms, open_count, _)) in &streams {
                if options.has_keep_alives && open_count > 0 && time_ms >= ready_ms {
                    dispatcher.handle_credit(index, 24_750, false, now);
                }
            }
            let mut commands = VecDeque::from(dispatcher.poll_commands(now));
            while let Some(command) = commands.pop_front() {
                match command {
                    Command::Open(index, node) => {
                        run.opened_count += 1;
                        if !used_indexes.insert(index) {
                            run.reconnected_ms.push(time_ms);
                        }
                        let ready_ms = time_ms + 2 * ROUND_TRIPS_MS[usize::from(node) % 8];
                        streams.remove(&index);
                        assert!(streams.values().all(|stream| stream.2 != node));
                        streams.insert(index, (ready_ms, 0, node));
                        events.retain(|key, _| key.1 != index);
                        events.insert((ready_ms, index, 0), None);
                    }
                    Command::Send(index, tag, _) => {
                        let (ready_ms, open_count, node) = streams.get_mut(&index).unwrap();
                        let transmission = Transmission {
                            node: *node,
                            tag,
                            time_ms,
                            is_copy: !sent_tags.insert(tag),
                            open_count: *open_count,
                        };
                        *open_count += 1;
                        run.transmissions.push(transmission);
                        let reaction = react(transmission);
                        let round_trip_ms = ROUND_TRIPS_MS[usize::from(*node) % 8];
                        let arrival_ms = time_ms.max(*ready_ms) + round_trip_ms;
                        let delay_ms = match reaction {
                            Commit(delay_ms) => COMMIT_MS + delay_ms,
                            CommitAndDrain => COMMIT_MS,
                            RefuseAndDrain | AnswerFromTable => 0,
                            Refuse(_, delay_ms) | Close(_, delay_ms) => delay_ms,
                            Ignore => continue,
                            Censor => {
                                censored.entry(tag).or_default().push((index, *node));
                                continue;
                            }
                        };
                        events.insert((arrival_ms + delay_ms, index, tag), Some(reaction));
                        for (index, node) in (censored.remove(&tag).into_iter().flatten())
                            .filter(|_| matches!(reaction, Commit(_)))
                        {
                            if streams.get(&index).is_some_and(|stream| stream.2 == node) {
                                let decided_ms = arrival_ms + delay_ms - round_trip_ms / 2;
                                events.insert((decided_ms, index, tag), Some(AnswerFromTable));
                            }
                        }
                    }
                    Command::Call(node, tag, _) => {
                        run.called_nodes.insert(node);
                        let transmission = Transmission {
                            node,
                            tag,
                            time_ms,
                            is_copy: true,
                            open_count: 0,
                        };
                        if let Refuse(kind, _) = react(transmission) {
                            let failure = NodeFailure::new(kind, "refusal");
                            dispatcher.handle_call_failure(node, tag, &failure, now);
                            commands.extend(dispatcher.take_commands());
                        }
                    }
                    Command::Close(index) => {
                        streams.remove(&index);
                        events.retain(|key, _| key.1 != index);
                    }
                    Command::Fail(tag, error) => {
                        assert!(run.results.insert(tag, (time_ms, Err(error))).is_none())
                    }
                }
            }
            let deadline = dispatcher.get_deadline(now);
            assert!(deadline.is_none_or(|deadline| deadline > now));
            let submission_ms = (run.submitted_ms.len() as u64 * 1000).div_ceil(rate);
            let due_times_ms = [
                deadline.map(|time| (time - start).as_nanos().div_ceil(1_000_000) as u64),
                events.keys().next().map(|key| key.0),
                (submission_ms < duration_ms).then_some(submission_ms),
            ];
            next_ms = (due_times_ms.into_iter().flatten().min())
                .map_or(u64::MAX, |due_ms| due_ms.max(time_ms + 1));
        }
        assert_eq!(run.results.len(), run.submitted_ms.len(), "{}", run.name);
        assert!(used_indexes.len() <= 9);
        assert!(
            run.reconnected_ms
                .windows(2)
                .all(|times| times[1] >= times[0] + 500)
        );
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
    simulate_fault_with(duration_ms, DEFAULTS, react)
}

fn simulate_fault_with(
    duration_ms: u64,
    options: Options,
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
            Run::simulate_with(seed as usize % 2, seed, rate, duration_ms, options, react),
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
        assert!(run.transmissions.iter().all(Transmission::is_home));
        *client_counts.entry(node).or_default() += 1;
    }
    assert!(
        client_counts.len() == 15 && client_counts.values().all(|count| (8..35).contains(count)),
        "{client_counts:?}"
    );
}

/// Returns a value below `limit` that depends only on `inputs`.
fn sample_below(limit: u64, inputs: [u64; 3]) -> u64 {
    let seed = (inputs.iter()).fold(0_u64, |seed, input| seed.wrapping_mul(1 << 20) ^ input);
    SmallRng::seed_from_u64(seed).random_range(0..limit)
}

/// The delay of a busy cluster: a median of 290 ms, and over 400 ms for one request in 20. It varies
/// by view, by node and by request.
fn sample_busy_delay_ms(sent: Transmission, seed: u64) -> u64 {
    let sample_part = |kind: u64, key: u64, inverse_probability: u64| {
        let is_outlier = sample_below(inverse_probability, [seed, 2 * kind, key]) == 0;
        sample_below(if is_outlier { 200 } else { 45 }, [seed, 2 * kind + 1, key])
    };
    let node_key = sent.time_ms / 100 * 128 + u64::from(sent.node);
    sample_part(0, sent.time_ms / 200, 16)
        + sample_part(1, node_key, 25)
        + sample_part(2, sent.tag, 25)
}

/// The `limits` are per 1,000 requests of `period_ms`, over 200 clients of 20 requests/s: for those
/// that go to another region first, and for copies.
#[track_caller]
fn check_failover_rates(
    period_ms: Range<u64>,
    limits: [usize; 2],
    get_delay_ms: impl Fn(Transmission, u64) -> u64,
) {
    let (mut request_count, mut counts) = (0, [0; 2]);
    for seed in 0..200 {
        let react = |sent| Commit(get_delay_ms(sent, seed));
        let run = Run::simulate(seed as usize % 2, seed, 20, period_ms.end, react);
        request_count += run.list_results(period_ms.clone()).len();
        for sent in (run.transmissions.iter()).filter(|sent| period_ms.contains(&sent.time_ms)) {
            counts[usize::from(sent.is_copy)] += usize::from(sent.is_copy || !sent.is_home());
        }
    }
    let rates = counts.map(|count| (1000 * count).div_ceil(request_count));
    assert!(rates[0] <= limits[0] && rates[1] <= limits[1], "{rates:?}");
}

#[test]
fn stay_in_region_of_busy_cluster() {
    check_failover_rates(0..30_000, [1, 1], sample_busy_delay_ms);
}

#[test]
fn stay_in_region_while_load_step_delays_all_nodes() {
    // The latency rises to 800 ms within a second, and is back two seconds later.
    let get_delay_ms = |sent: Transmission, seed| {
        let step_ms = (sent.time_ms / 2).min(3000_u64.saturating_sub(sent.time_ms) / 4);
        sample_busy_delay_ms(sent, seed) + step_ms * sample_below(3, [seed, 9, sent.tag]).min(1)
    };
    check_failover_rates(0..3000, [20, 80], get_delay_ms);
    check_failover_rates(3000..10_000, [1, 1], get_delay_ms);
}

#[test]
fn stay_in_region_of_saturated_cluster() {
    // The latency rises to 1 to 2.5 s, and differs among the nodes.
    // That allows a probe per hedge timeout, and the free copies.
    check_failover_rates(0..10_000, [130, 160], |sent, seed| {
        let node_ms = sample_below(
            1000,
            [seed, 8, sent.time_ms / 500 * 128 + u64::from(sent.node)],
        );
        (800 + node_ms + sample_below(500, [seed, 9, sent.tag])) * sent.time_ms.min(2000) / 2000
    });
}

#[test]
fn stay_in_region_of_slow_cluster() {
    check_failover_rates(0..30_000, [20, 20], |sent, seed| {
        100 + 2 * sample_busy_delay_ms(sent, seed)
    });
}

#[test]
fn wait_for_first_credit_of_nearest_stream() {
    let ((connector, request), start) = (&CLUSTERS[0], Instant::now());
    let list_streams = |commands: Vec<Command>| {
        Vec::from_iter(commands.into_iter().filter_map(|command| match command {
            Command::Send(index, ..) => Some(index),
            _ => None,
        }))
    };
    for (credit, delay, expected_index) in [(Some(24_750), DELTA / 10, 0), (None, DELTA, 1)] {
        let mut dispatcher =
            Dispatcher::new(connector.clone(), &mut StdRng::seed_from_u64(0), start);
        for tag in 0..150 {
            dispatcher.submit_request(tag, request.clone(), start + SUBMIT_TIMEOUT, start);
        }
        assert_eq!(list_streams(dispatcher.poll_commands(start)), [0; 100]);
        if let Some(credit) = credit {
            dispatcher.handle_credit(0, credit, false, start + delay);
        }
        let commands = dispatcher.poll_commands(start + delay);
        assert_eq!(list_streams(commands), [expected_index; 50]);
    }
}

#[test]
fn leave_failed_home_region_and_return_after_heal() {
    for outage in OUTAGES {
        let react = |sent: Transmission| {
            if sent.is_home() && sent.time_ms < 14_000 {
                outage(14_000 - sent.time_ms)
            } else {
                Commit(0)
            }
        };
        for (mut run, rate) in simulate_fault(18_000, react) {
            run.name += &format!(", outage {:?}", outage(0));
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
    check_attacks(&[0, 1, 2, 3, 6, 7, 8, 11, 12, 13], [1500, 405]);
}

#[test]
fn keep_promise_beside_nodes_that_delay_some_requests() {
    check_attacks(&[5], [1500, 500]);
}

#[test]
fn bound_delay_by_nodes_that_refuse_late_or_ignore_some_requests() {
    check_attacks(&[4, 9, 10], [1500, 405]);
}

#[test]
#[should_panic(expected = "p99 is")]
fn leave_nodes_that_delay_some_requests() {
    check_attacks(&[5], [1500, 405]);
}

#[test]
#[should_panic(expected = "Unavailable")]
fn commit_through_any_single_working_node() {
    for node in 0..16 {
        let run = Run::simulate(0, 0, 1, 1, |sent| match sent.node == node {
            true => Commit(0),
            false => Refuse(FailureKind::Unavailable, 0),
        });
        run.check_latency(0..1, 100, 3300);
    }
}

/// The limits are for the slowest request, and for the p99 from 10 s after the attack's start.
fn check_attacks(indexes: &[usize], [max_ms, later_p99_ms]: [u64; 2]) {
    let attacks: [fn(Transmission) -> Reaction; 14] = [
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
        |_| Censor,
    ];
    for (index, attack) in indexes.iter().map(|&index| (index, attacks[index])) {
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
        let simulate = |options| simulate_fault_with(34_000, options, react);
        for (mut run, _) in [DEFAULTS, KEEP_ALIVES].into_iter().flat_map(simulate) {
            run.name += &format!(", attack {index}");
            run.check_latency(0..34_000, 100, max_ms);
            run.check_latency(FAULT_MS + 10_000..34_000, 99, later_p99_ms);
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
    let simulate = |options| simulate_fault_with(12_000, options, react);
    for (run, _) in [DEFAULTS, KEEP_ALIVES].into_iter().flat_map(simulate) {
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
fn send_few_copies_to_stalled_nodes_that_respond() {
    for stall_ms in [500_u64, 900, 1500] {
        let end_ms = FAULT_MS + stall_ms;
        let react = |sent: Transmission| Commit(end_ms.saturating_sub(sent.time_ms));
        for (run, _) in simulate_fault_with(8000, KEEP_ALIVES, react) {
            run.check_latency(0..8000, 100, stall_ms + 500);
            run.check_extra_transmissions(7);
        }
    }
}

#[test]
fn keep_promise_to_rare_requests_beside_censoring_nodes() {
    // Their receipts follow the copies, and must not count as those of a slow cluster.
    let react = |sent: Transmission| match sent.node % 8 {
        0..3 if sent.time_ms >= FAULT_MS && sample_below(4, [sent.tag, 0, 0]) > 0 => Censor,
        _ => Commit(0),
    };
    for seed in 0..240 {
        let rate = 1 + seed / 2 % 4;
        let run = Run::simulate_with(seed as usize % 2, seed, rate, 20_000, KEEP_ALIVES, react);
        run.check_latency(0..20_000, 100, 2000);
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
        run.check_extra_transmissions(rate + 72);
        assert!(run.reconnected_ms.is_empty(), "{}", run.name);
    }
}

#[test]
fn report_unavailable_without_quorum_and_commit_soon_after_heal() {
    for outage in OUTAGES {
        for is_lying in [false, true] {
            let react = |sent: Transmission| match sent.time_ms {
                14_000.. => Commit(0),
                _ if sent.is_home() && is_lying => Refuse(FailureKind::Overloaded, 0),
                time_ms => outage(14_000 - time_ms),
            };
            for (mut run, rate) in simulate_fault(18_000, react) {
                run.name += &format!(", outage {:?}, is_lying {is_lying}", outage(0));
                for (_, result) in run.list_results(FAULT_MS..10_500) {
                    assert!(
                        matches!(result, Err(Error::Unavailable(_))),
                        "{}: {result:?}",
                        run.name
                    );
                }
                // Killed nodes need new connections, of which there are two per second.
                let is_killed = matches!(outage(0), Close(..));
                let is_early = |(time_ms, result): &(u64, Result<_, _>)| {
                    (14_000..if is_lying || is_killed {
                        15_500
                    } else {
                        15_000
                    })
                        .contains(time_ms)
                        && result.is_ok()
                };
                assert!(run.results.values().any(is_early), "{}", run.name);
                run.check_latency(16_000..18_000, 100, if is_killed { 405 } else { 230 });
                run.check_latency(17_500..18_000, 100, 230);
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
fn limit_rate_after_outage_while_cluster_has_queue() {
    for seed in 0..20 {
        let run = Run::simulate(0, seed, 100, 13_000, |sent| match sent.time_ms {
            FAULT_MS..8000 => Refuse(FailureKind::Unavailable, 0),
            _ => Commit(100),
        });
        let receipts = (run.results.values()).filter(|(_, result)| result.is_ok());
        let times_ms = receipts.map(|(time_ms, _)| *time_ms);
        let end_ms = times_ms.filter(|time_ms| *time_ms > 8000).min().unwrap();
        let is_soon = |sent: &&Transmission| (end_ms + 100..end_ms + 1100).contains(&sent.time_ms);
        let sent_count = run.transmissions.iter().filter(is_soon).count();
        assert!(
            (135..165).contains(&sent_count),
            "{}: {sent_count}",
            run.name
        );
        run.check_latency(8000..13_000, 100, 2000);
        run.check_latency(end_ms + 2300..13_000, 100, 510);
    }
}

#[test]
fn commit_after_outage_despite_false_denial() {
    for kind in [FailureKind::Unavailable, FailureKind::Overloaded] {
        let react = |sent: Transmission| match sent.time_ms {
            _ if sent.is_home() => Refuse(FailureKind::Refused, 0),
            ..5000 => Refuse(kind, 0),
            _ => Commit(0),
        };
        for (run, rate) in simulate_fault(6000, react) {
            run.check_latency(0..6000, 100, 3000);
            run.check_extra_transmissions(10 * rate + 40);
        }
    }
}

#[test]
fn commit_soon_after_outage_that_one_stream_hides() {
    for seed in 0..40 {
        let first_node = std::cell::OnceCell::new();
        let rate = [1, 20][seed as usize / 2 % 2];
        let run = Run::simulate(seed as usize % 2, seed, rate, 14_000, |sent| {
            match sent.time_ms {
                _ if *first_node.get_or_init(|| sent.node) == sent.node => {
                    Refuse(FailureKind::Overloaded, 0)
                }
                FAULT_MS..10_000 => Refuse(FailureKind::Unavailable, 0),
                _ => Commit(0),
            }
        });
        run.check_latency(10_000..14_000, 100, 1000);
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
fn find_node_that_starts_to_work_during_outage() {
    for outage in [
        Ignore,
        Refuse(FailureKind::Unavailable, 0),
        Close(FailureKind::Unreachable, 0),
    ] {
        for (node, rate) in (0..16).flat_map(|node| [(node, 1), (node, 20)]) {
            let mut run = Run::simulate(0, node.into(), rate, 40_000, |sent| {
                match sent.node == node && sent.time_ms >= 10_000 {
                    true => Commit(0),
                    false => outage,
                }
            });
            run.name += &format!(", outage {outage:?}");
            run.check_latency(25_000..40_000, 100, 2000);
        }
    }
}

#[test]
fn try_every_node_during_long_outage() {
    for (cluster_index, node_count) in [(0, 16), (1, 120)] {
        let react = |_| Refuse(FailureKind::Unavailable, 0);
        let run = Run::simulate(cluster_index, 0, 20, node_count * 1500, react);
        let nodes: HashSet<_> = run.transmissions.iter().map(|sent| sent.node).collect();
        assert_eq!(nodes.len() as u64, node_count);
    }
}

#[test]
fn end_request_once_all_streams_are_unavailable_for_promised_latency() {
    for seed in 0..240 {
        let run = Run::simulate(0, seed, 1, 1, |_| Refuse(FailureKind::Unavailable, 0));
        let (time_ms, result) = &run.results[&0];
        assert!(
            matches!(result, Err(Error::Unavailable(_)))
                && (2000..SUBMIT_TIMEOUT.as_millis() as u64).contains(time_ms)
        );
        let regions: HashSet<_> = run.transmissions.iter().map(|sent| sent.node % 8).collect();
        assert_eq!(regions.len(), 8, "{}", run.name);
        // The rest are probes, 5 per second.
        run.check_extra_transmissions(9 + time_ms.div_ceil(200));
    }
}

#[test]
fn commit_through_any_single_working_region_before_short_deadline() {
    for (cluster_index, region, seed) in (0..320).map(|seed| (seed % 2, seed / 2 % 8, seed)) {
        let options = Options {
            timeout: Duration::from_millis(1800),
            ..DEFAULTS
        };
        let react = |sent: Transmission| match usize::from(sent.node) % 8 == region {
            true => Commit(0),
            false => Refuse(FailureKind::Unavailable, 0),
        };
        Run::simulate_with(cluster_index, seed as u64, 1, 1, options, react).check_latency(
            0..1,
            100,
            1800,
        );
    }
}

#[test]
fn confirm_denial_with_other_nodes_only_if_streams_are_too_few() {
    for (cluster_index, expected_count) in [(0, 0), (1, 80)] {
        let run = Run::simulate(cluster_index, 0, 1, 1, |_| Refuse(FailureKind::Refused, 0));
        assert!(matches!(run.results[&0], (..2000, Err(Error::Refused(_)))));
        assert_eq!(run.called_nodes.len(), expected_count);
    }
}

#[test]
fn confirm_denial_beside_dead_regions() {
    for seed in 0..80 {
        let run = Run::simulate(seed as usize % 2, seed, 1, 1, |sent| match sent.node % 8 {
            0 | 1 => Close(FailureKind::Unreachable, 0),
            _ if sent.node == 2 => Ignore,
            _ => Refuse(FailureKind::Refused, 0),
        });
        assert!(
            matches!(run.results[&0].1, Err(Error::Refused(_))),
            "{}",
            run.name
        );
    }
}

#[test]
fn report_unavailable_although_receipts_from_before_outage_arrive_late() {
    let react = |sent: Transmission| match sent.time_ms {
        ..FAULT_MS => Commit(sent.time_ms.saturating_sub(3000) * 3),
        _ if sent.is_home() => Refuse(FailureKind::Overloaded, 0),
        _ => Refuse(FailureKind::Unavailable, 0),
    };
    for seed in 0..20 {
        for (_, result) in Run::simulate(0, seed, 20, 6000, react).list_results(FAULT_MS..6000) {
            assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
        }
    }
}

#[test]
fn prefer_fastest_node_of_region() {
    for seed in 0..40 {
        let get_delay_ms = |node: NodeIndex| u64::from(node) / 8 * 7;
        let run = Run::simulate(1, seed, 20, 30_000, |sent| Commit(get_delay_ms(sent.node)));
        let fastest_ms = (run.transmissions.iter().filter(|sent| sent.is_home()))
            .map(|sent| get_delay_ms(sent.node))
            .min();
        run.check_latency(10_000..30_000, 98, COMMIT_MS + fastest_ms.unwrap() + 3);
        run.check_extra_transmissions(0);
    }
}

fn sign_large_request() -> WireRequest {
    let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
    let build_update = |index: u32| Update {
        prefix: format!("10.{}.{}.0/24", index / 256, index % 256)
            .parse()
            .unwrap(),
        version: 1,
        route: None,
    };
    let updates = Vec::from_iter((0..2000).map(build_update));
    sign_request(&generated.cluster, &generated.operator_keys[0], &updates).unwrap()
}

#[test]
fn spread_only_large_requests_over_streams_by_mebibyte() {
    let ((connector, small_request), now) = (&CLUSTERS[0], Instant::now());
    let large_request = sign_large_request();
    let stripe_length = (1_usize << 20).div_ceil(large_request.get_bytes().len());
    let mut dispatcher = Dispatcher::new(connector.clone(), &mut StdRng::seed_from_u64(0), now);
    let requests = std::iter::repeat_n(&large_request, 2 * stripe_length + 1);
    let mut counts = [0; 3];
    for (tag, request) in (0..).zip(requests.chain([small_request])) {
        dispatcher.submit_request(tag, request.clone(), now + SUBMIT_TIMEOUT, now);
        for command in dispatcher.poll_commands(now) {
            match command {
                Command::Open(index, _) => dispatcher.handle_credit(index, 792_000, false, now),
                Command::Send(index, ..) => counts[index] += 1,
                _ => panic!("no request has failed"),
            }
        }
    }
    assert_eq!(counts, [stripe_length + 1, stripe_length, 1]);
}

/// Returns the transmissions of four requests of 2,000 updates, and when they fail, if no node
/// answers and bytes move until `progress_ms`.
fn simulate_upload(progress_ms: u64) -> (usize, Vec<u64>) {
    let request = sign_large_request();
    let (start, mut sent_count, mut failed_ms) = (Instant::now(), 0, Vec::new());
    let mut dispatcher =
        Dispatcher::new(CLUSTERS[0].0.clone(), &mut StdRng::seed_from_u64(0), start);
    for tag in 0..4 {
        dispatcher.submit_request(tag, request.clone(), start + SUBMIT_TIMEOUT, start);
    }
    for time_ms in (0..100_000).step_by(100) {
        let now = start + Duration::from_millis(time_ms);
        if time_ms <= progress_ms && time_ms % 500 == 0 {
            dispatcher.handle_transfer_progress(now);
        }
        for command in dispatcher.poll_commands(now) {
            match command {
                Command::Open(index, _) => {
                    dispatcher.handle_connection(index, now);
                    dispatcher.handle_credit(index, 24_750, false, now);
                }
                Command::Send(..) => sent_count += usize::from(time_ms <= progress_ms.max(100)),
                Command::Close(_) => assert!(time_ms > progress_ms.min(20_000)),
                Command::Fail(..) => failed_ms.push(time_ms),
                Command::Call(..) => panic!("no node has denied a request"),
            }
        }
    }
    (sent_count, failed_ms)
}

#[test]
fn extend_timeouts_and_send_one_copy_while_large_requests_move() {
    assert_eq!(simulate_upload(0), (4, vec![3300; 4]));
    assert_eq!(simulate_upload(15_000), (5, vec![18_300; 4]));
    // A node that imitates a slow link gains 10 ms per update, of this request and earlier ones.
    assert_eq!(
        simulate_upload(u64::MAX).1,
        [23_300, 43_300, 63_300, 83_300]
    );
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
    }
}
