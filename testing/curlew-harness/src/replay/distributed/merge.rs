//! Combines the recordings of a distributed replay into one history and one report.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use curlew_table::{Entry, Height, Prefix};
use curlew_testnet::Testnet;

use super::recording::{Item, Preamble, RecordingReader, Trailer};
use crate::history::{History, WatchedPrefixes};
use crate::replay::actions::{check_faults, read_faults};
use crate::replay::faults::build_external_timeline;
use crate::replay::phases::{HostObservation, build_phase_tables};
use crate::replay::report::{Details, Measurements, ReportOptions};
use crate::replay::sampler::merge_samples;
use crate::replay::subscribers::SubscriberTotals;
use crate::replay::terms::list_proposers;

#[derive(clap::Args)]
pub struct MergeOptions {
    /// The recordings of `load`, of every `play`, `observe` and `change-epoch`, and of `save-table`, in any order.
    #[arg(required = true)]
    recordings: Vec<PathBuf>,
    /// A copy of the directory that `create` wrote.
    #[arg(long)]
    directory: PathBuf,
    /// The faults that occurred, in the format of faults.json. Each took effect between its `at_s` and `applied_s`.
    #[arg(long)]
    faults: Option<PathBuf>,
    /// A recording of `save-table` from during the trace. It must hold every update with a receipt at or below its height.
    #[arg(long = "earlier-table", value_name = "RECORDING")]
    earlier_tables: Vec<PathBuf>,
    /// The JSON report to write.
    #[arg(long)]
    report: PathBuf,
    #[command(flatten)]
    contents: ReportOptions,
}

/// The contents of the recordings, apart from the history.
#[derive(Default)]
struct Contents {
    table_load_s: Option<f64>,
    start_time: Option<u64>,
    played_regions: Vec<usize>,
    measurements: Vec<Measurements>,
    hosts: Vec<HostObservation>,
    /// Of each `observe`: its number of subscribers, and their totals for each second.
    host_subscribers: Vec<(usize, Vec<SubscriberTotals>)>,
    final_entries: Vec<(Prefix, Entry)>,
    /// The height and the compressed size.
    final_table: Option<(Height, usize)>,
}

impl Contents {
    fn check_start_time(&mut self, start_time: u64) -> Result<()> {
        let expected = *self.start_time.get_or_insert(start_time);
        ensure!(
            start_time == expected,
            "start_time is {start_time}, expected {expected}"
        );
        Ok(())
    }

    fn add_recording(
        &mut self,
        path: &Path,
        expected: Preamble,
        history: &mut History,
    ) -> Result<()> {
        let (reader, preamble) = RecordingReader::open(path)?;
        ensure!(
            preamble.cluster_id == expected.cluster_id
                && (preamble.watched_period.is_none() || preamble == expected),
            "it belongs to another testnet or workload: {preamble:?}, expected {expected:?}"
        );
        let trailer = reader.read_items(|item| match item {
            Item::Event(event) => event.add_to_history(history),
            Item::FinalEntry(prefix, entry) => self.final_entries.push((prefix, entry)),
        })?;
        match trailer {
            Trailer::Load { table_load_s } => self.table_load_s = Some(table_load_s),
            Trailer::EpochChange => {}
            Trailer::Play {
                start_time,
                regions,
                measurements,
            } => {
                self.check_start_time(start_time)?;
                ensure!(!measurements.samples.is_empty(), "samples is empty");
                self.played_regions.extend(regions);
                self.measurements.push(measurements);
            }
            Trailer::Observe {
                start_time,
                observation,
                subscriber_count,
                subscriber_totals,
            } => {
                self.check_start_time(start_time)?;
                let host = observation.host;
                ensure!(
                    self.hosts.iter().all(|other| other.host != host),
                    "expected only one recording of observe for host {host}"
                );
                self.hosts.push(observation);
                self.host_subscribers
                    .push((subscriber_count, subscriber_totals));
            }
            Trailer::FinalTable {
                height,
                root,
                compressed_table_bytes,
            } => {
                let previous = self.final_table.replace((height, compressed_table_bytes));
                ensure!(
                    previous.is_none(),
                    "expected only one recording of save-table"
                );
                history.record_view(height, root);
            }
        }
        Ok(())
    }
}

fn add_earlier_table(path: &Path, expected: Preamble, history: &mut History) -> Result<()> {
    let mut contents = Contents::default();
    contents.add_recording(path, expected, history)?;
    let (height, _) = (contents.final_table).context("expected a recording of save-table")?;
    history.record_earlier_table(height, contents.final_entries);
    Ok(())
}

