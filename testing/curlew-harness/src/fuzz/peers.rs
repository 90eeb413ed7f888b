//! Messages between nodes: on their own, and sent by a faulty node of a simulated cluster.

use std::collections::BTreeMap;
use std::net::Ipv6Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use curlew_protocol::message::{BatchBody, Envelope, LaneFetch, LaneHeader, Message, Nack};
use curlew_protocol::tuning::EFFICIENT_BATCH_BYTES;
use curlew_protocol::{Action, Event, Now, Replica, ReplicaConfig, StateMachine, Status};
use curlew_simulator::{Config, DiskFault, Fault, Keys, MachineFactory, Simulator, build_update};
use curlew_table::{Route, Update};
use curlew_types::{
    Author, NodeIndex, NodeSet, Request, SignedProposal, TermVote, Vote, WireRequest,
    compute_batch_hash, sign_boot_request,
};
use parking_lot::Mutex;

use super::{PART_SEPARATOR, decode_canonical, split_parts};

/// The larger cluster has regions of two nodes, and so aggregators and catch-up relays.
const NODE_COUNTS: [NodeIndex; 2] = [4, 10];
/// Bounds the duration of the sweep. Later bytes are mostly requests and payloads.
const MAX_SWEEP_OFFSET: u16 = 300;
const LAST_PHASE: u32 = 3;
const LANE_UPDATE_COUNT: u32 = 120;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// The offset of an edit that replaces the whole message.
const REPLACEMENT_OFFSET: u16 = u16::MAX;

/// Overwrites a part of the outgoing messages whose first byte is `tag`.
#[derive(Clone)]
struct Edit {
    tag: u8,
    /// The number of such messages that stay unchanged first.
    skip_count: u8,
    offset: u16,
    bytes: Vec<u8>,
}

impl Edit {
    fn decode(mut part: &[u8]) -> Option<Self> {
        let (tag, skip_count, offset) = borsh::BorshDeserialize::deserialize(&mut part).ok()?;
        Some(Self {
            tag,
            skip_count,
            offset,
            bytes: part.to_vec(),
        })
    }

    fn edit_message(&mut self, message: &mut Vec<u8>) {
        if message.first() != Some(&self.tag) {
            return;
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
        } else if self.offset == REPLACEMENT_OFFSET {
            message.clone_from(&self.bytes);
        } else {
            let start = usize::from(self.offset) % message.len();
            let length = self.bytes.len().min(message.len() - start);
            message[start..][..length].copy_from_slice(&self.bytes[..length]);
        }
    }
}

/// A replica that edits its messages and signs them again. Their other fields fit the state of
/// the cluster, so an edit reaches the code behind the checks of heights, ids and signatures.
struct EditingNode {
    replica: Replica,
    config: ReplicaConfig,
    edits: Vec<Edit>,
}

impl EditingNode {
    fn sign_boot_requests(&self, requests: &mut [WireRequest]) {
        let ReplicaConfig {
            cluster,
            node,
            signer,
            ..
        } = &self.config;
        for request in requests {
            if let Some(record) = request.get_boot_record()
                && request.get_author() == Author::Node(*node)
            {
                *request = sign_boot_request(cluster, *node, &**signer, record).to_wire();
            }
        }
    }

    fn sign_batch(&self, batch: &mut BatchBody) {
        if let Ok(mut requests) = batch.decode() {
            self.sign_boot_requests(&mut requests);
            *batch = BatchBody::encode(&requests);
        }
    }

    fn sign_lane_header(&self, header: &mut LaneHeader) {
        let ReplicaConfig {
            cluster,
            node,
            signer,
            ..
        } = &self.config;
        if header.owner == *node {
            *header = LaneHeader::sign(
                cluster,
                *node,
                header.position,
                header.base,
                header.batch_id,
                &**signer,
            );
        }
    }

