//! Clients and edge relays that read while the trace plays.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::{Client, ClientConfig, Connector, Error, get_unix_time_us};
use curlew_table::{Entry, Prefix};
use curlew_types::{Certificate, Height, NodeIndex, View, WireRequest};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::watch;

use super::Run;
use super::outcomes::ReadOutcome;
use super::recorder::HistoryEvent;
use crate::history::WatchedPrefixes;

const READ_INTERVAL: Duration = Duration::from_millis(200);
const RECENT_PREFIX_COUNT: usize = 256;
const PREFIXES_PER_READ: usize = 16;

/// Watched prefixes of the latest requests: the ones that a stale or wrong view would lack.
pub struct RecentPrefixes {
    watched: WatchedPrefixes,
    prefixes: Mutex<VecDeque<Prefix>>,
}

impl RecentPrefixes {
    pub fn new(watched: WatchedPrefixes) -> Self {
        Self {
            watched,
            prefixes: Mutex::default(),
        }
    }

    pub fn insert_from(&self, request: &WireRequest) {
        if let Some(prefix) = request
            .iter_prefixes()
            .find(|prefix| self.watched.contains(prefix))
            // This is a sample, so no client waits for another.
            && let Some(mut prefixes) = self.prefixes.try_lock()
        {
            prefixes.push_front(prefix);
            prefixes.truncate(RECENT_PREFIX_COUNT);
        }
    }

    fn sample_prefixes(&self) -> Vec<Prefix> {
        self.prefixes
            .lock()
            .iter()
            .copied()
            .sample(&mut rand::rng(), PREFIXES_PER_READ)
    }
}

fn record_read(
    run: &Run,
    reader: String,
    certificate: &Certificate,
    entries: Vec<(Prefix, Option<Entry>)>,
) {
    let view = run.observe_view(certificate);
    run.recorder.record_event(move || HistoryEvent::Read {
        reader,
        view,
        entries,
    });
}

/// Returns the certificate of the read, or `None` if no watched prefix has been updated yet.
async fn read_recent_prefixes(
    run: &Run,
    reader: String,
    client: &Client,
) -> Result<Option<Certificate>, Error> {
    let prefixes = run.recent_prefixes.sample_prefixes();
    if prefixes.is_empty() {
        return Ok(None);
    }
    let read = client.read_prefixes(&prefixes).await?;
    record_read(
        run,
        reader,
        &read.certificate,
        prefixes.into_iter().zip(read.value).collect(),
    );
    Ok(Some(read.certificate))
}

/// A client that read from another region just before a cut is right to refuse its own side's view,
/// but only a view below `last_read_height`.
fn is_refusal_of_older_view(error: &Error, last_read_height: Height) -> bool {
    matches!(error, Error::Behind { newest_height, .. } if *newest_height < last_read_height)
}

/// Reads as a client in `region`, with failover, until the task is aborted.
pub async fn run_regional_reader(run: Arc<Run>, region: usize) -> Result<()> {
    let client = run.writers.build_client(region, "reader")?;
    let get_trace_time = || run.timeline.lock().get_trace_time();
    let mut last_read_height = Height::default();
    loop {
        let started_at = get_trace_time();
        let reader = format!("the client in region {region}");
        match read_recent_prefixes(&run, reader, &client)
            .await
            .transpose()
        {
            None => {}
            Some(Err(error)) if is_refusal_of_older_view(&error, last_read_height) => {}
            Some(result) => {
                if let Ok(view) = &result {
                    last_read_height = view.get_height();
                }
                let outcome = ReadOutcome {
                    region,
                    started_at,
                    finished_at: get_trace_time(),
                    result: result
                        .map(|view| (view.get_height(), view.get_age(get_unix_time_us())))
                        .map_err(|error| error.to_string()),
                };
                run.read_outcomes.lock().push(outcome);
            }
        }
        tokio::time::sleep(READ_INTERVAL).await;
    }
}

/// Restarts one client for each read and pins it to a random node, so that it meets stale nodes
/// on both sides of every cut. Only the parsed cluster file and its certificate cache are kept.
pub async fn run_pinned_reader(run: Arc<Run>) -> Result<()> {
    let config = ClientConfig {
        state_directory: run.directory.path().join("pinned-reader"),
        node_addresses: None,
        ..run.testnet.get_client_config(0)
    };
    let connector = Connector::from_config(&config, None)?;
    let reader = format!("restarting client {}", run.regions[0]);
    loop {
        let node = rand::random_range(0..run.testnet.get_cluster().get_node_count()) as NodeIndex;
        let client = Client::new(
            connector.clone().with_pinned_node(node)?,
            &config.state_directory,
        )?;
        // A stopped, stale or lying node yields an error, and the history holds only accepted reads.
        read_recent_prefixes(&run, reader.clone(), &client)
            .await
            .ok();
        tokio::time::sleep(READ_INTERVAL).await;
    }
}

/// The views that one relay installed, in order.
pub struct RelayLog {
    pub region: usize,
    pub installs: watch::Sender<Vec<(Instant, Height)>>,
}

/// Records each view that the relay with `index` installs, until the task is aborted.
pub async fn watch_relay(
    run: Arc<Run>,
    index: usize,
    mut views: watch::Receiver<Option<View>>,
    log: Arc<RelayLog>,
) -> Result<()> {
    loop {
        if let Some(view) = views.borrow_and_update().clone() {
            log.installs
                .send_modify(|installs| installs.push((Instant::now(), view.get_height())));
            let entries = run
                .recent_prefixes
                .sample_prefixes()
                .into_iter()
                .map(|prefix| (prefix, view.get_table().get_entry(&prefix)))
                .collect();
            record_read(
                &run,
                format!("relay {index} in region {}", log.region),
                view.get_certificate(),
                entries,
            );
        }
        views.changed().await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn excuse_only_refusal_of_view_below_last_read() {
        let build_height = |epoch| Height {
            epoch,
            ..Height::default()
        };
        let error = Error::Behind {
            newest_height: build_height(1),
            minimum_height: build_height(2),
        };
        assert!(is_refusal_of_older_view(&error, build_height(2)));
        assert!(!is_refusal_of_older_view(&error, build_height(1)));
    }
}
