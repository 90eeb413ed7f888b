//! Runs the protocol's background jobs below the priority of votes.

use std::sync::Arc;

use crossbeam_channel::Sender;
use curlew_client::chunk_file::ChunkFile;
use curlew_protocol::Event;
use curlew_protocol::catch_up::Job;

use crate::Error;
use crate::inbox::Inbox;
use crate::threads::{lower_thread_priority, spawn_thread};

const JOB_THREAD_COUNT: usize = 3;
const JOB_NICE_INCREMENT: i32 = 5;

/// Starts the job threads, which end when the returned sender is dropped. The protocol bounds the
/// number of outstanding jobs, and thereby the queue.
pub(crate) fn start_job_threads(
    inbox: &Arc<Inbox>,
    chunk_file: Arc<ChunkFile>,
) -> Result<Sender<Job>, Error> {
    let (sender, jobs) = crossbeam_channel::unbounded::<Job>();
    for _ in 0..JOB_THREAD_COUNT {
        let (jobs, inbox, chunk_file) = (jobs.clone(), inbox.clone(), chunk_file.clone());
        spawn_thread("job", move || {
            lower_thread_priority(JOB_NICE_INCREMENT);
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
