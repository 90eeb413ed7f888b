//! An authenticated connection to one peer, and the detection of its failure.

use std::time::{Duration, Instant};

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Event, StreamEvent, StreamId, Transmit,
};

use super::acknowledgments::AckTracker;
use super::congestion::{Congestion, CongestionState, DATAGRAM_BYTES, MAX_ACK_DELAY};
use super::link_epoch::LinkEpoch;
use super::outbox::{Outbox, reset_stream};
use super::probe::SessionId;
use super::reassembly::{Reassembly, StreamContent, Violation};
use super::receive_credit::ReceiveCredit;
use crate::message_class::Class;

/// Once an acknowledgment is this much later than the round trip, every tick sends a ping. That
/// overrides QUIC's exponential retransmission backoff.
const PING_DELAY: Duration = Duration::from_millis(200);

/// A link is down once an acknowledgment is this much later than the round trip.
const DOWN_TIMEOUT: Duration = Duration::from_millis(1000);

/// A smoothed round trip this far above the minimum is reset. Acknowledgments delayed by a pause
/// or a one-way cut inflate it, which would slow pacing and retransmission long afterwards.
const MAX_ROUND_TRIP_INFLATION: Duration = Duration::from_millis(250);

/// At least the first 5 ms of the acknowledgment delay are left for a reply to carry it.
const ACK_TIMER_SLACK: Duration = Duration::from_millis(20);

/// Datagrams per tick that may carry control messages, pings and acknowledgments past a full
/// congestion window. QUIC fills them up with other data, so they must be limited.
const MAX_BYPASS_DATAGRAM_COUNT: usize = 16;

/// On a lossy path, new messages that fit in this many bytes of datagrams are sent twice. The peer's
/// QUIC drops the second copy. A retransmission would take more than a round trip.
const MAX_REPEATED_BYTES: usize = 2 * DATAGRAM_BYTES;

