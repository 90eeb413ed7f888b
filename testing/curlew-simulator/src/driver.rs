//! Drives one process's state machine and storage, as the real node's driver does.

use std::hash::Hash;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_node::storage::SnapshotProgress;
use curlew_protocol::message::Message;
use curlew_protocol::{Action, Event, LogRecord, LoggedChange, Role};

use super::api::ApiOutput;
use super::engine::Task;
use super::oracle::Admission;
use super::resources::{Pool, costs};
use super::sealing::SealAnswer;
use super::{ProcessIndex, Simulator};

/// A timer fires this long after its deadline, so that simulated time always advances.
const TIMER_LATENCY: Duration = Duration::from_micros(50);
/// More consecutive immediate timer events than this are a busy loop.
const MAX_IMMEDIATE_TIMER_COUNT: u32 = 2_000;
const MAX_JOB_DELAY: Duration = Duration::from_millis(20);
const MAX_VERIFICATION_DELAY: Duration = Duration::from_millis(1);
const MAX_SNAPSHOT_CHUNK_DELAY: Duration = Duration::from_millis(200);

/// The result of an event, which takes effect once the event's cost is spent.
pub(super) struct EventOutput {
    pub actions: Vec<Action>,
    has_left_fence: bool,
}

impl Simulator {
    pub(super) fn run_task(&mut self, index: ProcessIndex, task: Task) -> Result<()> {
        let Some(running) = self.get_running(index) else {
            return Ok(());
        };
        if let Some(deferred_tasks) = &mut running.deferred_tasks {
            deferred_tasks.push(task);
            return Ok(());
        }
        match task {
            Task::Deliver(event) => self.deliver_event(index, *event)?,
            Task::ReceiveMessage(from, priority, bytes) => {
                let cost = costs::compute_transport_cost(bytes.len());
                let task = Task::DeliverMessage(from, priority, bytes);
                self.run_after_work(index, Pool::Mesh, cost, task)?;
            }
            Task::DeliverMessage(from, priority, bytes) => {
                self.deliver_message(index, from, priority, bytes)?
            }
            Task::SendMessage(to, priority, bytes) => self.send_bytes(index, to, priority, &bytes),
            Task::FinishEvent(output) => {
                if output.has_left_fence {
                    self.admit_voter(index, output.actions)?;
                } else {
                    self.execute_actions(index, output.actions)?;
                }
                self.release_protocol_thread(index)?;
            }
            Task::AcceptConnection(id) => {
                let task = Task::Respond(vec![ApiOutput::Handshake(id)]);
                self.run_after_work(index, Pool::Handshakes, costs::SERVER_CONNECTION, task)?;
            }
            Task::ReceiveCalls(message_count, calls) => {
                self.receive_calls(index, message_count, calls)?
            }
            Task::SendResponses(message_count) => {
                let cost = self.compute_api_cost(message_count, 0);
                self.run_after_work(index, Pool::Api, cost, Task::FinishWork)?;
            }
            Task::AdmitCalls(calls) => self.admit_calls(index, calls)?,
            Task::Respond(sent) => {
                if let Some(responses) = &mut self.responses {
                    responses.extend(sent);
                }
            }
            Task::PollProcessor => self.poll_processor(index)?,
            Task::PollSendQueue(peer) => self.poll_send_queue(index, peer),
            Task::FinishWork => {}
            Task::Timer { deadline } => {
                if running
                    .timer_deadline
                    .take_if(|current| *current == deadline)
                    .is_some()
                {
                    self.deliver_event(index, Event::Timer)?;
                }
            }
            Task::SyncLog => self.sync_log(index)?,
            Task::WriteSnapshotChunk => self.write_snapshot_chunk(index)?,
            Task::RunJob(job) => {
                let (output, cost) = costs::measure_cost(|| job.run());
                let task = Task::Deliver(Box::new(Event::JobFinished(output)));
                self.run_after_work(index, Pool::Jobs, cost, task)?;
            }
            Task::Verify(job) => {
                let Some(running) = &mut self.processes[usize::from(index)].running else {
                    return Ok(());
                };
                let run_job = || {
                    costs::charge_time(costs::DECODED_BYTE * job.get_byte_count() as u32);
                    match &mut self.shared_batches {
                        Some(batches) => batches.run_job(job, self.now),
                        None => job.run(),
                    }
                };
                let (output, cost) =
                    costs::measure_cost(|| running.signature_cache.run_with_cache(run_job));
                let task = Task::Deliver(Box::new(Event::Verified(output)));
                self.run_after_work(index, Pool::Verification, cost, task)?;
            }
            Task::ReportLink { peer, generation } => self.report_link(index, peer, generation)?,
            Task::FetchStartingTable => self.fetch_starting_table(index),
            Task::EndBan(peer) => self.set_ban(index, peer, false),
        }
        Ok(())
    }

