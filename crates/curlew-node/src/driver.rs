//! The protocol thread: feeds events to the state machine and executes its actions.
//!
//! Every action only hands data to another thread, so this one never waits for I/O.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_protocol::{Action, Event, Role, StateMachine};
use curlew_types::Decided;

use crate::epoch_link::{EpochLink, link_epochs};
use crate::handover::Handover;
use crate::jobs::JobThreads;
use crate::mesh::Mesh;
use crate::phases::PhaseTracker;
use crate::shared::{Shared, StatusSnapshot};
use crate::signed_height;
use crate::status_log::log_status_changes;
use crate::storage::{Storage, StorageThread};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Driver {
    pub machine: Box<dyn StateMachine>,
    pub mesh: Mesh,
    pub storage: StorageThread,
    pub jobs: JobThreads,
    pub shared: Arc<Shared>,
    pub epoch_link: Option<EpochLink>,
}

impl Driver {
    /// Runs until the inbox is closed. Every log record is then durable.
    pub fn run(mut self) -> (Storage, Handover, Mesh) {
        crate::threads::request_short_time_slices();
        self.process_events();
        let status = self.machine.get_status();
        let starting = || Decided::new_starting(&self.shared.cluster, status.table);
        let handover = Handover {
            cluster_hash: self.shared.cluster.get_hash(),
            decided: status.view.map_or_else(starting, Decided::from),
            pending: self.machine.list_pending_requests(),
            is_lost: status.role == Role::Lost,
            previous_view: status.previous_view,
            rate_limits: status.rate_limits,
            collection: None,
        };
        (self.storage.stop(), handover, self.mesh)
    }

    fn process_events(&mut self) {
        let phases = &mut PhaseTracker::new(self.shared.metrics.phases.clone());
        let mut next_status_at = Instant::now();
        let mut yield_until = Instant::now();
        loop {
            let now = Instant::now();
            if now >= next_status_at {
                next_status_at = now + STATUS_INTERVAL;
                self.publish_status();
                curlew_protocol::tuning::load_xp();
                phases.is_proposer = self.shared.inbox.get_proposer() == Some(self.shared.node);
            }
            if self.shared.publisher.take_view_request() {
                self.process_event(Event::ViewRequested, phases);
            }
            let timer_at = self.shared.clock.to_instant(self.machine.get_deadline());
            let is_timer_due = timer_at.is_some_and(|time| time <= now);
            if is_timer_due && (now >= yield_until || self.shared.inbox.is_empty()) {
                let duration = self.process_event(Event::Timer, phases);
                // Queued events get as much time, so a timer that is always due cannot starve them.
                yield_until = now + 2 * duration;
            }
            // If the timer was due, this does not block.
            let deadline = timer_at
                .into_iter()
                .fold(now + STATUS_INTERVAL, Instant::min);
            let Ok(event) = self.shared.inbox.pop_event(deadline) else {
                return;
            };
            if let Some(event) = event {
                self.process_event(event, phases);
            }
        }
    }

    /// Returns the time that `event` took.
    fn process_event(&mut self, event: Event, phases: &mut PhaseTracker) -> Duration {
        let sender = match event {
            Event::Message { from, .. } => Some(from),
            _ => None,
        };
        let started_at = Instant::now();
        let now = self.shared.clock.get_now();
        phases.handle_event(&event, now.unix_us);
        let actions = self.machine.handle_event(now, event);
        let handled_us = now.unix_us + started_at.elapsed().as_micros() as u64;
        // A message that completes a vote, an adoption or a term does the whole cluster's work,
        // whichever peer delivered it, and a faulty peer cannot produce such messages at will.
        let has_made_progress = actions
            .iter()
            .any(|action| matches!(action, Action::Persist(_)));
        for action in actions {
            phases.handle_action(&action, handled_us);
            self.execute_action(action);
        }
        self.mesh.flush_commands();
        let duration = started_at.elapsed();
        if let Some(peer) = sender.filter(|_| !has_made_progress) {
            self.shared.inbox.charge_peer(peer, duration);
        }
        self.shared
            .metrics
            .event_duration
            .observe(duration.as_secs_f64());
        duration
    }

    fn execute_action(&mut self, action: Action) {
        match action {
            Action::Send {
                to,
                priority,
                bytes,
            } => self.mesh.send_message(to, priority, bytes),
            Action::Persist(record) => {
                signed_height::publish_record(&self.shared.publisher, &record);
                self.storage.persist(record);
            }
            Action::Publish(adoption) => {
                let now_us = self.shared.clock.get_now().unix_us;
                let latency = adoption.view.get_certificate().get_age(now_us);
                self.shared.metrics.view_latency.observe(latency);
                let lag = self.shared.get_status().protocol.timestamp_lag;
                (self.shared.metrics.writes).record_view(latency.saturating_sub(lag));
                self.storage.publish(&adoption.view);
                let Shared {
                    publisher, cluster, ..
                } = &*self.shared;
                publisher.publish(link_epochs(
                    adoption,
                    publisher.get_view(),
                    &mut self.epoch_link,
                    cluster,
                ));
            }
            Action::Reply {
                request_ids,
                result,
            } => {
                self.shared.metrics.writes.record_reply(&result);
                self.shared.pending_replies.send_reply(request_ids, result)
            }
            Action::AnswerSeal(reply) => {
                // Without a receiver, the call has timed out and will be repeated.
                self.shared.seal_replies.send((reply, true)).ok();
            }
            Action::AnswerSealBeforeFence(reply) => {
                self.shared.seal_replies.send((reply, false)).ok();
            }
            Action::Unpublish => self.shared.publisher.withdraw_view(),
            Action::Verify(job) => self.jobs.submit_verification(job),
            Action::RunJob(job) => self.jobs.submit_job(job),
            Action::GrantWindow(peer) => self.shared.inbox.grant_window(peer),
            Action::Disconnect {
                peer,
                duration,
                reason,
            } => {
                tracing::warn!(peer, duration_s = duration.as_secs(), reason, "banned peer");
                self.mesh.ban_peer(peer, duration);
            }
        }
    }

    fn publish_status(&mut self) {
        let protocol = self.machine.get_status();
        signed_height::publish_status(&self.shared.publisher, &protocol);
        self.shared.inbox.set_proposer(protocol.proposer);
        log_status_changes(&self.shared, &self.shared.get_status().protocol, &protocol);
        let storage = self.storage.get_statistics();
        *self.shared.status.lock() = Arc::new(StatusSnapshot {
            protocol,
            storage,
            taken_at: Instant::now(),
        });
    }
}