    fn sign_message(&self, message: &mut Message) {
        let (cluster, signer) = (&self.config.cluster, &*self.config.signer);
        let sign_term_vote =
            |vote: &mut TermVote| *vote = TermVote::sign(cluster, vote.term, vote.node, signer);
        match message {
            Message::Heartbeat(heartbeat) => {
                heartbeat.term_votes.iter_mut().for_each(sign_term_vote)
            }
            Message::TermVote(vote) => sign_term_vote(vote),
            Message::Vote { vote, .. } => *vote = Vote::sign(vote.header, vote.node, signer),
            Message::BootRequests(requests) => self.sign_boot_requests(requests),
            Message::Forward(batch) => self.sign_batch(batch),
            Message::LaneBatch { header, body, .. } => {
                self.sign_batch(body);
                header.batch_id = body.get_id();
                self.sign_lane_header(header);
            }
            Message::LaneHeaders(headers) => headers
                .iter_mut()
                .for_each(|header| self.sign_lane_header(header)),
            Message::LaneFork(headers) => headers
                .iter_mut()
                .for_each(|header| self.sign_lane_header(header)),
            Message::Nack(nack) => {
                for (id, batch) in nack.batch_ids.iter_mut().zip(&mut nack.batches) {
                    self.sign_batch(batch);
                    *id = batch.get_id();
                }
            }
            Message::Proposal(proposal) => {
                let signed = &mut proposal.signed;
                for (id, batch) in proposal
                    .batch_ids
                    .iter_mut()
                    .rev()
                    .zip(&mut proposal.batches)
                {
                    self.sign_batch(batch);
                    *id = batch.get_id();
                }
                signed.batch_hash = compute_batch_hash(proposal.batch_ids.iter().copied());
                *signed = SignedProposal::sign(
                    signed.header,
                    signed.parent,
                    signed.batch_hash,
                    signed.aggregators,
                    signed.proposer,
                    signer,
                );
            }
            Message::Envelope(envelope) => {
                *envelope = Envelope::sign(
                    cluster,
                    envelope.origin,
                    envelope.destinations,
                    envelope.unix_us,
                    &envelope.payload,
                    signer,
                )
            }
            _ => {}
        }
    }
}

impl StateMachine for EditingNode {
    fn handle_event(&mut self, now: Now, event: Event) -> Vec<Action> {
        let mut actions = self.replica.handle_event(now, event);
        for action in &mut actions {
            let Action::Send { bytes, .. } = action else {
                continue;
            };
            let mut edited = bytes.to_vec();
            self.edits
                .iter_mut()
                .for_each(|edit| edit.edit_message(&mut edited));
            if edited != *bytes {
                *bytes = Message::decode(&edited).map_or(edited.into(), |mut message| {
                    self.sign_message(&mut message);
                    message.encode()
                });
            }
        }
        actions
    }

    fn get_deadline(&self) -> Duration {
        self.replica.get_deadline()
    }

    fn list_pending_requests(&self) -> Vec<curlew_types::Request> {
        self.replica.list_pending_requests()
    }

    fn get_status(&self) -> Status {
        self.replica.get_status()
    }
}

fn sign_request(simulator: &mut Simulator, phase: u32, ingress: NodeIndex) -> Result<Request> {
    simulator.sign_updates_as(0, &[build_update(phase, u64::from(ingress) + 1, Some(1))])
}

/// Returns a request that is too large to be forwarded, so it takes its ingress's lane.
fn sign_lane_request(simulator: &mut Simulator, ingress: NodeIndex) -> Result<Request> {
    let next_hops = [1, 2, 3, 4, 5, 6, 7, 8]
        .map(|host| Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, host).into());
    let route = Route::new(&next_hops, 0)?;
    let updates = (0..LANE_UPDATE_COUNT).map(|index| Update {
        route: Some(route.clone()),
        ..build_update(LAST_PHASE + 1 + index, u64::from(ingress) + 1, None)
    });
    let request = simulator.sign_updates_as(0, &Vec::from_iter(updates))?;
    assert!(request.get_bytes().len() > EFFICIENT_BATCH_BYTES);
    Ok(request)
}

