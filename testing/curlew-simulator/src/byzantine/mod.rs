//! Faulty nodes for `replay` and the simulator.
//!
//! A faulty node runs a real replica, so that it knows the current term and tables, behind an
//! [`Attack`] that drops, delays, rewrites and adds to everything that the replica receives and sends.

mod bad_signature;
mod collude;
mod context;
mod drop_batches;
mod empty_views;
mod equivocate;
mod exceed_rate;
mod false_reports;
mod faulty_owner;
mod flood;
mod forgery;
mod forwarded;
mod lane;
mod machine;
mod private_proposals;
mod selective;
mod silent;
mod slow;
mod slow_ingress;
mod split_batches;
mod stale_read;
mod succession;
mod trickle;
mod usurp;
mod withhold;

use curlew_protocol::message::Message;
use curlew_protocol::{Action, Event};
use curlew_types::{Adoption, NodeIndex, NodeSet, Request, RequestId, View};
use serde::{Deserialize, Serialize};

use self::context::Context;
pub use self::exceed_rate::EXCEEDED_OPERATOR_RATE;
use self::faulty_owner::{Delivery, FaultyOwner};
pub use self::machine::{AttackConfig, Control, FaultyNode, OperatorSigner};
pub use self::succession::{certify_term, predict_successor};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "snake_case")]
pub enum Behavior {
    Silent,
    Equivocate,
    Withhold,
    Flood,
    BadSignature,
    StaleRead,
    Slow,
    SustainedFlood,
    Oscillate,
    Trickle,
    Collude,
    Selective,
    PrivateProposals,
    SlowIngress,
    AlternatingIngress,
    ExceedRate,
    DropBatches,
    HideBatches,
    DripBatches,
    ForkLanes,
    FalseBases,
    FalseReports,
    EmptyViews,
    SplitBatches,
    Usurp,
}

impl Behavior {
    /// The basic behaviors, which `mixed` combines.
    pub const ALL: [Self; 7] = [
        Self::Silent,
        Self::Equivocate,
        Self::Withhold,
        Self::Flood,
        Self::BadSignature,
        Self::StaleRead,
        Self::Slow,
    ];

    fn build_attack(self) -> Box<dyn Attack> {
        match self {
            Self::Silent => Box::new(silent::Silent),
            Self::Equivocate => Box::<equivocate::Equivocate>::default(),
            Self::Withhold => Box::new(withhold::Withhold),
            Self::Flood => Box::new(flood::Flood::new(false)),
            Self::BadSignature => Box::new(bad_signature::BadSignature),
            Self::StaleRead => Box::<stale_read::StaleRead>::default(),
            Self::Slow => Box::new(slow::Slow::new(false)),
            Self::SustainedFlood => Box::new(flood::Flood::new(true)),
            Self::Oscillate => Box::new(slow::Slow::new(true)),
            Self::Trickle => Box::<trickle::Trickle>::default(),
            Self::Collude => Box::<collude::Collude>::default(),
            Self::Selective => Box::new(selective::Selective),
            Self::PrivateProposals => Box::<private_proposals::PrivateProposals>::default(),
            Self::SlowIngress => Box::<slow_ingress::SlowIngress>::default(),
            Self::AlternatingIngress => Box::<slow_ingress::AlternatingIngress>::default(),
            Self::ExceedRate => Box::<exceed_rate::ExceedRate>::default(),
            Self::DropBatches => Box::<drop_batches::DropBatches>::default(),
            Self::HideBatches => Box::new(FaultyOwner::new(Delivery::Hide)),
            Self::DripBatches => Box::new(FaultyOwner::new(Delivery::Drip)),
            Self::ForkLanes => Box::new(FaultyOwner::new(Delivery::Fork)),
            Self::FalseBases => Box::new(FaultyOwner::new(Delivery::FalseBase)),
            Self::FalseReports => Box::new(false_reports::FalseReports),
            Self::EmptyViews => Box::new(empty_views::EmptyViews),
            Self::SplitBatches => Box::<split_batches::SplitBatches>::default(),
            Self::Usurp => Box::<usurp::Usurp>::default(),
        }
    }
}

/// Removes from `message` whatever helps to replace a proposer. Returns whether anything remains.
fn remove_term_change_support(message: &mut Message) -> bool {
    if let Message::Heartbeat(heartbeat) = message {
        (heartbeat.preferred_term, heartbeat.is_complaining) = (None, false);
        heartbeat.term_votes.clear();
    }
    !matches!(message, Message::Complaint { .. } | Message::TermVote(_))
}

fn is_vote(message: &Message) -> bool {
    matches!(message, Message::Vote { .. } | Message::Partial { .. })
}

/// The points at which a behavior departs from the protocol. Each default is the honest step.
trait Attack: Send {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        context.deliver_message(from, &message);
    }

    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        context.deliver_event(Event::Submit(requests));
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        context.send_message(to, &message);
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        context.send_receipt(request_id, view);
    }

    /// Decides what the node serves to readers and edge relays.
    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        context.push_action(Action::Publish(adoption));
    }

    /// Runs every `machine::ATTACK_INTERVAL`.
    fn handle_timer(&mut self, _context: &mut Context) {}
}
