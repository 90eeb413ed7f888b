//! An established session. Reading never waits for the cluster, or for the peer to read.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use netgauze_bgp_pkt::BgpMessage;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use crate::export::export_routes;
use crate::gateway::SharedState;
use crate::handshake::{Connection, Parameters, build_order_error, notify_peer, receive_message};
use crate::update::{FAMILIES, decode_changes};

/// Stands in for the End-of-RIB marker of a peer that sends none. It exceeds the time for which a
/// restarted router defers its announcements.
const END_OF_RIB_TIMEOUT: Duration = Duration::from_secs(420);
/// The session ends if the peer reads nothing for this long (RFC 9687).
const SEND_HOLD_TIME: Duration = Duration::from_secs(480);
const MAX_QUEUED_MESSAGE_COUNT: usize = 16;

/// Returns why the session ended.
pub async fn run_session(
    connection: Connection,
    parameters: &Parameters,
    state: &SharedState,
) -> anyhow::Error {
    let (mut sink, mut stream) = connection.split();
    let (sender, receiver) = mpsc::channel(MAX_QUEUED_MESSAGE_COUNT);
    let refresh_request = Notify::new();
    let Err(error) = tokio::select! {
        result = read_messages(&mut stream, parameters, state, &refresh_request) => result,
        result = write_messages(&mut sink, receiver, parameters.hold_time / 3) => result,
        result = export_routes(&sender, parameters, state, &refresh_request) => result,
        result = remove_stale_routes(parameters, state) => result,
    };
    notify_peer(&mut sink, &error).await;
    error
}

async fn read_messages(
    stream: &mut SplitStream<Connection>,
    parameters: &Parameters,
    state: &SharedState,
    refresh_request: &Notify,
) -> Result<Infallible> {
    loop {
        match receive_message(stream, parameters.hold_time).await? {
            BgpMessage::Update(update) if parameters.config.import => {
                if let Some(family) = update.end_of_rib() {
                    tracing::info!(?family, "received End-of-RIB");
                    state.rib.remove_stale_routes(family);
                } else {
                    state
                        .rib
                        .apply_changes(decode_changes(&update, &parameters.config));
                }
            }
            BgpMessage::RouteRefresh(_) => refresh_request.notify_one(),
            BgpMessage::Open(_) => return Err(build_order_error("UPDATE")),
            _ => {}
        }
    }
}

async fn write_messages(
    sink: &mut SplitSink<Connection, BgpMessage>,
    mut receiver: mpsc::Receiver<BgpMessage>,
    keepalive_interval: Duration,
) -> Result<Infallible> {
    loop {
        let message = timeout(keepalive_interval, receiver.recv()).await;
        let message = message.ok().flatten().unwrap_or(BgpMessage::KeepAlive);
        (timeout(SEND_HOLD_TIME, sink.send(message)).await)
            .with_context(|| format!("the peer read no message within {SEND_HOLD_TIME:?}"))??;
    }
}

/// Handles the families for which no End-of-RIB marker arrives.
async fn remove_stale_routes(parameters: &Parameters, state: &SharedState) -> Result<Infallible> {
    for family in FAMILIES {
        if !parameters.families.contains(&family) {
            state.rib.remove_stale_routes(family);
        }
    }
    sleep(END_OF_RIB_TIMEOUT.max(parameters.config.grace_period)).await;
    for family in FAMILIES {
        state.rib.remove_stale_routes(family);
    }
    std::future::pending().await
}