/// Takes `subject` through a cold start, a cut link and a rejoin, then lets an honest node with
/// an empty disk catch up. The honest nodes must commit and converge.
fn run_scenario(simulator: &mut Simulator, subject: NodeIndex) -> Result<()> {
    let all_nodes = simulator.get_all_processes();
    let [neighbor, ingress] = [1, 2].map(|step| (subject + step) % all_nodes.len() as NodeIndex);
    let [subject_only, neighbor_only] = [subject, neighbor].map(NodeSet::from_node);
    // An input can hold a request that was recorded in another run, so authorize all of them.
    for phase in 0..=LAST_PHASE {
        for node in all_nodes.iter() {
            sign_request(simulator, phase, node)?;
        }
    }
    for node in all_nodes.iter() {
        sign_lane_request(simulator, node)?;
    }
    for (index, fault) in (0..).zip([Fault::Heal, Fault::CutTo(neighbor_only), Fault::Isolate]) {
        simulator.apply_fault(subject_only, fault)?;
        simulator.run_for(Duration::from_secs(if index == 0 { 3 } else { 1 }))?;
        for node in [subject, neighbor, ingress] {
            let request = sign_request(simulator, index, node)?;
            simulator.submit_request(node, &request);
        }
        // The subject is first the owner of a lane, and then a node that reports another's.
        if let Some(&owner) = [subject, neighbor].get(index as usize) {
            let request = sign_lane_request(simulator, owner)?;
            simulator.submit_request(owner, &request);
        }
        simulator.run_for(Duration::from_secs(1))?;
    }
    simulator.apply_fault(all_nodes, Fault::Heal)?;
    // Among 4 nodes, a lost disk and a faulty node leave no quorum.
    let fault = if all_nodes.len() > 4 {
        Fault::DamageDisk(DiskFault::Empty)
    } else {
        Fault::PowerLoss
    };
    simulator.apply_fault(neighbor_only, fault)?;
    simulator.apply_fault(neighbor_only, Fault::Start)?;
    let request = sign_request(simulator, LAST_PHASE, ingress)?;
    let view = simulator.commit_request(ingress, &request, PROGRESS_TIMEOUT)?;
    simulator.wait_until_current(
        simulator.get_honest_nodes(),
        view.get_height(),
        PROGRESS_TIMEOUT,
    )
}

/// Returns one message of each kind and size that the scenario sends.
pub fn build_message_seeds() -> Result<Vec<Vec<u8>>> {
    let messages = Arc::new(Mutex::new(BTreeMap::new()));
    for subject in 0..NODE_COUNTS[1] {
        let mut simulator = Simulator::new(Config::new(NODE_COUNTS[1].into(), 0))?;
        let messages = messages.clone();
        simulator.set_message_filter(move |_, _, message| {
            let bytes = message.encode();
            messages
                .lock()
                .insert((bytes[0], bytes.len()), bytes.to_vec());
            Some(Duration::ZERO)
        });
        run_scenario(&mut simulator, subject)?;
    }
    // Honest nodes on reliable links send none of these.
    let evidence =
        super::signed::build_evidence().map(|evidence| Message::Evidence(evidence.into()));
    let request = sign_request(
        &mut Simulator::new(Config::new(NODE_COUNTS[0].into(), 0))?,
        0,
        0,
    )?;
    let (keys, batch) = (
        Keys::new(NODE_COUNTS[0].into(), 0, false)?,
        BatchBody::encode([&*request]),
    );
    let headers = [batch.get_id(), Default::default()]
        .map(|batch_id| LaneHeader::sign(&keys.cluster, 0, 1, 0, batch_id, &*keys.get_signer(0)));
    let nack = Nack {
        certificate: None,
        batch_ids: vec![batch.get_id()],
        batches: vec![batch],
    };
    let unsent = evidence
        .into_iter()
        .chain([
            Message::Nack(Box::new(nack)),
            Message::LaneHeaders(headers.to_vec()),
            Message::LaneFork(Box::new(headers)),
            Message::Probe(0),
            Message::Echo {
                probe: 0,
                certificate: None,
            },
            Message::LaneFetch(LaneFetch::new(0, 0, [2])),
        ])
        .map(|message| message.encode().to_vec());
    Ok(messages.lock().values().cloned().chain(unsent).collect())
}

