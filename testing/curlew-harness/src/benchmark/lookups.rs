//! Local lookups through a relay's library, per second of one thread's CPU time.

use std::hint::black_box;
use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_edge::{ForwardingTable, RouteMatch};
use curlew_table::{Prefix, Table};
use nix::time::ClockId;
use serde_json::{Value, json};

use super::choose_prefix;

/// Addresses of uniformly random prefixes in one pass.
const ADDRESS_COUNT: usize = 4_000_000;
/// Addresses whose answers are compared with the trie's, outside the timed passes.
const COMPARED_ADDRESS_COUNT: usize = 100_000;

pub fn measure_lookups(
    forwarding: &ForwardingTable,
    expected_table: &Table,
    prefixes: &[Prefix],
    duration: Duration,
) -> Result<Value> {
    let addresses: Vec<IpAddr> = (0..ADDRESS_COUNT)
        .map(|_| choose_prefix(prefixes).get_address())
        .collect();
    let compared = &addresses[..COMPARED_ADDRESS_COUNT];
    for (&address, found) in compared.iter().zip(forwarding.lookup_addresses(compared)) {
        let expected = expected_table.find_longest_match(address);
        ensure!(
            found == forwarding.lookup_address(address)
                && found.map(|found| (found.prefix, Some(found.route.clone())))
                    == expected.map(|(prefix, entry)| (prefix, entry.route)),
            "the index and the trie differ for {address}"
        );
    }
    let iter_single = || {
        addresses
            .iter()
            .map(|address| forwarding.lookup_address(*address))
    };
    Ok(json!({
        "single_per_core_s": measure_rate(iter_single, duration)?,
        "batched_per_core_s": measure_rate(|| forwarding.lookup_addresses(&addresses), duration)?,
    }))
}

fn measure_rate<'a, I: Iterator<Item = Option<RouteMatch<'a>>>>(
    iter_lookups: impl Fn() -> I,
    duration: Duration,
) -> Result<f64> {
    let read_cpu_time = || ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from);
    let (start_cpu_time, mut match_count) = (read_cpu_time()?, 0);
    loop {
        for found in iter_lookups().flatten() {
            black_box(found.next_hop);
            match_count += 1u64;
        }
        let cpu_time = read_cpu_time()? - start_cpu_time;
        if cpu_time >= duration {
            return Ok(match_count as f64 / cpu_time.as_secs_f64());
        }
    }
}
