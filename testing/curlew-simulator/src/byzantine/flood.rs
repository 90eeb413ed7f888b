//! Sends oversized, conflicting and replayed proposals, nacks, lanes and boot records.
//!
//! An invalid message gets its sender banned, which ends the flood. So two of three flooding nodes
//! send only valid messages, and the third adds invalid ones. The sustained variant sends only valid
//! ones, with many more votes.

use curlew_protocol::MAX_MESSAGE_BYTES;
use curlew_protocol::catch_up::{self, Query};
use curlew_protocol::message::{BatchBody, Fetch, LaneFetch, Message, Nack, Proposal};
use curlew_protocol::tuning::MAX_BATCH_BYTES;
use curlew_table::{BootRecord, KeyRange, Table};
use curlew_types::{
    Hash, Header, Height, NodeIndex, NodeSet, WireCertificate, WireRequest, sign_boot_request,
};
use rand::RngExt;
use rand::seq::IteratorRandom;

use super::forgery::{sign_boot_record, sign_proposal, sign_vote};
use super::lane::{FaultyLane, build_false_report, is_own_lane_message};
use super::{Attack, Context};

/// How many recorded requests one replayed message holds.
const REPLAYED_REQUEST_COUNT: usize = 16;
const REPLAYED_HEADER_COUNT: usize = 8;
/// Each round targets the proposer, one aggregator and this many other honest nodes.
const RANDOM_TARGET_COUNT: usize = 3;
/// One round in this many sends a message of the maximum size.
const OVERSIZED_PERIOD: u64 = 80;

/// In each round of the sustained variant.
const SUSTAINED_VOTE_COUNT: usize = 100;
/// Voters have decided the height that is this far below a proposal.
const MAX_UNDECIDED_SEQUENCE_COUNT: u64 = 100;

#[derive(Default)]
pub(super) struct Flood {
    is_sustained: bool,
    /// The newest proposed requests, each as a batch.
    batches: Vec<BatchBody>,
    round_count: u64,
    lane: FaultyLane,
    /// The message for the lane's current position.
    lane_batch: Option<Message>,
}

impl Flood {
    pub fn new(is_sustained: bool) -> Self {
        Self {
            is_sustained,
            ..Self::default()
        }
    }

    fn record_message(&mut self, message: &Message) {
        if let Message::Proposal(proposal) = message
            && let Some(Ok(requests)) = proposal.batches.first().map(BatchBody::decode)
        {
            let requests = (requests
                .iter()
                .filter(|request| request.get_boot_record().is_none()))
            .take(REPLAYED_REQUEST_COUNT);
            self.batches
                .extend(requests.map(|request| BatchBody::encode([request])));
            self.batches
                .drain(..self.batches.len().saturating_sub(REPLAYED_REQUEST_COUNT));
        }
    }

