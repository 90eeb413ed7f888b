//! Moves proposals, votes and certificates between nodes (`docs/protocol.md` section 5).
//!
//! Aggregators only add speed: direct proposals and fetches give every honest node a path to the
//! proposer that no faulty node is on.

mod aggregation;
mod fetching;
mod links;
mod proposal_store;
mod proposals;
mod proposer;
mod routing;
mod votes;

use std::time::Duration;

use curlew_safety::Safety;
use curlew_scheduling::TokenBucket;
use curlew_types::{Height, NodeSet};

use self::aggregation::Aggregation;
use self::fetching::Fetcher;
pub(crate) use self::links::Links;
use self::proposal_store::{MAX_PROPOSAL_COUNT, ProposalStore};
use self::proposer::Proposer;
pub(crate) use self::routing::Delivery;
pub(crate) use self::votes::get_vote_recipients;
use crate::context::Context;
use crate::recent_ids::RecentIds;
use crate::tuning::{get_min_tick, get_repair_rate};

pub(crate) struct Dissemination {
    pub links: Links,
    pub proposals: ProposalStore,
    pub aggregation: Aggregation,
    /// `Some` if this process has begun the current range.
    pub proposer: Option<Proposer>,
    fetcher: Fetcher,
    /// Admits twice as many proposals as an honest proposer sends.
    proposal_rate: TokenBucket,
    /// Limits the envelopes that this node forwards for each origin.
    forwarding_buckets: Vec<TokenBucket>,
    envelope_ids: RecentIds<()>,
    /// The highest proposal that names this node as aggregator.
    aggregated_height: Height,
    next_nack_at: Duration,
}

impl Dissemination {
    pub fn new(context: &mut Context) -> Self {
        let cluster = context.cluster.clone();
        let proposals_per_second = 2.0 / get_min_tick(&cluster).as_secs_f64();
        let forwarding_rate = 4 * get_repair_rate(&cluster);
        Self {
            links: Links::new(cluster.clone(), context.node, context.now, &mut context.rng),
            proposals: ProposalStore::default(),
            proposer: None,
            fetcher: Fetcher::default(),
            proposal_rate: TokenBucket::new(proposals_per_second as usize, MAX_PROPOSAL_COUNT),
            forwarding_buckets: vec![
                TokenBucket::new(forwarding_rate, forwarding_rate);
                cluster.get_node_count()
            ],
            envelope_ids: RecentIds::new(routing::ENVELOPE_ID_COUNT),
            aggregated_height: Height::default(),
            next_nack_at: Duration::ZERO,
            aggregation: Aggregation::new(cluster, context.node),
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

    /// Returns the height of the highest stored proposal.
    pub fn get_newest_height(&self) -> Height {
        (self.proposals.get_newest())
            .map_or(Height::default(), |stored| stored.signed.header.height)
    }

    /// Returns when that proposal arrived.
    pub fn get_newest_arrival(&self) -> Duration {
        (self.proposals.get_newest()).map_or(Duration::ZERO, |stored| stored.received_at)
    }

    pub fn poll(&mut self, context: &Context, safety: &Safety) {
        self.proposals
            .remove_expired(context, safety.get_decided().get_height());
        (self.aggregation).remove_finished(context, safety.get_certificates().get_newest_height());
        if let Some(proposer) = context.get_proposer().filter(|node| *node != context.node) {
            self.links.monitor_peer(proposer, context.now);
        }
    }
}
