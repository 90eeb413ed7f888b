//! Simulates the return of 15 of 120 nodes over 100 Mbit/s links with a 180 ms round trip. Jobs take
//! their measured time, on one thread per node.
//!
//! Usage: `rejoin [PREFIX_COUNT [STRIDE [FAULT [SEED]]]]`. Every `STRIDE`th prefix has changed, and
//! 1% of that number is updated each second. 39 nodes have `FAULT`.

#[path = "../tests/catch_up/faults.rs"]
mod faults;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/catch_up/network.rs"]
mod network;

use std::time::Duration;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut read_integer = |default: u32| {
        arguments.next().map_or(default, |text| {
            text.parse().expect("PREFIX_COUNT and STRIDE are integers")
        })
    };
    let (prefix_count, stride) = (read_integer(2_000_000), read_integer(1));
    let fault = arguments.next().map(|name| {
        faults::FAULTS
            .iter()
            .find(|fault| fault.0 == name)
            .expect("FAULT is in faults.rs")
            .1
    });
    let seed = arguments
        .next()
        .map_or(1, |text| text.parse().expect("SEED is an integer"));
    let mut network = network::Network::new(120, 8, prefix_count, seed);
    network.make_region_stale(stride as usize);
    network
        .nodes
        .iter_mut()
        .step_by(3)
        .take(39)
        .for_each(|node| node.fault = fault);
    network.updates_per_second = prefix_count / stride / 100;
    network.measures_jobs = true;
    let elapsed = network.wait_until_current(Duration::from_secs(300));
    let table_bytes = network.compute_compressed_table_bytes();
    let copy_count = network.counters.wide_area_bytes as f64 / table_bytes as f64;
    println!(
        "rejoined in {elapsed:.1?}; {copy_count:.3} compressed tables of {table_bytes} bytes crossed the wide area"
    );
    println!("{:?}", network.counters);
}
