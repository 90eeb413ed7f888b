//! An authenticated connection to one peer, and the detection of its failure.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use quinn_proto::{ConnectionError, Dir, Event, StreamEvent};

use super::Class;
use super::endpoint::QuicConnection;
use super::outbox::{Outbox, reset_stream};
use super::probe::SessionId;
use super::reassembly::{Reassembly, Violation};

/// Once an acknowledgment is this much later than the round trip, every tick sends a ping. That
/// overrides QUIC's exponential retransmission backoff.
const PING_DELAY: Duration = Duration::from_millis(200);

/// A link is down once an acknowledgment is this much later than the round trip.
const DOWN_TIMEOUT: Duration = Duration::from_millis(1000);

/// A smoothed round trip this far above the minimum is reset. Acknowledgments delayed by a pause
/// or a one-way cut inflate it, which would slow pacing and retransmission long afterwards.
const MAX_ROUND_TRIP_INFLATION: Duration = Duration::from_millis(100);

/// Of the 25 ms acknowledgment delay, the first 5 ms are left for a reply to carry it.
const ACK_TIMER_SLACK: Duration = Duration::from_millis(20);

/// A link that probes have resumed this often without any QUIC acknowledgment is dialed anew.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error("the peer answers probes but acknowledges no packets")]
    Unresponsive,
    #[error(transparent)]
    Lost(#[from] ConnectionError),
    #[error(transparent)]
    Violation(#[from] Violation),
}

pub(super) struct Link {
    pub quic: QuicConnection,
    pub session: SessionId,
    pub outbox: Outbox,
    pub reassembly: Reassembly,
    is_up: bool,
    ack_frame_count: u64,
    /// The last proof that packets travel in both directions.
    confirmed_at: Instant,
    /// When the first ping after `confirmed_at` was sent.
    pinged_at: Option<Instant>,
    /// When the last message arrived.
    received_at: Option<Instant>,
    /// How often the link has gone down since its last acknowledgment.
    failure_count: u32,
}

impl Link {
    pub fn new(quic: QuicConnection, now: Instant) -> Self {
        let mut session = [0; 8];
        quic.connection
            .crypto_session()
            .export_keying_material(&mut session, b"EXPERIMENTAL curlew session id", &[])
            .expect("an established TLS session exports keying material");
        Self {
            quic,
            session: SessionId::from_le_bytes(session),
            outbox: Outbox::default(),
            reassembly: Reassembly::default(),
            is_up: true,
            ack_frame_count: 0,
            confirmed_at: now,
            pinged_at: None,
            received_at: None,
            failure_count: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// How early the connection's timer may fire. With nothing in flight it can only be a delayed
    /// acknowledgment, which then shares a wake-up with other work.
    pub fn get_timer_slack(&self) -> Duration {
        let is_idle =
            self.is_up && self.pinged_at.is_none() && self.outbox.get_oldest_time().is_none();
        if is_idle {
            ACK_TIMER_SLACK
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the message was accepted. After a cut the two ends come up at different
    /// times, so a link that is down still accepts replies.
    pub fn push_message(&mut self, class: Class, payload: &Bytes, now: Instant) -> bool {
        (self.is_up || self.received_at.is_some_and(|time| now - time < PING_DELAY))
            && self.outbox.push_message(class, payload, now)
    }

    /// Brings the link up after a probe has made a round trip.
    pub fn resume_traffic(&mut self, now: Instant) {
        if !self.is_up {
            self.confirm_path(now);
            self.send_ping(now);
        }
    }

    /// Processes the connection's events, and passes each complete message to `deliver`.
    pub fn process_events(
        &mut self,
        now: Instant,
        mut deliver: impl FnMut(Class, Bytes),
    ) -> Result<(), LinkError> {
        if self.failure_count > MAX_FAILURE_COUNT {
            return Err(LinkError::Unresponsive);
        }
        let ack_frame_count = self.quic.connection.stats().frame_rx.acks;
        if std::mem::replace(&mut self.ack_frame_count, ack_frame_count) != ack_frame_count
            && self.is_up
        {
            self.confirm_path(now);
            self.failure_count = 0;
        }
        let connection = &mut self.quic.connection;
        let mut read_stream = |connection: &mut _, id| -> Result<(), Violation> {
            if let Some((class, payload)) = self.reassembly.read_stream(connection, id)? {
                self.received_at = Some(now);
                deliver(class, payload);
            }
            Ok(())
        };
        while let Some(event) = connection.poll() {
            match event {
                Event::ConnectionLost { reason } => return Err(reason.into()),
                Event::Stream(StreamEvent::Opened { .. }) => {
                    while let Some(id) = connection.streams().accept(Dir::Uni) {
                        read_stream(connection, id)?;
                    }
                }
                Event::Stream(StreamEvent::Readable { id }) => read_stream(connection, id)?,
                Event::Stream(StreamEvent::Finished { id }) => self.outbox.remove_stream(id),
                Event::Stream(StreamEvent::Stopped { id, .. }) => {
                    reset_stream(connection, id);
                    self.outbox.remove_stream(id);
                }
                _ => {}
            }
        }
        self.outbox.write_messages(connection);
        Ok(())
    }

    /// Expires messages, pings an unresponsive peer, or takes the link down. Returns whether it
    /// did any of these. An idle link is pinged after `keep_alive_interval`.
    pub fn check_liveness(
        &mut self,
        keep_alive_interval: Duration,
        now: Instant,
        dropped_messages: &Counter,
    ) -> bool {
        let connection = &mut self.quic.connection;
        let expired_count = self.outbox.expire_messages(connection, now);
        dropped_messages.inc_by(expired_count);
        if connection.rtt() > connection.min_rtt() + MAX_ROUND_TRIP_INFLATION {
            connection.path_changed(now);
        }
        let sent_at = self
            .outbox
            .get_oldest_time()
            .into_iter()
            .chain(self.pinged_at)
            .min();
        let round_trip = connection.min_rtt();
        match sent_at {
            _ if !self.is_up => return expired_count > 0,
            Some(time) if now - time.max(self.confirmed_at) >= round_trip + DOWN_TIMEOUT => {
                self.is_up = false;
                self.failure_count += 1;
                dropped_messages.inc_by(self.outbox.discard_messages(connection));
            }
            Some(time) if now - time >= round_trip + PING_DELAY => self.send_ping(now),
            None if now - self.confirmed_at >= keep_alive_interval => self.send_ping(now),
            _ => return expired_count > 0,
        }
        true
    }

    fn confirm_path(&mut self, now: Instant) {
        self.is_up = true;
        self.confirmed_at = now;
        self.pinged_at = None;
    }

    fn send_ping(&mut self, now: Instant) {
        self.quic.connection.ping();
        self.pinged_at.get_or_insert(now);
    }
}
