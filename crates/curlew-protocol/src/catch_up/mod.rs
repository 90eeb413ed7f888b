//! Fetches certified tables that the live stream does not deliver, and serves them to peers
//! (`docs/protocol.md` section 8, `docs/catch-up.md`).
//!
//! `follower` closes gaps that peers retain as deltas, and `transfer` all others, with chunks. Both
//! ask only members of their own region, this node included. A member's `server` answers from its
//! view or, failing that, its `regional_cache` fetches the answer once for the whole region.

mod answer_timeout;
mod bandwidth;
mod calls;
mod change_log;
mod fallback;
mod fetch;
mod follower;
mod job;
mod message;
mod payload;
mod quotas;
mod regional_cache;
mod request_queue;
mod server;
mod step;
mod transfer;
mod upstreams;

use std::sync::Arc;
use std::time::Duration;

use curlew_table::Table;
pub use curlew_types::SavedChunks;
use curlew_types::{Adoption, Cluster, Height, NodeIndex, NodeSet, View};

use self::fallback::Fallback;
use self::follower::Follower;
use self::job::Finished;
pub use self::job::{Job, JobOutput};
pub use self::message::{Answer, Message, Query, Refusal, Reply, Request};
use self::server::Server;
use self::step::Step;
use self::transfer::Transfer;
use self::upstreams::Upstreams;

/// The state of the node, as of one call.
pub struct Context<'a> {
    pub now: Duration,
    /// Height of `table`.
    pub height: Height,
    /// The decided table.
    pub table: &'a Table,
    /// The decided view; `None` before the first certificate.
    pub view: Option<&'a View>,
    /// The peers whose links are up.
    pub peers: NodeSet,
    /// Lifts the rate limits, and hedges small fetches early: the cluster has no quorum without the readers.
    pub is_urgent: bool,
}

