//! A simulated administrator who seals the epoch (`docs/protocol.md` section 10, steps 1 and 2).

use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::Event;
use curlew_table::Table;
use curlew_types::{NodeIndex, SealReply, View, verify_certificate, verify_requests};

use super::engine::Task;
use super::{EpochChange, ProcessIndex, Simulator};

pub(super) struct SealAnswer {
    pub reply: SealReply,
    /// The view that the node had published then.
    pub view: Option<View>,
    /// Of the process that has replied.
    pub start_count: u64,
}

impl Simulator {
    pub fn send_seal(&mut self, process: ProcessIndex) {
        self.schedule_task(
            process,
            Duration::ZERO,
            Task::Deliver(Box::new(Event::Seal)),
        );
    }

    /// Returns the reply of `node` if a coordinator would accept it, and the newest view of any reply.
    pub(super) fn find_valid_reply(&self, node: NodeIndex) -> Option<(&SealAnswer, &View)> {
        // A faulty node can publish a forged view, which the coordinator's verification refuses.
        let views = self.seal_replies.iter().filter_map(|(node, answer)| {
            answer.view.as_ref().filter(|view| {
                self.get_honest_nodes().contains(*node)
                    || verify_certificate(view.get_certificate().to_wire(), &self.keys.cluster)
                        .is_ok()
            })
        });
        let view = views.max_by_key(|view| view.get_height())?;
        let answer = self.seal_replies.get(&node)?;
        let is_valid = answer.reply.decided_height <= view.get_height()
            && verify_requests(answer.reply.pending.clone(), &self.keys.cluster).is_ok();
        is_valid.then_some((answer, view))
    }

    /// Returns a starting table that the replies so far allow, if they allow one.
    pub fn build_starting_table(&self) -> Option<Table> {
        let mut run = self.start_run(EpochChange::default(), Table::default());
        (self.seal_replies.keys()).for_each(|node| self.deliver_reply(&mut run, *node));
        Some(run.closing.get_starting_table()?.table.clone())
    }

    /// Checks that `table` dominates every view that the votes so far can certify.
    pub fn check_starting_table(&self, table: &Table) -> Result<()> {
        for record in self.oracle.get_certifiable_table()?.iter_records() {
            ensure!(
                table.dominates_record(&record),
                "seal: the starting table lacks {record:?}\n{self}"
            );
        }
        Ok(())
    }
}
