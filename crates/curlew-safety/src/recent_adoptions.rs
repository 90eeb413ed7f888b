//! The last adoptions of a replayed log. After a restart of all nodes, no node has any other
//! history, and the nodes that stopped a few heights earlier would need a chunk transfer.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_table::Delta;
use curlew_types::{Adoption, Change, Header, Height, View, WireRequest};

/// By header timestamp. The voters of a certificate are at most a few round trips behind it.
const MAX_AGE_US: u64 = 1_000_000;
/// The records of one answer to a delta query.
const MAX_RECORD_COUNT: usize = 100_000;

struct Step {
    base: Height,
    timestamp_us: u64,
    requests: Vec<WireRequest>,
    delta: Option<Arc<Delta>>,
}

impl Step {
    fn count_records(&self) -> usize {
        let update_counts = self.requests.iter().map(WireRequest::get_update_count);
        update_counts.sum::<usize>() + self.delta.as_ref().map_or(0, |delta| delta.len())
    }
}

/// A gapless chain that ends at the last adoption.
#[derive(Default)]
pub(crate) struct RecentAdoptions {
    steps: VecDeque<Step>,
    record_count: usize,
}

impl RecentAdoptions {
    /// The table at `base`, joined with `requests` and `delta`, is the table of `header`.
    pub fn push_adoption(
        &mut self,
        base: Height,
        header: &Header,
        requests: Vec<WireRequest>,
        delta: Option<Arc<Delta>>,
    ) {
        let step = Step {
            base,
            timestamp_us: header.timestamp_us,
            requests,
            delta,
        };
        self.record_count += step.count_records();
        self.steps.push_back(step);
        while let Some(oldest) = self.steps.pop_front_if(|oldest| {
            self.record_count > MAX_RECORD_COUNT
                || header.timestamp_us.abs_diff(oldest.timestamp_us) > MAX_AGE_US
        }) {
            self.record_count -= oldest.count_records();
        }
    }

    /// Returns the chain as one adoption of `view`, which is that of its last step.
    pub fn merge_steps(&self, view: &View) -> Option<Adoption> {
        let records = self.steps.iter().flat_map(|step| {
            let requests = step.requests.iter().flat_map(WireRequest::iter_records);
            requests.chain(step.delta.iter().flat_map(|delta| delta.iter()))
        });
        Some(Adoption {
            view: view.clone(),
            base: self.steps.front()?.base,
            change: Change::Delta(Arc::new(records.collect())),
        })
    }
}