/// Each process samples once per second from the same start, so equal indexes are simultaneous.
/// The merged samples end with the first process that ended.
fn merge_measurements(parts: Vec<Measurements>, region_count: usize) -> Measurements {
    let sample_count = parts.iter().map(|part| part.samples.len()).min();
    let merge_at_index = |index: usize| {
        let samples = parts.iter().map(|part| &part.samples[index]);
        merge_samples(&samples.collect::<Vec<_>>())
    };
    let mut merged = Measurements {
        region_count,
        samples: (0..sample_count.unwrap_or(0)).map(merge_at_index).collect(),
        ..Measurements::default()
    };
    for part in parts {
        merged.subscriber_count += part.subscriber_count;
        merged.relay_load_s = merged.relay_load_s.max(part.relay_load_s);
        merged.outcomes.extend(part.outcomes);
        merged.read_outcomes.extend(part.read_outcomes);
        merged.relays.extend(part.relays);
    }
    merged
}

/// Writes the report, and returns an error if the history is incomplete or violates P1 to P4.
pub fn merge_recordings(options: &MergeOptions) -> Result<()> {
    let testnet = Testnet::open(&options.directory)?;
    let actions = options
        .faults
        .as_deref()
        .map_or(Ok(Vec::new()), read_faults)?;
    check_faults(&actions, &testnet)?;

    let describe_error = |path: &Path| format!("invalid recording {}", path.display());
    let (mut watched_period, mut recordings) = (None, Vec::new());
    for path in &options.recordings {
        let (_, preamble) = RecordingReader::open(path).with_context(|| describe_error(path))?;
        watched_period = watched_period.or(preamble.watched_period);
        recordings.push((preamble.watched_period, path));
    }
    // The history must know of a tombstone collection before it checks a read.
    recordings.sort_by_key(|(watched_period, _)| watched_period.is_some());
    let preamble = Preamble {
        cluster_id: testnet.get_cluster().get_file().cluster_id,
        watched_period,
    };
    let mut history = History::new(WatchedPrefixes {
        period: watched_period
            .context("the recording of load is missing")?
            .get(),
    });
    for path in &options.earlier_tables {
        add_earlier_table(path, preamble, &mut history).with_context(|| describe_error(path))?;
    }
    let mut contents = Contents::default();
    for (_, path) in recordings {
        contents
            .add_recording(path, preamble, &mut history)
            .with_context(|| describe_error(path))?;
    }

    let region_count = testnet.get_cluster().get_region_count();
    contents.played_regions.sort_unstable();
    ensure!(
        contents.played_regions.iter().copied().eq(0..region_count),
        "the recordings of play cover the regions {:?}, expected each index below {region_count} once",
        contents.played_regions
    );
    let table_load_s = contents
        .table_load_s
        .context("the recording of load is missing")?;
    let (final_height, compressed_table_bytes) = contents
        .final_table
        .context("the recording of save-table is missing")?;
    let highest_height = history.get_highest_height();

    let mut measurements = merge_measurements(contents.measurements, region_count);
    for (subscriber_count, totals) in contents.host_subscribers {
        measurements.subscriber_count += subscriber_count;
        // The last totals also stand for the seconds in which the last requests end.
        let totals = totals.iter().chain(totals.last().into_iter().cycle());
        for (sample, totals) in measurements.samples.iter_mut().zip(totals) {
            sample.subscribers = [sample.subscribers, *totals].into_iter().sum();
        }
    }
    let first_term = (
        measurements.samples[0].term,
        measurements.samples[0].proposer,
    );
    let (timeline, applied) = build_external_timeline(actions, first_term, &testnet)?;
    measurements.judge_replies(&timeline, &mut history);
    let verdict = history.check_promises(final_height, contents.final_entries.into_iter());
    let details = Details {
        table_load_s,
        compressed_table_bytes,
        proposers: list_proposers(&testnet, &measurements.samples),
        faults: applied.actions,
        byzantine: Vec::new(),
        proxy: None,
        phases: build_phase_tables(
            &contents.hosts,
            &measurements.outcomes,
            contents.start_time.unwrap_or_default() * 1_000_000,
            testnet.get_cluster().get_quorum(),
        ),
    };
    let report = measurements.build_report(verdict, details, &applied.times_s, &options.contents);
    let result = report.publish_result(&options.report);
    ensure!(
        final_height == highest_height,
        "the final table has height {final_height}, but a client saw {highest_height}: either the cluster lost views, or save-table ran before every play had ended"
    );
    result
}