    /// Returns `None` if the process is not running.
    pub(super) fn handle_event(
        &mut self,
        index: ProcessIndex,
        event: Event,
    ) -> Result<Option<EventOutput>> {
        self.print_trace(|| match &event {
            Event::Message { from, bytes } => {
                format!("{index} <- {from} {:?}", Message::decode(bytes))
            }
            event => format!("{index} <- {event:?}"),
        });
        (self.now, index).hash(&mut self.event_hasher);
        let process = &mut self.processes[usize::from(index)];
        let (node, now) = (process.node, process.read_clocks(self.now));
        let Some(running) = &mut process.running else {
            return Ok(None);
        };
        if let (Event::Message { from, bytes }, false) = (&event, running.is_voting) {
            self.oracle.record_report(node, *from, bytes);
        }
        costs::charge_event(&event);
        let is_timer = matches!(event, Event::Timer);
        let actions = running.machine.handle_event(now, event);
        actions.iter().for_each(costs::charge_action);
        let mut has_left_fence = false;

        if !self.oracle.get_faulty_nodes().contains(node) {
            let is_due = running.machine.get_deadline() <= now.monotonic;
            running.immediate_timer_count = if is_due {
                running.immediate_timer_count + u32::from(is_timer)
            } else {
                0
            };
            ensure!(
                running.immediate_timer_count < MAX_IMMEDIATE_TIMER_COUNT,
                "busy loop: the deadline stays in the past"
            );
            if is_timer && !running.is_voting && running.machine.get_status().role == Role::Voting {
                running.is_voting = true;
                has_left_fence = true;
            }
        }
        Ok(Some(EventOutput {
            actions,
            has_left_fence,
        }))
    }

    /// Handles the event in which an honest node leaves the fence.
    fn admit_voter(&mut self, index: ProcessIndex, mut actions: Vec<Action>) -> Result<()> {
        // The event may adopt the view that completes the fence, before heartbeats report the new role.
        let is_heartbeat = |action: &Action| matches!(action, Action::Send { bytes, .. } if matches!(Message::decode(bytes), Ok(Message::Heartbeat(_))));
        let fenced_count = actions.iter().position(is_heartbeat).unwrap_or(0);
        let adoption_count = (actions[..fenced_count].iter())
            .rposition(|action| matches!(action, Action::Persist(LogRecord::Adoption { .. })))
            .map_or(0, |index| index + 1);
        self.execute_actions(index, actions.drain(..adoption_count).collect())?;
        let process = &self.processes[usize::from(index)];
        let (node, may_have_forgotten) = (process.node, process.undamaged_disk.is_some());
        let admission = self
            .oracle
            .check_admission(node, process.read_clocks(self.now))?;
        self.increment_count(if admission == Admission::Fence {
            "fences_passed"
        } else {
            "cold_starts"
        });
        if may_have_forgotten && admission == Admission::ColdStart {
            // An old disk in a cold start is a faulty node. More than f of them are outside the model.
            if !self.oracle.can_add_faulty_node() {
                self.restore_undamaged_disk(index);
                return self.start_process(index);
            }
            self.increment_count("cold_starts_with_old_disk");
            self.oracle.mark_faulty(node)?;
        }
        self.oracle.record_admission(node);
        self.execute_actions(index, actions)?;
        if may_have_forgotten {
            // The undamaged disk is obsolete from now on. Make the end of the fence durable, so that
            // the simulator knows which nodes can take part in a cold start.
            let process = self.get_process(index);
            process.undamaged_disk = None;
            process.disk.set_failure_countdown(None);
            if let Some(running) = &mut process.running {
                running.syncing_count = running.unsynced_records.len();
            }
            self.commit_syncing_records(index)?;
        }
        Ok(())
    }

