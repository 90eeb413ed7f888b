//! Sends a relay's report, and those of the relays below it, to its upstream and to its witnesses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_fleet::{RelayRegistry, RelayReport, Retention, encode_reports};
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{ReportRelaysRequest, report_relays_request};
use curlew_rpc::transport::Channel;
use curlew_scheduling::{Backoff, add_jitter};
use curlew_types::{Hash, NodeIndex};
use futures::channel::mpsc;
use futures::{SinkExt, Stream, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use crate::Connector;
use crate::follower::{Follower, FollowerStatus, Upstream};

/// A relay with others below it reports more often, so that each level of a tree adds less delay.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
const FORWARD_INTERVAL: Duration = Duration::from_millis(100);
/// Reports of a single relay that share a call, which costs several times as much as one of its messages.
const CALL_ROUND_COUNT: usize = 20;
/// The server's limit on a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
/// Reports in one message. At their largest they fit the server's limit of 512 KiB.
const MAX_MESSAGE_REPORT_COUNT: usize = 192;
/// Nodes, each of another region, that know the relay while its own region is cut off.
const WITNESS_COUNT: usize = 2;
/// Most nodes that one round asks to be witnesses.
const MAX_WITNESS_ATTEMPT_COUNT: usize = 4;
/// Witnesses get the reports again at this interval, since reports expire and a node can lose its disk.
const WITNESS_INTERVAL: Duration = Duration::from_secs(300);
/// Pause before a round that follows a new relay, and, doubling, after a round that lacks a witness.
const WITNESS_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), WITNESS_INTERVAL);

pub struct Reporter {
    connector: Connector,
    channels: watch::Receiver<Option<Channel>>,
    status: watch::Receiver<FollowerStatus>,
    registry: Arc<Mutex<RelayRegistry>>,
    process_id: u64,
    started_at: Instant,
}

