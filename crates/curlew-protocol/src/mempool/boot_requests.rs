//! Boot requests and ticks travel outside batches, with one slot and one timer per author and kind,
//! since a faulty node can sign any number of them.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_safety::ProposalChain;
use curlew_types::{
    Author, Height, LeaseTicker, NodeIndex, NodeSet, Request, TICK_INTERVAL, WireRequest,
    sign_tick_request, verify_request,
};

use crate::context::Context;
use crate::message::Message;
use crate::misbehavior::{Misbehavior, check_format};
use crate::tuning::{DIRECT_INTERVAL, LAG_TIMEOUT, OVERDUE_TIMEOUT, RETRY_TIMEOUT};

/// A late tick goes to all nodes, which costs each a signature check. Ticks are frequent and not
/// urgent, so that waits until ordinary latency cannot be the cause.
const LATE_TICK_TIMEOUT: Duration = TICK_INTERVAL.saturating_mul(3);

/// The author, and whether the request is a tick.
type Slot = (Author, bool);

fn get_slot(request: &WireRequest) -> Slot {
    (request.get_author(), request.get_boot_record().is_none())
}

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

/// This node's ticks for the lease clock.
#[derive(Default)]
struct OwnTicks {
    ticker: LeaseTicker,
    decided_height: Height,
    /// The undecided tick whose timer runs, and when it was last sent. A later tick does not restart
    /// the timer, or a proposer could hold the clock back by small steps.
    timed: Option<(Request, Duration)>,
    /// The newest undecided tick, if it is another.
    newest: Option<Request>,
}

impl OwnTicks {
    fn send_newest(&self, context: &mut Context, to: NodeSet) {
        if let Some(request) = (self.newest.as_ref()).or(self.timed.as_ref().map(|timed| &timed.0))
        {
            (context.outbox).multicast(to, Message::BootRequests(vec![request.to_wire()]));
        }
    }

    fn poll(&mut self, context: &mut Context, chain: &ProposalChain) {
        let (now, decided) = (context.now, chain.get_base_table());
        if std::mem::replace(&mut self.decided_height, chain.get_base_height())
            < self.decided_height
        {
            self.ticker.handle_view(now);
            self.timed
                .take_if(|(request, _)| request.is_dominated_by(decided));
            self.newest
                .take_if(|request| request.is_dominated_by(decided));
        }
        let cluster = &context.cluster;
        if let Some(clock_ms) = self
            .ticker
            .poll_tick(now, || cluster.read_lease_clock_ms(decided))
        {
            let request = sign_tick_request(cluster, context.node, &*context.signer, clock_ms);
            self.newest = Some(request);
            self.send_newest(context, context.get_proposer().into_iter().collect());
        }
        match &mut self.timed {
            None => self.timed = self.newest.take().map(|request| (request, now)),
            Some((_, sent_at)) if context.has_expired(*sent_at, LATE_TICK_TIMEOUT) => {
                *sent_at = now;
                self.send_newest(context, context.cluster.get_all_nodes());
            }
            Some(_) => {}
        }
    }
}

#[derive(Default)]
pub(super) struct BootRequests {
    own_ticks: OwnTicks,
    /// This node's undecided request, and when it was last sent.
    own: Option<(Request, Duration)>,
    watched: BTreeMap<Slot, Watched>,
    /// At the proposer: each slot's highest request that is not yet proposed.
    queued: BTreeMap<Slot, Request>,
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

    pub fn restart_timers(&mut self, now: Duration) {
        (self.watched.values_mut()).for_each(|watched| watched.since = now);
    }

    pub fn enter_term(&mut self, context: &mut Context) {
        self.queued.clear();
        self.restart_timers(context.now);
        (self.watched.values_mut()).for_each(|watched| watched.next_offer_at = context.now);
        let proposer = context.get_proposer().into_iter().collect();
        self.send_own_request(context, proposer);
        self.own_ticks.send_newest(context, proposer);
    }

    pub fn handle_requests(
        &mut self,
        context: &Context,
        chain: &ProposalChain,
        sender: NodeIndex,
        requests: Vec<WireRequest>,
    ) -> Result<(), Misbehavior> {
        check_format(
            requests.is_sorted_by(|left, right| get_slot(left) < get_slot(right))
                && (requests.iter()).all(|request| request.get_node_record().is_some()),
            "expected boot requests and ticks of distinct slots in ascending order",
        )?;
        for request in requests {
            let slot = get_slot(&request);
            if request.is_dominated_by(chain.get_base_table())
                || !request.is_allowed_at(get_max_boot_height(context, chain))
            {
                continue;
            }
            if context.get_proposer() == Some(context.node) {
                let queued_record =
                    (self.queued.get(&slot)).and_then(|queued| queued.get_node_record());
                if request.get_node_record() > queued_record
                    && !request.is_dominated_by(chain.get_tip_table())
                {
                    (self.queued).insert(slot, verify_request(request, &context.cluster)?);
                }
            } else if slot.0 == Author::Node(sender) && !self.watched.contains_key(&slot) {
                let watched = Watched {
                    request: verify_request(request, &context.cluster)?,
                    since: context.now,
                    next_offer_at: context.now,
                };
                self.watched.insert(slot, watched);
            }
        }
        Ok(())
    }

    /// Returns the requests that this node, as the proposer, should propose now.
    pub fn poll(&mut self, context: &mut Context, chain: &ProposalChain) -> Vec<Request> {
        if context.cluster.has_leases() {
            self.own_ticks.poll(context, chain);
        }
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
        self.next_proposal_at = now + DIRECT_INTERVAL;
        std::mem::take(&mut self.queued).into_values().collect()
    }

    pub fn has_overdue_request(&self, context: &Context, chain: &ProposalChain) -> bool {
        self.watched.values().any(|watched| {
            context.has_expired(watched.since, OVERDUE_TIMEOUT)
                && !watched.request.is_dominated_by(chain.get_base_table())
        })
    }
}
