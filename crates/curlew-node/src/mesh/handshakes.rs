//! Connections that are not yet authenticated, and the limits on them.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use curlew_rpc::tls::SERVER_NAME;
use curlew_types::NodeIndex;
use quinn_proto::{ClientConfig, ConnectionEvent, ConnectionHandle, Event, Incoming};

use super::endpoint::Endpoint;
use super::link::QuicConnection;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// One source address starts at most one handshake in this interval.
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(400);

/// Above this many pending handshakes, a source must first prove its address with a QUIC Retry.
const RETRY_THRESHOLD_COUNT: usize = 128;

/// Above this many pending handshakes, only the addresses in the cluster file are accepted.
const MAX_HANDSHAKE_COUNT: usize = 256;

struct Handshake {
    quic: QuicConnection,
    /// `None` for an inbound connection.
    dialed_peer: Option<NodeIndex>,
    expires_at: Instant,
    poll_at: Instant,
}

#[derive(Default)]
pub(super) struct Handshakes {
    pending: BTreeMap<ConnectionHandle, Handshake>,
    /// Sources accepted within `MIN_ACCEPT_INTERVAL`.
    accepted_at: HashMap<SocketAddr, Instant>,
}

impl Handshake {
    /// Returns whether the connection is established.
    fn poll_connection(
        &mut self,
        endpoint: &mut Endpoint,
        now: Instant,
    ) -> Result<bool, quinn_proto::ConnectionError> {
        self.quic.connection.handle_timeout(now);
        while let Some(event) = self.quic.connection.poll() {
            match event {
                Event::Connected => return Ok(true),
                Event::ConnectionLost { reason } => return Err(reason),
                _ => {}
            }
        }
        if now >= self.expires_at {
            return Err(quinn_proto::ConnectionError::TimedOut);
        }
        let timer = endpoint.flush_connection(&mut self.quic, now);
        self.poll_at = timer.map_or(self.expires_at, |time| time.min(self.expires_at));
        Ok(false)
    }
}

impl Handshakes {
    /// Starts a handshake with `peer`, in place of any earlier attempt.
    pub fn dial_peer(
        &mut self,
        endpoint: &mut Endpoint,
        peer: NodeIndex,
        address: SocketAddr,
        config: ClientConfig,
        now: Instant,
    ) {
        self.abort_handshakes(endpoint, now, |handshake| {
            handshake.dialed_peer == Some(peer)
        });
        match endpoint.quic.connect(now, config, address, SERVER_NAME) {
            Ok(connection) => self.insert_handshake(connection.into(), Some(peer), now),
            Err(error) => tracing::warn!(peer, %address, %error, "cannot dial peer"),
        }
    }

    /// Accepts, challenges or ignores a connection attempt. Returns whether it was accepted.
    pub fn handle_incoming(
        &mut self,
        endpoint: &mut Endpoint,
        incoming: Incoming,
        is_peer_address: bool,
        now: Instant,
    ) -> bool {
        let source = incoming.remote_address();
        // Handshakes that fail at once cost CPU time too.
        let handshake_count = self.pending.len().max(self.accepted_at.len());
        if self.accepted_at.contains_key(&source)
            || handshake_count >= MAX_HANDSHAKE_COUNT && !is_peer_address
        {
            endpoint.quic.ignore(incoming);
            return false;
        }
        if handshake_count >= RETRY_THRESHOLD_COUNT && !incoming.remote_address_validated() {
            match endpoint.quic.retry(incoming, &mut endpoint.buffer) {
                Ok(transmit) => endpoint.send_packets(&transmit),
                Err(error) => endpoint.quic.ignore(error.into_incoming()),
            }
            return false;
        }
        self.accepted_at.insert(source, now);
        self.abort_handshakes(endpoint, now, |handshake| {
            handshake.dialed_peer.is_none() && handshake.quic.connection.remote_address() == source
        });
        match endpoint
            .quic
            .accept(incoming, now, &mut endpoint.buffer, None)
        {
            Ok(connection) => self.insert_handshake(connection.into(), None, now),
            Err(error) => {
                tracing::debug!(%source, error = %error.cause, "inbound handshake failed");
                error
                    .response
                    .inspect(|transmit| endpoint.send_packets(transmit));
            }
        }
        true
    }

    pub fn handle_event(&mut self, handle: ConnectionHandle, event: ConnectionEvent, now: Instant) {
        if let Some(handshake) = self.pending.get_mut(&handle) {
            handshake.quic.connection.handle_event(event);
            handshake.poll_at = now;
        }
    }

    /// Advances the handshakes that are due. Returns the established connections.
    pub fn poll_handshakes(
        &mut self,
        endpoint: &mut Endpoint,
        now: Instant,
    ) -> Vec<QuicConnection> {
        let due: Vec<_> = self
            .pending
            .extract_if(.., |_, handshake| handshake.poll_at <= now)
            .collect();
        let mut established = Vec::new();
        for (handle, mut handshake) in due {
            match handshake.poll_connection(endpoint, now) {
                Ok(true) => established.push(handshake.quic),
                Ok(false) => {
                    self.pending.insert(handle, handshake);
                }
                Err(error) => {
                    let address = handshake.quic.connection.remote_address();
                    match handshake.dialed_peer {
                        Some(peer) => {
                            tracing::warn!(peer, %address, protocol = super::quic_config::ALPN_PROTOCOL, %error, "handshake failed")
                        }
                        None => tracing::debug!(%address, %error, "inbound handshake failed"),
                    }
                    endpoint.close_connection(handshake.quic, "handshake failed", now);
                }
            }
        }
        established
    }

    pub fn expire_rate_limits(&mut self, now: Instant) {
        self.accepted_at
            .retain(|_, time| now - *time < MIN_ACCEPT_INTERVAL);
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.pending
            .values()
            .map(|handshake| handshake.poll_at)
            .min()
    }

    fn insert_handshake(
        &mut self,
        quic: QuicConnection,
        dialed_peer: Option<NodeIndex>,
        now: Instant,
    ) {
        let expires_at = now + HANDSHAKE_TIMEOUT;
        self.pending.insert(
            quic.handle,
            Handshake {
                quic,
                dialed_peer,
                expires_at,
                poll_at: now,
            },
        );
    }

    pub fn abort_all(&mut self, endpoint: &mut Endpoint, now: Instant) {
        self.abort_handshakes(endpoint, now, |_| true);
        self.accepted_at.clear();
    }

    fn abort_handshakes(
        &mut self,
        endpoint: &mut Endpoint,
        now: Instant,
        is_aborted: impl Fn(&Handshake) -> bool,
    ) {
        for (_, handshake) in self
            .pending
            .extract_if(.., |_, handshake| is_aborted(handshake))
        {
            endpoint.close_connection(handshake.quic, "replaced", now);
        }
    }
}