    fn execute_actions(&mut self, index: ProcessIndex, actions: Vec<Action>) -> Result<()> {
        let process = &self.processes[usize::from(index)];
        let (node, now) = (process.node, process.read_clocks(self.now));
        let is_honest = !self.oracle.get_faulty_nodes().contains(node);
        let time = self.now;
        for action in actions {
            self.print_trace(|| match &action {
                Action::Send { to, bytes, .. } => {
                    format!("{index} -> {to:?} {:?}", Message::decode(bytes))
                }
                action => format!("{index} -> {action:?}"),
            });
            if is_honest {
                self.oracle.check_action(node, &action, now)?;
                get_count_name(&action)
                    .into_iter()
                    .for_each(|name| self.increment_count(name));
            }
            if let Some(cost) = costs::compute_catch_up_cost(&action) {
                self.run_after_work(index, Pool::Jobs, cost, Task::FinishWork)?;
            }
            let Some(running) = self.get_running(index) else {
                break;
            };
            match action {
                Action::Send {
                    to,
                    priority,
                    bytes,
                } => {
                    if !self.config.has_large_tables {
                        bytes.hash(&mut self.event_hasher);
                    }
                    let cost = costs::compute_transport_cost(bytes.len()) * to.len() as u32;
                    let task = Task::SendMessage(to, priority, bytes);
                    self.run_after_work(index, Pool::Mesh, cost, task)?;
                }
                Action::Persist(record) => running.unsynced_records.push(record),
                Action::Publish(adoption) => {
                    let epoch = adoption.view.get_height().epoch;
                    (running.published, running.published_at) = (Some(adoption.view), time);
                    if epoch < self.keys.cluster.get_epoch() {
                        self.increment_count("views_of_earlier_epochs");
                    }
                }
                Action::Unpublish => running.published = None,
                Action::Reply {
                    request_ids,
                    result,
                } => self.send_responses(index, request_ids, result)?,
                Action::AnswerSealBeforeFence(_) => {}
                Action::AnswerSeal(reply) => {
                    let answer = SealAnswer {
                        reply: *reply,
                        view: self.get_published_view(index).cloned(),
                        start_count: self.get_process(index).start_count,
                    };
                    self.seal_replies.insert(node, answer);
                }
                Action::RunJob(job) => {
                    let delay = self.draw_job_delay(MAX_JOB_DELAY);
                    self.schedule_task(index, delay, Task::RunJob(Box::new(job)));
                }
                Action::Verify(job) => {
                    let delay = self.draw_job_delay(MAX_VERIFICATION_DELAY);
                    self.schedule_task(index, delay, Task::Verify(job));
                }
                Action::GrantWindow(peer) => self.grant_window(index, peer),
                Action::Disconnect { peer, duration, .. } => self.ban_node(index, peer, duration),
            }
        }
        self.schedule_sync(index);
        self.schedule_timer(index);
        Ok(())
    }

    /// Where jobs have no cost, a random delay reorders their results.
    fn draw_job_delay(&mut self, max_delay: Duration) -> Duration {
        self.draw_delay(max_delay * u32::from(self.config.resources.is_none()))
    }

    pub(super) fn schedule_timer(&mut self, index: ProcessIndex) {
        let process = &mut self.processes[usize::from(index)];
        let Some(running) = &mut process.running else {
            return;
        };
        let deadline = process
            .started_at
            .saturating_add(running.machine.get_deadline());
        if deadline < running.timer_deadline.unwrap_or(Duration::MAX) {
            running.timer_deadline = Some(deadline);
            self.schedule_task(
                index,
                deadline.saturating_sub(self.now) + TIMER_LATENCY,
                Task::Timer { deadline },
            );
        }
    }

