//! Changing the proposer (`docs/protocol.md` section 6): timers, complaints and term votes.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet, TermCertificate, TermVote, combine_term_votes};
use rand::{Rng, RngExt};

use crate::interface::ReplicaConfig;

/// A node complains after this long without any message from the proposer.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// A node complains after this long without a new, fresh certificate.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_millis(600);
/// A certificate is fresh if its timestamp is at most this old.
pub const FRESH_CERTIFICATE_AGE: Duration = Duration::from_secs(2);
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(500);
const COMPLAINT_LIFETIME: Duration = Duration::from_secs(1);
/// A preference arrives in heartbeats, one per second.
const PREFERENCE_LIFETIME: Duration = Duration::from_millis(2300);
/// Each recent failed term adds an eighth to the timeouts, up to this count.
const MAX_FAILED_TERM_COUNT: u32 = 64;
/// A term has failed if its last certificate came less than this long after its entry.
/// Progress halves the count of failed terms at the same interval.
const MIN_USEFUL_TERM_DURATION: Duration = Duration::from_secs(2);
/// Timeouts grow by this multiple of the node's own recent timer lateness: a commit passes through
/// about this many threads that wait for the processor as long as this node does.
const LAG_FACTOR: u32 = 12;
/// Lateness up to this is normal scheduling, and does not count.
const TOLERATED_LAG: Duration = Duration::from_millis(10);
const MAX_LAG: Duration = Duration::from_millis(150);
/// Uncertified requests up to this size are normal at the peak load.
const NORMAL_UNCERTIFIED_BYTES: usize = 384 << 10;
/// Each further byte extends the timeouts by this much: it is sent dozens of times, again in a new term.
const DELAY_PER_UNCERTIFIED_BYTE: Duration = Duration::from_nanos(750);
/// With more uncertified requests, a node's lag is at least `MANY_REQUESTS_LAG`, so it escalates only
/// a sample. Every node may forward an escalated request, and no proposer can receive so many copies.
const NORMAL_UNCERTIFIED_REQUEST_COUNT: usize = 1024;
const MANY_REQUESTS_LAG: Duration = Duration::from_millis(8);
/// The timeouts are sized for round trips of 180 ms, which measure up to this much.
const BASE_ROUND_TRIP: Duration = Duration::from_millis(200);
const MAX_ROUND_TRIP: Duration = Duration::from_millis(600);
/// Timeouts grow by this multiple of the round trip's excess: a commit takes up to two round trips.
const DISTANCE_FACTOR: u32 = 2;
/// Mean interval at which one more node begins to verify single shares. That costs a pairing per
/// share, and the first node to finish sends the term certificate to the others.
const SHARE_CHECK_SPACING: Duration = Duration::from_millis(30);

/// The timers of one term. All restart at term entry.
struct Timers {
    entered_at: Duration,
    heard_at: Option<Duration>,
    progress_at: Option<Duration>,
    next_complaint_at: Duration,
}

impl Timers {
    fn new(now: Duration) -> Self {
        Self {
            entered_at: now,
            heard_at: None,
            progress_at: None,
            next_complaint_at: now,
        }
    }
}

/// What is known about one term above the current one.
#[derive(Default)]
struct Election {
    /// When each node's complaint or preference expires.
    supporters: BTreeMap<NodeIndex, Duration>,
    /// Authenticated by the link. The shares are verified only when they are combined.
    votes: BTreeMap<NodeIndex, TermVote>,
    /// `Some` once a combination has failed: when this node begins to verify single shares.
    check_shares_at: Option<Duration>,
    /// The nodes whose shares have been verified singly.
    verified: NodeSet,
}

impl Election {
    fn select_quorum(&self, quorum: usize) -> Option<Vec<TermVote>> {
        let votes = (self.votes.values())
            .filter(|vote| self.check_shares_at.is_none() || self.verified.contains(vote.node));
        (votes.clone().count() >= quorum).then(|| votes.cloned().collect())
    }

    fn get_check_deadline(&self) -> Option<Duration> {
        self.check_shares_at
            .filter(|_| self.verified.len() < self.votes.len())
    }
}

pub(crate) struct Terms {
    config: ReplicaConfig,
    /// The current term's certificate and proposer. Term 0 has neither.
    current: Option<(TermCertificate, NodeIndex)>,
    timers: Timers,
    failed_term_count: u32,
    /// A decaying maximum of this node's timer lateness.
    lag: Duration,
    quorum_round_trip: Duration,
    elections: BTreeMap<u64, Election>,
}

impl Terms {
    pub fn new(config: ReplicaConfig, certificate: Option<TermCertificate>, now: Duration) -> Self {
        let mut terms = Self {
            config,
            current: None,
            timers: Timers::new(now),
            failed_term_count: 0,
            lag: Duration::ZERO,
            quorum_round_trip: Duration::ZERO,
            elections: BTreeMap::new(),
        };
        if let Some(certificate) = certificate {
            terms.enter_term(certificate, now);
        }
        terms
    }