pub fn check_message(input: &[u8]) -> Result<()> {
    decode_canonical::<Message>(input).map(drop)
}

/// For each kind of message: an edit that writes the maximum integer into it, and one that sends
/// it instead of heartbeats.
pub fn build_replica_seeds() -> Result<Vec<Vec<u8>>> {
    let mut messages = build_message_seeds()?;
    messages.dedup_by_key(|message| message[0]);
    let edits = messages.iter().flat_map(|message| {
        [
            [&[message[0], 0, 1, 0][..], &u64::MAX.to_le_bytes()].concat(),
            [&[0, 40][..], &REPLACEMENT_OFFSET.to_le_bytes(), message].concat(),
        ]
    });
    Ok((0u8..)
        .zip(edits)
        .map(|(index, edit)| [vec![u8::from(index % 5 == 0), 0, index], edit].join(PART_SEPARATOR))
        .collect())
}

/// The first part of `input` selects the cluster size, the simulator's seed and the faulty node.
/// Each other part is an [`Edit`].
pub fn check_replicas(input: &[u8]) -> Result<()> {
    let parts = split_parts(input);
    let [size_index, seed, node, ..] = *parts[0] else {
        bail!(
            "the first part has {} bytes, expected at least 3",
            parts[0].len()
        );
    };
    let edits: Vec<_> = parts[1..]
        .iter()
        .copied()
        .filter_map(Edit::decode)
        .collect();
    anyhow::ensure!(!edits.is_empty(), "the input has no edit");
    let node_count = NODE_COUNTS[usize::from(size_index == 1)];
    let faulty_node = NodeIndex::from(node) % node_count;
    // A replacement can hold a boot request that an honest node signed in another run.
    let recorded_requests: Vec<_> = (edits.iter().flat_map(|edit| Message::decode(&edit.bytes)))
        .flat_map(list_requests)
        .collect();
    let build_machine: MachineFactory = Arc::new(move |_, config, state, now| {
        Box::new(EditingNode {
            replica: Replica::new(config.clone(), state, now),
            config,
            edits: edits.clone(),
        })
    });
    let config = Config {
        behaviors: [(faulty_node, build_machine)].into(),
        is_traced: std::env::var_os("CURLEW_FUZZ_TRACE").is_some(),
        ..Config::new(node_count.into(), seed.into())
    };
    let mut simulator = Simulator::new(config).unwrap();
    for request in recorded_requests {
        simulator.authorize_request(request).ok();
    }
    run_scenario(&mut simulator, faulty_node).unwrap();
    Ok(())
}

fn list_requests(message: Message) -> Vec<WireRequest> {
    let batches = match message {
        Message::BootRequests(requests) => return requests,
        Message::Envelope(envelope) => {
            return Message::decode(&envelope.payload).map_or_else(|_| Vec::new(), list_requests);
        }
        Message::Batches(batches) => batches,
        Message::LaneBatch { body, .. } => vec![body],
        Message::Proposal(proposal) => proposal.batches,
        Message::Nack(nack) => nack.batches,
        _ => Vec::new(),
    };
    batches
        .iter()
        .flat_map(BatchBody::decode)
        .flatten()
        .collect()
}

/// Returns inputs of the `replica` target that write the maximum integer at each offset of each
/// kind of message, as each node of the smaller cluster.
pub fn build_replica_sweep() -> Result<Vec<Vec<u8>>> {
    // The seeds of one kind are sorted by size, so the largest remains.
    let sizes: BTreeMap<_, _> = build_message_seeds()?
        .iter()
        .map(|message| (message[0], message.len() as u16))
        .collect();
    let mut inputs = Vec::new();
    for (tag, size) in sizes {
        for offset in 1..size.min(MAX_SWEEP_OFFSET) {
            let edit = curlew_types::encode_borsh(&(tag, 0u8, offset, u64::MAX));
            for node in 0..NODE_COUNTS[0] as u8 {
                inputs.push([&[0, 0, node], &edit[..]].join(PART_SEPARATOR));
            }
        }
    }
    Ok(inputs)
}
