//! A write load whose receipts are checked against a later view.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use curlew_client::{Client, ClientConfig, Commit, Error};
use curlew_table::{Prefix, Route};
use curlew_types::OperatorKey;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::common::wait_until;
use crate::fixture::Deployment;

const WRITER_COUNT: u32 = 8;

/// Writers that keep announcing new prefixes through one long-lived client.
pub struct Load {
    client: Client,
    is_stopped: Arc<AtomicBool>,
    writers: JoinSet<Vec<Commit>>,
    runtime: Runtime,
}

async fn write_routes(
    client: Client,
    key: OperatorKey,
    writer: u32,
    is_stopped: Arc<AtomicBool>,
) -> Vec<Commit> {
    let route = Route::new(&[[192, 0, 2, 1].into()], 0).unwrap();
    let mut commits = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let address = Ipv4Addr::from_bits(10 << 24 | writer << 20 | commits.len() as u32);
        let change = (
            Prefix::new(address.into(), 32).unwrap(),
            Some(route.clone()),
        );
        match client
            .submit_request(client.sign_changes(&key, &[change]).unwrap())
            .await
        {
            Ok(commit) => commits.push(commit),
            Err(Error::Unavailable(_) | Error::Overloaded(_)) => {}
            Err(error) => panic!("{error}"),
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    commits
}

impl Load {
    pub fn start(deployment: &Deployment, epoch: u64) -> Self {
        let config = ClientConfig {
            state_directory: deployment.get_path("load-state"),
            ..ClientConfig::load(&deployment.get_path("noc.toml")).unwrap()
        };
        let mut load = Self {
            client: Client::from_config(&config, None).unwrap(),
            is_stopped: Arc::default(),
            writers: JoinSet::new(),
            runtime: Runtime::new().unwrap(),
        };
        for writer in 0..WRITER_COUNT {
            let key = config.load_operator_key().unwrap();
            let task = write_routes(load.client.clone(), key, writer, load.is_stopped.clone());
            load.writers.spawn_on(task, load.runtime.handle());
        }
        load.wait_for_commit(epoch);
        load
    }

    fn wait_for_commit(&self, epoch: u64) {
        wait_until(|| self.client.get_minimum_height().unwrap().epoch == epoch);
    }

    /// Checks that a view of `epoch` holds every update that has a receipt. Returns the longest
    /// interval between the timestamps of consecutive receipts' views.
    pub fn stop_and_verify(self, epoch: u64) -> Duration {
        self.wait_for_commit(epoch);
        self.is_stopped.store(true, Ordering::Relaxed);
        let commits = self.runtime.block_on(self.writers.join_all());
        let mut view = None;
        wait_until(|| {
            view = self.runtime.block_on(self.client.read_view()).ok();
            view.is_some()
        });
        for Commit { receipt, .. } in commits.iter().flatten() {
            assert!(
                receipt
                    .request
                    .is_dominated_by(view.as_ref().unwrap().get_table()),
                "lost {receipt:?}"
            );
        }
        let mut times_us: Vec<_> = commits
            .iter()
            .flatten()
            .map(|commit| commit.certificate.get_header().timestamp_us)
            .collect();
        times_us.sort();
        Duration::from_micros(
            times_us
                .windows(2)
                .map(|pair| pair[1] - pair[0])
                .max()
                .unwrap(),
        )
    }
}