    pub fn get_term(&self) -> u64 {
        self.get_certificate().map_or(0, TermCertificate::get_term)
    }

    pub fn get_certificate(&self) -> Option<&TermCertificate> {
        self.current.as_ref().map(|(certificate, _)| certificate)
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        self.current.as_ref().map(|(_, proposer)| *proposer)
    }

    pub fn get_entry_time(&self) -> Duration {
        self.timers.entered_at
    }

    pub fn enter_term(&mut self, certificate: TermCertificate, now: Duration) {
        if self.timers.progress_at < Some(self.timers.entered_at + MIN_USEFUL_TERM_DURATION)
            && self.current.is_some()
        {
            self.failed_term_count = (self.failed_term_count + 1).min(MAX_FAILED_TERM_COUNT);
        }
        self.timers = Timers::new(now);
        self.elections.retain(|term, election| {
            election.supporters.clear();
            *term > certificate.get_term()
        });
        let proposer = certificate.get_proposer(&self.config.cluster);
        self.current = Some((certificate, proposer));
    }

    pub fn note_proposer_message(&mut self, now: Duration) {
        self.timers.heard_at = Some(now);
    }

    /// Records a new, fresh certificate of the current term.
    pub fn note_progress(&mut self, now: Duration) {
        let get_interval_index =
            |time: Duration| time.as_secs() / MIN_USEFUL_TERM_DURATION.as_secs();
        if self
            .timers
            .progress_at
            .is_some_and(|previous| get_interval_index(previous) != get_interval_index(now))
        {
            self.failed_term_count /= 2;
        }
        self.timers.progress_at = Some(now);
    }

    /// Records how late a periodic timer fired, and how much is uncertified. A loaded node cannot
    /// tell a slow proposer from queueing, and a term change would only add work.
    pub fn note_load(
        &mut self,
        lateness: Duration,
        uncertified_bytes: usize,
        uncertified_request_count: usize,
    ) {
        if uncertified_request_count > NORMAL_UNCERTIFIED_REQUEST_COUNT {
            self.lag = self.lag.max(MANY_REQUESTS_LAG);
        }
        let excess_bytes = uncertified_bytes.saturating_sub(NORMAL_UNCERTIFIED_BYTES);
        self.lag = lateness
            .saturating_sub(TOLERATED_LAG)
            .max(DELAY_PER_UNCERTIFIED_BYTE.mul_f64(excess_bytes as f64) / LAG_FACTOR)
            .min(MAX_LAG)
            .max(self.lag * 31 / 32);
    }

    pub fn get_lag_allowance(&self) -> Duration {
        self.lag * LAG_FACTOR
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip.min(MAX_ROUND_TRIP);
    }

    pub fn get_distance_allowance(&self) -> Duration {
        self.quorum_round_trip.saturating_sub(BASE_ROUND_TRIP) * DISTANCE_FACTOR
    }

