//! The colluding operator exceeds its rate limit at all honest nodes at once, so that an honest
//! proposer drops requests that they have admitted. The faulty nodes always complain about it.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::forgery::sign_fresh_updates;
use super::{Attack, Context};

/// The highest `max_updates_per_second` that the attack exceeds by the proposer's burst.
pub const EXCEEDED_OPERATOR_RATE: u32 = 500;
/// All faulty nodes submit at each multiple of this wall-clock time.
const ROUND_INTERVAL_US: u64 = 500_000;

#[derive(Default)]
pub(super) struct ExceedRate {
    round: u64,
}

impl Attack for ExceedRate {
    fn handle_timer(&mut self, context: &mut Context) {
        let round = context.unix_us / ROUND_INTERVAL_US;
        if std::mem::replace(&mut self.round, round) == round {
            return;
        }
        context.complain_about_honest_proposer();
        // The size varies, so the operator's balance returns to zero at any age of the dropped requests.
        let update_count =
            ChaCha8Rng::seed_from_u64(round).random_range(1..=EXCEEDED_OPERATOR_RATE);
        let faulty_nodes: Vec<_> = (context.config.cluster.get_all_nodes() - context.honest_nodes)
            .iter()
            .collect();
        for (ingress, sender) in context.honest_nodes.iter().zip(faulty_nodes.iter().cycle()) {
            if *sender == context.config.node && !context.control.has_submission(ingress) {
                let request = sign_fresh_updates(context, update_count.into());
                context.control.add_submission(ingress, request);
            }
        }
    }
}
