//! Tells different nodes different things, under valid signatures.

use curlew_protocol::Action;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::{BatchBody, Message, Proposal};
use curlew_protocol::tuning::MAX_BATCH_BYTES;
use curlew_table::Table;
use curlew_types::{
    Adoption, Hash, Header, Height, NodeIndex, NodeSet, RequestId, View, Vote, WireRequest,
};
use rand::RngExt;

use super::forgery::{forge_adoption, sign_boot_record, sign_proposal, sign_vote};
use super::{Attack, Context};

#[derive(Default)]
pub(super) struct Equivocate {
    view: Option<View>,
    /// The second stream of a proposer: its newest height and table.
    fork: Option<(Height, Table)>,
}

impl Equivocate {
    /// Returns a valid proposal at the same height, with every second request of its body and a boot record.
    fn fork_proposal(&mut self, context: &mut Context, proposal: &Proposal) -> Option<Proposal> {
        let header = proposal.signed.header;
        let base = match &self.fork {
            Some((height, _)) if *height >= header.height => return None,
            Some((height, table)) if *height == proposal.signed.parent => table,
            _ => self.view.as_ref()?.get_table(),
        };
        let parent = self
            .fork
            .as_ref()
            .map(|(height, _)| *height)
            .filter(|height| *height == proposal.signed.parent)
            .or(self.view.as_ref().map(View::get_height))
            .filter(|parent| *parent < header.height)?;
        let requests = (proposal.batches.iter()).flat_map(|body| body.decode().unwrap_or_default());
        let mut batch: Vec<WireRequest> = requests
            .step_by(2)
            .filter(|request| request.get_bytes().len() < MAX_BATCH_BYTES / 2)
            .collect();
        batch.push(sign_boot_record(context, header.height));
        let table = base.join_records(batch.iter().flat_map(WireRequest::iter_records));
        let header = Header {
            root: table.get_root(),
            ..header
        };
        self.fork = Some((header.height, table));
        Some(sign_proposal(
            context,
            proposal,
            header,
            parent,
            BatchBody::encode(&batch),
        ))
    }
}

/// Returns the honest nodes of the odd regions.
fn get_second_side(context: &Context) -> NodeSet {
    context
        .honest_nodes
        .iter()
        .filter(|node| context.config.cluster.get_region(*node) % 2 == 1)
        .collect()
}

impl Attack for Equivocate {
    /// Signs every header, whatever its table holds.
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        if let Message::Proposal(proposal) = &message
            && from == proposal.signed.proposer
        {
            context.count_attack("unchecked_votes", 1);
            context.send_message(
                NodeSet::from_node(from),
                &Message::Vote {
                    vote: sign_vote(context, proposal.signed.header),
                    is_awaited: true,
                },
            );
        }
        context.deliver_message(from, &message);
    }

    fn send_message(&mut self, context: &mut Context, mut to: NodeSet, mut message: Message) {
        let second_side = get_second_side(context);
        match &mut message {
            Message::Proposal(proposal) if proposal.signed.proposer == context.config.node => {
                if let Some(fork) = self.fork_proposal(context, proposal) {
                    context.count_attack("conflicting_proposals", 1);
                    context.send_message(second_side, &Message::Proposal(Box::new(fork)));
                }
                to -= second_side;
            }
            Message::Vote {
                vote: Vote { header, .. },
                ..
            } => {
                let header = Header {
                    root: Hash(context.rng.random()),
                    ..*header
                };
                context.count_attack("conflicting_votes", 1);
                context.send_message(
                    to,
                    &Message::Vote {
                        vote: sign_vote(context, header),
                        is_awaited: true,
                    },
                );
            }
            Message::Partial {
                partial,
                is_verified,
            } => {
                context.count_attack("conflicting_partials", 1);
                context.send_message(
                    to & second_side,
                    &Message::Partial {
                        partial: sign_vote(context, partial.header).to_partial(),
                        is_verified: *is_verified,
                    },
                );
                to -= second_side;
            }
            Message::Heartbeat(heartbeat) => {
                let term = heartbeat
                    .term_certificate
                    .as_ref()
                    .map_or(0, |certificate| certificate.term);
                heartbeat.is_complaining = context.rng.random();
                heartbeat.preferred_term = Some(term + context.rng.random_range(1..4));
                heartbeat.link.peers = context.config.cluster.get_all_nodes();
                heartbeat
                    .link
                    .round_trips_ms
                    .fill_with(|| Some(context.rng.random_range(0..400)));
                context.count_attack("false_heartbeats", 1);
            }
            Message::Complaint { .. }
            | Message::TermVote(_)
            | Message::LaneBatch { .. }
            | Message::LaneReport(_) => to -= second_side,
            Message::Evidence(_) => return,
            Message::CatchUp(message) => {
                if let catch_up::Message::Reply {
                    reply: Reply::Answer(answer),
                    ..
                } = &mut **message
                    && let Some(view) = &self.view
                {
                    answer.payload = forge_adoption(context, view)
                        .view
                        .get_table()
                        .diff(view.get_table())
                        .encode()
                        .into();
                    context.count_attack("false_catch_up_answers", 1);
                }
            }
            _ => {}
        }
        context.send_message(to, &message);
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, mut view: View) {
        if context.rng.random() {
            context.count_attack("forged_receipts", 1);
            view = forge_adoption(context, &view).view;
        }
        context.send_receipt(request_id, view);
    }

    fn publish_view(&mut self, context: &mut Context, mut adoption: Adoption) {
        self.view = Some(adoption.view.clone());
        if context.rng.random() {
            context.count_attack("forged_views", 1);
            adoption = Adoption {
                base: adoption.base,
                ..forge_adoption(context, &adoption.view)
            };
        }
        context.push_action(Action::Publish(adoption));
    }
}
