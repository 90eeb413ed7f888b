//! Faulty nodes for `replay` and the simulator.
//!
//! A faulty node runs a real replica, so that it knows the current term and tables, behind an
//! [`Attack`] that drops, delays, rewrites and adds to everything that the replica receives and sends.

mod bad_signature;
mod context;
mod equivocate;
mod flood;
mod forgery;
mod machine;
pub mod process;
mod silent;
mod slow;
mod stale_read;
mod sustained_flood;
mod withhold;

use curlew_protocol::message::Message;
use curlew_protocol::{Action, Event};
use curlew_types::{Adoption, NodeIndex, NodeSet, Request, RequestId, View};
use serde::{Deserialize, Serialize};

use self::context::Context;
pub use self::machine::{AttackConfig, Control, FaultyNode};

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
}

impl Behavior {
    /// One behavior of each kind: `SustainedFlood` is a variant of `Flood`.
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
            Self::Flood => Box::<flood::Flood>::default(),
            Self::BadSignature => Box::new(bad_signature::BadSignature),
            Self::StaleRead => Box::<stale_read::StaleRead>::default(),
            Self::Slow => Box::<slow::Slow>::default(),
            Self::SustainedFlood => Box::<sustained_flood::SustainedFlood>::default(),
        }
    }
}

/// The points at which a behavior departs from the protocol. Each default is the honest step.
trait Attack: Send {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        context.deliver_message(from, &message);
    }

    fn receive_request(&mut self, context: &mut Context, request: Request) {
        context.deliver_event(Event::Submit(vec![request]));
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
