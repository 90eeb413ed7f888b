//! All durations are simulated.

mod faults;
mod network;

use std::time::Duration;

use curlew_protocol::catch_up::{Message, Query, Reply, Request};
use curlew_table::{KeyRange, Table};
use curlew_types::{Height, NodeIndex, NodeSet};
use faults::FAULTS;
use network::{Network, REGION_DELAY, get_height};

const SECOND: Duration = Duration::from_secs(1);

fn get_fraction(network: &Network) -> f64 {
    network.nodes[0]
        .catch_up
        .get_progress()
        .map_or(0.0, |progress| progress.fraction)
}

#[track_caller]
fn assert_table_copies(network: &Network, limit: f64) {
    let copy_count =
        network.counters.wide_area_bytes as f64 / network.compute_compressed_table_bytes() as f64;
    assert!(
        copy_count <= limit,
        "copy_count is {copy_count}, expected at most {limit}"
    );
}

#[test]
fn close_small_gap_in_one_region_round_trip() {
    let mut network = Network::new(16, 4, 1000, 1);
    network.commit_expired_updates(1);
    network.stop_stream(NodeSet::from_node(0));
    (0..5).for_each(|index| network.commit_updates([index], SECOND));
    assert_eq!(network.wait_until_current(SECOND), 2 * REGION_DELAY);
    assert_eq!(
        (
            network.counters.request_count,
            network.counters.wide_area_bytes
        ),
        (1, 0)
    );
    assert_eq!(network.nodes[0].catch_up.get_progress(), None);
}

#[test]
fn share_deltas_that_exceed_one_message() {
    let mut network = Network::new(16, 4, 150_000, 1);
    network.stop_stream(network.cluster.get_region_nodes(0));
    (0..3).for_each(|index| network.commit_updates(index * 50_000..(index + 1) * 50_000, SECOND));
    network.wait_until_current(3 * SECOND);
    assert_eq!(network.counters.plan_count, 0);
    assert_table_copies(&network, 1.5);
}

#[test]
fn share_chunks_among_15_nodes() {
    let mut network = Network::new(120, 8, 40_000, 1);
    network.make_region_stale(1);
    network.updates_per_second = 400;
    network.wait_until_current(5 * SECOND);
    assert_table_copies(&network, 1.5);
}

#[test]
fn transfer_only_the_difference() {
    let mut network = Network::new(16, 4, 100_000, 1);
    network.make_region_stale(1000);
    network.wait_until_current(5 * SECOND);
    assert_table_copies(&network, 0.06);
}

#[test]
fn fill_empty_node_from_its_region() {
    let mut network = Network::new(16, 4, 30_000, 1);
    network.stop_stream(NodeSet::from_node(0));
    network.commit_expired_updates(1);
    network.updates_per_second = 400;
    network.wait_until_current(3 * SECOND);
    assert_table_copies(&network, 0.01);
}

/// Region 0 must fetch a whole table, which its three links together carry in `duration_s`.
fn start_slow_transfer(prefix_count: u32, duration_s: f64, seed: u64) -> Network {
    println!("seed {seed}");
    let mut network = Network::new(8, 4, prefix_count, seed);
    network.make_region_stale(1);
    network.updates_per_second = 20;
    network.link_bytes_per_second =
        network.compute_compressed_table_bytes() as f64 / 3.0 / duration_s;
    network
}

fn check_slow_transfer(prefix_count: u32, seed: u64) {
    let mut network = start_slow_transfer(prefix_count, 300.0, seed);
    assert!(network.wait_until_current(1200 * SECOND) > 300 * SECOND);
    assert_eq!(network.counters.plan_count, 1);
    assert_table_copies(&network, 1.5);
}

#[test]
fn outlast_five_retentions_in_one_pass() {
    check_slow_transfer(1_000_000, 1);
}

#[test]
fn finish_one_pass_when_each_chunk_takes_most_of_retention() {
    std::thread::scope(|scope| {
        for seed in 0..8 {
            scope.spawn(move || check_slow_transfer(150_000, seed));
        }
    });
}

