//! Replaces its signatures with well-formed ones that only a full verification rejects.

use curlew_protocol::Action;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::Message;
use curlew_types::{Adoption, Hash, Header, NodeSet, RequestId, TermVote, View};
use rand::RngExt;

use super::forgery::{forge_adoption, forge_request, sign_proposal, sign_vote};
use super::{Attack, Context};

/// Few heartbeats are forged: each gets the node banned, and a banned node is given no role.
const FORGED_HEARTBEAT_PERIOD: u32 = 32;

pub(super) struct BadSignature;

impl Attack for BadSignature {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let sign_other_header = |context: &Context, header| {
            sign_vote(
                context,
                Header {
                    root: Hash([0; 32]),
                    ..header
                },
            )
            .signature
        };
        match &mut message {
            Message::Vote { vote, .. } => vote.signature = sign_other_header(context, vote.header),
            Message::Partial(certificate) | Message::Certificate(certificate) => {
                certificate.signature = sign_other_header(context, certificate.header);
            }
            Message::TermVote(vote) => {
                vote.share = TermVote::sign(
                    &context.config.cluster,
                    vote.term + 1,
                    vote.node,
                    &*context.config.signer,
                )
                .share;
            }
            Message::Forward { requests, .. }
            | Message::Nack { requests, .. }
            | Message::Escalation(requests) => {
                requests.push(forge_request(context));
            }
            // An aggregator's batch no longer matches its hash. A proposer signs the forged batch.
            Message::Proposal(proposal) if proposal.batch.is_some() => {
                let mut batch = proposal.batch.take().unwrap_or_default();
                batch.push(forge_request(context));
                if proposal.signed.proposer == context.config.node {
                    **proposal = sign_proposal(
                        context,
                        proposal,
                        proposal.signed.header,
                        proposal.signed.parent,
                        batch,
                    );
                } else {
                    proposal.batch = Some(batch);
                }
            }
            Message::Heartbeat(heartbeat)
                if context.rng.random_ratio(1, FORGED_HEARTBEAT_PERIOD) =>
            {
                heartbeat
                    .certificate
                    .iter_mut()
                    .for_each(|certificate| certificate.header.height.sequence = u64::MAX);
            }
            Message::CatchUp(inner) => match &mut **inner {
                catch_up::Message::Reply {
                    reply: Reply::Answer(answer),
                    ..
                } => {
                    answer.certificate.signature =
                        sign_other_header(context, answer.certificate.header);
                }
                _ => return context.send_message(to, &message),
            },
            _ => return context.send_message(to, &message),
        }
        context.count_attack("invalid_messages", (to & context.honest_nodes).len());
        context.send_message(to & context.honest_nodes, &message);
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        context.count_attack("forged_receipts", 1);
        let view = forge_adoption(context, &view).view;
        context.send_receipt(request_id, view);
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        context.count_attack("forged_views", 1);
        let adoption = Adoption {
            base: adoption.base,
            ..forge_adoption(context, &adoption.view)
        };
        context.push_action(Action::Publish(adoption));
    }
}
