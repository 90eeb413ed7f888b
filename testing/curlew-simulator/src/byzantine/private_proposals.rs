//! A [`Selective`] proposer that shows delayed nodes their requests in proposals that no other node
//! gets, so that they wait longer before they use their lanes.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::message::{Message, get_range};
use curlew_protocol::tuning::{DIRECT_INTERVAL, RETENTION_TIMEOUT};
use curlew_types::{Header, Height, NodeIndex, NodeSet};

use super::forgery::sign_proposal;
use super::forwarded::ForwardedRequests;
use super::selective::{Selective, list_delayed_nodes};
use super::{Attack, Context};

/// Above every public proposal of a range, so that no two proposals are evidence.
const FIRST_PRIVATE_OFFSET: u64 = 1 << 31;

#[derive(Default)]
pub(super) struct PrivateProposals {
    forwarded: ForwardedRequests,
    proposal_count: u64,
    next_proposal_at: Duration,
    /// The tip of each node's private chain.
    tip_heights: BTreeMap<NodeIndex, Height>,
    /// The chains restart before their nodes discard the first batches.
    next_restart_at: Duration,
}

impl Attack for PrivateProposals {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        // The public proposals need the votes of all other nodes.
        let cluster = &context.config.cluster;
        let spare_count = cluster.get_node_count() - cluster.get_quorum();
        let victims = list_delayed_nodes(context).iter().take(spare_count);
        (self.forwarded).record_message(victims.collect(), from, &message);
        Selective.receive_message(context, from, message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        Selective.send_message(context, to, message);
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let is_due = context.is_proposer() && context.now >= self.next_proposal_at;
        let Some(template) = context.proposal.clone().filter(|_| is_due) else {
            return;
        };
        let Some(certificate) = &template.certificate else {
            return;
        };
        self.next_proposal_at = context.now + DIRECT_INTERVAL;
        if context.now >= self.next_restart_at {
            self.next_restart_at = context.now + RETENTION_TIMEOUT;
            self.tip_heights.clear();
        }
        for (node, batch) in self.forwarded.take_batches(|_| true) {
            self.proposal_count += 1;
            let height = Height {
                sequence: (u64::from(get_range(template.signed.header.height)) << u32::BITS)
                    + FIRST_PRIVATE_OFFSET
                    + self.proposal_count,
                ..template.signed.header.height
            };
            // No node votes for this timestamp, so no nack makes the requests public.
            let header = Header {
                height,
                timestamp_us: u64::MAX,
                ..template.signed.header
            };
            let parent =
                (self.tip_heights.insert(node, height)).unwrap_or(certificate.header.height);
            let proposal = sign_proposal(context, &template, header, parent, batch);
            context.count_attack("private_proposals", 1);
            context.send_message(
                NodeSet::from_node(node),
                &Message::Proposal(Box::new(proposal)),
            );
        }
    }
}
