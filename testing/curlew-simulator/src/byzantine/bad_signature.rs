//! Replaces its signatures with well-formed ones that only a full verification rejects.

use curlew_protocol::Action;
use curlew_protocol::catch_up::{self, Reply};
use curlew_protocol::message::{BatchBody, Message};
use curlew_types::{Adoption, Hash, Header, NodeSet, RequestId, TermVote, View};
use rand::RngExt;

use super::forgery::{forge_adoption, forge_request, sign_lane_header, sign_proposal, sign_vote};
use super::{Attack, Context};

/// Few heartbeats are forged: each gets the node banned, and a banned node is given no role.
const FORGED_HEARTBEAT_PERIOD: u32 = 32;

pub(super) struct BadSignature;

/// Returns `batch` with a forged request in place of its last one.
fn forge_batch(context: &Context, batch: &BatchBody) -> BatchBody {
    let mut requests = batch.decode().unwrap_or_default();
    requests.pop();
    requests.push(forge_request(context));
    BatchBody::encode(&requests)
}

fn forge_term_vote(context: &Context, vote: &mut TermVote) {
    let config = &context.config;
    vote.share = TermVote::sign(&config.cluster, vote.term + 1, vote.node, &*config.signer).share;
}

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
            Message::Partial {
                partial: certificate,
                ..
            }
            | Message::Certificate(certificate) => {
                certificate.signature = sign_other_header(context, certificate.header);
            }
            Message::TermVote(vote) => forge_term_vote(context, vote),
            // Otherwise a heartbeat could deliver the valid share first.
            Message::Heartbeat(heartbeat) if !heartbeat.term_votes.is_empty() => {
                (heartbeat.term_votes.iter_mut()).for_each(|vote| forge_term_vote(context, vote))
            }
            Message::Forward(batch) => *batch = forge_batch(context, batch),
            Message::Batches(batches) => batches
                .iter_mut()
                .for_each(|batch| *batch = forge_batch(context, batch)),
            Message::BootRequests(requests) => requests.push(forge_request(context)),
            Message::Nack(nack) => {
                let batch = BatchBody::encode([&forge_request(context)]);
                nack.batch_ids.push(batch.get_id());
                nack.batches.push(batch);
            }
            // A forwarder's body no longer matches its header. An owner signs the forged batch.
            Message::LaneBatch { header, body, .. } => {
                *body = forge_batch(context, body);
                if header.owner == context.config.node {
                    *header = sign_lane_header(context, header.position, header.base, body);
                }
            }
            Message::LaneHeaders(headers) => {
                headers.iter_mut().for_each(|header| header.position += 1)
            }
            Message::LaneFork(headers) => headers[0].base ^= 1,
            Message::Proposal(proposal) => {
                let batch = (proposal.batches.first()).map_or_else(
                    || BatchBody::encode([&forge_request(context)]),
                    |batch| forge_batch(context, batch),
                );
                // An aggregator's body no longer matches its id. A proposer signs the forged batch.
                let signed = &proposal.signed;
                if signed.proposer == context.config.node {
                    **proposal =
                        sign_proposal(context, proposal, signed.header, signed.parent, batch);
                } else {
                    proposal.batches = vec![batch];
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