    /// Extends `timeout` according to the recent failed terms, this node's lag and its round trips.
    pub fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout
            + timeout * self.failed_term_count / 8
            + self.get_lag_allowance()
            + self.get_distance_allowance()
    }

    /// A term's first event gets half as long again, since nodes enter a term at different times.
    fn has_expired(
        &self,
        last_event_at: Option<Duration>,
        timeout: Duration,
        now: Duration,
    ) -> bool {
        let timeout = self.scale_timeout(timeout);
        now >= last_event_at.unwrap_or(self.timers.entered_at + timeout / 2) + timeout
    }

    pub fn has_heard_proposer(&self) -> bool {
        self.timers.heard_at.is_some()
    }

    pub fn has_progressed(&self) -> bool {
        self.timers.progress_at.is_some()
    }

    /// Returns whether a proposer that took no part in its election has had time to announce itself.
    pub fn is_first_message_due(&self, now: Duration) -> bool {
        now >= self.timers.entered_at + self.scale_timeout(SILENCE_TIMEOUT / 2)
    }

    pub fn is_proposer_silent(&self, now: Duration) -> bool {
        self.has_expired(self.timers.heard_at, SILENCE_TIMEOUT, now)
    }

    pub fn is_stalled(&self, now: Duration) -> bool {
        self.has_expired(self.timers.progress_at, PROGRESS_TIMEOUT, now)
    }

    /// Returns whether certificates of this term arrive at their normal rate.
    pub fn is_progressing(&self, now: Duration) -> bool {
        self.timers
            .progress_at
            .is_some_and(|time| now < time + PROGRESS_TIMEOUT * 2 / 3)
            && !self.is_proposer_silent(now)
    }

    /// Returns whether certificates keep arriving although this node does not hear the proposer.
    /// Its complaint alone cannot end such a term.
    pub fn is_excluded(&self, now: Duration) -> bool {
        let heard_at = self.timers.heard_at.unwrap_or(self.timers.entered_at);
        self.timers.progress_at >= Some(heard_at + PROGRESS_TIMEOUT) && !self.is_stalled(now)
    }

    /// Returns `true` if a standing complaint must be broadcast now.
    pub fn poll_complaint_timer(&mut self, now: Duration) -> bool {
        let is_due = now >= self.timers.next_complaint_at;
        if is_due {
            self.timers.next_complaint_at = now + COMPLAINT_INTERVAL;
        }
        is_due
    }

    /// One term per region is electable, which bounds the state that peers can create.
    fn get_election(&mut self, term: u64) -> Option<&mut Election> {
        let distance = term.checked_sub(self.get_term())?;
        (1..=self.config.cluster.get_region_count() as u64)
            .contains(&distance)
            .then(|| self.elections.entry(term).or_default())
    }

    fn add_supporter(&mut self, node: NodeIndex, term: u64, expires_at: Duration) {
        if let Some(election) = self.get_election(term) {
            let expiry = election.supporters.entry(node).or_default();
            *expiry = expires_at.max(*expiry);
        }
    }

    pub fn add_complaint(&mut self, node: NodeIndex, term: u64, now: Duration) {
        if term == self.get_term() {
            self.add_supporter(node, term + 1, now + COMPLAINT_LIFETIME);
        }
    }

    /// Records that `node`, which is in the current term, prefers the region of `preferred_term`.
    pub fn add_preference(&mut self, node: NodeIndex, preferred_term: u64, now: Duration) {
        self.add_supporter(node, preferred_term, now + PREFERENCE_LIFETIME);
    }

    pub fn add_vote(&mut self, vote: TermVote) {
        if let Some(election) = self.get_election(vote.term) {
            election.votes.entry(vote.node).or_insert(vote);
        }
    }

    pub fn list_own_votes(&self) -> Vec<TermVote> {
        self.elections
            .values()
            .filter_map(|election| election.votes.get(&self.config.node))
            .cloned()
            .collect()
    }

    /// Signs a term vote once a term has `q` current supporters or `f + 1` votes.
    pub fn sign_due_vote(&mut self, now: Duration) -> Option<TermVote> {
        let ReplicaConfig {
            cluster,
            node,
            signer,
            ..
        } = &self.config;
        let (term, election) = self.elections.iter_mut().find(|(_, election)| {
            let supporter_count = election
                .supporters
                .values()
                .filter(|expiry| now < **expiry)
                .count();
            !election.votes.contains_key(node)
                && (supporter_count >= cluster.get_quorum()
                    || election.votes.len() > cluster.get_max_faulty_count())
        })?;
        let vote = TermVote::sign(cluster, *term, *node, &**signer);
        election.votes.insert(*node, vote.clone());
        Some(vote)
    }

    /// Combines `q` term votes: unverified ones at first, and only verified ones after a failure.
    pub fn combine_votes(&mut self, now: Duration, rng: &mut impl Rng) -> Option<TermCertificate> {
        let cluster = &self.config.cluster;
        self.elections
            .iter_mut()
            .rev()
            .find_map(|(term, election)| {
                let votes = election.select_quorum(cluster.get_quorum())?;
                let certificate = combine_term_votes(&votes, cluster);
                if certificate.is_none() {
                    // The proposer's region starts sooner, since the proposer needs the certificate first.
                    let region_nodes = cluster.get_region_nodes(cluster.get_term_region(*term));
                    let node_count = if region_nodes.contains(self.config.node) {
                        region_nodes.len()
                    } else {
                        cluster.get_node_count()
                    };
                    let delay = SHARE_CHECK_SPACING * rng.random_range(0..node_count as u32);
                    election.check_shares_at = Some(now + delay);
                }
                certificate
            })
    }

    pub fn get_share_check_deadline(&self) -> Option<Duration> {
        self.elections
            .values()
            .filter_map(Election::get_check_deadline)
            .min()
    }

    /// Verifies one share if that is due. An error is the sender of an invalid share, which is dropped.
    pub fn check_next_share(&mut self, now: Duration) -> Option<Result<(), NodeIndex>> {
        let is_due = |election: &&mut Election| {
            election
                .get_check_deadline()
                .is_some_and(|time| now >= time)
        };
        let election = self.elections.values_mut().find(is_due)?;
        let (&node, vote) =
            (election.votes.iter()).find(|(node, _)| !election.verified.contains(**node))?;
        if vote.verify(&self.config.cluster).is_err() {
            election.votes.remove(&node);
            return Some(Err(node));
        }
        election.verified.insert(node);
        Some(Ok(()))
    }
}