#[derive(Debug)]
pub enum Output {
    Send {
        to: NodeIndex,
        message: Message,
        is_bulk: bool,
    },
    /// The job's output must be passed to [`CatchUp::handle_job`].
    RunJob(Job),
    Adopt(Adoption),
    Misbehaved {
        peer: NodeIndex,
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Progress {
    pub target: Height,
    /// Whether a chunk transfer is advancing.
    pub is_bulk: bool,
    /// The part of the key space that the transfer has covered, from 0 to 1.
    pub fraction: f64,
    /// Payload bytes since the node was last at its target.
    pub received_bytes: u64,
}

pub struct CatchUp {
    height: Height,
    target: Height,
    gap: Duration,
    received_bytes: u64,
    is_bulk: bool,
    upstreams: Upstreams,
    follower: Follower,
    transfer: Option<(Transfer, Fallback)>,
    saved_chunks: Option<SavedChunks>,
    server: Server,
}

impl CatchUp {
    pub fn new(cluster: Arc<Cluster>, node: NodeIndex, seed: [u8; 32]) -> Self {
        Self {
            height: Height::default(),
            target: Height::default(),
            gap: Duration::ZERO,
            received_bytes: 0,
            is_bulk: false,
            upstreams: Upstreams::new(cluster, node, seed),
            follower: Follower::default(),
            transfer: None,
            saved_chunks: None,
            server: Server::new(),
        }
    }

    /// Starts the next transfer from `chunks`, which this node verified before it restarted.
    pub fn resume_transfer(&mut self, chunks: SavedChunks) {
        self.saved_chunks = Some(chunks);
    }

    /// Records the `height` that `peer` claims to hold. A claim only orders the choice of upstreams.
    pub fn note_peer_height(&mut self, peer: NodeIndex, height: Height, now: Duration) {
        self.upstreams.note_claim(peer, height, now);
    }

    /// Works until the decided height is at least `height`, which has a verified certificate.
    pub fn request_height(&mut self, height: Height) {
        self.target = self.target.max(height);
    }

    /// Records the time between the timestamps of the decided view and the newest certificate.
    pub fn set_gap(&mut self, gap: Duration) {
        self.gap = gap;
    }

    /// Must see every adoption, including those of [`Output::Adopt`].
    pub fn record_adoption(&mut self, adoption: &Adoption) {
        self.set_height(adoption.view.get_height());
        self.server.record_adoption(adoption);
    }

    /// `None` at or above the requested height.
    pub fn get_progress(&self) -> Option<Progress> {
        (self.height < self.target).then(|| Progress {
            target: self.target,
            is_bulk: self.is_bulk,
            fraction: (self.transfer.as_ref()).map_or(0.0, |(transfer, _)| transfer.get_fraction()),
            received_bytes: self.received_bytes,
        })
    }

    pub fn handle_message(
        &mut self,
        context: &Context,
        from: NodeIndex,
        message: Message,
    ) -> Vec<Output> {
        let mut outputs = Vec::new();
        if self.upstreams.cluster.get_all_nodes().contains(from) {
            self.dispatch_message(context, from, message, &mut outputs);
        }
        self.advance_roles(context, outputs)
    }

    pub fn handle_job(&mut self, context: &Context, output: JobOutput) -> Vec<Output> {
        let mut outputs = Vec::new();
        let step = &mut Step::new(context, &mut self.upstreams, &mut outputs);
        match *output.0 {
            Finished::Server(served) => self.server.handle_job(step, served),
            Finished::Follower { id, result } => self.follower.handle_job(step, id, result),
            Finished::Transfer {
                id,
                is_fallback,
                result,
            } => match &mut self.transfer {
                Some((_, fallback)) if is_fallback => fallback
                    .run_transfer(step, |transfer, step| transfer.handle_job(step, id, result)),
                Some((transfer, _)) => transfer.handle_job(step, id, result),
                None => {}
            },
        }
        self.advance_roles(context, outputs)
    }

    pub fn poll(&mut self, context: &Context) -> Vec<Output> {
        self.advance_roles(context, Vec::new())
    }

    fn set_height(&mut self, height: Height) {
        self.height = self.height.max(height);
        self.saved_chunks
            .take_if(|chunks| chunks.highest.get_height() <= height);
        if self.height >= self.target {
            self.follower = Follower::default();
            self.transfer = None;
            self.received_bytes = 0;
            self.is_bulk = false;
        }
    }

    fn dispatch_message(
        &mut self,
        context: &Context,
        from: NodeIndex,
        message: Message,
        outputs: &mut Vec<Output>,
    ) {
        let step = &mut Step::new(context, &mut self.upstreams, outputs);
        match message {
            Message::Request(request) => self.server.handle_request(step, from, request),
            Message::Reply { id, reply } => {
                if (step.upstreams.bandwidth).handle_reply(context, from, id, &reply) {
                    step.upstreams.answer_timeout.record_recovery(context.now);
                }
                self.server.handle_reply(step, from, id, &reply);
                self.follower.handle_reply(step, from, id, &reply);
                if let Some((transfer, fallback)) = &mut self.transfer {
                    transfer.handle_reply(step, from, id, &reply);
                    fallback.run_transfer(step, |transfer, step| {
                        transfer.handle_reply(step, from, id, &reply)
                    });
                }
                self.received_bytes += step.received_bytes as u64;
            }
        }
    }

    /// Starts all work that is due, and delivers the messages that this node sends to itself.
    fn advance_roles(&mut self, context: &Context, mut outputs: Vec<Output>) -> Vec<Output> {
        self.set_height(context.height);
        // `context` is outdated once the caller applies an adoption.
        let is_adopting = outputs
            .iter()
            .any(|output| matches!(output, Output::Adopt(_)));
        let node = self.upstreams.node;
        loop {
            if self.height < self.target && !is_adopting {
                self.poll_reader(context, &mut outputs);
            }
            let step = &mut Step::new(context, &mut self.upstreams, &mut outputs);
            self.server.poll(step);
            if let Some((peer, id)) = step.upstreams.poll_probe(context) {
                step.send_request(peer, id, Query::Probe, false);
            }
            let is_loopback =
                |output: &mut Output| matches!(output, Output::Send { to, .. } if *to == node);
            let Some(Output::Send { message, .. }) = outputs.extract_if(.., is_loopback).next()
            else {
                return outputs;
            };
            self.dispatch_message(context, node, message, &mut outputs);
        }
    }

    /// The follower keeps trying during a transfer, which lying peers may have caused.
    fn poll_reader(&mut self, context: &Context, outputs: &mut Vec<Output>) {
        let step = &mut Step::new(context, &mut self.upstreams, outputs);
        self.follower.poll(step, self.target, self.is_bulk);
        self.transfer
            .take_if(|(transfer, _)| transfer.is_obsolete(context));
        if self.transfer.is_none() && self.follower.is_beyond_retention(context.height, self.gap) {
            let transfer = Transfer::new(context, self.saved_chunks.take());
            self.transfer = Some((transfer, Fallback::new(context.now)));
        }
        self.is_bulk = false;
        if let Some((transfer, fallback)) = &mut self.transfer {
            transfer.poll(step, self.target);
            fallback.poll(step, transfer);
            self.is_bulk = transfer.is_advancing(context.now)
                || (fallback.transfer.iter()).any(|(_, lower)| lower.is_advancing(context.now));
        }
    }
}