impl Reporter {
    /// `registry` holds the reports of the relays that follow this one, and gets its own.
    pub fn new<T: Send + 'static>(
        connector: &Connector,
        follower: &Follower<T>,
        registry: Arc<Mutex<RelayRegistry>>,
    ) -> Self {
        Self {
            connector: connector.clone().with_low_priority(),
            channels: follower.watch_channel(),
            status: follower.watch_status(),
            registry,
            process_id: rand::random(),
            started_at: Instant::now(),
        }
    }

    /// Runs until it is dropped. It sets `process_id`, `uptime_ms` and `upstream` in the results of
    /// `build_report`, and `installed_age_ms` in those without a height.
    pub async fn send_reports(self, build_report: impl Fn() -> RelayReport) {
        let record_report = || {
            // `build_report` may borrow the status too, and a second borrow waits for a pending writer.
            let upstream = self
                .status
                .borrow()
                .upstream
                .as_ref()
                .map(Upstream::to_string);
            let mut report = RelayReport {
                process_id: self.process_id,
                uptime_ms: self.started_at.elapsed().as_millis() as u64,
                upstream,
                ..build_report()
            };
            if report.installed_height.is_none() {
                report.installed_age_ms = report.uptime_ms;
            }
            (self.registry.lock()).add_report(report, Retention::Upstream, 0, Instant::now());
        };
        tokio::join!(
            self.report_to_upstreams(record_report),
            self.report_to_witnesses()
        );
    }

    async fn report_to_upstreams(&self, record_report: impl Fn()) {
        // `previous` is the last server that has accepted a report.
        let (mut channels, mut previous) = (self.channels.clone(), None);
        loop {
            let channel = channels.borrow_and_update().clone();
            let upstream = self.status.borrow().upstream.clone();
            let report_periodically = async {
                let Some(channel) = channel else {
                    return std::future::pending().await;
                };
                let mut sequence = 0;
                loop {
                    if let Ok(last_sequence) =
                        self.stream_reports(&channel, sequence, &record_report).await
                    {
                        sequence = last_sequence;
                        if let Some((other, channel)) =
                            previous.replace((upstream.clone(), channel.clone()))
                            && other != upstream
                        {
                            self.spawn_final_report(channel);
                        }
                    }
                    sleep(if self.has_downstream() {
                        FORWARD_INTERVAL
                    } else {
                        REPORT_INTERVAL
                    })
                    .await;
                }
            };
            tokio::select! {
                result = channels.changed() => if result.is_err() { return },
                () = report_periodically => {}
            }
        }
    }

    /// A server that does not get this call keeps an outdated report, which a newer one outranks.
    fn spawn_final_report(&self, channel: Channel) {
        let reports = self.registry.lock().list_reports(0, Instant::now());
        let retention = report_relays_request::Retention::Final;
        let requests = stream::iter(encode_requests(&reports, retention));
        tokio::spawn(async move { send_requests(&channel, requests).await });
    }

    fn has_downstream(&self) -> bool {
        self.registry.lock().iter_reports().len() > 1
    }

    /// Makes one call with the reports after `sequence`, and returns the last sequence number.
    async fn stream_reports(
        &self,
        channel: &Channel,
        mut sequence: u64,
        record_report: impl Fn(),
    ) -> Result<u64, Status> {
        // The caller waits for the first acceptance. The server charges a call for all its messages.
        let (is_first, (mut sender, requests)) = (sequence == 0, mpsc::channel(0));
        let send_rounds = async move {
            for round in 1.. {
                record_report();
                let reports = {
                    let registry = self.registry.lock();
                    let previous = std::mem::replace(&mut sequence, registry.get_last_sequence());
                    registry.list_reports(previous, Instant::now())
                };
                let retention = report_relays_request::Retention::Upstream;
                for request in encode_requests(&reports, retention) {
                    // The call has ended, and has the reason.
                    sender.feed(request).await.ok();
                }
                if std::env::var_os("CX_UNARY").is_some() || is_first || round == CALL_ROUND_COUNT || self.has_downstream() {
                    break;
                }
                sleep(REPORT_INTERVAL * std::env::var_os("CX_NONE").map_or(1, |_| 100)).await;
            }
            Ok(sequence)
        };
        Ok(tokio::try_join!(send_rounds, send_requests(channel, requests))?.0)
    }

    /// Only a relay that follows a node has witnesses. They also get the reports of its tree.
    async fn report_to_witnesses(&self) {
        let (mut backoff, mut witnessed) = (WITNESS_BACKOFF, None);
        let mut channels = self.channels.clone();
        loop {
            let delay = add_jitter(backoff.get_delay(), &mut rand::rng());
            sleep(delay).await;
            // Whatever has ended the subscription may have restarted the witnesses too.
            if channels.borrow_and_update().has_changed() {
                witnessed = None;
            }
            let added_count = self.registry.lock().get_added_count();
            let is_due = witnessed.is_none_or(|(count, time): (u64, Instant)| {
                count != added_count || time.elapsed() >= WITNESS_INTERVAL
            });
            let Some(Upstream::Node(upstream)) =
                self.status.borrow().upstream.clone().filter(|_| is_due)
            else {
                continue;
            };
            if self.update_witnesses(upstream).await {
                (backoff, witnessed) = (WITNESS_BACKOFF, Some((added_count, Instant::now())));
            } else {
                backoff.record_failure();
            }
        }
    }

    /// Returns false if a failure has left fewer than [`WITNESS_COUNT`] witnesses.
    async fn update_witnesses(&self, upstream: NodeIndex) -> bool {
        let connector = self.connector.to_newest_epoch();
        let cluster = connector.get_cluster();
        let name = (self.registry.lock().iter_reports())
            .find(|report| report.process_id == self.process_id)
            .map(|report| report.name.clone());
        let (Some(name), Ok(())) = (name, cluster.check_node(upstream)) else {
            return false;
        };
        // Rendezvous hashing keeps the witnesses across restarts, so that reports do not pile up.
        let mut nodes = Vec::from_iter(connector.get_nodes().iter());
        nodes.sort_by_cached_key(|node| {
            Hash::compute(&[name.as_bytes(), &cluster.get_node(*node).identity_key].concat()).0
        });
        let (mut used_regions, mut witness_count) = (vec![cluster.get_region(upstream)], 0);
        for node in nodes {
            let region = cluster.get_region(node);
            if used_regions.contains(&region) {
                continue;
            }
            used_regions.push(region);
            if let Ok(channel) = connector.connect_node(node) {
                let retention = report_relays_request::Retention::Witness;
                let reports = self.registry.lock().list_reports(0, Instant::now());
                let requests = stream::iter(encode_requests(&reports, retention));
                witness_count += usize::from(send_requests(&channel, requests).await.is_ok());
            }
            if witness_count == WITNESS_COUNT || used_regions.len() > MAX_WITNESS_ATTEMPT_COUNT {
                break;
            }
        }
        witness_count >= WITNESS_COUNT.min(used_regions.len() - 1)
    }
}

fn encode_requests(
    reports: &[RelayReport],
    retention: report_relays_request::Retention,
) -> Vec<ReportRelaysRequest> {
    let encode_request = |reports| ReportRelaysRequest {
        reports: encode_reports(reports).into(),
        retention: retention.into(),
    };
    Vec::from_iter(reports.chunks(MAX_MESSAGE_REPORT_COUNT).map(encode_request))
}

async fn send_requests(
    channel: &Channel,
    requests: impl Stream<Item = ReportRelaysRequest> + Send + 'static,
) -> Result<(), Status> {
    let mut client = ViewsClient::new(channel.clone());
    match timeout(CALL_TIMEOUT, client.report_relays(requests)).await {
        Ok(Ok(_)) => Ok(()),
        // The server has kept the reports that fit, and a repetition would not fit either.
        Ok(Err(status)) if status.code() == Code::ResourceExhausted => {
            tracing::debug!(%status, "the server refuses some relay reports");
            Ok(())
        }
        Ok(Err(status)) => Err(status),
        Err(_) => Err(Status::deadline_exceeded("ReportRelays has timed out")),
    }
}