    pub(super) fn schedule_sync(&mut self, index: ProcessIndex) {
        let process = self.get_process(index);
        if let Some((running, max_delay)) = process.running.as_mut().zip(process.max_sync_delay)
            && running.syncing_count == 0
            && !running.unsynced_records.is_empty()
        {
            running.syncing_count = running.unsynced_records.len();
            let delay = self.draw_delay(max_delay);
            self.schedule_task(index, delay, Task::SyncLog);
        }
    }

    fn sync_log(&mut self, index: ProcessIndex) -> Result<()> {
        let process = self.get_process(index);
        if let Some(running) = process
            .running
            .as_mut()
            .filter(|_| process.max_sync_delay.is_none())
        {
            running.syncing_count = 0;
        }
        self.commit_syncing_records(index)
    }

    fn commit_syncing_records(&mut self, index: ProcessIndex) -> Result<()> {
        let discards_log = self.config.discards_log;
        let Some(running) = self
            .get_running(index)
            .filter(|running| running.syncing_count > 0)
        else {
            return Ok(());
        };
        let records: Vec<_> = running
            .unsynced_records
            .drain(..std::mem::take(&mut running.syncing_count))
            .collect();
        if discards_log {
            running.discarded_count += records.len() as u64;
            let record_count = running.discarded_count;
            return self.deliver_event(index, Event::Synced { record_count });
        }
        let record_count = match running.storage.commit_records(&records) {
            Ok(record_count) => record_count,
            Err(error) => return self.handle_storage_error(index, error),
        };
        let entry_count = running
            .published
            .as_ref()
            .map(|view| view.get_table().get_entry_count());
        let needs_checkpoint = entry_count
            .is_some_and(|entry_count| running.storage.poll_checkpoint_request(entry_count));
        self.oracle
            .note_sync(self.processes[usize::from(index)].node, record_count);
        self.start_snapshot(index);
        self.deliver_event(index, Event::Synced { record_count })?;
        if needs_checkpoint {
            self.deliver_event(index, Event::CheckpointRequested)?;
        }
        Ok(())
    }

    pub(super) fn start_snapshot(&mut self, index: ProcessIndex) {
        if let Some(running) = self.get_running(index)
            && let Some(writer) = running.storage.take_snapshot_writer()
        {
            running.snapshot_writer = Some(writer);
            self.schedule_task(index, Duration::ZERO, Task::WriteSnapshotChunk);
        }
    }

    fn write_snapshot_chunk(&mut self, index: ProcessIndex) -> Result<()> {
        if let Some(running) = self.get_running(index)
            && let Some((writer, view)) = running
                .snapshot_writer
                .as_mut()
                .zip(running.published.as_ref())
        {
            match writer.write_chunk(view) {
                Ok(SnapshotProgress::ViewTooOld | SnapshotProgress::ChunkWritten) => {}
                Ok(SnapshotProgress::Finished) => {
                    running.snapshot_writer = None;
                    let result = running
                        .storage
                        .finish_snapshot(view.get_table().get_entry_count());
                    self.increment_count("snapshots");
                    return result.or_else(|error| self.handle_storage_error(index, error));
                }
                Err(error) => return self.handle_storage_error(index, error),
            }
        }
        let delay = self.draw_delay(MAX_SNAPSHOT_CHUNK_DELAY);
        self.schedule_task(index, delay, Task::WriteSnapshotChunk);
        Ok(())
    }
}

fn get_count_name(action: &Action) -> Option<&'static str> {
    Some(match action {
        Action::Persist(LogRecord::Vote { .. }) => "votes",
        Action::Persist(LogRecord::StartingTable(_)) => "starting_tables_fetched",
        Action::Persist(LogRecord::Term(_)) => "term_entries",
        Action::Persist(LogRecord::Evidence(_)) => "evidence_records",
        Action::Persist(LogRecord::Lost(true)) => "old_disks_detected",
        Action::Persist(LogRecord::Adoption {
            change: LoggedChange::Delta(_) | LoggedChange::Compressed(_),
            ..
        }) => "catch_up_adoptions",
        Action::Reply { result: Ok(_), .. } => "receipts",
        Action::Reply { result: Err(_), .. } => "refusals",
        Action::GrantWindow(_) => "window grants",
        Action::Disconnect { .. } => "bans",
        _ => return None,
    })
}
