//! Runs the protocol's background jobs below the priority of votes.

use std::sync::Arc;

use crossbeam_channel::Sender;
use curlew_client::chunk_file::ChunkFile;
use curlew_protocol::Event;
use curlew_protocol::catch_up::Job;

use crate::Error;
use crate::inbox::Inbox;
use crate::threads::{lower_thread_priority, spawn_thread};

/// The name, thread count and nice increment of a pool.
type PoolConfig = (&'static str, usize, i32);

const NORMAL_POOL: PoolConfig = ("job", 3, 5);
/// Against a voter's thread, one of these gets an eighth of a core, so a busy node still serves.
const LOW_PRIORITY_POOL: PoolConfig = ("serve", 2, 9);

/// The job threads, which end when this value is dropped. The protocol bounds the number of
/// outstanding jobs, and thereby the queues.
pub(crate) struct JobThreads {
    normal: Sender<Job>,
    low_priority: Sender<Job>,
}

impl JobThreads {
    pub fn start(inbox: &Arc<Inbox>, chunk_file: &Arc<ChunkFile>) -> Result<Self, Error> {
        Ok(Self {
            normal: start_pool(NORMAL_POOL, inbox, chunk_file)?,
            low_priority: start_pool(LOW_PRIORITY_POOL, inbox, chunk_file)?,
        })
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

fn start_pool(
    (name, thread_count, nice_increment): PoolConfig,
    inbox: &Arc<Inbox>,
    chunk_file: &Arc<ChunkFile>,
) -> Result<Sender<Job>, Error> {
    let (sender, jobs) = crossbeam_channel::unbounded::<Job>();
    for _ in 0..thread_count {
        let (jobs, inbox, chunk_file) = (jobs.clone(), inbox.clone(), chunk_file.clone());
        spawn_thread(name, move || {
            lower_thread_priority(nice_increment);
            for job in jobs {
                let output = job.run();
                if let Some((certificate, delta)) = output.get_verified_chunk() {
                    chunk_file.save_chunk(certificate, delta);
                } else if let Some(height) = output.get_completed_height() {
                    chunk_file.remove_if_obsolete(height);
                }
                inbox.push_event(Event::JobFinished(output));
            }
            Ok(())
        })?;
    }
    Ok(sender)
}
