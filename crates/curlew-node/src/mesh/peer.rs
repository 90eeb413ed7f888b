//! What is known about one peer across its connections, and when to probe or dial it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use curlew_scheduling::Backoff;
use curlew_types::NodeIndex;

use super::link::Link;
use super::probe::{Probe, SessionId};
use super::receive_budget::ReceiveBudget;

/// The dialing side probes on every tick. The other side probes this often, only to announce a
/// restart or a failure that the dialing side has not noticed.
const LISTENER_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// Time before a handshake is replaced by a new attempt. It doubles with each attempt, so that
/// handshakes on an overloaded machine complete.
const DIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(600), Duration::from_secs(5));

pub(super) struct Peer {
    pub address: SocketAddr,
    pub link: Option<Link>,
    pub budget: ReceiveBudget,
    /// Whether the last event given to the protocol was `Connected`.
    pub is_reported_connected: bool,
    pub banned_until: Instant,
    local_node: NodeIndex,
    /// Whether the local node dials this peer.
    is_dialed: bool,
    nonce: u64,
    next_probe_at: Instant,
    next_dial_at: Instant,
    dial_backoff: Backoff,
}

/// What to do after [`Peer::handle_probe`].
#[derive(Default)]
pub(super) struct ProbeOutcome {
    pub response: Option<Probe>,
    pub should_dial: bool,
}

impl Peer {
    pub fn new(local_node: NodeIndex, peer: NodeIndex, address: SocketAddr, now: Instant) -> Self {
        Self {
            address,
            link: None,
            budget: ReceiveBudget::default(),
            is_reported_connected: false,
            banned_until: now,
            local_node,
            is_dialed: local_node < peer,
            nonce: rand::random(),
            next_probe_at: now,
            next_dial_at: now,
            dial_backoff: DIAL_BACKOFF,
        }
    }

    pub fn is_up(&self) -> bool {
        self.link.as_ref().is_some_and(Link::is_up)
    }

    pub fn install_link(&mut self, link: Link) {
        self.link = Some(link);
        self.dial_backoff.reset();
        // Responses in flight describe the time before this connection.
        self.nonce = rand::random();
    }

    /// Returns the probe to send on this tick, if any.
    pub fn poll_probe(&mut self, now: Instant) -> Option<Probe> {
        // An echo during a handshake has no effect, and all links start one at an epoch change.
        let is_dialing = self.link.is_none() && now < self.next_dial_at;
        if self.is_up() || is_dialing || now < self.next_probe_at.max(self.banned_until) {
            return None;
        }
        if !self.is_dialed {
            self.next_probe_at = now + LISTENER_PROBE_INTERVAL;
        }
        Some(self.build_probe(true, None))
    }

    /// An exchange has at most three probes: a nonce, its echo with the other side's nonce, and
    /// the echo of that.
    pub fn handle_probe(&mut self, probe: Probe, now: Instant) -> ProbeOutcome {
        let mut outcome = ProbeOutcome::default();
        if now < self.banned_until {
            return outcome;
        }
        let shares_session = probe.session.is_some() && probe.session == self.get_session();
        if probe.echo == Some(self.nonce) {
            self.nonce = rand::random();
            if shares_session && let Some(link) = &mut self.link {
                link.resume_traffic(now);
            } else if self.is_dialed && now >= self.next_dial_at {
                self.next_dial_at = now + self.dial_backoff.record_failure();
                outcome.should_dial = true;
            }
        }
        if probe.nonce.is_some() {
            let requests_echo = probe.echo.is_none() && !(shares_session && self.is_up());
            outcome.response = Some(self.build_probe(requests_echo, probe.nonce));
        }
        outcome
    }

    fn get_session(&self) -> Option<SessionId> {
        self.link.as_ref().map(|link| link.session)
    }

    fn build_probe(&self, requests_echo: bool, echo: Option<u64>) -> Probe {
        Probe {
            sender: self.local_node,
            session: self.get_session(),
            nonce: requests_echo.then_some(self.nonce),
            echo,
        }
    }
}
