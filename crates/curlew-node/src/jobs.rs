//! Runs the protocol's verification and catch-up jobs on other threads.

use std::sync::Arc;

use crossbeam_channel::Sender;
use curlew_protocol::catch_up::Job;
use curlew_protocol::{Event, VerificationJob};
use curlew_storage::chunk_file::ChunkFile;

use crate::Error;
use crate::inbox::Inbox;
use crate::threads::{lower_thread_priority, spawn_thread};

/// The name, thread count and nice increment of a pool.
type PoolConfig = (&'static str, usize, i32);

/// Yields to the protocol thread. On a busy host, verifying further ahead would delay the joins and votes.
const VERIFICATION_POOL: PoolConfig = ("verify", 4, 5);
const NORMAL_POOL: PoolConfig = ("job", 3, 5);
/// Against a voter's thread, one of these gets an eighth of a core, so a busy node still serves.
const LOW_PRIORITY_POOL: PoolConfig = ("serve", 2, 9);

/// The job threads, which end when this value is dropped. The protocol bounds the number of
/// outstanding jobs, and thereby the queues.
pub(crate) struct JobThreads {
    verification: Sender<VerificationJob>,
    normal: Sender<Job>,
    low_priority: Sender<Job>,
}

impl JobThreads {
    pub fn start(inbox: &Arc<Inbox>, chunk_file: &Arc<ChunkFile>) -> Result<Self, Error> {
        let chunk_file = chunk_file.clone();
        let run_job = move |job: Job| {
            let output = job.run();
            if let Some((certificate, delta)) = output.get_verified_chunk() {
                chunk_file.save_chunk(certificate, delta);
            } else if let Some(height) = output.get_completed_height() {
                chunk_file.remove_if_obsolete(height);
            }
            Event::JobFinished(output)
        };
        Ok(Self {
            verification: start_pool(VERIFICATION_POOL, inbox, |job: VerificationJob| {
                Event::Verified(job.run())
            })?,
            normal: start_pool(NORMAL_POOL, inbox, run_job.clone())?,
            low_priority: start_pool(LOW_PRIORITY_POOL, inbox, run_job)?,
        })
    }

    pub fn submit_verification(&self, job: VerificationJob) {
        (self.verification.send(job)).expect("job threads outlive their sender");
    }

    pub fn submit_job(&self, job: Job) {
        let pool = if job.is_low_priority {
            &self.low_priority
        } else {
            &self.normal
        };
        pool.send(job).expect("job threads outlive their sender");
    }
}

fn start_pool<T: Send + 'static>(
    (name, thread_count, nice_increment): PoolConfig,
    inbox: &Arc<Inbox>,
    run_job: impl Fn(T) -> Event + Clone + Send + 'static,
) -> Result<Sender<T>, Error> {
    let (sender, jobs) = crossbeam_channel::unbounded();
    for _ in 0..thread_count {
        let (jobs, inbox, run_job) = (jobs.clone(), inbox.clone(), run_job.clone());
        spawn_thread(name, move || {
            if name == "verify" {
                lower_thread_priority(curlew_server::read_switch!("X_VERIFY_NICE", 5) as i32);
                curlew_server::set_scheduling(0, curlew_server::read_switch!("X_VERIFY_SLICE_US", 0));
            } else {
                lower_thread_priority(nice_increment);
            }
            for job in jobs {
                inbox.push_event(run_job(job));
            }
            Ok(())
        })?;
    }
    Ok(sender)
}
