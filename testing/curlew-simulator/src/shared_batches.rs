//! Lets all nodes share one decoded copy of each batch, which saves most of the time and memory of a
//! large cluster. Each node is still charged for the batch's signatures.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use curlew_protocol::message::BatchId;
use curlew_protocol::{VerificationJob, VerificationOutput};
use curlew_safety::Batch;

use crate::resources::costs;

const RETENTION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct SharedBatches {
    batches: HashMap<BatchId, Batch>,
    expiry_queue: VecDeque<(Duration, BatchId)>,
}

impl SharedBatches {
    pub fn run_job(&mut self, job: VerificationJob, now: Duration) -> VerificationOutput {
        while let Some((_, id)) = self
            .expiry_queue
            .pop_front_if(|(time, _)| now >= *time + RETENTION)
        {
            self.batches.remove(&id);
        }
        let (output, skipped_count) = job.run_with(|id| self.batches.get(id).cloned());
        costs::charge_operator_signatures(skipped_count);
        for batch in output.iter_batches() {
            if self.batches.insert(batch.get_id(), batch.clone()).is_none() {
                self.expiry_queue.push_back((now, batch.get_id()));
            }
        }
        output
    }
}
