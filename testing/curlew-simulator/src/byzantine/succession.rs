//! Computes the next proposer from the keys of a quorum, so that a scenario can make it faulty.

use anyhow::{Context, Result};
use curlew_types::{Candidates, Cluster, NodeIndex, TermCertificate, TermVote, combine_term_votes};

/// Returns the term and the proposer that follow if `proposer` fails in `term`.
/// `sign_vote(term, node)` returns that node's vote.
pub fn predict_successor(
    cluster: &Cluster,
    (term, proposer): (u64, NodeIndex),
    sign_vote: impl Fn(u64, NodeIndex) -> Result<TermVote>,
) -> Result<(u64, NodeIndex)> {
    let term = Candidates::Outside(cluster.get_region(proposer)).find_next_term(cluster, term);
    let certificate = certify_term(cluster, |node| sign_vote(term, node))?;
    Ok((term, certificate.get_proposer(cluster)))
}

/// Combines the votes that `sign_vote(node)` returns for one term.
pub fn certify_term(
    cluster: &Cluster,
    sign_vote: impl Fn(NodeIndex) -> Result<TermVote>,
) -> Result<TermCertificate> {
    let voters = cluster.get_all_nodes().iter().take(cluster.get_quorum());
    let votes: Vec<_> = voters.map(sign_vote).collect::<Result<_>>()?;
    combine_term_votes(&votes, cluster).context("a term vote is invalid")
}
