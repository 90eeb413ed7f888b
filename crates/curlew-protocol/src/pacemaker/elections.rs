//! Counts complaints and term votes for the terms above the current one.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_types::{Candidates, NodeIndex, NodeSet, TermCertificate, TermVote, combine_term_votes};
use rand::RngExt;

use crate::context::Context;
use crate::misbehavior::Misbehavior;
use crate::tuning::SHARE_CHECK_INTERVAL;

/// What is known about one term above the current one.
#[derive(Default)]
struct Election {
    /// When each node's complaint or preference expires.
    supporters: BTreeMap<NodeIndex, Duration>,
    /// Authenticated by the link. The shares are verified only when they are combined.
    votes: BTreeMap<NodeIndex, TermVote>,
    /// `Some` once a combination has failed: when this node begins to verify single shares.
    check_shares_at: Option<Duration>,
    /// The nodes whose shares have been verified singly.
    verified: NodeSet,
}

impl Election {
    fn select_quorum(&self, quorum: usize) -> Option<Vec<TermVote>> {
        let votes = (self.votes.values())
            .filter(|vote| self.check_shares_at.is_none() || self.verified.contains(vote.node));
        (votes.clone().count() >= quorum).then(|| votes.cloned().collect())
    }

    fn get_check_deadline(&self) -> Option<Duration> {
        self.check_shares_at
            .filter(|_| self.verified.len() < self.votes.len())
    }
}

#[derive(Default)]
pub(super) struct Elections(BTreeMap<u64, Election>);

impl Elections {
    pub fn enter_term(&mut self, entered_term: u64) {
        self.0.retain(|term, election| {
            election.supporters.clear();
            *term > entered_term
        });
    }

    /// One term for each set of candidates is electable, which bounds the state that peers can create.
    fn get_election(&mut self, context: &Context, term: u64) -> Option<&mut Election> {
        let distance = term.checked_sub(context.get_term())?;
        ((1..=Candidates::get_period(&context.cluster)).contains(&distance))
            .then(|| self.0.entry(term).or_default())
    }

    /// Records that `node`, which is in the current term, asks for `term` during `lifetime`.
    pub fn add_supporter(
        &mut self,
        context: &Context,
        node: NodeIndex,
        term: u64,
        lifetime: Duration,
    ) {
        if let Some(election) = self.get_election(context, term) {
            let expiry = election.supporters.entry(node).or_default();
            *expiry = (context.now + lifetime).max(*expiry);
        }
    }

    pub fn remove_supporter(&mut self, node: NodeIndex, term: u64) {
        if let Some(election) = self.0.get_mut(&term) {
            election.supporters.remove(&node);
        }
    }

    pub fn add_vote(&mut self, context: &Context, vote: TermVote) {
        if let Some(election) = self.get_election(context, vote.term) {
            election.votes.entry(vote.node).or_insert(vote);
        }
    }

    pub fn list_votes(&self, node: NodeIndex) -> Vec<TermVote> {
        (self
            .0
            .values()
            .filter_map(|election| election.votes.get(&node).cloned()))
        .collect()
    }

    /// Signs a term vote once `f + 1` nodes have, or while this node asks for one of `own_terms` that more
    /// than half of the nodes support. So a proposer that recovers while the complaints travel stays.
    pub fn sign_due_vote(
        &mut self,
        context: &Context,
        own_terms: [Option<u64>; 2],
    ) -> Option<TermVote> {
        let cluster = &context.cluster;
        let (term, election) = self.0.iter_mut().find(|(term, election)| {
            let supporters = election
                .supporters
                .values()
                .filter(|expiry| context.now < **expiry);
            !election.votes.contains_key(&context.node)
                && ((own_terms.contains(&Some(**term))
                    && supporters.count() > cluster.get_node_count() / 2)
                    || election.votes.len() > cluster.get_max_faulty_count())
        })?;
        let vote = TermVote::sign(cluster, *term, context.node, &*context.signer);
        election.votes.insert(context.node, vote.clone());
        Some(vote)
    }

    /// Combines `q` term votes: unverified ones at first, and only verified ones after a failure.
    ///
    /// Single checks cost a pairing per share, and the first node to finish sends the others the term
    /// certificate. So nodes begin at random times, about one per region and `SHARE_CHECK_INTERVAL`.
    pub fn combine_votes(&mut self, context: &mut Context) -> Option<TermCertificate> {
        self.0.values_mut().rev().find_map(|election| {
            let votes = election.select_quorum(context.cluster.get_quorum())?;
            let certificate = combine_term_votes(&votes, &context.cluster);
            if certificate.is_none() {
                let region_size = context.get_region_members(context.node).len() as f64;
                let delay =
                    SHARE_CHECK_INTERVAL.mul_f64(context.rng.random_range(0.0..=region_size - 1.0));
                election.check_shares_at = Some(context.now + delay);
            }
            certificate
        })
    }

    pub fn get_share_check_deadline(&self) -> Option<Duration> {
        self.0
            .values()
            .filter_map(Election::get_check_deadline)
            .min()
    }

    /// Verifies one share if that is due, and returns whether it did.
    pub fn check_next_share(&mut self, context: &mut Context) -> bool {
        let is_due = |election: &&mut Election| {
            (election.get_check_deadline()).is_some_and(|time| context.now >= time)
        };
        let Some(election) = self.0.values_mut().find(is_due) else {
            return false;
        };
        let mut unverified = election
            .votes
            .iter()
            .filter(|(node, _)| !election.verified.contains(**node));
        let (&node, vote) = unverified
            .next()
            .expect("a check is due only for an unverified share");
        context.counters.bls_verification_count += 1;
        if vote.verify(&context.cluster).is_ok() {
            election.verified.insert(node);
        } else {
            election.votes.remove(&node);
            context.ban_peer(node, Misbehavior::InvalidSignature);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::build_context;

    #[test]
    fn vote_only_while_this_node_and_more_than_half_support() {
        let (mut elections, mut context) = (Elections::default(), build_context(0));
        let lifetime = Duration::from_secs(1);
        for (node, time_ms, is_vote_expected) in [
            (1, 0, false),
            (2, 500, false),
            (3, 1000, false),
            (1, 1400, true),
        ] {
            context.now = Duration::from_millis(time_ms);
            elections.add_supporter(&context, node, 1, lifetime);
            assert!(elections.sign_due_vote(&context, [Some(2), None]).is_none());
            assert_eq!(
                elections.sign_due_vote(&context, [Some(1), None]).is_some(),
                is_vote_expected
            );
        }
    }
}
