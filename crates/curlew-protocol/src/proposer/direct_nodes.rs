//! The nodes that get batches from the proposer, because no aggregator delivers to them.

use std::time::Duration;

use curlew_types::{NodeIndex, NodeSet};

/// A node that fetches twice within this interval gets batches directly.
const REPEATED_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long it gets them. Doubles with each repetition.
const MIN_DIRECT_DURATION: Duration = Duration::from_secs(2);
const MAX_DIRECT_DURATION: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
struct NodeRecord {
    fetched_at: Option<Duration>,
    direct_until: Duration,
    direct_duration: Duration,
}

pub(crate) struct DirectNodes(Vec<NodeRecord>);

impl DirectNodes {
    pub fn new(node_count: usize) -> Self {
        Self(vec![NodeRecord::default(); node_count])
    }

    /// Records that `node` had to fetch batches from the proposer. While no certificates form, one fetch is enough.
    pub fn note_fetch(&mut self, node: NodeIndex, is_stalled: bool, now: Duration) {
        let record = &mut self.0[usize::from(node)];
        let previous = record
            .fetched_at
            .replace(now)
            .map(|time| time.max(record.direct_until));
        if now >= record.direct_until
            && (is_stalled || previous.is_some_and(|time| now < time + REPEATED_FETCH_INTERVAL))
        {
            record.direct_duration =
                (record.direct_duration * 2).clamp(MIN_DIRECT_DURATION, MAX_DIRECT_DURATION);
            record.direct_until = now + record.direct_duration;
        }
    }

    pub fn get_nodes(&self, now: Duration) -> NodeSet {
        (0..)
            .zip(&self.0)
            .filter(|(_, record)| now < record.direct_until)
            .map(|(node, _)| node)
            .collect()
    }
}
