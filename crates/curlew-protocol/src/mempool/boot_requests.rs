//! Boot requests travel outside batches, with one slot and one timer per author, since a faulty node
//! can sign any number of them.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_safety::ProposalChain;
use curlew_types::{Author, Height, NodeIndex, NodeSet, Request, WireRequest, verify_request};

use crate::context::Context;
use crate::message::Message;
use crate::misbehavior::{Misbehavior, check_format};
use crate::tuning::{KEEP_ALIVE_INTERVAL, LAG_TIMEOUT, OVERDUE_TIMEOUT, RETRY_TIMEOUT};

/// Returns a height that the proposer's next proposal is sure to reach, and so the highest boot
/// record that it can be asked to propose.
pub(super) fn get_max_boot_height(context: &Context, chain: &ProposalChain) -> Height {
    let known_height = match context.get_proposer() == Some(context.node) {
        true => chain.get_tip_height(),
        false => chain.get_base_height(),
    };
    known_height.max(Height::new(
        context.cluster.get_epoch(),
        context.get_term(),
        0,
    ))
}

struct Watched {
    request: Request,
    since: Duration,
    next_offer_at: Duration,
}

#[derive(Default)]
pub(super) struct BootRequests {
    /// This node's undecided request, and when it was last sent.
    own: Option<(Request, Duration)>,
    watched: BTreeMap<Author, Watched>,
    /// At the proposer: each node's highest request that is not yet proposed.
    queued: BTreeMap<Author, Request>,
    next_proposal_at: Duration,
}

impl BootRequests {
    pub fn submit_request(&mut self, context: &mut Context, request: Request) {
        self.own = Some((request, context.now));
        self.send_own_request(context, context.get_proposer().into_iter().collect());
    }

    fn send_own_request(&mut self, context: &mut Context, to: NodeSet) {
        if let Some((request, sent_at)) = &mut self.own {
            *sent_at = context.now;
            (context.outbox).multicast(to, Message::BootRequests(vec![request.to_wire()]));
        }
    }

    pub fn enter_term(&mut self, context: &mut Context) {
        self.queued.clear();
        for watched in self.watched.values_mut() {
            (watched.since, watched.next_offer_at) = (context.now, context.now);
        }
        self.send_own_request(context, context.get_proposer().into_iter().collect());
    }

    pub fn handle_requests(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        sender: NodeIndex,
        requests: Vec<WireRequest>,
    ) -> Result<(), Misbehavior> {
        check_format(
            requests.is_sorted_by(|left, right| left.get_author() < right.get_author())
                && (requests.iter()).all(|request| request.get_boot_record().is_some()),
            "expected boot requests of distinct authors in ascending order",
        )?;
        for request in requests {
            let author = request.get_author();
            if request.is_dominated_by(chain.get_base_table())
                || !request.is_allowed_at(get_max_boot_height(context, chain))
            {
                continue;
            }
            if context.get_proposer() == Some(context.node) {
                let queued_record =
                    (self.queued.get(&author)).and_then(|queued| queued.get_boot_record());
                if request.get_boot_record() > queued_record
                    && !request.is_dominated_by(chain.get_tip_table())
                {
                    (self.queued).insert(author, verify_request(request, &context.cluster)?);
                }
            } else if author == Author::Node(sender) && !self.watched.contains_key(&author) {
                let watched = Watched {
                    request: verify_request(request, &context.cluster)?,
                    since: context.now,
                    next_offer_at: context.now,
                };
                self.watched.insert(author, watched);
            }
        }
        Ok(())
    }

    /// Returns the requests that this node, as the proposer, should propose now.
    pub fn poll(&mut self, context: &mut Context, chain: &ProposalChain) -> Vec<Request> {
        let (now, decided) = (context.now, chain.get_base_table());
        self.own
            .take_if(|(request, _)| request.is_dominated_by(decided));
        if (self.own.as_ref())
            .is_some_and(|(_, sent_at)| context.has_expired(*sent_at, LAG_TIMEOUT))
        {
            self.send_own_request(context, context.cluster.get_all_nodes());
        }

        // A decided request keeps its slot until its timer ends, which limits each author's rate.
        self.watched.retain(|_, watched| {
            !(context.has_expired(watched.since, OVERDUE_TIMEOUT)
                && watched.request.is_dominated_by(decided))
        });
        let mut offers = Vec::new();
        for watched in self.watched.values_mut() {
            if now >= watched.next_offer_at
                && !watched.request.is_dominated_by(chain.get_tip_table())
            {
                watched.next_offer_at = now + context.scale_timeout(RETRY_TIMEOUT);
                offers.push(watched.request.to_wire());
            }
        }
        if let Some(proposer) = context.get_proposer().filter(|_| !offers.is_empty()) {
            context.outbox.send(proposer, Message::BootRequests(offers));
        }

        if now < self.next_proposal_at || self.queued.is_empty() {
            return Vec::new();
        }
        self.next_proposal_at = now + KEEP_ALIVE_INTERVAL;
        std::mem::take(&mut self.queued).into_values().collect()
    }

    pub fn has_overdue_request(&self, context: &Context, chain: &ProposalChain) -> bool {
        self.watched.values().any(|watched| {
            context.has_expired(watched.since, OVERDUE_TIMEOUT)
                && !watched.request.is_dominated_by(chain.get_base_table())
        })
    }
}