#[test]
fn finish_slow_transfer_although_liar_appears_fast() {
    for seed in 0..5 {
        let mut network = start_slow_transfer(150_000, 30.0, seed);
        // This has the effect of an acknowledgment that is sent together with its padding.
        network.nodes[1].fault = Some(|reply| match reply {
            Reply::Padding(_) => Some(Reply::Padding(Default::default())),
            _ => Some(reply),
        });
        network.wait_until_current(120 * SECOND);
        assert_table_copies(&network, 4.0);
    }
}

#[test]
fn resume_after_crash() {
    let mut network = Network::new(4, 4, 300_000, 1);
    network.make_region_stale(1);
    (network.updates_per_second, network.link_bytes_per_second) = (4, 100e3);
    network.wait_until(30 * SECOND, |network| get_fraction(network) > 0.7);
    network.restart_node(0);
    network.wait_until_current(30 * SECOND);
    assert_table_copies(&network, 1.5);
}

#[test]
fn resume_after_second_cut() {
    for (cut_duration, expected_plan_count) in [(20 * SECOND, 1), (100 * SECOND, 2)] {
        let mut network = Network::new(8, 4, 150_000, 1);
        network.make_region_stale(1);
        (network.updates_per_second, network.link_bytes_per_second) = (4, 200e3);
        network.wait_until(20 * SECOND, |network| get_fraction(network) > 0.7);
        network.isolated = network.cluster.get_region_nodes(0);
        network.advance_time(cut_duration);
        assert!(!network.nodes[0].catch_up.get_progress().unwrap().is_bulk);
        network.isolated = NodeSet::default();
        network.wait_until_current(20 * SECOND);
        assert!(network.counters.plan_count >= expected_plan_count);
        assert_table_copies(&network, 1.6);
    }
}

#[test]
fn converge_without_history_after_cold_start() {
    for seed in 0..5 {
        let mut network = Network::new(7, 4, 20_000, seed);
        network.commit_expired_updates(1);
        for node in 0..7 {
            network.commit_updates((u32::from(node)..20_000).step_by(1000), SECOND);
            network.stop_stream(NodeSet::from_node(node));
            network.restart_node(node);
        }
        network.wait_until_current(10 * SECOND);
    }
}

#[test]
fn rejoin_region_despite_faulty_upstreams() {
    let mut reported = NodeSet::default();
    for (seed, (name, fault)) in (0..20).zip(FAULTS.into_iter().cycle()) {
        println!("fault {name}, seed {seed}");
        let mut network = Network::new(16, 4, 20_000, seed);
        network.make_region_stale(1);
        [0, 1, 5, 6, 7]
            .into_iter()
            .for_each(|node| network.nodes[node].fault = Some(fault));
        (network.updates_per_second, network.link_bytes_per_second) = (200, 100e3);
        network.wait_until_current(40 * SECOND);
        reported |= network.counters.reported;
    }
    assert!(!reported.is_empty());
}

#[test]
fn follow_without_stream_when_all_region_peers_are_faulty() {
    for (name, fault) in FAULTS {
        let mut network = Network::new(16, 4, 1000, 1);
        network.commit_expired_updates(1);
        network.stop_stream(NodeSet::from_node(0));
        [4, 8, 12, 1, 3]
            .into_iter()
            .for_each(|node| network.nodes[node].fault = Some(fault));
        network.updates_per_second = 40;
        network.advance_time(20 * SECOND);
        println!("fault {name}");
        network.wait_until_current(10 * SECOND);
    }
}

#[test]
fn retry_unavailable_table_cheaply() {
    let mut network = Network::new(16, 4, 100, 1);
    network.commit_expired_updates(1);
    network.nodes[0].catch_up.request_height(Height {
        epoch: 1,
        term: 9,
        sequence: 9,
    });
    network.advance_time(60 * SECOND);
    assert!(
        (30..150).contains(&network.counters.request_count),
        "{:?}",
        network.counters
    );
    assert!(!network.nodes[0].catch_up.get_progress().unwrap().is_bulk);
}

#[test]
fn adopt_lower_view_when_only_holder_disappears() {
    let mut network = Network::new(8, 4, 200_000, 1);
    network.stop_stream(NodeSet::from_node(0));
    network.commit_expired_updates(1);
    let expected = get_height(&network.newest);
    network.stop_stream(network.cluster.get_all_nodes() - NodeSet::from_node(4));
    network.commit_expired_updates(100);
    network.wait_until(5 * SECOND, |network| get_fraction(network) > 0.0);
    network.isolated = NodeSet::from_node(4);
    network.wait_until(20 * SECOND, |network| {
        get_height(&network.nodes[0].view) == expected
    });
}