/// A link that probes have resumed this often without any QUIC acknowledgment is dialed anew.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Debug, thiserror::Error)]
pub(super) enum LinkError {
    #[error("the peer answers probes but acknowledges no packets")]
    Unresponsive,
    #[error("the peer has not entered this node's epoch")]
    OtherEpoch,
    #[error(transparent)]
    Lost(#[from] ConnectionError),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// A connection that is registered with the endpoint until `Endpoint::close_connection`.
pub(super) struct QuicConnection {
    pub handle: ConnectionHandle,
    pub connection: Box<Connection>,
}

impl From<(ConnectionHandle, Connection)> for QuicConnection {
    fn from((handle, connection): (ConnectionHandle, Connection)) -> Self {
        Self {
            handle,
            connection: Box::new(connection),
        }
    }
}

pub(super) struct Link {
    pub quic: QuicConnection,
    pub session: SessionId,
    pub outbox: Outbox,
    pub reassembly: Reassembly,
    epoch: LinkEpoch,
    congestion: Congestion,
    acknowledgments: AckTracker,
    receive_credit: ReceiveCredit,
    /// The stream of the peer's newest announcement, and its flow-control window in bytes.
    peer_window: (Option<StreamId>, u32),
    /// `None` if the last announcement may have been discarded.
    announced_window_bytes: Option<u32>,
    /// Datagrams that have bypassed the congestion window in this tick.
    bypass_datagram_count: usize,
    has_unsent_ping: bool,
    is_up: bool,
    /// The last proof that packets travel in both directions.
    confirmed_at: Instant,
    /// When the first ping after `confirmed_at` was sent.
    pinged_at: Option<Instant>,
    /// When to send the ping that follows the handshake. `quinn-proto` can lose its acknowledgment
    /// timer during a handshake, and then acknowledges nothing until it sends a packet of its own.
    first_ping_at: Option<Instant>,
    /// When the last message arrived.
    received_at: Option<Instant>,
    /// The time between the last two arrivals of messages.
    receive_interval: Duration,
    /// How often the link has gone down since its last acknowledgment.
    failure_count: u32,
}

impl Link {
    /// Both ends start with a flow-control window of `window_bytes`.
    pub fn new(quic: QuicConnection, window_bytes: u32, now: Instant) -> Self {
        let mut session = [0; 8];
        quic.connection
            .crypto_session()
            .export_keying_material(&mut session, b"EXPERIMENTAL curlew session id", &[])
            .expect("an established TLS session exports keying material");
        Self {
            congestion: Congestion::from_connection(&quic.connection),
            acknowledgments: AckTracker::default(),
            receive_credit: ReceiveCredit::new(window_bytes),
            peer_window: (None, window_bytes),
            announced_window_bytes: Some(window_bytes),
            bypass_datagram_count: 0,
            has_unsent_ping: false,
            first_ping_at: Some(now + quic.connection.rtt() + PING_DELAY),
            quic,
            session: SessionId::from_le_bytes(session),
            outbox: Outbox::default(),
            reassembly: Reassembly::default(),
            epoch: LinkEpoch::default(),
            is_up: true,
            confirmed_at: now,
            pinged_at: None,
            received_at: None,
            receive_interval: Duration::MAX,
            failure_count: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// Unlike QUIC's minimum, this does not become a queue's delay after `reset_round_trip`.
    fn get_min_round_trip(&self) -> Duration {
        let measured = self.congestion.lock_state().get_min_round_trip();
        measured.unwrap_or_else(|| self.quic.connection.min_rtt())
    }

    /// Whether the path's bandwidth delays messages of `class` by more than Δ.
    pub fn is_congested(&self, class: Class, now: Instant) -> bool {
        let max_age = self.get_min_round_trip() + MAX_ACK_DELAY + curlew_types::DELTA;
        self.is_up
            && (self.outbox).has_message_older_than(class, max_age, now)
            && self.congestion.lock_state().is_window_reduced()
    }

    /// When [`Self::process_events`] must run next.
    pub fn poll_timeout(&mut self) -> Option<Instant> {
        let timer = self.quic.connection.poll_timeout();
        timer
            .into_iter()
            .chain(self.acknowledgments.get_deadline())
            .min()
    }

    /// How early the connection's timer may fire. With nothing in flight it can only be a delayed
    /// acknowledgment, which then shares a wake-up with other work. While messages arrive often, the
    /// last one before the timer provides that wake-up.
    pub fn get_timer_slack(&self) -> Duration {
        let is_idle = self.is_up
            && self.outbox.get_oldest_time().is_none()
            && !self.congestion.lock_state().has_packets_in_flight;
        if is_idle {
            ACK_TIMER_SLACK.min(self.receive_interval)
        } else {
            Duration::ZERO
        }
    }

    /// Returns whether the message was accepted. After a cut the two ends come up at different
    /// times, so a link that is down still accepts replies.
    pub fn push_message(&mut self, class: Class, payload: &Bytes, now: Instant) -> bool {
        (self.is_up || self.received_at.is_some_and(|time| now - time < PING_DELAY))
            && self
                .outbox
                .push_message(self.epoch.get_tag(), class, payload, now)
    }

    /// Discards the unsent messages, and returns those that the peer has sent in the next epoch.
    /// Returns `None` if the link cannot enter that epoch.
    pub fn enter_next_epoch(&mut self, now: Instant) -> Option<Vec<(Class, Bytes)>> {
        self.outbox.discard_messages(&mut self.quic.connection);
        self.announced_window_bytes = None;
        self.epoch.enter_next(now)
    }

    /// Brings the link up after a probe has made a round trip.
    pub fn resume_traffic(&mut self, now: Instant) {
        if !self.is_up {
            // The packets that a cut lost say nothing about the capacity of the path.
            *self.congestion.lock_state() = CongestionState::new(now);
            self.confirm_path(now);
            self.send_ping(now);
        }
    }

    /// Processes the connection's timers and events, and passes each complete message to `deliver`.
    /// Returns the number of stream bytes that it read.
    pub fn process_events(
        &mut self,
        now: Instant,
        mut deliver: impl FnMut(Class, Bytes),
    ) -> Result<usize, LinkError> {
        if self.failure_count > MAX_FAILURE_COUNT {
            return Err(LinkError::Unresponsive);
        }
        let timer_time = now + self.get_timer_slack();
        let connection = &mut self.quic.connection;
        let has_timer_fired = (connection.poll_timeout()).is_some_and(|time| time <= timer_time);
        if has_timer_fired {
            connection.handle_timeout(timer_time);
        }
        if (self.acknowledgments).record_input(&connection.stats(), has_timer_fired, now)
            && self.is_up
        {
            self.confirm_path(now);
            self.failure_count = 0;
        }
        let connection = &mut self.quic.connection;
        let mut read_stream = |connection: &mut _, id| -> Result<(), Violation> {
            match self.reassembly.read_stream(connection, id)? {
                Some(StreamContent::Message(tag, class, payload)) => {
                    if let Some(previous) = self.received_at.replace(now).filter(|time| *time < now)
                    {
                        self.receive_interval = now - previous;
                    }
                    if let Some(payload) = self.epoch.filter_message(tag, class, payload) {
                        deliver(class, payload);
                    }
                }
                Some(StreamContent::Window(window_bytes)) => {
                    self.peer_window = self.peer_window.max((Some(id), window_bytes));
                }
                None => {}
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
                Event::Stream(StreamEvent::Finished { id }) => self.outbox.remove_stream(id, now),
                Event::Stream(StreamEvent::Stopped { id, .. }) => {
                    reset_stream(connection, id);
                    self.announced_window_bytes = None;
                    self.outbox.remove_stream(id, now);
                }
                _ => {}
            }
        }
        if self.epoch.has_peer_missed_epoch(connection.min_rtt(), now) {
            return Err(LinkError::OtherEpoch);
        }
        let read_bytes = self.reassembly.take_read_bytes();
        self.receive_credit.record_read(read_bytes);
        Ok(read_bytes)
    }

    /// Sets the peer's flow-control window. A window of 0 is temporary, and is not announced.
    pub fn set_receive_window(&mut self, window_bytes: u32, now: Instant) {
        let quic_window_bytes = self.receive_credit.update_window(window_bytes);
        (self.quic.connection).set_receive_window(quic_window_bytes.into());
        if self.is_up
            && window_bytes > 0
            && self.announced_window_bytes.replace(window_bytes) != Some(window_bytes)
        {
            self.outbox.announce_window(window_bytes, now);
        }
    }

    /// Writes queued messages, and passes packets to `send` in groups of up to `max_segment_count`.
    pub fn flush_packets(
        &mut self,
        now: Instant,
        max_segment_count: usize,
        buffer: &mut Vec<u8>,
        mut send: impl FnMut(&Transmit, &[u8]),
    ) {
        let written_bytes = self
            .outbox
            .write_messages(&mut self.quic.connection, self.peer_window.1);
        // A quarter of each datagram is allowed for headers and acknowledgments.
        let urgent_datagram_count = written_bytes[Class::Control.get_index()]
            .div_ceil(DATAGRAM_BYTES * 3 / 4)
            .max(std::mem::take(&mut self.has_unsent_ping).into());
        let mut should_repeat = written_bytes.iter().any(|&byte_count| byte_count > 0)
            && self.congestion.lock_state().is_lossy(now);
        let mut send_group = |connection: &mut Connection, segment_count| {
            let transmit = connection.poll_transmit(now, segment_count, buffer)?;
            send(&transmit, buffer);
            if std::mem::take(&mut should_repeat) && transmit.size <= MAX_REPEATED_BYTES {
                send(&transmit, buffer);
            }
            buffer.clear();
            Some(transmit.size)
        };
        let sent_bytes: usize =
            std::iter::from_fn(|| send_group(&mut self.quic.connection, max_segment_count)).sum();
        self.record_output();
        // QUIC sends no acknowledgment while other data waits for the congestion window.
        let ack_count = (self.bypass_datagram_count < MAX_BYPASS_DATAGRAM_COUNT / 2
            && self.acknowledgments.take_due_ack())
        .into();
        // Urgent data goes first, so it is in the full datagrams. A shorter one may only acknowledge.
        let bypass_count = urgent_datagram_count
            .saturating_sub(sent_bytes / DATAGRAM_BYTES)
            .max(ack_count)
            .min(MAX_BYPASS_DATAGRAM_COUNT - self.bypass_datagram_count);
        if bypass_count > 0 {
            self.congestion.lock_state().is_bypassed = true;
            let sizes = (0..bypass_count).map_while(|_| send_group(&mut self.quic.connection, 1));
            self.bypass_datagram_count += sizes.count();
            self.congestion.lock_state().is_bypassed = false;
            self.record_output();
        }
    }

    fn record_output(&mut self) {
        if (self.acknowledgments).record_output(&self.quic.connection.stats()) {
            self.congestion.lock_state().has_packets_in_flight = true;
        }
    }

    /// Expires messages, pings an unresponsive peer, or takes the link down. Returns whether it
    /// did any of these. An idle link is pinged after `keep_alive_interval`.
    pub fn check_liveness(
        &mut self,
        keep_alive_interval: Duration,
        now: Instant,
        dropped_messages: &Counter,
    ) -> bool {
        self.bypass_datagram_count = 0;
        let round_trip = self.get_min_round_trip();
        let connection = &mut self.quic.connection;
        let expired_count = self.outbox.expire_messages(connection, now);
        dropped_messages.inc_by(expired_count);
        self.announced_window_bytes.take_if(|_| expired_count > 0);
        if connection.rtt() > connection.min_rtt() + MAX_ROUND_TRIP_INFLATION {
            self.congestion.reset_round_trip(connection, now);
        }
        let sent_at = self
            .outbox
            .get_oldest_time()
            .into_iter()
            .chain(self.pinged_at)
            .min();
        match sent_at {
            _ if !self.is_up => return expired_count > 0,
            Some(time) if now - time.max(self.confirmed_at) >= round_trip + DOWN_TIMEOUT => {
                self.is_up = false;
                self.announced_window_bytes = None;
                self.failure_count += 1;
                dropped_messages.inc_by(self.outbox.discard_messages(connection));
            }
            _ if self.first_ping_at.take_if(|time| now >= *time).is_some() => self.send_ping(now),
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
        self.has_unsent_ping = true;
        self.pinged_at.get_or_insert(now);
    }
}
