//! Clients and edge relays that read while the trace plays.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_client::{Client, ClientConfig, Error, get_unix_time_us};
use curlew_table::{Entry, Prefix};
use curlew_types::{Certificate, Height, NodeIndex, View, WireRequest};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::watch;

use super::Run;
use crate::history::{IsolatedReply, WatchedPrefixes};

const READ_INTERVAL: Duration = Duration::from_millis(200);
/// No honest node votes for a timestamp further ahead of its clock (`docs/protocol.md` section 4).
const MAX_TIMESTAMP_LEAD: Duration = Duration::from_millis(500);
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
        {
            let mut prefixes = self.prefixes.lock();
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
    let header = *certificate.get_header();
    run.recorder.record_event(move |history| {
        history.record_view(header.height, header.root);
        history.record_read(&reader, header.height, entries);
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

/// Classifies a view that a client in `region` read while its side had no quorum.
fn classify_isolated_view(run: &Run, region: usize, certificate: &Certificate) -> IsolatedReply {
    let (now, age) = (Instant::now(), certificate.get_age(get_unix_time_us()));
    let earliest_vote_time = now.checked_sub(age + MAX_TIMESTAMP_LEAD);
    if earliest_vote_time.is_some_and(|time| {
        run.timeline
            .lock()
            .get_access_since(region, time)
            .is_isolated
    }) {
        IsolatedReply::NewView(certificate.get_height())
    } else {
        IsolatedReply::LastView
    }
}

/// Reads as a client in `region`, with failover, until the task is aborted.
pub async fn run_regional_reader(
    run: Arc<Run>,
    region: usize,
    state_directory: PathBuf,
) -> Result<()> {
    let client = Client::from_config(
        &ClientConfig {
            state_directory,
            ..run.testnet.get_client_config(region)
        },
        None,
    )?;
    loop {
        let started_at = Instant::now();
        let result =
            read_recent_prefixes(&run, format!("the client in region {region}"), &client).await;
        let access = run.timeline.lock().get_access_since(region, started_at);
        let reply = match result {
            _ if !access.is_isolated => None,
            Ok(certificate) => {
                certificate.map(|certificate| classify_isolated_view(&run, region, &certificate))
            }
            // A client that read from another region just before the cut is right to refuse its own side's view.
            Err(Error::Behind { .. }) => None,
            Err(error) => access
                .has_stable_node
                .then(|| IsolatedReply::FailedRead(error.to_string())),
        };
        if let Some(reply) = reply {
            run.recorder
                .record_event(move |history| history.record_isolated_reply(region, &reply));
        }
        tokio::time::sleep(READ_INTERVAL).await;
    }
}

/// Restarts one client for each read and pins it to a random node, so that it meets stale nodes
/// on both sides of every cut.
pub async fn run_pinned_reader(run: Arc<Run>, state_directory: PathBuf) -> Result<()> {
    let config = ClientConfig {
        state_directory,
        ..run.testnet.get_client_config(0)
    };
    loop {
        let node = rand::random_range(0..run.testnet.get_cluster().get_node_count()) as NodeIndex;
        let client = tokio::task::block_in_place(|| Client::from_config(&config, Some(node)))?;
        // A stopped, stale or lying node yields an error, and the history holds only accepted reads.
        read_recent_prefixes(&run, "the restarting client".to_owned(), &client)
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
                format!("relay {index}"),
                view.get_certificate(),
                entries,
            );
        }
        views.changed().await?;
    }
}