fn build_chunk_request() -> Message {
    let query = Query::Chunk {
        min_height: Height::default(),
        query: Table::default().build_chunk_query(KeyRange::FULL, 0),
    };
    Message::Request(Request {
        id: 0,
        query,
        may_relay: true,
    })
}

#[test]
fn limit_bytes_served_to_flooding_peers() {
    let mut network = Network::new(16, 4, 10_000, 1);
    network.commit_expired_updates(1);
    let request = build_chunk_request();
    for (peers, mib_per_second) in [(&[1][..], 3), (&[1, 2, 3, 5, 6][..], 4)] {
        network.counters.wide_area_bytes = 0;
        for _ in 0..20 {
            peers
                .repeat(50)
                .into_iter()
                .for_each(|peer| network.send_message(peer, 0, request.clone(), false));
            network.advance_time(SECOND / 20);
        }
        let limit = mib_per_second << 20;
        assert!(
            (limit / 2..limit * 3 / 2).contains(&network.counters.wide_area_bytes),
            "{:?}",
            network.counters
        );
    }
}

/// Sends chunk requests to node 0, and returns the wide area's bytes per second.
fn flood_node(network: &mut Network, flooders: &[NodeIndex], second_count: usize) -> usize {
    network.counters.wide_area_bytes = 0;
    for _ in 0..second_count {
        for peer in flooders.repeat(10) {
            network.send_message(peer, 0, build_chunk_request(), false);
        }
        network.advance_time(SECOND);
    }
    network.counters.wide_area_bytes / second_count
}

#[test]
fn serve_honest_reader_while_flooders_get_only_long_run_budget() {
    let mut network = Network::new(16, 4, 20_000, 1);
    network.stop_stream(NodeSet::from_node(1));
    network.commit_expired_updates(1);
    let flooders = [2, 3, 4, 6, 7];
    for peer in flooders {
        network.nodes[usize::from(peer)].fault = Some(|_| None);
    }
    // Node 0 is the only honest upstream of node 1, which joins it later.
    network.isolated = flooders.into_iter().chain([0]).collect();
    flood_node(&mut network, &flooders, 5);
    let bytes_per_second = flood_node(&mut network, &flooders, 10);
    assert!(
        bytes_per_second < 300_000,
        "bytes_per_second is {bytes_per_second}"
    );
    network.isolated.insert(1);
    flood_node(&mut network, &flooders, 20);
    assert_eq!(
        get_height(&network.nodes[1].view),
        get_height(&network.newest)
    );
}

#[test]
fn catch_up_while_faulty_members_spend_quota_through_regional_cache() {
    let mut network = Network::new(16, 4, 100_000, 1);
    network.stop_stream(network.cluster.get_region_nodes(0));
    network.commit_expired_updates(1);
    let flooders = [4, 8, 12];
    for peer in flooders {
        network.nodes[usize::from(peer)].fault = Some(|_| None);
    }
    // Each query is charged as a chunk, and its range is small to keep the test fast.
    let table = network.newest.as_ref().unwrap().get_table();
    let (range, mut salts) = (table.split_key_space(2_000)[0], 0..);
    let mut flood_for = |network: &mut Network, second_count: u32| {
        for _ in 0..second_count * 5 {
            for (peer, salt) in flooders.repeat(40).into_iter().zip(&mut salts) {
                let request = Message::Request(Request {
                    id: salt,
                    query: Query::Chunk {
                        min_height: get_height(&network.newest),
                        query: Table::default().build_chunk_query(range, salt),
                    },
                    may_relay: true,
                });
                // The copy drains the spare budget of an upstream.
                let upstream = (1 + salt % 3 + salt / 3 % 4 * 4) as u16;
                network.send_message(peer, upstream, request.clone(), false);
                network.send_message(peer, 0, request, false);
            }
            network.advance_time(SECOND / 5);
        }
    };
    // Node 0 relays the queries whenever it lags.
    for _ in 0..15 {
        network.commit_updates([], SECOND);
        flood_for(&mut network, 1);
    }
    network.commit_expired_updates(1);
    let second_count = (1..=120).find(|_| {
        flood_for(&mut network, 1);
        get_height(&network.nodes[0].view) == get_height(&network.newest)
    });
    assert!(
        second_count.is_some_and(|count| count <= 12),
        "second_count is {second_count:?}"
    );
}

