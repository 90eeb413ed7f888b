//! Abuses takeovers. As the standby, it claims the role all the time, behind the back of a working
//! proposer. As aggregator, it makes that proposer look silent. As the proposer, it falls silent until
//! its standby has taken over, and takes the role back. It votes only for faulty proposers.

use curlew_protocol::Action;
use curlew_protocol::message::{Message, get_range};
use curlew_types::{Adoption, NodeSet, View};

use super::forgery::{sign_fresh_batch, sign_proposal_on_view};
use super::{Attack, Context, is_vote, remove_term_change_support};

const PERIOD_MS: u128 = 400;
const SILENCE_MS: u128 = 200;
const BATCH_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Usurp {
    view: Option<View>,
    claim_count: u64,
}

impl Usurp {
    /// Has each region vote for another batch, high in the next range.
    fn claim_role(&mut self, context: &mut Context) -> Option<()> {
        let (template, view) = (context.proposal.clone()?, self.view.as_ref()?);
        let (height, cluster) = (
            template.signed.header.height,
            context.config.cluster.clone(),
        );
        let primary = context.get_proposer().filter(|_| context.is_standby)?;
        let (term, range) = (height.term, get_range(height) | 1);
        let victims = context.honest_nodes - NodeSet::from_node(primary);
        context.send_message(victims, &Message::KeepAlive { term, range });
        for region in 0..cluster.get_region_count() {
            self.claim_count += 1;
            let sequence = (u64::from(range) << u32::BITS) + (1 << 31) + 2 * self.claim_count;
            let body = sign_fresh_batch(context, BATCH_BYTES);
            let proposal = sign_proposal_on_view(context, &template, view, sequence, body);
            context.count_attack("false_takeovers", 1);
            let to = cluster.get_region_nodes(region) & victims;
            context.send_message(to, &Message::Proposal(Box::new(proposal)));
        }
        Some(())
    }
}

impl Attack for Usurp {
    fn send_message(&mut self, context: &mut Context, to: NodeSet, mut message: Message) {
        let is_sent = match (context.has_honest_proposer(), context.is_proposer()) {
            (true, _) => {
                !is_vote(&message)
                    && !matches!(
                        message,
                        Message::Proposal(_) | Message::Batches(_) | Message::KeepAlive { .. }
                    )
            }
            (false, true) if context.now.as_millis() % PERIOD_MS < SILENCE_MS => false,
            (false, _) => remove_term_change_support(&mut message),
        };
        if is_sent {
            context.send_message(to, &message);
        } else {
            context.count_attack("withheld_messages", to.len());
        }
    }

    fn publish_view(&mut self, context: &mut Context, adoption: Adoption) {
        self.view = Some(adoption.view.clone());
        context.push_action(Action::Publish(adoption));
    }

    fn handle_timer(&mut self, context: &mut Context) {
        if context.has_honest_proposer() {
            self.claim_role(context);
        }
    }
}
