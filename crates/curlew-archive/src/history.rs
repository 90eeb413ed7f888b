//! Who changed one prefix, and when.

use std::collections::{BTreeMap, BTreeSet};

use curlew_table::{Entry, OriginId, Prefix, Table};
use curlew_types::{Certificate, Cluster, Header};

use crate::rollback::find_rollbacks;
use crate::segment::verify_in_epoch;
use crate::{Archive, Coverage, Result, Time};

/// The first archived view that holds an entry.
#[derive(Debug)]
pub struct HistoryEvent {
    pub time: Time,
    pub certificate: Certificate,
    pub origin_id: OriginId,
    /// `None` if a tombstone collection or a rollback has removed the entry.
    pub entry: Option<Entry>,
    /// The author's name in the cluster file of the entry's epoch, if that file is known.
    pub operator_name: Option<String>,
    /// The view is the archive's first, so the entry was written at some time before it.
    pub is_initial: bool,
    /// The entry was written at some time in the gap that ends with this view.
    pub follows_gap: bool,
    /// A forced recovery has returned the prefix to an earlier state. No operator has made this change.
    pub is_rollback: bool,
}

#[derive(Debug, Default)]
pub struct History {
    /// Oldest first.
    pub events: Vec<HistoryEvent>,
    pub coverage: Coverage,
}

impl Archive {
    /// Lists the entries of exactly `prefix`, in all origins. It verifies the certificates from which each entry and
    /// its time follow, and those of the last view.
    pub fn read_history(&self, prefix: Prefix) -> Result<History> {
        let mut coverage = self.start_coverage(&self.segments, None)?;
        let (mut events, mut certificates) = (Vec::<HistoryEvent>::new(), Vec::new());
        let (mut previous_view, mut previous_entries) = (None::<(Header, Table)>, BTreeMap::new());
        for segment in &self.segments {
            segment.replay_steps(&self.read_steps(segment)?, &self.cluster, |step, table| {
                let (gap, header) = (coverage.add_step(segment, step)?, step.certificate.header);
                let previous = previous_view.replace((header, table.clone()));
                let entries = BTreeMap::from_iter(table.list_candidates(&prefix));
                for &origin_id in BTreeSet::from_iter(entries.keys().chain(previous_entries.keys()))
                {
                    let entry = entries.get(&origin_id).cloned();
                    if entry.as_ref() == previous_entries.get(&origin_id) {
                        continue;
                    }
                    coverage.collect_certificates(&mut certificates);
                    events.push(HistoryEvent {
                        time: coverage.end,
                        certificate: verify_in_epoch(&step.certificate, &self.cluster)?,
                        origin_id,
                        operator_name: entry.as_ref().and_then(|entry| self.find_author(entry)),
                        entry,
                        is_initial: coverage.view_count == 1,
                        follows_gap: gap.is_some(),
                        is_rollback: previous.as_ref().is_some_and(
                            |(previous_header, previous_table)| {
                                let [previous_table, table] = [previous_table, table]
                                    .map(|table| table.to_origin_table(origin_id));
                                find_rollbacks(
                                    &self.cluster,
                                    (previous_header, &previous_table),
                                    (&header, &table),
                                )
                                .contains(&prefix)
                            },
                        ),
                    });
                }
                previous_entries = entries;
                Ok(())
            })?;
        }
        coverage.collect_certificates(&mut certificates);
        self.verify_certificates(&certificates)?;
        Ok(History { events, coverage })
    }

    /// The newest epoch that the archive or the trusted file knows.
    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    fn find_author(&self, entry: &Entry) -> Option<String> {
        let cluster =
            (self.cluster.iter_epochs()).find(|cluster| cluster.get_epoch() == entry.epoch)?;
        Some(cluster.get_operator(entry.operator_id)?.name.clone())
    }
}