    /// Returns the targets and the valid messages of the next round, each with its counter's name.
    fn start_round(
        &mut self,
        context: &mut Context,
    ) -> Option<(NodeSet, Vec<(&'static str, Message)>)> {
        self.round_count += 1;
        let proposal = &context.proposal.clone()?;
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
        &mut self,
        context: &mut Context,
        proposal: &Proposal,
    ) -> Vec<(&'static str, Message)> {
        let header = proposal.signed.header;
        let record = BootRecord {
            height: Height {
                sequence: header
                    .height
                    .sequence
                    .saturating_sub(MAX_UNDECIDED_SEQUENCE_COUNT),
                ..header.height
            },
            nonce: u128::from(self.round_count).to_be_bytes(),
        };
        let config = &context.config;
        let allowed_boot_record =
            sign_boot_request(&config.cluster, config.node, &*config.signer, record).to_wire();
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
        let mut messages = vec![
            (
                "replayed_proposals",
                Message::Proposal(Box::new(proposal.clone())),
            ),
            (
                "replayed_nacks",
                build_nack(proposal.certificate.clone(), self.batches.clone()),
            ),
            ("replayed_batches", Message::Batches(self.batches.clone())),
            ("boot_records", Message::BootRequests(vec![boot_record])),
            (
                "boot_records",
                Message::BootRequests(vec![allowed_boot_record]),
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
                Message::Fetch(Fetch {
                    gaps: vec![(Height::default(), future_height)],
                    batch_ids: proposal.batch_ids.clone(),
                }),
            ),
            (
                "catch_up_requests",
                Message::CatchUp(Box::new(catch_up::Message::Request(request))),
            ),
            (
                "complaints",
                Message::Complaint {
                    term: header.height.term,
                    height: Height::default(),
                },
            ),
        ];
        if let Some(batch) = self.batches.last().cloned() {
            while self.lane.try_advance(context) {
                self.lane_batch = Some(self.lane.build_batch(context, batch.clone()));
            }
            messages.push(("forwards", Message::Forward(batch)));
        }
        if let Some(message @ Message::LaneBatch { header, .. }) = &self.lane_batch {
            let owner =
                (self.round_count % context.config.cluster.get_node_count() as u64) as NodeIndex;
            messages.extend([
                ("lane_batches", message.clone()),
                (
                    "lane_headers",
                    Message::LaneHeaders(vec![header.clone(); REPLAYED_HEADER_COUNT]),
                ),
                (
                    "lane_fetches",
                    Message::LaneFetch(LaneFetch::new(owner, 0, [])),
                ),
                (
                    "false_reports",
                    Message::LaneReport(build_false_report(context)),
                ),
            ]);
        }
        messages
    }

    /// Repeats the recorded requests up to just under the transport's limit.
    fn build_oversized_batches(&self) -> Vec<BatchBody> {
        let mut remaining_bytes = MAX_MESSAGE_BYTES - 4096;
        let requests: Vec<_> = self
            .batches
            .iter()
            .flat_map(BatchBody::decode)
            .flatten()
            .collect();
        let take_batch = |request: &WireRequest| {
            let copy_count = (MAX_BATCH_BYTES / BatchBody::measure_request(request)).max(1);
            let batch = BatchBody::encode(std::iter::repeat_n(request, copy_count));
            remaining_bytes = remaining_bytes.checked_sub(batch.get_byte_count() + 36)?;
            Some(batch)
        };
        requests.iter().cycle().map_while(take_batch).collect()
    }
}

fn build_nack(certificate: Option<WireCertificate>, batches: Vec<BatchBody>) -> Message {
    let batch_ids = batches.iter().map(BatchBody::get_id).collect();
    Message::Nack(Box::new(Nack {
        certificate,
        batch_ids,
        batches,
    }))
}

impl Attack for Flood {
    fn receive_message(&mut self, context: &mut Context, from: NodeIndex, message: Message) {
        self.record_message(&message);
        context.deliver_message(from, &message);
    }

    fn send_message(&mut self, context: &mut Context, to: NodeSet, message: Message) {
        self.record_message(&message);
        if !is_own_lane_message(context, &message) {
            context.send_message(to, &message);
        }
    }

    fn handle_timer(&mut self, context: &mut Context) {
        let Some((targets, mut messages)) = self.start_round(context) else {
            return;
        };
        let node = context.config.node;
        if self.is_sustained {
            let vote = (messages.iter())
                .find(|(_, message)| matches!(message, Message::Vote { .. }))
                .cloned();
            messages.extend(vote.iter().cycle().take(SUSTAINED_VOTE_COUNT).cloned());
        } else if (self.round_count + u64::from(node)).is_multiple_of(OVERSIZED_PERIOD)
            && let (Some(proposal), Some(batch)) = (&context.proposal, self.batches.first())
        {
            let (signed, batches) = (&proposal.signed, self.build_oversized_batches());
            messages.push(if node.is_multiple_of(3) {
                let header = Header {
                    root: Hash(context.rng.random()),
                    ..signed.header
                };
                let conflicting = Proposal {
                    batches,
                    ..sign_proposal(context, proposal, header, signed.parent, batch.clone())
                };
                (
                    "oversized_conflicting_proposals",
                    Message::Proposal(Box::new(conflicting)),
                )
            } else {
                ("oversized_nacks", build_nack(None, batches))
            });
        }
        for (name, message) in messages {
            context.count_attack(name, targets.len());
            context.send_message(targets, &message);
        }
    }
}
