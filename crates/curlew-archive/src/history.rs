//! Who changed one prefix, and when.

use curlew_table::{Entry, Prefix, Record};
use curlew_types::Certificate;

use crate::reader::verify_in_epoch;
use crate::segment::{Segment, Step};
use crate::{Archive, Coverage, Result, Time};

/// The first archived view that holds an entry.
#[derive(Debug)]
pub struct HistoryEvent {
    pub time: Time,
    pub certificate: Certificate,
    /// `None` if a tombstone collection has removed the entry.
    pub entry: Option<Entry>,
    /// The author's name in the cluster file of the entry's epoch, if that file is known.
    pub operator_name: Option<String>,
    /// The view is the archive's first, so the entry was written at some time before it.
    pub is_initial: bool,
    /// The entry was written at some time in the gap that ends with this view.
    pub follows_gap: bool,
}

#[derive(Debug, Default)]
pub struct History {
    /// Oldest first.
    pub events: Vec<HistoryEvent>,
    pub coverage: Coverage,
}

impl Archive {
    /// Lists the entries of exactly `prefix`, each verified against its view's certificate. Tables
    /// are rebuilt only as far as an event needs them.
    pub fn read_history(&self, prefix: Prefix) -> Result<History> {
        let (mut history, mut current) = (History::default(), None);
        for segment in &self.segments {
            let (steps, mut replayed_count) = (self.read_steps(segment)?, 0);
            for (index, step) in steps.iter().enumerate() {
                let gap = history.coverage.add_step(segment, step)?;
                let base = current.clone().filter(|_| index > 0);
                let entry = find_entry(segment, step, prefix)?.max(base);
                if entry != current {
                    history.events.push(HistoryEvent {
                        time: history.coverage.end,
                        certificate: verify_in_epoch(&step.certificate, &self.cluster)?,
                        operator_name: entry.as_ref().and_then(|entry| self.find_author(entry)),
                        entry: entry.clone(),
                        is_initial: history.coverage.view_count == 1,
                        follows_gap: gap.is_some(),
                    });
                    (current, replayed_count) = (entry, index + 1);
                }
            }
            segment.replay_steps(&steps[..replayed_count], |_, _| Ok(()))?;
        }
        Ok(history)
    }

    fn find_author(&self, entry: &Entry) -> Option<String> {
        let cluster =
            (self.cluster.iter_epochs()).find(|cluster| cluster.get_epoch() == entry.epoch)?;
        Some(cluster.get_operator(entry.operator_id)?.name.clone())
    }
}

fn find_entry(segment: &Segment, step: &Step, prefix: Prefix) -> Result<Option<Entry>> {
    Ok(
        (segment.decode_delta(step)?.iter()).find_map(|record| match record {
            Record::Route(key, entry) if key == prefix => Some(entry),
            _ => None,
        }),
    )
}