#[test]
fn request_lost_chunks_again_soon_after_slow_links_recover() {
    let mut network = Network::new(4, 4, 150_000, 1);
    network.make_region_stale(1);
    network.is_urgent = true;
    let fast_rate = std::mem::replace(&mut network.link_bytes_per_second, 2e3);
    network.wait_until(30 * SECOND, |network| {
        (network.nodes[0].catch_up.get_progress()).is_some_and(|progress| progress.is_bulk)
    });
    // The mesh discards the chunks that wait too long for a slow link.
    for node in &mut network.nodes[1..] {
        node.fault = Some(|reply| match &reply {
            Reply::Answer(answer) if answer.payload.len() > 10_000 => None,
            _ => Some(reply),
        });
    }
    network.advance_time(15 * SECOND);
    assert_eq!(get_fraction(&network), 0.0);
    (network.nodes.iter_mut()).for_each(|node| node.fault = None);
    network.link_bytes_per_second = fast_rate;
    network.wait_until_current(6 * SECOND);
}

/// Region 0 has missed a delta that one link carries in `duration_s`.
fn miss_large_delta(node_count: usize, duration_s: f64, seed: u64) -> Network {
    let mut network = Network::new(node_count, 4, 90_000, seed);
    network.stop_stream(network.cluster.get_region_nodes(0));
    network.commit_updates(0..90_000, SECOND);
    network.link_bytes_per_second = network.compute_compressed_table_bytes() as f64 / duration_s;
    network
}

#[test]
fn download_delta_once_over_slow_links() {
    for seed in 0..5 {
        for (node_count, duration_s) in [(4, 7.0), (16, 7.0), (16, 40.0)] {
            let mut network = miss_large_delta(node_count, duration_s, seed);
            network.wait_until_current(60 * SECOND);
            assert_eq!(network.counters.plan_count, 0);
            assert_table_copies(&network, 1.5);
        }
    }
}

/// An open bug: a probe whose acknowledgment is read together with its padding shows a fast link.
#[test]
#[should_panic(expected = "the delta was downloaded again")]
fn download_delta_once_although_reader_is_descheduled() {
    for seed in 0..5 {
        let mut network = miss_large_delta(4, 7.0, seed);
        // Over the wide-area delay plus the time of a padding, so both replies arrive together.
        network.receive_interval = Duration::from_millis(150);
        network.wait_until_current(60 * SECOND);
        let max_bytes = network.compute_compressed_table_bytes() * 3 / 2;
        let byte_count = network.counters.wide_area_bytes;
        assert!(
            byte_count <= max_bytes,
            "the delta was downloaded again: byte_count is {byte_count}, expected at most {max_bytes}"
        );
    }
}

#[test]
fn ignore_overstated_delta_size_on_fast_links() {
    for seed in 0..5 {
        let mut network = miss_large_delta(16, 0.05, seed);
        for node in [1, 2, 3, 5, 6] {
            network.nodes[node].fault = Some(|reply| match reply {
                Reply::Pending => Some(reply),
                _ => Some(Reply::Size(u32::MAX)),
            });
        }
        network.wait_until_current(15 * SECOND);
    }
}

#[test]
fn limit_flooders_and_serve_all_readers_during_outage() {
    let mut network = Network::new(16, 4, 20_000, 1);
    network.stop_stream(network.cluster.get_all_nodes() - NodeSet::from_node(0));
    network.commit_expired_updates(1);
    network.is_urgent = true;
    let flooders = [2, 3, 5, 6, 7];
    for peer in flooders {
        network.nodes[usize::from(peer)].fault = Some(|_| None);
    }
    network.isolated = flooders.into_iter().chain([0]).collect();
    flood_node(&mut network, &flooders, 12);
    let bytes_per_second = flood_node(&mut network, &flooders, 10);
    assert!(
        bytes_per_second < 500_000,
        "bytes_per_second is {bytes_per_second}"
    );
    // Only node 0 holds the table.
    network.isolated = NodeSet::default();
    flood_node(&mut network, &flooders, 20);
    network.wait_until_current(Duration::ZERO);
}
