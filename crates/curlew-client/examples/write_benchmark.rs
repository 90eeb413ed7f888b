//! Measures the processor time of signing, submitting and verifying requests of one update.
//!
//! Usage: `write_benchmark CLIENT_CONFIG CLIENT_COUNT REQUESTS_PER_SECOND DURATION_S`, on a testnet.
//! The clients have their own streams, and verify each certificate once for all of them.

use std::error::Error;
use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_client::{Client, ClientConfig, Connector};
use curlew_table::Route;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use parking_lot::Mutex;
use tokio::time::{Instant, interval};

/// The clients open all their connections in this time.
const WARM_UP_DURATION: Duration = Duration::from_secs(7);

/// Returns the microseconds in the program and in the kernel, and the context switches.
fn read_usage() -> nix::Result<[i64; 3]> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    let [user_us, system_us] =
        [usage.user_time(), usage.system_time()].map(|time| time.num_microseconds());
    Ok([user_us, system_us, usage.voluntary_context_switches()])
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [config_path, client_count, rate, duration_s] = &arguments[..] else {
        return Err("expected CLIENT_CONFIG CLIENT_COUNT REQUESTS_PER_SECOND DURATION_S".into());
    };
    let (client_count, rate): (usize, f64) = (client_count.parse()?, rate.parse()?);
    let duration = Duration::from_secs(duration_s.parse()?);
    let (config, directory) = (
        ClientConfig::load(Path::new(config_path))?,
        tempfile::tempdir()?,
    );
    let (connector, key) = (
        Connector::from_config(&config, None)?,
        Arc::new(config.load_operator_key()?),
    );
    let open_client = |index: usize| {
        Client::new(
            connector.clone().with_own_streams(),
            &directory.path().join(index.to_string()),
        )
    };
    let clients = (0..client_count)
        .map(open_client)
        .collect::<Result<Vec<_>, _>>()?;
    let route = Route::new(&["192.0.2.1".parse()?], 1)?;

    // A failed request has the latency `Duration::MAX`.
    let latencies = Arc::new(Mutex::new(Vec::new()));
    let (started_at, mut first_usage) = (Instant::now(), None);
    let (mut ticks, mut request_count) = (interval(Duration::from_millis(1)), 0);
    while started_at.elapsed() < WARM_UP_DURATION + duration {
        ticks.tick().await;
        if first_usage.is_none() && started_at.elapsed() >= WARM_UP_DURATION {
            latencies.lock().clear();
            first_usage = Some(read_usage()?);
        }
        while f64::from(request_count) < started_at.elapsed().as_secs_f64() * rate {
            request_count += 1;
            let client = clients[rand::random_range(0..client_count)].clone();
            let address = Ipv4Addr::from((11 << 24) + (request_count % 500_000 * 256));
            let change = (format!("{address}/24").parse()?, Some(route.clone()));
            let (key, latencies) = (Arc::clone(&key), Arc::clone(&latencies));
            tokio::spawn(async move {
                let sent_at = Instant::now();
                let request = client
                    .sign_changes(&key, &[change])
                    .expect("the key is known");
                let result = client.submit_request(request).await;
                latencies
                    .lock()
                    .push(result.map_or(Duration::MAX, |_| sent_at.elapsed()));
            });
        }
    }
    let (usage, first_usage) = (read_usage()?, first_usage.ok_or("DURATION_S is 0")?);
    let mut latencies = std::mem::take(&mut *latencies.lock());
    latencies.sort_unstable();
    let count = latencies.partition_point(|latency| *latency < Duration::MAX);
    if count == 0 {
        return Err("no request has committed".into());
    }
    let [user_us, system_us, switches] =
        [0, 1, 2].map(|index| (usage[index] - first_usage[index]) as f64 / count as f64);
    println!(
        "{count} receipts, {} failures, p50 {:.0?}, p99 {:.0?}. Per receipt: {user_us:.1} µs in the program, \
         {system_us:.1} in the kernel, {switches:.2} context switches, {:.1} µs in total",
        latencies.len() - count,
        latencies[count / 2],
        latencies[count * 99 / 100],
        user_us + system_us
    );
    Ok(())
}
