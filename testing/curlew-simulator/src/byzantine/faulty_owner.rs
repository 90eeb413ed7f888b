//! Owners that try to make an honest proposer look like a censor of their lanes. They report each
//! other's batches, though only every second lane to the proposer. They serve no fetch, never vote and
//! always complain.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::message::Message;
use curlew_protocol::tuning::REPAIR_TIMEOUT;
use curlew_types::{NodeIndex, NodeSet};

use super::forgery::{sign_fresh_batch, sign_lane_header};
use super::lane::{FaultyLane, build_false_report, is_own_lane_message, select_lanes};
use super::{Attack, Context, is_vote};

/// Of all faulty lanes together: 2,000 requests.
const BYTES_PER_S: usize = 220_000;
/// Slower than the lane grows, so the starved nodes keep receiving and never catch up.
const DRIP_INTERVAL: Duration = REPAIR_TIMEOUT.saturating_mul(2);
const MAX_DRIP_COUNT: usize = 1_000;
/// Every such position of a lane with gaps goes to one node only.
const GAP_PERIOD: u64 = 4;

#[derive(Clone, Copy)]
pub(super) enum Delivery {
    /// Only some nodes get the batches.
    Hide,
    /// Just enough nodes for a quorum of reports get them at once, and the others ever later.
    Drip,
    /// Each node gets another batch for each position.
    Fork,
    /// Either the proposer or all others are told to skip each batch, or the lane has gaps.
    FalseBase,
}

pub(super) struct FaultyOwner {
    delivery: Delivery,
    lane: FaultyLane,
    drip_queue: VecDeque<Message>,
    next_drip_at: Duration,
}

/// Returns as many honest nodes as a quorum of reports needs, the furthest from the proposer's region.
fn select_holders(context: &Context, proposer: NodeIndex) -> NodeSet {
    let cluster = &context.config.cluster;
    let mut nodes = Vec::from(context.honest_nodes - NodeSet::from_node(proposer));
    let region_count = cluster.get_region_count();
    nodes.sort_by_key(|node| {
        (cluster.get_region(*node) + region_count - 1 - cluster.get_region(proposer)) % region_count
    });
    let holder_count = cluster.get_quorum() - context.get_faulty_nodes().len();
    nodes.into_iter().take(holder_count).collect()
}

impl FaultyOwner {
    pub fn new(delivery: Delivery) -> Self {
        Self {
            delivery,
            lane: FaultyLane::default(),
            drip_queue: VecDeque::new(),
            next_drip_at: Duration::ZERO,
        }
    }

    fn write_batch(&mut self, context: &mut Context, proposer: NodeIndex) {
        let byte_count = FaultyLane::compute_batch_bytes(context, BYTES_PER_S);
        let body = sign_fresh_batch(context, byte_count);
        let message = self.lane.build_batch(context, body.clone());
        let (cluster, honest) = (context.config.cluster.clone(), context.honest_nodes);
        let (holders, proposer_only) = (
            select_holders(context, proposer),
            NodeSet::from_node(proposer),
        );
        context.count_attack("lane_batches", 1);
        let to = match (self.delivery, context.config.node % 3) {
            (Delivery::Hide, 0) => holders,
            (Delivery::Hide, 1) => honest & cluster.get_region_nodes(cluster.get_region(proposer)),
            (Delivery::Hide, _) => honest - proposer_only,
            (Delivery::Drip, _) => {
                self.drip_queue.push_back(message.clone());
                self.drip_queue.truncate(MAX_DRIP_COUNT);
                holders
            }
            (Delivery::Fork, _) => {
                for node in honest.iter() {
                    let body = sign_fresh_batch(context, 1);
                    let message = self.lane.build_batch(context, body);
                    context.send_message(NodeSet::from_node(node), &message);
                }
                NodeSet::default()
            }
            (Delivery::FalseBase, 0) if self.lane.get_position().is_multiple_of(GAP_PERIOD) => {
                holders.iter().take(1).collect()
            }
            (Delivery::FalseBase, 0) => honest,
            (Delivery::FalseBase, variant) => {
                let position = self.lane.get_position();
                let header = sign_lane_header(context, position, position, &body);
                let skipping = if variant == 1 {
                    proposer_only
                } else {
                    honest - proposer_only
                };
                context.send_message(skipping, &Message::LaneHeaders(vec![header]));
                honest - skipping
            }
        };
        context.send_message(to, &message);
        let report = build_false_report(context);
        let shown = select_lanes(&report, report.lanes.iter().step_by(2).collect());
        context.count_attack("false_reports", 1);
        context.send_message(honest & proposer_only, &Message::LaneReport(shown));
        context.send_message(honest - proposer_only, &Message::LaneReport(report));
    }
}

impl Attack for FaultyOwner {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        match message {
            Message::LaneFetch { .. } => context.count_attack("unserved_fetches", 1),
            _ => context.deliver_message(from, &message),
        }
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if let Message::LaneReport(report) = &mut message {
            *report = select_lanes(report, context.honest_nodes);
        }
        let is_withheld = is_own_lane_message(context, &message)
            || matches!(message, Message::LaneFork(_) | Message::LaneFetch { .. })
            || (is_vote(&message) && context.has_honest_proposer());
        if !is_withheld {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some(proposer) = context.get_proposer() else {
            return;
        };
        while self.lane.try_advance(context) {
            self.write_batch(context, proposer);
        }
        if context.now >= self.next_drip_at
            && let Some(message) = self.drip_queue.pop_front()
        {
            self.next_drip_at = context.now + DRIP_INTERVAL;
            context.send_message(
                context.honest_nodes - select_holders(context, proposer),
                &message,
            );
        }
        context.complain_about_honest_proposer();
    }
}
