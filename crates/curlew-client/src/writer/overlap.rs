//! A command's only write, which overlaps with the comparison of clocks.
//!
//! The write is sent with the local time if the nearest node and its certificate confirm that. If a
//! quorum then shows an error, a version that is too low is signed again, and the call returns only
//! once the nodes' time has passed one that is too high. So any write that starts afterwards wins.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Writer;
use super::change::{BatchResult, PlannedChange, VersionPolicy};
use super::ranks::{RankAssigner, Synchronization};
use super::write::Write;
use crate::{Result, SUBMIT_TIMEOUT};

/// A version that is further ahead derives from an entry of the future, and not from the clock.
const MAX_WAIT: Duration = Duration::from_secs(1);

impl Writer {
    /// Commits the change that `plan_change` returns for `issued_at`, like [`Self::submit_write`]
    /// and [`Self::split_result`]. It fails `SUBMIT_TIMEOUT` after `issued_at`, plus local syncs.
    pub async fn submit_command(
        &self,
        issued_at: Instant,
        plan_change: impl Future<Output = Result<PlannedChange>>,
    ) -> BatchResult {
        let sync_duration = self.client.get_sync_duration();
        let get_deadline =
            || issued_at + SUBMIT_TIMEOUT + (self.client.get_sync_duration() - sync_duration);
        let submit_early = async {
            let (change, assigner) = tokio::join!(plan_change, self.build_early_assigner());
            let mut write = Write::new(vec![change?], VersionPolicy::Timestamp);
            let Some(assigner) = assigner else {
                return Ok((write, None));
            };
            self.assign_ranks(&mut write, &assigner);
            let result = self.submit_write(&mut write, Some(get_deadline())).await;
            Result::<_>::Ok((write, Some(result)))
        };
        let (early, comparison) = tokio::join!(submit_early, self.get_assigner(issued_at));
        let (mut write, result) = early?;
        let result = match (
            result,
            comparison.map(|assigner| assigner.lock().get_clock()),
        ) {
            (None, Err(error)) => return Err(error.into()),
            (None, Ok(_)) => self.submit_write(&mut write, Some(get_deadline())).await,
            // Without a quorum's answer, a confirmed local clock is used in any case.
            (Some(result), Err(_)) => result,
            (Some(result), Ok(clock)) => {
                let (version, early_clock) = (write.ranks[0].version, write.get_clock());
                if early_clock.is_some_and(|early| early.is_same_as(&clock)) {
                    result
                } else if version < clock.get_time_us(issued_at) {
                    write = Write::new(write.changes.clone(), VersionPolicy::Timestamp);
                    self.submit_write(&mut write, Some(get_deadline())).await
                } else {
                    let lead_us = version.saturating_sub(clock.get_time_us(Instant::now()));
                    sleep(Duration::from_micros(lead_us).min(MAX_WAIT)).await;
                    result
                }
            }
        };
        self.split_result(write, result, [1]).await.remove(0)
    }

    /// Returns an assigner with the local clock, if that is confirmed and no epoch has begun.
    async fn build_early_assigner(&self) -> Option<Arc<Mutex<RankAssigner>>> {
        let started_at = Instant::now();
        let clock = self.client.confirm_local_clock().await?;
        let synchronization = Synchronization {
            started_at,
            epoch: self.client.get_cluster().get_epoch(),
            clock,
            local_clock: clock,
        };
        let build_assigner = || RankAssigner::new(self.initial_epoch, &synchronization);
        (synchronization.epoch == self.initial_epoch)
            .then(|| Arc::new(Mutex::new(build_assigner())))
    }
}
