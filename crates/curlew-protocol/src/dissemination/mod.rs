//! Moves proposals, votes and certificates between nodes (`docs/protocol.md` section 5).
//!
//! Aggregators only add speed: direct proposals and fetches give every honest node a path to the
//! proposer that no faulty node is on.

mod aggregation;
mod building;
mod fetching;
mod proposal_store;
mod proposals;
mod proposer;
mod proposing;
mod votes;

use std::time::Duration;

use curlew_safety::Safety;
use curlew_scheduling::TokenBucket;
use curlew_types::{Header, Height, NodeSet};

use self::aggregation::Aggregation;
use self::building::Builder;
use self::fetching::Fetcher;
use self::proposal_store::{MAX_PROPOSAL_COUNT, ProposalStore};
use self::proposer::Proposer;
pub(crate) use self::votes::get_vote_recipients;
use crate::context::Context;
use crate::tuning::{LAG_TIMEOUT, get_min_tick};

pub(crate) struct Dissemination {
    proposals: ProposalStore,
    builder: Builder,
    aggregation: Aggregation,
    /// `Some` if this process has begun the current range.
    proposer: Option<Proposer>,
    fetcher: Fetcher,
    /// Admits twice as many proposals as an honest proposer sends.
    proposal_rate: TokenBucket,
    /// The highest proposal that names this node as aggregator.
    aggregated_height: Height,
    next_nack_at: Duration,
}

impl Dissemination {
    pub fn new(context: &Context) -> Self {
        let proposals_per_second = 2.0 / get_min_tick(&context.cluster).as_secs_f64();
        Self {
            proposals: ProposalStore::default(),
            builder: Builder::new(),
            aggregation: Aggregation::new(context.cluster.clone(), context.node),
            proposer: None,
            fetcher: Fetcher::default(),
            proposal_rate: TokenBucket::new(proposals_per_second as usize, MAX_PROPOSAL_COUNT),
            aggregated_height: Height::default(),
            next_nack_at: Duration::ZERO,
        }
    }

    /// Follows a new proposer. If that is this node, `parent` is the height on which it builds.
    pub fn change_proposer(&mut self, context: &Context, parent: Option<Height>) {
        // A takeover keeps the aggregators, since new ones cost three times as much until they are proven.
        let stored = parent.and_then(|parent| self.proposals.get(parent));
        let aggregators = stored.map_or(NodeSet::default(), |stored| stored.signed.aggregators);
        self.proposer = parent.map(|parent| Proposer::new(context, parent, aggregators));
        self.fetcher = Fetcher::default();
        self.next_nack_at = context.now;
    }

    /// Returns the header of the highest stored proposal, and its arrival.
    pub fn get_newest(&self) -> Option<(Header, Duration)> {
        (self.proposals.get_newest()).map(|stored| (stored.signed.header, stored.received_at))
    }

    pub fn get_newest_height(&self) -> Option<Height> {
        self.get_newest().map(|(header, _)| header.height)
    }

    pub fn unbuilt_age(&self, tip: Height, now: Duration) -> Duration {
        self.proposals.iter_after(tip).next().map_or(Duration::ZERO, |s| now - s.received_at)
    }

    pub fn has_proposal(&self, header: &Header) -> bool {
        (self.proposals.get(header.height)).is_some_and(|stored| stored.signed.header == *header)
    }

    pub fn remove_proposals_above(&mut self, height: Height) {
        self.proposals.remove_above(height);
    }

    /// See [`crate::Status::timestamp_lag`].
    pub fn measure_timestamp_lag(&self, context: &Context) -> Duration {
        self.get_newest()
            .map_or(Duration::ZERO, |(header, received_at)| {
                let age_us = context.unix_us.saturating_sub(header.timestamp_us);
                let max_delay = context.now - received_at + context.scale_timeout(LAG_TIMEOUT);
                Duration::from_micros(age_us).saturating_sub(max_delay)
            })
    }

    /// Returns the lowest height whose certificate a node expects from this aggregator.
    pub fn get_awaited_height(&self) -> Option<Height> {
        self.aggregation.get_awaited_height()
    }

    /// Returns when a proposal can be built, or [`Self::poll_aggregation`] is due.
    pub fn get_deadline(&self) -> Option<Duration> {
        (self.has_backlog().then_some(Duration::ZERO)).or(self.aggregation.get_deadline())
    }

    pub fn poll_aggregation(&mut self, now: Duration) {
        self.aggregation.poll(now);
    }

    pub fn remove_expired(&mut self, context: &Context, safety: &Safety) {
        (self.proposals).remove_expired(context, safety.get_decided().get_height());
        (self.aggregation).remove_finished(context, safety.get_certificates().get_newest_height());
    }
}
