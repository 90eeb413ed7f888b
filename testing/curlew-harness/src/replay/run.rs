//! The state that the tasks of one replay process share.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use curlew_client::follower::{Follower, FollowerConfig};
use curlew_client::{Client, Connector};
use curlew_testnet::Testnet;
use curlew_types::{Certificate, Hash, Height, NodeIndex, NodeSet, OperatorKey, View};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Semaphore;

use super::SETUP_TIMEOUT;
use super::affinity::Cpus;
use super::clients::Writers;
use super::outcomes::ReadOutcome;
use super::readers::RecentPrefixes;
use super::recorder::Recorder;
use super::supervisor::Programs;
use super::timeline::Timeline;
use crate::history::WatchedPrefixes;
use crate::workload::{TABLE_FILE, TRACE_FILE};

/// The history keeps every update of the watched prefixes: about this much of the workload files.
const WATCHED_WORKLOAD_BYTES: u64 = 32 << 20;
/// An operator's large requests wait while so many of their updates lack a receipt, as a bulk
/// writer's do. That allows 200,000 updates/s at a latency of 1.2 s.
const BULK_WINDOW_UPDATE_COUNT: usize = 240_000;

pub struct Run {
    pub testnet: Testnet,
    /// Holds the state of the relays and of the restarting reader.
    pub directory: TempDir,
    /// The regions whose clients run in this process, and whose nodes it measures. Not empty.
    pub regions: Vec<usize>,
    pub writers: Writers,
    /// Asks for statuses, without the proxy.
    pub monitor: Client,
    pub operator_keys: Vec<OperatorKey>,
    /// By operator. A permit is one update of a large request.
    pub bulk_windows: Vec<Semaphore>,
    pub programs: Programs,
    pub cpus: Cpus,
    pub timeline: Mutex<Timeline>,
    /// The highest term that an honest node has reported, and its proposer.
    pub proposer: Mutex<(u64, NodeIndex)>,
    /// The highest height of any receipt or read.
    pub highest_height: Mutex<Height>,
    /// By region, since the start of the trace.
    pub last_receipt_times: Vec<Mutex<Duration>>,
    pub read_outcomes: Mutex<Vec<ReadOutcome>>,
    pub recent_prefixes: RecentPrefixes,
    pub recorder: Recorder,
}

pub fn choose_watched_prefixes(workload_directory: &Path) -> Result<WatchedPrefixes> {
    let get_file_size = |name| {
        let path = workload_directory.join(name);
        let size = path.metadata().map(|metadata| metadata.len());
        size.with_context(|| format!("cannot read {}", path.display()))
    };
    let workload_bytes = get_file_size(TABLE_FILE)? + get_file_size(TRACE_FILE)?;
    Ok(WatchedPrefixes {
        period: 1 + workload_bytes / WATCHED_WORKLOAD_BYTES,
    })
}

impl Run {
    /// Returns a run for all regions.
    pub fn new(testnet: Testnet, watched: WatchedPrefixes, recorder: Recorder) -> Result<Self> {
        curlew_server::raise_descriptor_limit()?;
        let directory = tempfile::tempdir()?;
        let regions = 0..testnet.get_cluster().get_region_count();
        let operator_keys = testnet.load_operator_keys()?;
        let build_window = |_| Semaphore::new(BULK_WINDOW_UPDATE_COUNT);
        Ok(Self {
            writers: Writers::new(&testnet)?,
            monitor: Client::from_config(&testnet.get_direct_client_config(0), None)?,
            bulk_windows: operator_keys.iter().map(build_window).collect(),
            operator_keys,
            programs: Programs::new(None)?,
            cpus: Cpus::new(0)?,
            timeline: Mutex::new(Timeline::new(&testnet)),
            proposer: Mutex::default(),
            highest_height: Mutex::default(),
            last_receipt_times: regions.clone().map(|_| Mutex::default()).collect(),
            read_outcomes: Mutex::default(),
            recent_prefixes: RecentPrefixes::new(watched),
            regions: regions.collect(),
            recorder,
            directory,
            testnet,
        })
    }

    /// Returns the honest nodes of `regions` that no fault has stopped.
    pub fn get_measured_nodes(&self) -> NodeSet {
        let (timeline, cluster) = (self.timeline.lock(), self.testnet.get_cluster());
        let add_region = |nodes, region: &usize| nodes | cluster.get_region_nodes(*region);
        self.regions.iter().fold(NodeSet::default(), add_region)
            - timeline.faulty
            - timeline.get_stopped_nodes()
    }

    /// Raises `highest_height`, and returns the height and root of `certificate`.
    pub fn observe_view(&self, certificate: &Certificate) -> (Height, Hash) {
        let (header, mut highest) = (certificate.get_header(), self.highest_height.lock());
        *highest = header.height.max(*highest);
        (header.height, header.root)
    }
}

/// Downloads a view at or above `minimum_height`.
pub async fn fetch_view(testnet: &Testnet, minimum_height: Height) -> Result<View> {
    let connector = Connector::from_config(&testnet.get_direct_client_config(0), None)?;
    let mut config = FollowerConfig::new(connector);
    config.minimum_height = minimum_height;
    let mut follower = Follower::start(config, None);
    let deadline = Instant::now() + SETUP_TIMEOUT;
    loop {
        match follower.receive_adoption().await {
            Ok(adoption) => return Ok(adoption.view),
            Err(_) if Instant::now() < deadline => {}
            Err(error) => {
                return Err(error).context(format!(
                    "no node serves a view at or above the saved height {minimum_height}"
                ));
            }
        }
    }
}
