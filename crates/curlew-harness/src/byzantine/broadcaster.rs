//! Attacks by a region's broadcaster on the fast path. Where the same role on the proposer's path,
//! the aggregator, allows the same attack, the node does that too.

use std::time::Duration;

use curlew_protocol::fast_path::{self, Batch, LATENESS_TOLERANCE, MAX_LATE_PERCENT};
use curlew_protocol::message::Message;
use curlew_types::NodeSet;

use super::{Attack, Context};

/// Leaves a margin for the receiver's error in estimating the arrival.
const STEADY_DELAY: Duration = LATENESS_TOLERANCE.saturating_sub(Duration::from_millis(6));
/// Below the time after which a batch counts as missing, on links with a round trip of 120 ms or more.
const STALL_DURATION: Duration = Duration::from_millis(160);

fn get_batch(message: &mut Message) -> Option<&mut Batch> {
    match message {
        Message::FastPath(message) => match &mut **message {
            fast_path::Message::Batch(batch) => Some(batch),
            _ => None,
        },
        _ => None,
    }
}

/// Returns whether `message` is one that a broadcaster or aggregator sends to other regions.
fn is_regional_output(message: &mut Message) -> bool {
    get_batch(message).is_some() || matches!(message, Message::Partial(_))
}

/// Sends each batch to the even regions, and an empty one to the odd regions.
pub(super) struct EquivocateBatches;

impl Attack for EquivocateBatches {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if get_batch(&mut message).is_none_or(|batch| batch.requests.is_empty()) {
            return context.send_message(to, &message);
        }
        let cluster = &context.config.cluster;
        let victims: NodeSet = to
            .iter()
            .filter(|node| cluster.get_region(*node) % 2 == 1)
            .collect();
        context.send_message(to - victims, &message);
        if let Some(batch) = get_batch(&mut message) {
            batch.requests.clear();
        }
        context.count_attack("conflicting_batches", 1);
        context.send_message(victims, &message);
    }
}

/// Sends no batches and no partial certificates, but votes, so that it appears healthy.
pub(super) struct WithholdBatches;

impl Attack for WithholdBatches {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        if is_regional_output(&mut message) {
            context.count_attack("withheld_messages", to.len());
        } else {
            context.send_message(to, &message);
        }
    }
}

/// Sends as late as it can without an accusation: a steady delay, and stalls within the quota of late batches.
pub(super) struct DelayBatches;

impl Attack for DelayBatches {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let mut delay = Duration::ZERO;
        if is_regional_output(&mut message) {
            let period = STALL_DURATION * 100 / MAX_LATE_PERCENT as u32;
            let phase =
                Duration::from_micros((context.now.as_micros() % period.as_micros()) as u64);
            delay = STEADY_DELAY.max(STALL_DURATION.saturating_sub(phase));
            context.count_attack("delayed_messages", to.len());
        }
        context.delay_steps(delay, |context| context.send_message(to, &message));
    }
}
