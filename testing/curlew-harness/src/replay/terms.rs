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

fn sign_vote(testnet: &Testnet, term: u64, node: NodeIndex) -> Result<TermVote> {
    let config = NodeConfig::load(testnet.get_node_config_path(node))?;
    let keys = NodeKeys::from_toml(&read_text(&config.key_file)?)?;
    Ok(TermVote::sign(testnet.get_cluster(), term, node, &keys))
}

/// Returns the term that follows if the proposer of `current` and its standby fail.
pub fn predict_successor(testnet: &Testnet, current: Term) -> Result<Term> {
    byzantine::predict_successor(testnet.get_cluster(), current, |term, node| {
        sign_vote(testnet, term, node)
    })
}

/// Returns the other node that may propose in `term`, if `proposer` is one of two.
pub fn find_standby(testnet: &Testnet, (term, proposer): Term) -> Result<Option<NodeIndex>> {
    let cluster = testnet.get_cluster();
    let certificate = byzantine::certify_term(cluster, |node| sign_vote(testnet, term, node))?;
    let pair = [
        Some(certificate.get_proposer(cluster)),
        certificate.get_backup(cluster),
    ];
    let index = pair.iter().position(|node| *node == Some(proposer));
    Ok(index.and_then(|index| pair[1 - index]))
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

#[cfg(test)]
mod tests {
    use curlew_testnet::TestnetSpec;
    use curlew_types::Candidates;

    use super::*;
    use crate::replay::actions::parse_faults;
    use crate::replay::faults::build_external_timeline;

    #[test]
    fn follow_failed_proposers_in_samples_and_external_actions() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let hosts = (1..=4).map(|index| format!("127.0.1.{index}=region-{index}").parse().unwrap());
        let spec = TestnetSpec {
            operator_count: 1,
            ..TestnetSpec::from_hosts(7, 7000, hosts.collect())
        };
        let testnet = Testnet::create(directory.path(), &spec)?;
        let first = (3, 2);
        let second = predict_successor(&testnet, first)?;
        let third = predict_successor(&testnet, second)?;
        let placed = (
            Candidates::Inside(0).find_next_term(testnet.get_cluster(), third.0),
            0,
        );
        let samples = [first, first, third, placed].map(|(term, proposer)| Sample {
            term,
            proposer,
            ..Sample::default()
        });
        assert_eq!(
            list_proposers(&testnet, &samples),
            [2, second.1, third.1, 0]
        );

        let actions = parse_faults(
            r#"[{"at_s": 1, "applied_s": 1, "action": "pause", "nodes": ["proposer"]},
                {"at_s": 2, "applied_s": 2, "action": "byzantine", "behavior": "slow", "nodes": ["next_proposer"]}]"#,
        )?;
        let (timeline, _) = build_external_timeline(actions, first, &testnet)?;
        assert!(timeline.get_stopped_nodes().iter().eq([2]));
        assert!(timeline.faulty.iter().eq([second.1]));
        Ok(())
    }
}
