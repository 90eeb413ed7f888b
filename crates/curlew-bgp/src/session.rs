//! An established session. Reading never waits for the cluster, or for the peer to read.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use netgauze_bgp_pkt::BgpMessage;
use netgauze_iana::address_family::AddressType;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use crate::attributes::FAMILIES;
use crate::codec::ReceivedMessage;
use crate::decode::{FilterReason, Update, decode_update};
use crate::export::export_routes;
use crate::handshake::{
    Connection, NOTIFICATION_TIMEOUT, Parameters, build_order_error, notify_peer, receive_message,
};
use crate::state::SharedState;

/// Limit on the wait for an End-of-RIB marker. It exceeds the time for which a restarted router
/// defers its announcements.
const END_OF_RIB_TIMEOUT: Duration = Duration::from_secs(420);
/// Without a graceful restart, the peer's initial announcements end at a pause of this length.
const INITIAL_UPDATE_PAUSE: Duration = Duration::from_secs(8);
/// The session ends if the peer reads nothing for this long (RFC 9687).
const SEND_HOLD_TIME: Duration = Duration::from_secs(480);
const MAX_QUEUED_MESSAGE_COUNT: usize = 16;
/// At most one malformed UPDATE is logged in this interval.
const MALFORMED_LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Returns why the session ended.
pub async fn run_session(
    connection: Connection,
    parameters: &Parameters,
    state: &SharedState,
) -> anyhow::Error {
    let (mut sink, mut stream) = connection.split();
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    let (refresh_request, update_signal) = (&Notify::new(), &Notify::new());
    let remove_stale_routes = async {
        join_all(FAMILIES.map(|family| async move {
            wait_for_initial_update(family, parameters, update_signal).await;
            state.rib.remove_stale_routes(family);
        }))
        .await;
        std::future::pending().await
    };
    let Err(error) = tokio::select! {
        result = read_messages(&mut stream, parameters, state, refresh_request, update_signal) => result,
        result = write_messages(&mut sink, receiver, parameters.hold_time / 3) => result,
        result = export_routes(&sender, parameters, state, refresh_request) => result,
        result = remove_stale_routes => result,
    };
    notify_peer(&mut sink, &error).await;
    error
}

async fn read_messages(
    stream: &mut SplitStream<Connection>,
    parameters: &Parameters,
    state: &SharedState,
    refresh_request: &Notify,
    update_signal: &Notify,
) -> Result<Infallible> {
    let (mut logged_reasons, metrics) = (BTreeSet::new(), &state.monitor.metrics);
    let mut next_log_at = Instant::now();
    loop {
        match receive_message(stream, parameters.hold_time).await? {
            ReceivedMessage::Update(body) if parameters.config.import => {
                let update = decode_update(&body, parameters)
                    .inspect_err(|_| log_malformed_update(&body, &Update::default()))?;
                let is_malformed = update
                    .filtered
                    .iter()
                    .any(|(_, reason)| *reason == FilterReason::Malformed);
                if is_malformed && Instant::now() >= next_log_at {
                    next_log_at = Instant::now() + MALFORMED_LOG_INTERVAL;
                    log_malformed_update(&body, &update);
                }
                update_signal.notify_waiters();
                for (prefix, reason) in update.filtered {
                    let reason = reason.get_name();
                    (metrics
                        .filtered_announcements
                        .get_or_create(&[("reason", reason)]))
                    .inc();
                    if logged_reasons.insert(reason) {
                        tracing::warn!(first_prefix = %prefix, reason, "treating announcements as withdrawals");
                    }
                }
                state.rib.apply_changes(update.changes);
                if let Some(family) = update.end_of_rib {
                    tracing::info!(?family, "received End-of-RIB");
                    state.rib.remove_stale_routes(family);
                }
            }
            ReceivedMessage::Control(BgpMessage::RouteRefresh(_)) => refresh_request.notify_one(),
            ReceivedMessage::Control(BgpMessage::Open(_)) => {
                return Err(build_order_error("UPDATE"));
            }
            _ => {}
        }
    }
}

/// RFC 7606 section 6 asks for the prefixes and the whole message.
fn log_malformed_update(body: &bytes::BytesMut, update: &Update) {
    let prefixes = Vec::from_iter(update.filtered.iter().map(|(prefix, _)| prefix.to_string()));
    let error = update
        .attribute_error
        .as_ref()
        .map(|error| format!("{error:#}"));
    tracing::warn!(
        prefixes = prefixes.join(" "),
        error,
        body = format!("{body:x}"),
        "received a malformed UPDATE"
    );
}

async fn write_messages(
    sink: &mut SplitSink<Connection, BgpMessage>,
    mut receiver: mpsc::Receiver<BgpMessage>,
    keepalive_interval: Duration,
) -> Result<Infallible> {
    loop {
        let message = timeout(keepalive_interval, receiver.recv()).await;
        let message = message.ok().flatten().unwrap_or(BgpMessage::KeepAlive);
        let result = (timeout(SEND_HOLD_TIME, sink.send(message)).await)
            .with_context(|| format!("the peer read no message within {SEND_HOLD_TIME:?}"))?;
        if let Err(error) = result {
            // The reader may still find a NOTIFICATION that the peer sent before it closed the connection.
            sleep(NOTIFICATION_TIMEOUT).await;
            return Err(error.into());
        }
    }
}

/// Returns when the stale routes of `family` must go, even without an End-of-RIB marker.
///
/// Outside a graceful restart, RFC 4724 removes them at once. Waiting for the peer's first
/// announcements keeps the table from losing the routes that it is about to repeat.
pub async fn wait_for_initial_update(
    family: AddressType,
    parameters: &Parameters,
    update_signal: &Notify,
) {
    let grace_period = parameters.config.grace_period;
    if parameters.restarting_families.contains(&family) {
        sleep(END_OF_RIB_TIMEOUT.max(grace_period)).await;
    } else if parameters.families.contains(&family) {
        let pause = async {
            while timeout(INITIAL_UPDATE_PAUSE, update_signal.notified())
                .await
                .is_ok()
            {}
        };
        timeout(grace_period, pause).await.ok();
    }
}
