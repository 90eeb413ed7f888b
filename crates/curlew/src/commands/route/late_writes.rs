//! The undecided writes of other hosts, which a command that compares the table cannot know.

use std::time::Duration;

use anyhow::Context;
use curlew_archive::may_be_undo;
use curlew_client::{Client, SUBMIT_TIMEOUT, VersionTag, ViewWatch};
use curlew_table::{OriginTable, Prefix};
use curlew_types::Height;
use tokio::time::{Instant, sleep_until, timeout};

use crate::exit::Failure;

/// A running node decides or drops a request within this time after its writer has ended.
pub const REQUEST_DRAIN_DELAY: Duration = SUBMIT_TIMEOUT;

/// Makes `watch` hold a fresh view of `instant` or later.
pub async fn refresh_view_at(
    client: &Client,
    watch: &mut ViewWatch,
    instant: Instant,
) -> anyhow::Result<()> {
    sleep_until(instant).await;
    let refresh = async {
        let read = client.read_fresh_certificate().await?;
        wait_for_height(watch, read.certificate.get_height()).await
    };
    (refresh.await).context("the updates are certified, but their result is not checked")
}

pub async fn wait_for_height(watch: &mut ViewWatch, height: Height) -> anyhow::Result<()> {
    while watch.get_view().get_height() < height {
        let result = timeout(SUBMIT_TIMEOUT * 3, watch.wait_for_view()).await;
        result.map_err(|_| {
            Failure::Unavailable.with_message(format!("unavailable: no view at height {height}"))
        })??;
    }
    Ok(())
}

/// Returns the sorted prefixes that have another route than in `before`, from a write that was
/// issued before `issued_us`. The version of a gateway, `drain` or `revert` is no time, so their
/// writes do not count.
pub fn list_late_prefixes(
    table: &OriginTable,
    before: &OriginTable,
    issued_us: u64,
) -> Vec<Prefix> {
    let mut prefixes = table.list_changed_prefixes(before);
    prefixes.retain(|prefix| {
        table.get_entry(prefix).is_some_and(|entry| {
            entry.version < issued_us
                && VersionTag::from_entry(&entry) != Some(VersionTag::Imported)
                && entry.route != before.get_entry(prefix).and_then(|entry| entry.route)
                && !may_be_undo(before.get_entry(prefix).as_ref(), Some(&entry), false)
        })
    });
    prefixes
}
