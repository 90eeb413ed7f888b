//! Reads with proof from one node, per second of that node's CPU time.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use curlew_client::Client;
use curlew_node::read_process_usage;
use curlew_table::{Prefix, Table};
use serde_json::{Value, json};
use tokio::task::JoinSet;

use super::choose_prefix;

/// Calls in flight, all on one connection.
const CONCURRENT_CALL_COUNT: usize = 256;
const BATCH_PREFIX_COUNT: usize = 100;

#[derive(Clone, Copy)]
enum ReadKind {
    Exact { prefix_count: usize },
    LongestMatch,
}

struct Reader {
    client: Client,
    expected_table: Table,
    prefixes: Vec<Prefix>,
}

impl Reader {
    /// Makes one call for uniformly random prefixes, checks the answer, and returns their number.
    async fn read_random_prefixes(&self, kind: ReadKind) -> Result<usize> {
        let table = &self.expected_table;
        match kind {
            ReadKind::Exact { prefix_count } => {
                let prefixes: Vec<_> = (0..prefix_count)
                    .map(|_| choose_prefix(&self.prefixes))
                    .collect();
                let entries = self.client.read_prefixes(&prefixes).await?.value;
                let expected = prefixes.iter().map(|prefix| table.get_entry(prefix));
                ensure!(
                    expected.eq(entries),
                    "the node and the relay differ for {prefixes:?}"
                );
                Ok(prefix_count)
            }
            ReadKind::LongestMatch => {
                let address = choose_prefix(&self.prefixes).get_address();
                let found = self.client.lookup_address(address).await?.value;
                ensure!(
                    found == table.find_longest_match(address),
                    "the node and the relay differ for {address}"
                );
                Ok(1)
            }
        }
    }

    async fn measure_rate(
        self: &Arc<Self>,
        kind: ReadKind,
        pid: u32,
        duration: Duration,
    ) -> Result<Value> {
        let read_cpu_time = || {
            let usage = read_process_usage(pid)
                .with_context(|| format!("the node with pid {pid} has ended"));
            usage.map(|(cpu_time, _)| cpu_time)
        };
        let (start, start_cpu_time, mut tasks) = (Instant::now(), read_cpu_time()?, JoinSet::new());
        for _ in 0..CONCURRENT_CALL_COUNT {
            let reader = self.clone();
            tasks.spawn(async move {
                let mut read_count = 0;
                while start.elapsed() < duration {
                    read_count += reader.read_random_prefixes(kind).await?;
                }
                Ok(read_count)
            });
        }
        let read_count = tasks.join_all().await.into_iter().sum::<Result<usize>>()? as f64;
        Ok(json!({
            "per_s": read_count / start.elapsed().as_secs_f64(),
            "per_core_s": read_count / (read_cpu_time()? - start_cpu_time).as_secs_f64(),
        }))
    }
}

/// `client` is pinned to the node whose process is `pid`. All of that process's CPU time counts.
pub async fn measure_reads(
    client: Client,
    pid: u32,
    expected_table: Table,
    prefixes: Vec<Prefix>,
    duration: Duration,
) -> Result<Value> {
    let reader = Arc::new(Reader {
        client,
        expected_table,
        prefixes,
    });
    let mut rates = json!({});
    for (name, kind) in [
        ("exact", ReadKind::Exact { prefix_count: 1 }),
        ("longest_match", ReadKind::LongestMatch),
        (
            "batched",
            ReadKind::Exact {
                prefix_count: BATCH_PREFIX_COUNT,
            },
        ),
    ] {
        rates[name] = reader.measure_rate(kind, pid, duration).await?;
    }
    Ok(rates)
}
