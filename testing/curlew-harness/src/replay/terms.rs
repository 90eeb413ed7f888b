//! The sequence of proposers, which a testnet's keys determine.

use anyhow::Result;
use curlew_node::NodeConfig;
use curlew_simulator::byzantine;
use curlew_storage::files::read_text;
use curlew_testnet::Testnet;
use curlew_types::{NodeIndex, NodeKeys, TermVote};

use super::sampler::Sample;

/// A term, and its proposer.
pub type Term = (u64, NodeIndex);

/// Returns the term that follows if the proposer of `current` fails.
pub fn predict_successor(testnet: &Testnet, current: Term) -> Result<Term> {
    let cluster = testnet.get_cluster();
    byzantine::predict_successor(cluster, current, |term, node| {
        let config = NodeConfig::load(testnet.get_node_config_path(node))?;
        let keys = NodeKeys::from_toml(&read_text(&config.key_file)?)?;
        Ok(TermVote::sign(cluster, term, node, &keys))
    })
}

/// Returns the proposer of each term, including those that failed between two `samples`.
pub fn list_proposers(testnet: &Testnet, samples: &[Sample]) -> Vec<NodeIndex> {
    let mut terms: Vec<Term> = Vec::new();
    for sampled in samples.iter().map(|sample| (sample.term, sample.proposer)) {
        let known_count = terms.len();
        while let Some(&last) = terms.last().filter(|last| last.0 < sampled.0)
            && let Ok(successor) = predict_successor(testnet, last)
        {
            terms.push(successor);
        }
        // A term that placement chose, or one of a later epoch, does not follow from failures.
        if terms.last() != Some(&sampled) {
            terms.truncate(known_count);
            terms.push(sampled);
        }
    }
    terms.into_iter().map(|(_, proposer)| proposer).collect()
}
