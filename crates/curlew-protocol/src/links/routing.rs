//! Sends messages directly, and through third nodes where a link is cut.

use std::time::Duration;

use curlew_scheduling::TokenBucket;
use curlew_types::{Cluster, Hash, NodeIndex, NodeSet};

use super::Links;
use crate::context::Context;
use crate::interface::Action;
use crate::message::{Envelope, Message, Priority};
use crate::misbehavior::{Misbehavior, check_format};
use crate::recent_ids::RecentIds;
use crate::tuning::{FRESHNESS_TIMEOUT, get_repair_rate};

/// What an envelope's signature check costs, in bytes of payload.
const ENVELOPE_OVERHEAD_BYTES: usize = 1 << 10;

/// About the envelopes that a node can receive within `FRESHNESS_TIMEOUT`.
const ENVELOPE_ID_COUNT: usize = 28_000;

/// An envelope that a forwarder has delivered.
pub(crate) enum Delivery {
    Authentic(Envelope),
    /// The unverified payload of an envelope that a slow link has delayed, or the forwarder has replayed.
    Late(Vec<u8>),
}

pub(super) struct Envelopes {
    /// Limits the envelopes that this node forwards for each origin.
    buckets: Vec<TokenBucket>,
    delivered_ids: RecentIds<()>,
}

impl Envelopes {
    pub fn new(cluster: &Cluster) -> Self {
        let rate = 4 * get_repair_rate(cluster);
        Self {
            buckets: vec![TokenBucket::new(rate, rate); cluster.get_node_count()],
            delivered_ids: RecentIds::new(ENVELOPE_ID_COUNT),
        }
    }
}

impl Links {
    /// Appends the actions that send `message` to `peers`.
    pub fn route_message(
        &self,
        context: &mut Context,
        peers: NodeSet,
        message: &Message,
        actions: &mut Vec<Action>,
    ) {
        if peers.is_empty() {
            return;
        }
        let (payload, priority) = (message.encode(), message.get_priority());
        actions.push(Action::Send {
            to: peers,
            priority,
            bytes: payload.clone(),
        });
        let is_bypassed = |peer: &NodeIndex| {
            message.may_bypass() && self.needs_bypass(context, *peer) && !context.is_banned(*peer)
        };
        let mut bypassed: NodeSet = peers.iter().filter(is_bypassed).collect();
        while let Some(peer) = bypassed.iter().next() {
            let destinations = bypassed & context.get_region_members(peer);
            bypassed -= destinations;
            let to = self.choose_forwarders(context, destinations);
            if !to.is_empty() {
                context.counters.bypassed_message_count += 1;
                let envelope = Envelope::sign(
                    &context.cluster,
                    context.node,
                    destinations,
                    context.unix_us,
                    &payload,
                    &*context.signer,
                );
                actions.push(Action::Send {
                    to,
                    priority,
                    bytes: Message::Envelope(envelope).encode(),
                });
            }
        }
    }

    /// Forwards an envelope from its origin. Returns one that a forwarder has delivered.
    pub fn handle_envelope(
        &mut self,
        context: &mut Context,
        peer: NodeIndex,
        envelope: Envelope,
    ) -> Result<Option<Delivery>, Misbehavior> {
        let origin = envelope.origin;
        if origin == peer {
            let to =
                (envelope.destinations & context.get_other_nodes()) - NodeSet::from_node(origin);
            let byte_count = (ENVELOPE_OVERHEAD_BYTES + envelope.payload.len()) * to.len();
            if context.get_proposer() == Some(origin)
                || self.envelopes.buckets[usize::from(origin)].try_take(byte_count, context.now)
            {
                // Other nodes' traffic must not delay this node's own.
                let (priority, bytes) = (Priority::Bulk, Message::Envelope(envelope).encode());
                context.outbox.push_action(Action::Send {
                    to,
                    priority,
                    bytes,
                });
            }
            return Ok(None);
        }
        check_format(
            envelope.destinations.contains(context.node)
                && context.get_other_nodes().contains(origin),
            "an envelope's origin and destinations do not fit its path",
        )?;
        // A forwarder must not be able to spend the origin's share of a queue by replaying its envelopes.
        let id = Hash::compute(&envelope.signature.0);
        let age = Duration::from_micros(envelope.unix_us.abs_diff(context.unix_us));
        if self.envelopes.delivered_ids.get(&id).is_some() {
            return Ok(None);
        }
        if age > context.scale_timeout(FRESHNESS_TIMEOUT) {
            return Ok(Some(Delivery::Late(envelope.payload)));
        }
        // A forwarder does not verify envelopes, so a wrong signature proves nothing about it or the origin.
        if context.is_banned(origin) || !envelope.is_authentic(&context.cluster) {
            return Ok(None);
        }
        self.envelopes.delivered_ids.insert(id, (), 1);
        self.record_envelope(peer, origin, context.now);
        Ok(Some(Delivery::Authentic(envelope)))
    }
}
