//! Starts the jobs that verify batches, and limits how many run.

use curlew_table::Table;
use rand::RngExt;

use crate::context::Context;
use crate::interface::Action;
use crate::message::BatchBody;
use crate::tuning::MAX_BATCH_BYTES;
use crate::verification::{BatchResult, Origin, Source, VerificationJob, VerificationOutput};

/// Each [`Source`] has this many jobs, so none can starve another.
const MAX_JOB_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct Verifier {
    /// By source.
    job_counts: [usize; 3],
    /// The input size of the running jobs of [`Source::Queue`].
    queue_bytes: usize,
}

impl Verifier {
    pub fn has_free_job(&self, source: Source) -> bool {
        self.job_counts[source as usize] < MAX_JOB_COUNT
    }

    pub fn is_idle(&self, source: Source) -> bool {
        self.job_counts[source as usize] == 0
    }

    pub fn is_busy(&self) -> bool {
        self.job_counts != [0; 3]
    }

    pub fn get_queue_bytes(&self) -> usize {
        self.queue_bytes
    }

    /// Returns the size of the job's input, or 0 if `source` has no free job or `take_input` no input.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        decided: &Table,
        source: Source,
        mut take_input: impl FnMut(&Context) -> Option<(Origin, BatchBody)>,
    ) -> usize {
        let (mut inputs, mut byte_count) = (Vec::new(), 0);
        while self.has_free_job(source)
            && byte_count < MAX_BATCH_BYTES
            && let Some((origin, body)) = take_input(context)
        {
            byte_count += body.get_byte_count();
            inputs.push((origin, body));
        }
        if inputs.is_empty() {
            return 0;
        }
        self.job_counts[source as usize] += 1;
        self.queue_bytes += byte_count * usize::from(matches!(source, Source::Queue));
        context.outbox.push_action(Action::Verify(VerificationJob {
            source,
            cluster: context.cluster.clone(),
            decided: decided.clone(),
            sample_index: context.rng.random::<u32>() as usize,
            inputs,
        }));
        byte_count
    }

    pub fn finish_job(&mut self, output: VerificationOutput) -> Vec<BatchResult> {
        self.job_counts[output.source as usize] -= 1;
        self.queue_bytes -= output.byte_count * usize::from(matches!(output.source, Source::Queue));
        output.results
    }
}
