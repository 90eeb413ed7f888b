//! Sends oversized, conflicting and replayed proposals, nacks and boot records.
//!
//! An invalid message gets its sender banned, which ends the flood. So two of three flooding nodes
//! send only valid messages, and the third adds invalid ones.

use std::collections::VecDeque;

use curlew_protocol::MAX_MESSAGE_BYTES;
use curlew_protocol::catch_up::{self, Query};
use curlew_protocol::message::{Message, Proposal};
use curlew_table::{KeyRange, Table};
use curlew_types::{Hash, Header, Height, NodeIndex, NodeSet, WireRequest};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::forgery::{sign_boot_record, sign_proposal, sign_vote};
use super::{Attack, Context};

/// How many recorded requests one replayed message holds.
const REPLAYED_REQUEST_COUNT: usize = 16;
/// Each round targets the proposer, one aggregator and this many other honest nodes.
const RANDOM_TARGET_COUNT: usize = 3;
/// One round in this many sends a message of the maximum size.
const OVERSIZED_PERIOD: u64 = 80;

#[derive(Default)]
pub(super) struct Flood {
    requests: VecDeque<WireRequest>,
    /// The newest proposal with a batch.
    proposal: Option<Proposal>,
    round_count: u64,
}

impl Flood {
    fn record_message(&mut self, message: &Message) {
        if let Message::Proposal(proposal) = message
            && let Some(batch) = &proposal.batch
        {
            self.requests.extend(
                batch
                    .iter()
                    .filter(|request| request.get_boot_record().is_none())
                    .cloned(),
            );
            self.requests
                .drain(..self.requests.len().saturating_sub(REPLAYED_REQUEST_COUNT));
            self.proposal = Some((**proposal).clone());
        }
    }

    pub fn get_proposer(&self) -> Option<NodeIndex> {
        Some(self.proposal.as_ref()?.signed.proposer)
    }

    /// Returns the targets and the valid messages of the next round, each with its counter's name.
    pub fn start_round(
        &mut self,
        context: &mut Context,
    ) -> Option<(NodeSet, Vec<(&'static str, Message)>)> {
        self.round_count += 1;
        let proposal = self.proposal.as_ref()?;
        let (signed, honest) = (&proposal.signed, context.honest_nodes);
        let mut targets = honest.iter().sample(&mut context.rng, RANDOM_TARGET_COUNT);
        targets.extend(
            (signed.aggregators & honest)
                .iter()
                .choose(&mut context.rng),
        );
        let targets = (NodeSet::from_iter(targets) | NodeSet::from_node(signed.proposer)) & honest;
        Some((targets, self.build_valid_messages(context, proposal)))
    }

    fn build_valid_messages(
        &self,
        context: &mut Context,
        proposal: &Proposal,
    ) -> Vec<(&'static str, Message)> {
        let header = proposal.signed.header;
        let boot_record = sign_boot_record(
            context,
            Height {
                term: u64::MAX,
                sequence: self.round_count,
                ..header.height
            },
        );
        let future_height = Height {
            sequence: header.height.sequence + 1000 + self.round_count,
            ..header.height
        };
        let query = Table::default().build_chunk_query(KeyRange::FULL, context.rng.random());
        let query = Query::Chunk {
            min_height: Height::default(),
            query,
        };
        let request = catch_up::Request {
            id: self.round_count,
            query,
            may_relay: true,
        };
        vec![
            (
                "replayed_proposals",
                Message::Proposal(Box::new(proposal.clone())),
            ),
            (
                "replayed_nacks",
                Message::Nack {
                    certificate: proposal.certificate.clone(),
                    requests: self.requests.clone().into(),
                },
            ),
            (
                "boot_records",
                Message::Escalation(vec![boot_record.clone()]),
            ),
            (
                "boot_records",
                Message::Forward {
                    term_certificate: proposal.term_certificate.clone(),
                    requests: vec![boot_record],
                    is_escalated: true,
                },
            ),
            (
                "unsolicited_votes",
                Message::Vote {
                    vote: sign_vote(
                        context,
                        Header {
                            height: future_height,
                            ..header
                        },
                    ),
                    is_awaited: true,
                },
            ),
            (
                "fetches",
                Message::FetchProposals {
                    after: Height::default(),
                    until: future_height,
                    held: Vec::new(),
                },
            ),
            (
                "catch_up_requests",
                Message::CatchUp(Box::new(catch_up::Message::Request(request))),
            ),
            (
                "complaints",
                Message::Complaint {
                    term: header.height.term,
                },
            ),
        ]
    }

    /// Repeats the recorded requests up to just under the transport's limit.
    fn build_oversized_batch(&self) -> Vec<WireRequest> {
        let mut remaining_bytes = MAX_MESSAGE_BYTES - 4096;
        let take_request = |request: &WireRequest| {
            remaining_bytes = remaining_bytes.checked_sub(request.get_bytes().len() + 4)?;
            Some(request.clone())
        };
        self.requests
            .iter()
            .cycle()
            .map_while(take_request)
            .collect()
    }
}

impl Attack for Flood {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        self.record_message(&message);
        context.deliver_message(from, &message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        self.record_message(&message);
        context.send_message(to, &message);
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some((targets, mut messages)) = self.start_round(context) else {
            return;
        };
        let node = context.config.node;
        if (self.round_count + u64::from(node)).is_multiple_of(OVERSIZED_PERIOD)
            && let Some(proposal) = &self.proposal
        {
            let signed = &proposal.signed;
            let batch = self.build_oversized_batch();
            if node.is_multiple_of(3) {
                let header = Header {
                    root: Hash(context.rng.random()),
                    ..signed.header
                };
                let conflicting = sign_proposal(context, proposal, header, signed.parent, batch);
                messages.push((
                    "oversized_conflicting_proposals",
                    Message::Proposal(Box::new(conflicting)),
                ));
            } else {
                messages.push((
                    "oversized_nacks",
                    Message::Nack {
                        certificate: None,
                        requests: batch,
                    },
                ));
            }
        }
        for (name, message) in messages {
            context.count_attack(name, targets.len());
            context.send_message(targets, &message);
        }
    }
}
