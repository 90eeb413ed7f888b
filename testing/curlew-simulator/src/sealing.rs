//! A simulated administrator who seals the epoch (`docs/protocol.md` section 10, steps 1 and 2).

use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::Event;
use curlew_table::Table;
use curlew_types::{SealReplies, View, verify_requests};

use super::engine::Task;
use super::{ProcessIndex, Simulator};

impl Simulator {
    pub fn send_seal(&mut self, process: ProcessIndex) {
        self.schedule_task(
            process,
            Duration::ZERO,
            Task::Deliver(Box::new(Event::Seal)),
        );
    }

    /// Returns the smallest starting table that the replies so far allow, if they allow one.
    pub fn build_starting_table(&self) -> Option<Table> {
        let views = self
            .seal_replies
            .values()
            .filter_map(|(_, view)| view.clone());
        let (view, cluster) = (views.max_by_key(View::get_height)?, &self.keys.cluster);
        let mut replies = SealReplies::default();
        for (node, (reply, _)) in &self.seal_replies {
            if reply.decided_height <= view.get_height()
                && verify_requests(reply.pending.clone(), cluster).is_ok()
            {
                replies.insert(*node, reply.clone());
            }
        }
        Some(
            replies
                .build_starting_table(cluster, cluster.get_quorum(), view, drop)?
                .table,
        )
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
