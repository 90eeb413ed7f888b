//! Gives a repeated `revert` with an age the period of its previous run.
//!
//! A period that moved with the clock would include the previous run's updates, but not the changes
//! that they undid, and so restore those.

use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use curlew_archive::{Selection, Time, TimeExpression};
use curlew_storage::files;
use curlew_types::OperatorId;
use serde::{Deserialize, Serialize};

use crate::output;

/// A run renews its record this often, since it may be killed.
const RECORD_INTERVAL: Duration = Duration::from_millis(500);
/// The archived time of an update can be this much later than the writer's clock.
const MAX_ARCHIVE_DELAY_US: u64 = 1_000_000;

#[derive(Serialize, Deserialize)]
struct RunRecord {
    since_us: u64,
    until_us: Option<u64>,
    /// No update of the run is later.
    end_us: u64,
}

pub struct RevertPeriod {
    pub selection: Selection,
    /// `None` if `since` is absolute.
    path: Option<PathBuf>,
    start: (Time, Instant),
}

impl RevertPeriod {
    pub fn resolve_times(
        (since, until): (TimeExpression, Option<TimeExpression>),
        operator_id: Option<OperatorId>,
        now: Time,
        state_directory: &Path,
    ) -> anyhow::Result<Self> {
        let mut selection = Selection {
            since: since.resolve_time(now),
            until: until.map(|until| until.resolve_time(now)),
            operator_id,
        };
        let mut name = String::from("revert");
        for expression in std::iter::once(since).chain(until) {
            name += &match expression {
                TimeExpression::Absolute(time) => format!("-at-{}", time.0),
                TimeExpression::Ago(age) => format!("-ago-{}", age.as_micros()),
            };
        }
        name.extend(operator_id.map(|id| format!("-operator-{id}")));
        let path =
            matches!(since, TimeExpression::Ago(_)).then(|| state_directory.join(name + ".period"));
        if let Some(path) = path.as_ref().filter(|path| path.exists()) {
            let previous: RunRecord =
                files::parse_file("state_directory", path, |text| serde_json::from_str(text))?;
            if (previous.since_us..=previous.end_us).contains(&selection.since.0) {
                (selection.since, selection.until) =
                    (Time(previous.since_us), previous.until_us.map(Time));
                let until = selection.until.map(|until| format!(" --until {until}"));
                output::print_notice(format!(
                    "this command has run within its period, so it keeps that run's --since {}{}; \
                     absolute times select another period",
                    selection.since,
                    until.unwrap_or_default()
                ));
            }
        }
        let start = (now, Instant::now());
        Ok(Self {
            selection,
            path,
            start,
        })
    }

    /// Records the period before, during and after `writes`, whatever their result.
    pub async fn record_during<T>(&self, writes: impl Future<Output = T>) -> T {
        let mut writes = std::pin::pin!(writes);
        loop {
            self.save_record();
            if let Ok(result) = tokio::time::timeout(RECORD_INTERVAL, &mut writes).await {
                self.save_record();
                return result;
            }
        }
    }

    /// A full disk must not prevent an undo.
    fn save_record(&self) {
        let Some(path) = &self.path else { return };
        let (time, instant) = self.start;
        let record = RunRecord {
            since_us: self.selection.since.0,
            until_us: self.selection.until.map(|until| until.0),
            end_us: time.0 + instant.elapsed().as_micros() as u64 + MAX_ARCHIVE_DELAY_US,
        };
        let contents = serde_json::to_vec(&record).map_err(io::Error::from);
        if let Err(error) = contents.and_then(|contents| files::write_atomically(path, contents)) {
            output::print_notice(format!(
                "warning: {error}; to repeat this command, pass --since {}",
                self.selection.since
            ));
        }
    }
}
