//! Plans the drains that undo a selection of changes, by the rule for prefixes: a target whose newest
//! change is selected gets the state of its newest change that is not.

use std::collections::BTreeMap;

use curlew_table::{Drain, DrainState, DrainTarget, Record, RecordKey, Table};
use curlew_types::View;

use crate::{Archive, Coverage, Error, Gap, Result, Selection};

struct Target {
    /// In the last view.
    drain: Option<Drain>,
    /// That of the newest change that is not selected.
    base_state: DrainState,
}

fn get_drain(table: &Table, target: DrainTarget) -> Option<Drain> {
    match table.get_record(&RecordKey::Drain(target))? {
        Record::Drain(_, drain) => Some(drain),
        _ => None,
    }
}

fn get_state(drain: Option<Drain>) -> DrainState {
    drain.map_or(DrainState::Undrained, |drain| drain.state)
}

/// Returns whether the last view of `coverage`, with `table`, changes any of `targets`.
fn add_view(
    targets: &mut BTreeMap<DrainTarget, Target>,
    selection: Selection,
    table: &Table,
    (coverage, gap): (&Coverage, Option<Gap>),
) -> Result<bool> {
    let (time, mut has_change) = (coverage.end, false);
    let is_in_period = selection.since <= time && selection.until.is_none_or(|until| time <= until);
    for (&key, target) in targets {
        let drain = get_drain(table, key);
        if std::mem::replace(&mut target.drain, drain) == drain {
            continue;
        }
        has_change = true;
        let matches_author = drain.is_some_and(|drain| is_author(selection, drain));
        if let Some(gap) = gap.filter(|_| matches_author) {
            selection.check_outside_gap(gap)?;
        }
        if coverage.view_count == 1 && matches_author && selection.since < time {
            return Err(Error::BeforeStart {
                since: selection.since,
                start: time,
                entry_count: 1,
            });
        }
        if coverage.view_count == 1 || !matches_author || !is_in_period {
            target.base_state = get_state(drain);
        }
    }
    Ok(has_change)
}

fn is_author(selection: Selection, drain: Drain) -> bool {
    selection
        .operator_id
        .is_none_or(|id| id == drain.operator_id)
}

impl Archive {
    /// Returns the state to restore for each target that `is_included`, if it differs from the one in
    /// `current`. The changes after the archive's last view are a gap.
    pub fn plan_drain_revert(
        &self,
        selection: Selection,
        current: &View,
        is_included: impl Fn(DrainTarget) -> bool,
    ) -> Result<BTreeMap<DrainTarget, DrainState>> {
        let build_target = |record| match record {
            Record::Drain(key, drain) if is_included(key) && is_author(selection, drain) => {
                let (drain, base_state) = (None, DrainState::Undrained);
                Some((key, Target { drain, base_state }))
            }
            _ => None,
        };
        let controls = current.get_table().list_controls();
        let mut targets = BTreeMap::from_iter(controls.into_iter().filter_map(build_target));
        if targets.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (segments, certificate) = (
            self.get_segments_since(selection.since),
            current.get_certificate().as_wire(),
        );
        let mut coverage = self.start_coverage(segments, Some(certificate))?;
        let mut certificates = Vec::new();
        for segment in segments {
            let mut steps = self.read_steps(segment)?;
            steps.retain(|step| step.certificate.header.height <= current.get_height());
            let result = segment.replay_steps(&steps, &self.cluster, |step, table| {
                let gap = coverage.add_step(segment, step)?;
                if add_view(&mut targets, selection, table, (&coverage, gap))? {
                    coverage.collect_certificates(&mut certificates);
                }
                Ok(())
            });
            // A forged view may be the reason for an error, or hide the later changes.
            coverage.collect_certificates(&mut certificates);
            self.verify_certificates(&std::mem::take(&mut certificates))?;
            result?;
        }
        if coverage.height < Some(current.get_height()) {
            let gap = coverage.add_view(certificate, true);
            add_view(
                &mut targets,
                selection,
                current.get_table(),
                (&coverage, gap),
            )?;
        }
        targets.retain(|_, target| target.base_state != get_state(target.drain));
        Ok((targets
            .into_iter()
            .map(|(key, target)| (key, target.base_state)))
        .collect())
    }
}
