//! Archives of views that are certified in this process.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_archive::{
    Archive, ArchiveWriter, Error, Gap, ReceivedView, Result, RevertPlan, Selection, Time,
    TimeExpression, parse_duration,
};
use curlew_client::{PlannedChange, VersionTag};
use curlew_storage::{Disk, LoadError};
use curlew_table::{DEFAULT_ORIGIN_ID, Entry, Prefix, Record, Route, Table};
use curlew_test_disk::{SimulatedDisk, inject_each_failure};
use curlew_types::frame::Framing;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use curlew_types::{
    Cluster, Header, Height, PartialCertificate, View, Vote, WireCertificate, encode_borsh,
    verify_certificate,
};
use tempfile::TempDir;

const RETENTION: Duration = Duration::from_secs(40);
const FILE_HEADER_BYTES: usize = 16;

/// The operator id, the index of the prefix, and the metric of its route.
type Change = (u32, u8, Option<u32>);
type Step = (WireCertificate, bool, Vec<u8>);

struct Fixture {
    generated: Generated,
    cluster: Arc<Cluster>,
    table: Table,
    sequence: u64,
    /// How far the clocks of all nodes are ahead.
    clock_offset_s: u64,
    started_at: Instant,
    has_new_upstream: bool,
    writer: Option<ArchiveWriter>,
    directory: TempDir,
}

fn build_time(seconds: u64) -> Time {
    Time(seconds * 1_000_000)
}

fn build_gap(start_s: u64, end_s: u64) -> Gap {
    Gap {
        start: build_time(start_s),
        end: build_time(end_s),
    }
}

fn build_prefix(index: u8) -> Prefix {
    Prefix::new([10, index, 0, 0].into(), 16).unwrap()
}

fn list_metrics(plan: &RevertPlan) -> Vec<(u8, Option<u32>)> {
    let find_index = |prefix| {
        (0..=255)
            .find(|index| build_prefix(*index) == prefix)
            .unwrap()
    };
    (plan.routes.iter())
        .map(|(prefix, route)| (find_index(*prefix), route.as_ref().map(Route::get_metric)))
        .collect()
}

impl Fixture {
    fn new() -> Self {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let mut fixture = Self {
            cluster: Arc::new(generated.cluster.clone()),
            generated,
            table: Table::default(),
            sequence: 0,
            clock_offset_s: 0,
            started_at: Instant::now(),
            has_new_upstream: false,
            writer: None,
            directory: tempfile::tempdir().unwrap(),
        };
        fixture.restart_writer();
        fixture
    }

    fn restart_writer(&mut self) {
        self.writer = None;
        self.writer =
            Some(ArchiveWriter::open(self.directory.path(), &self.cluster, RETENTION).unwrap());
    }

    fn certify_view(&mut self, time_s: u64, changes: &[Change]) -> View {
        self.sequence += 1;
        let (epoch, version) = (self.cluster.get_epoch(), self.sequence);
        self.table
            .extend(changes.iter().map(|&(operator_id, index, metric)| {
                let route =
                    metric.map(|metric| Route::new(&[[192, 0, 2, 1].into()], metric).unwrap());
                Record::Route(
                    build_prefix(index),
                    Entry {
                        epoch,
                        version,
                        operator_id,
                        route,
                    },
                )
            }));
        let header = Header {
            cluster_hash: self.cluster.get_hash(),
            height: Height::new(epoch, 0, self.sequence),
            timestamp_us: build_time(time_s + self.clock_offset_s).0,
            root: self.table.get_root(),
        };
        let votes: Vec<_> = ((0..).zip(&self.generated.node_keys))
            .map(|(node, keys)| Vote::sign(header, node, keys).to_partial())
            .collect();
        let wire = PartialCertificate::aggregate(&Vec::from_iter(&votes), &self.cluster).unwrap();
        View::new(
            verify_certificate(wire, &self.cluster).unwrap(),
            self.table.clone(),
        )
        .unwrap()
    }

    fn archive_view(&mut self, time_s: u64, changes: &[Change]) -> View {
        let view = self.certify_view(time_s, changes);
        let received = ReceivedView {
            view: view.clone(),
            is_transfer: false,
            is_first_of_subscription: std::mem::take(&mut self.has_new_upstream),
            received_at: self.started_at + Duration::from_secs(time_s),
        };
        let writer = self.writer.take().unwrap();
        self.writer = Some(writer.write_views([received], &self.cluster).unwrap());
        view
    }

    fn collect_tombstones(&mut self) {
        let mut file = self.cluster.get_file().clone();
        file.epoch += 1;
        self.table = self.table.remove_tombstones(file.epoch);
        (file.minimum_request_epoch, file.starting_root) = (file.epoch, self.table.get_root());
        file.previous_hash = Some(self.cluster.get_hash());
        file.add_signature(&self.generated.administrator_keys[0]);
        self.cluster = Arc::new(self.cluster.build_successor(file).unwrap());
    }

    /// Trusts only the first epoch.
    fn open_archive(&self) -> Archive {
        Archive::open(self.directory.path(), self.generated.cluster.clone()).unwrap()
    }

    /// Returns the time in seconds and the metric of each event.
    fn read_history(&self, index: u8) -> Result<Vec<(u64, Option<u32>)>> {
        let events = self
            .open_archive()
            .read_history(build_prefix(index))?
            .events;
        let get_metric = |entry: Option<Entry>| Some(entry?.route?.get_metric());
        Ok((events.into_iter())
            .map(|event| (event.time.0 / 1_000_000, get_metric(event.entry)))
            .collect())
    }

    fn plan_revert(
        &self,
        (since_s, until_s): (u64, Option<u64>),
        operator_id: Option<u32>,
        current: &View,
    ) -> Result<RevertPlan> {
        let (since, until) = (build_time(since_s), until_s.map(build_time));
        self.open_archive().plan_revert(
            Selection {
                since,
                until,
                operator_id,
            },
            current,
            DEFAULT_ORIGIN_ID,
        )
    }

    fn list_segments(&self) -> Vec<PathBuf> {
        let mut paths: Vec<_> = (fs::read_dir(self.directory.path()).unwrap())
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_none())
            .collect();
        paths.sort();
        paths
    }

    /// Applies `edit` to the steps of the first segment, and writes them with valid checksums.
    fn edit_steps(&self, edit: impl FnOnce(&mut Vec<Step>)) {
        let path = &self.list_segments()[0];
        let bytes = fs::read(path).unwrap();
        let payloads = Framing::PACKED.scan(&bytes[FILE_HEADER_BYTES..]).payloads;
        let mut steps: Vec<Step> = (payloads[1..].iter())
            .flat_map(|payload| borsh::from_slice::<Vec<Step>>(payload).unwrap())
            .collect();
        edit(&mut steps);
        let frames =
            [payloads[0], &encode_borsh(&steps)[..]].map(|payload| Framing::PACKED.encode(payload));
        fs::write(
            path,
            [&bytes[..FILE_HEADER_BYTES], &frames.concat()].concat(),
        )
        .unwrap();
    }
}

#[test]
fn restore_newest_unselected_route_of_each_prefix() {
    let mut fixture = Fixture::new();
    fixture.archive_view(
        1,
        &[
            (1, 0, Some(10)),
            (1, 1, Some(11)),
            (1, 2, Some(12)),
            (2, 6, Some(16)),
        ],
    );
    fixture.archive_view(
        2,
        &[
            (2, 0, Some(20)),
            (2, 1, None),
            (2, 2, Some(22)),
            (2, 3, Some(23)),
        ],
    );
    fixture.archive_view(
        3,
        &[
            (2, 0, Some(30)),
            (1, 2, Some(32)),
            (2, 4, Some(34)),
            (3, 5, Some(35)),
        ],
    );
    let current = fixture.archive_view(4, &[(2, 2, Some(42)), (3, 4, Some(44))]);
    fixture.archive_view(5, &[(2, 7, Some(57))]);

    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(
        list_metrics(&plan),
        [(0, Some(10)), (1, Some(11)), (2, Some(32)), (3, None)]
    );
    assert_eq!((plan.overwritten_count, plan.gaps), (1, vec![]));
    let plan = fixture.plan_revert((3, None), None, &current).unwrap();
    assert_eq!(
        list_metrics(&plan),
        [(0, Some(20)), (2, Some(22)), (4, None), (5, None)]
    );
    let plan = fixture.plan_revert((3, Some(3)), None, &current).unwrap();
    assert_eq!(list_metrics(&plan), [(0, Some(20)), (5, None)]);
    assert!(matches!(
        fixture.plan_revert((2, None), Some(9), &current),
        Err(Error::UnknownOperator(9))
    ));
    for period in [(5, None), (3, Some(2))] {
        assert!(matches!(
            fixture.plan_revert(period, None, &current),
            Err(Error::EmptyPeriod { .. })
        ));
    }
}

#[test]
fn refuse_period_whose_earlier_routes_are_unknown() {
    let mut fixture = Fixture::new();
    fixture.archive_view(10, &[(1, 0, Some(10))]);
    let current = fixture.certify_view(20, &[(2, 0, Some(20))]);
    assert!(matches!(
        fixture.plan_revert((5, None), Some(1), &current),
        Err(Error::BeforeStart { entry_count: 1, .. })
    ));
    for period in [(15, None), (10, Some(15))] {
        assert!(matches!(
            fixture.plan_revert(period, Some(2), &current),
            Err(Error::InsideGap { .. })
        ));
    }
    // Operator 2 has no entry in the first view, and its change is only in the current one.
    let plan = fixture.plan_revert((5, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), [(0, Some(10))]);
    assert_eq!(plan.gaps, [build_gap(10, 20)]);
}

#[test]
fn revert_withdrawal_after_tombstone_collection() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    fixture.archive_view(2, &[(2, 0, None)]);
    fixture.collect_tombstones();
    let current = fixture.archive_view(3, &[]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), [(0, Some(10))]);
    assert_eq!(
        fixture.read_history(0).unwrap(),
        [(1, Some(10)), (2, None), (3, None)]
    );
    let newest = Cluster::from_toml(&fixture.cluster.to_toml()).unwrap();
    let archive = Archive::open(fixture.directory.path(), newest).unwrap();
    assert_eq!(archive.verify_views().unwrap().view_count, 3);
}

#[test]
fn restore_no_imported_route_whose_prefix_may_have_been_collected() {
    for is_collection_archived in [false, true] {
        let mut fixture = Fixture::new();
        fixture.sequence = VersionTag::Imported as u64 - 1;
        fixture.archive_view(1, &[0, 1, 2, 3, 4].map(|index| (1, index, Some(10))));
        fixture.archive_view(
            2,
            &[(2, 0, None), (2, 1, None), (2, 2, None), (2, 3, Some(23))],
        );
        fixture.collect_tombstones();
        if is_collection_archived {
            fixture.archive_view(3, &[]);
        }
        let current = fixture.archive_view(4, &[(2, 1, Some(41)), (1, 2, Some(10)), (2, 4, None)]);
        let plan = fixture.plan_revert((2, None), None, &current).unwrap();
        // Only a view after the collection shows that it has not removed prefix 4.
        let (routes, unclaimed): (&[_], &[_]) = match is_collection_archived {
            true => (&[(1, None), (3, Some(10)), (4, Some(10))], &[0, 1]),
            false => (&[(1, None), (3, Some(10))], &[0, 1, 4]),
        };
        assert_eq!(list_metrics(&plan), routes);
        assert_eq!(
            Vec::from_iter(plan.unclaimed_routes.into_keys()),
            Vec::from_iter(unclaimed.iter().copied().map(build_prefix))
        );
    }
}

#[test]
fn name_unclaimed_route_again_after_its_withdrawal() {
    let mut fixture = Fixture::new();
    fixture.sequence = VersionTag::Imported as u64 - 1;
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    fixture.collect_tombstones();
    for (time_s, change) in [(2, (2, 0, Some(66))), (3, (1, 0, None))] {
        let current = fixture.archive_view(time_s, &[change]);
        let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
        assert_eq!(
            Vec::from_iter(plan.unclaimed_routes.into_keys()),
            [build_prefix(0)]
        );
    }
}

#[test]
fn name_routes_whose_withdrawal_has_lost_its_author() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10)), (1, 1, Some(11)), (1, 2, Some(12))]);
    fixture.archive_view(2, &[(2, 1, Some(21)), (2, 3, Some(23))]);
    fixture.certify_view(3, &[0, 1, 2, 3].map(|index| (2, index, None)));
    fixture.collect_tombstones();
    fixture.archive_view(9, &[]);
    let current = fixture.archive_view(10, &[(1, 2, Some(32))]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    let metrics = Vec::from_iter(plan.unattributed_routes.values().map(Route::get_metric));
    assert_eq!((list_metrics(&plan), metrics), (vec![], vec![10, 11]));
    let plan = fixture.plan_revert((2, None), None, &current).unwrap();
    assert_eq!((plan.routes.len(), plan.unattributed_routes.len()), (3, 0));
}

#[test]
fn select_and_retain_change_with_backdated_timestamp() {
    let mut fixture = Fixture::new();
    fixture.archive_view(100, &[(1, 0, Some(10))]);
    fixture.archive_view(102, &[]);
    fixture.collect_tombstones();
    fixture.archive_view(0, &[(2, 0, Some(20))]);
    let current = fixture.archive_view(103, &[]);
    let plan = fixture.plan_revert((101, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), [(0, Some(10))]);
}

#[test]
fn continue_after_torn_write_and_mark_gap() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    let path = fixture.list_segments().remove(0);
    let synced_length = fs::read(&path).unwrap().len();
    fixture.archive_view(2, &[(1, 0, Some(20))]);
    let bytes = fs::read(&path).unwrap();
    let temporary_path = fixture.directory.path().join(".tmpABCDEF.tmp");
    fs::write(&temporary_path, "").unwrap();
    for length in (synced_length..bytes.len() - 16).step_by(17) {
        for padded_length in [length, bytes.len()] {
            let mut torn = bytes[..length].to_vec();
            torn.resize(padded_length, 0);
            fs::write(&path, torn).unwrap();
            assert_eq!(fixture.read_history(0).unwrap(), [(1, Some(10))]);
            fixture.restart_writer();
            fixture.archive_view(3, &[]);
            assert_eq!(
                fixture.read_history(0).unwrap(),
                [(1, Some(10)), (3, Some(20))]
            );
            assert_eq!(
                fixture.open_archive().verify_views().unwrap().gaps,
                [build_gap(1, 3)]
            );
        }
    }
    assert!(!temporary_path.exists());
}

#[test]
fn keep_damaged_segment_and_start_another() {
    let mut fixture = Fixture::new();
    for time_s in 1..=5 {
        fixture.archive_view(time_s, &[(1, 0, Some(time_s as u32))]);
    }
    let path = fixture.list_segments().remove(0);
    let mut bytes = fs::read(&path).unwrap();
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 1;
    fs::write(&path, &bytes).unwrap();
    fixture.restart_writer();
    fixture.archive_view(6, &[]);
    assert_eq!(fs::read(&path).unwrap(), bytes);
    assert!(matches!(fixture.read_history(0), Err(Error::Damaged(_))));
    fs::remove_file(path).unwrap();
    assert_eq!(fixture.read_history(0).unwrap(), [(6, Some(5))]);
}

#[test]
fn refuse_forged_route_in_every_query() {
    for is_root_forged in [false, true] {
        let mut fixture = Fixture::new();
        fixture.archive_view(1, &[(1, 0, Some(10))]);
        let current = fixture.archive_view(2, &[(2, 0, Some(20))]);
        let forged = Fixture::new().certify_view(1, &[(1, 0, Some(66))]);
        fixture.edit_steps(|steps| {
            steps[0].2 = forged.get_table().diff(&Table::default()).encode();
            if is_root_forged {
                steps[0].0.header.root = forged.get_table().get_root();
            }
        });
        for error in [
            fixture.open_archive().verify_views().unwrap_err(),
            fixture.read_history(0).unwrap_err(),
            fixture.plan_revert((2, None), None, &current).unwrap_err(),
        ] {
            match error {
                Error::InvalidCertificate { .. } if is_root_forged => {}
                Error::Damaged(_) if !is_root_forged => {}
                _ => panic!("{error}"),
            }
        }
    }
}

#[test]
fn refuse_forged_timestamps_that_move_a_change_or_hide_a_gap() {
    let edits: [fn(&mut Vec<Step>); 4] = [
        |steps| steps[1].0.header.timestamp_us = build_time(9).0,
        |steps| (steps[6..15].iter_mut()).for_each(|step| step.0.header.timestamp_us = 0),
        |steps| {
            steps.drain(10..14);
            steps[8].0.header.timestamp_us = build_time(14).0;
        },
        |steps| {
            steps.truncate(14);
            steps[13].0.header.height.sequence = 16;
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        // This retention keeps all views in one segment.
        fixture.writer = None;
        fixture.writer =
            ArchiveWriter::open(fixture.directory.path(), &fixture.cluster, RETENTION * 2).ok();
        for time_s in 1..=15 {
            let change = (time_s % 10 == 5).then_some((2, 0, Some(time_s as u32)));
            fixture.archive_view(time_s, change.as_slice());
        }
        let current = fixture.archive_view(16, &[]);
        fixture.edit_steps(edit);
        for error in [
            fixture.read_history(0).err(),
            fixture.plan_revert((7, None), Some(2), &current).err(),
        ] {
            let is_refused = matches!(error, Some(Error::InvalidCertificate { .. }));
            assert!(is_refused, "edit {index}: {error:?}");
        }
    }
}

#[test]
fn refuse_history_whose_last_change_was_removed() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    fixture.archive_view(2, &[]);
    fixture.archive_view(3, &[(2, 0, Some(20))]);
    fixture.edit_steps(|steps| steps[2].2 = steps[1].2.clone());
    assert!(matches!(fixture.read_history(0), Err(Error::Damaged(_))));
}

#[test]
fn keep_times_and_segments_when_clocks_are_ahead_for_a_while() {
    let mut fixture = Fixture::new();
    fixture.archive_view(0, &[(1, 0, Some(10))]);
    for time_s in 1..50 {
        fixture.clock_offset_s = if (21..25).contains(&time_s) {
            86_400
        } else {
            0
        };
        let change = [22, 30, 45]
            .contains(&time_s)
            .then_some((2, time_s as u8, Some(20)));
        fixture.archive_view(time_s, change.as_slice());
    }
    fixture.restart_writer();
    let current = fixture.certify_view(50, &[]);
    let plan_revert = |period| fixture.plan_revert(period, Some(2), &current);
    assert_eq!(
        list_metrics(&plan_revert((40, None)).unwrap()),
        [(45, None)]
    );
    assert_eq!(
        list_metrics(&plan_revert((5, Some(40))).unwrap()),
        [(22, None), (30, None)]
    );
    assert!(matches!(
        plan_revert((23, None)),
        Err(Error::InsideGap { .. })
    ));
    assert_eq!(fixture.read_history(30).unwrap(), [(30, Some(20))]);
    let coverage = fixture.open_archive().verify_views().unwrap();
    assert_eq!(
        (coverage.view_count, coverage.gaps),
        (50, vec![build_gap(20, 25)])
    );
}

#[test]
fn attribute_no_rollback_to_an_operator() {
    let mut fixture = Fixture::new();
    fixture.archive_view(
        1,
        &[
            (1, 0, Some(10)),
            (1, 1, Some(11)),
            (3, 4, Some(14)),
            (3, 5, Some(15)),
        ],
    );
    let backup = fixture.archive_view(2, &[(1, 4, Some(24)), (1, 5, Some(25))]);
    fixture.archive_view(
        3,
        &[
            (2, 0, Some(30)),
            (2, 1, None),
            (2, 2, Some(32)),
            (2, 4, Some(34)),
            (1, 5, Some(35)),
        ],
    );
    fixture.table = backup.get_table().clone();
    fixture.collect_tombstones();
    let current = fixture.archive_view(4, &[(1, 3, Some(43))]);
    let plan = fixture.plan_revert((2, None), Some(1), &current).unwrap();
    assert_eq!(
        list_metrics(&plan),
        [(3, None), (4, Some(14)), (5, Some(15))]
    );
    assert!(plan.unattributed_routes.is_empty());
    let plan = fixture.plan_revert((3, None), Some(1), &current).unwrap();
    assert_eq!(list_metrics(&plan), [(3, None)]);
    for index in 0..=5 {
        let history = fixture
            .open_archive()
            .read_history(build_prefix(index))
            .unwrap();
        assert_eq!(history.events.last().unwrap().is_rollback, index != 3);
    }
}

#[test]
fn refuse_period_before_archive_that_starts_after_a_collection() {
    let mut fixture = Fixture::new();
    fixture.certify_view(1, &[(1, 0, Some(10))]);
    fixture.certify_view(2, &[(2, 0, None)]);
    fixture.collect_tombstones();
    let current = fixture.archive_view(3, &[]);
    let result = fixture.plan_revert((2, None), Some(2), &current);
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("tombstone collection")
    );
    fixture.plan_revert((3, None), Some(2), &current).unwrap();
}

#[test]
fn start_segment_once_the_open_one_is_moved_away() {
    let mut fixture = Fixture::new();
    for time_s in 0..=10 {
        fixture.archive_view(time_s, &[]);
    }
    let path = fixture.list_segments().remove(1);
    fs::rename(&path, path.with_file_name("moved.segment")).unwrap();
    fixture.archive_view(11, &[(1, 0, Some(10))]);
    assert_eq!(fixture.read_history(0).unwrap(), [(11, Some(10))]);
    let coverage = fixture.open_archive().verify_views().unwrap();
    assert_eq!(coverage.gaps, [build_gap(9, 11)]);
}

#[test]
fn refuse_period_that_starts_at_the_end_of_a_gap() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[]);
    fixture.archive_view(9, &[(2, 0, Some(20))]);
    let current = fixture.archive_view(10, &[(2, 1, Some(21))]);
    let plan_revert = |period| fixture.plan_revert(period, Some(2), &current);
    assert!(matches!(
        plan_revert((9, None)),
        Err(Error::InsideGap { .. })
    ));
    assert_eq!(
        list_metrics(&plan_revert((1, Some(9))).unwrap()),
        [(0, None)]
    );
    assert_eq!(list_metrics(&plan_revert((10, None)).unwrap()), [(1, None)]);
}

#[test]
fn find_selected_routes_that_another_revert_has_restored() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1, 2].map(|index| (1, index, Some(10))));
    fixture.archive_view(2, &[0, 1, 2].map(|index| (2, index, Some(66))));
    fixture.archive_view(3, &[(2, 0, Some(30)), (3, 1, Some(31)), (2, 2, Some(32))]);
    // The next version is that of an undo, and one of 2 s later that of an ordinary write.
    fixture.archive_view(4, &[(1, 0, Some(66)), (1, 1, Some(66))]);
    fixture.sequence += 2_000_000;
    let current = fixture.archive_view(5, &[(1, 2, Some(66))]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), []);
    assert_eq!(
        Vec::from_iter(plan.reinstated_routes.into_keys()),
        [0, 1].map(build_prefix)
    );
    let plan = fixture.plan_revert((3, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), []);
}

/// Operator 2 writes the metrics 66 and 67 over 10, and a narrow revert restores 66. Returns the
/// planned and the reinstated metrics after `continue_history`.
fn plan_after_reinstatement(continue_history: impl Fn(&mut Fixture)) -> [Vec<Option<u32>>; 2] {
    let mut fixture = Fixture::new();
    for (time_s, (operator_id, metric)) in (1..).zip([(1, 10), (2, 66), (2, 67), (1, 66)]) {
        fixture.archive_view(time_s, &[(operator_id, 0, Some(metric))]);
    }
    continue_history(&mut fixture);
    let current = fixture.archive_view(7, &[]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    let get_metric = |route: Option<Route>| route.as_ref().map(Route::get_metric);
    [
        Vec::from_iter(plan.routes.into_iter().map(|(_, route)| get_metric(route))),
        Vec::from_iter(plan.reinstated_routes.into_values().map(get_metric)),
    ]
}

#[test]
fn keep_original_route_that_selected_operator_has_written_again() {
    let metrics = plan_after_reinstatement(|fixture| {
        fixture.archive_view(5, &[(2, 0, Some(10))]);
    });
    assert_eq!(metrics, [vec![], vec![Some(10)]]);
}

#[test]
fn restore_selected_route_that_another_operator_has_taken_over() {
    let mut fixture = Fixture::new();
    let changes = [(1, None), (2, Some(66)), (1, Some(66)), (2, None)];
    for (time_s, (operator_id, metric)) in (1..).zip(changes) {
        fixture.archive_view(time_s, &[(operator_id, 0, metric)]);
    }
    let current = fixture.archive_view(5, &[]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    let metrics = (plan.routes.iter()).map(|(_, route)| route.as_ref().map(Route::get_metric));
    assert_eq!(Vec::from_iter(metrics), [Some(66)]);
}

#[test]
fn name_original_route_after_second_reinstatement() {
    let metrics = plan_after_reinstatement(|fixture| {
        for (time_s, operator_id, metric) in [(5, 2, 66), (5, 2, 67), (6, 1, 66)] {
            fixture.archive_view(time_s, &[(operator_id, 0, Some(metric))]);
        }
    });
    assert_eq!(metrics, [vec![], vec![Some(10)]]);
}

#[test]
fn name_reinstated_route_to_which_a_recovery_has_returned() {
    for has_later_run in [false, true] {
        let metrics = plan_after_reinstatement(|fixture| {
            if has_later_run {
                fixture.archive_view(5, &[(2, 0, Some(68))]);
            }
            let backup = fixture.table.clone();
            fixture.archive_view(6, &[(1, 0, Some(10))]);
            fixture.table = backup;
            fixture.collect_tombstones();
        });
        let expected = Vec::from_iter(has_later_run.then_some(Some(66)));
        assert_eq!(metrics, [expected, vec![Some(10)]]);
    }
}

#[test]
fn find_selected_route_that_an_interrupted_or_unarchived_revert_has_restored() {
    let mut fixture = Fixture::new();
    let list_reinstated = |fixture: &mut Fixture, time_s| {
        let current = fixture.archive_view(time_s, &[]);
        let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
        Vec::from_iter(plan.reinstated_routes.into_keys())
    };
    fixture.sequence = 10_000_000;
    fixture.archive_view(1, &[0, 1, 2, 3].map(|index| (1, index, Some(10))));
    fixture.archive_view(2, &[0, 1, 2, 3].map(|index| (2, index, Some(66))));
    fixture.archive_view(3, &[0, 1, 2].map(|index| (2, index, Some(67))));
    fixture.archive_view(4, &[1, 2].map(|index| (1, index, Some(66))));
    // A second run outranks the first, whether or not that was decided.
    fixture.archive_view(5, &[0, 1].map(|index| (1, index, Some(66))));
    assert_eq!(
        list_reinstated(&mut fixture, 5),
        [0, 1, 2].map(build_prefix)
    );

    // The undo is signed again in the next epoch.
    let mut entry = fixture.table.get_entry(&build_prefix(2)).unwrap();
    fixture.collect_tombstones();
    entry.epoch += 1;
    fixture
        .table
        .extend([Record::Route(build_prefix(2), entry)]);
    assert_eq!(
        list_reinstated(&mut fixture, 6),
        [0, 1, 2].map(build_prefix)
    );

    // A gap hides the change from which the undo derives.
    fixture.sequence += 2_000_000;
    fixture.certify_view(8, &[(2, 3, Some(67))]);
    fixture.certify_view(9, &[(1, 3, Some(66))]);
    assert_eq!(
        list_reinstated(&mut fixture, 10),
        [0, 1, 2, 3].map(build_prefix)
    );

    fixture.archive_view(11, &[0, 1, 2, 3].map(|index| (1, index, Some(11))));
    assert_eq!(list_reinstated(&mut fixture, 12), []);
}

#[test]
fn find_selected_route_that_a_cancellation_has_signed_again() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1].map(|index| (1, index, Some(10))));
    fixture.archive_view(2, &[(2, 0, Some(66)), (2, 1, None)]);
    for time_s in [3, 4] {
        // The version is just above that of an undecided write, which is in no view.
        fixture.sequence += 2_000_000;
        let current = fixture.archive_view(time_s, &[(1, 0, Some(66)), (1, 1, None)]);
        let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
        assert_eq!(
            Vec::from_iter(plan.reinstated_routes.into_keys()),
            [0, 1].map(build_prefix)
        );
    }
}

#[test]
fn find_selected_route_that_another_revert_has_restored_after_a_collection() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    fixture.archive_view(2, &[(2, 0, Some(66))]);
    let route = fixture.table.get_entry(&build_prefix(0)).unwrap().route;
    fixture.archive_view(3, &[(2, 0, None)]);
    fixture.collect_tombstones();
    fixture.archive_view(4, &[]);
    let version =
        PlannedChange::new(build_prefix(0), route.clone(), None).compute_derived_version(None);
    let undo = Entry {
        epoch: 2,
        version,
        operator_id: 1,
        route,
    };
    fixture.table.extend([Record::Route(build_prefix(0), undo)]);
    let current = fixture.archive_view(5, &[]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(
        Vec::from_iter(plan.reinstated_routes.into_keys()),
        [build_prefix(0)]
    );
}

#[test]
fn name_selected_changes_to_which_a_recovery_may_have_returned() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1, 2].map(|index| (1, index, Some(10))));
    fixture.archive_view(2, &[(2, 0, None), (2, 1, Some(66))]);
    let backup = fixture.certify_view(2, &[(2, 2, Some(66))]);
    fixture.archive_view(3, &[0, 1, 2, 3].map(|index| (1, index, Some(10))));
    fixture.table = backup.get_table().clone();
    fixture.collect_tombstones();
    let current = fixture.archive_view(4, &[]);
    for (until_s, operator_id) in [(None, Some(2)), (Some(2), None)] {
        let plan = fixture
            .plan_revert((2, until_s), operator_id, &current)
            .unwrap();
        assert_eq!(list_metrics(&plan), [(1, Some(10))]);
        assert_eq!(
            (
                Vec::from_iter(plan.unattributed_routes.into_keys()),
                Vec::from_iter(plan.reinstated_routes.into_keys())
            ),
            (vec![build_prefix(0)], vec![build_prefix(2)])
        );
    }
}

#[test]
fn name_unarchived_withdrawal_to_which_a_recovery_has_returned() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1].map(|index| (1, index, Some(10))));
    let backup = fixture.certify_view(2, &[(2, 0, None)]);
    fixture.archive_view(9, &[0, 1].map(|index| (1, index, Some(11))));
    fixture.table = backup.get_table().clone();
    fixture.collect_tombstones();
    let current = fixture.archive_view(10, &[]);
    let plan = fixture.plan_revert((1, None), Some(2), &current).unwrap();
    assert_eq!(
        Vec::from_iter(plan.unattributed_routes.into_keys()),
        [build_prefix(0)]
    );
}

#[test]
fn mark_changes_during_a_change_of_upstream_as_gap() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    fixture.has_new_upstream = true;
    fixture.archive_view(2, &[(2, 0, Some(20))]);
    fixture.has_new_upstream = true;
    let current = fixture.archive_view(3, &[]);
    let plan = fixture.plan_revert((1, None), Some(2), &current).unwrap();
    assert_eq!(plan.gaps, [build_gap(1, 2)]);
}

#[test]
fn name_prefixes_whose_earlier_route_a_gap_may_hide() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1, 2, 3].map(|index| (1, index, Some(10))));
    fixture.archive_view(2, &[(2, 1, Some(21)), (2, 2, Some(22))]);
    fixture.certify_view(3, &[(1, 0, Some(30)), (1, 1, Some(31))]);
    fixture.archive_view(9, &[0, 1, 3].map(|index| (2, index, Some(66))));
    fixture.archive_view(10, &[(1, 3, Some(13))]);
    let current = fixture.archive_view(11, &[(2, 3, Some(67))]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(
        list_metrics(&plan),
        [(0, Some(10)), (1, Some(10)), (2, Some(10)), (3, Some(13))]
    );
    assert_eq!(plan.uncertain_prefixes, [0, 1].map(build_prefix));
    // Without an operator, the hidden changes are selected too.
    let plan = fixture.plan_revert((2, None), None, &current).unwrap();
    assert_eq!(plan.uncertain_prefixes, []);
}

#[test]
fn name_uncertain_prefixes_again_until_an_ordinary_write() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[0, 1].map(|index| (1, index, Some(10))));
    fixture.archive_view(9, &[0, 1].map(|index| (2, index, Some(66))));
    fixture.archive_view(10, &[0, 1].map(|index| (1, index, Some(10))));
    fixture.sequence += 2_000_000;
    let current = fixture.archive_view(11, &[(1, 1, Some(10))]);
    let plan = fixture.plan_revert((1, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), []);
    assert_eq!(plan.uncertain_prefixes, [build_prefix(0)]);
}

#[test]
fn mark_unarchived_changes_as_gap_however_recent() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    let idle = fixture.certify_view(2, &[]);
    let plan = fixture.plan_revert((1, None), Some(2), &idle).unwrap();
    assert_eq!(plan.gaps, []);
    fixture.certify_view(2, &[(1, 0, Some(20))]);
    let current = fixture.certify_view(4, &[(2, 0, Some(66))]);
    let check_gap = |fixture: &Fixture| {
        let plan = fixture.plan_revert((1, None), Some(2), &current).unwrap();
        assert_eq!(plan.gaps, [build_gap(1, 4)]);
        assert_eq!(plan.uncertain_prefixes, [build_prefix(0)]);
        for period in [(3, None), (1, Some(3))] {
            let result = fixture.plan_revert(period, None, &current);
            assert!(matches!(result, Err(Error::InsideGap { .. })));
        }
    };
    check_gap(&fixture);
    fixture.restart_writer();
    fixture.archive_view(4, &[]);
    check_gap(&fixture);
}

#[tokio::test]
async fn wait_until_running_archiver_has_stored_current_view() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    let current = fixture.certify_view(2, &[(2, 0, Some(66))]);
    let (directory, cluster) = (fixture.directory.path().to_owned(), fixture.cluster.clone());
    let header = current.get_certificate().get_header();
    let mut wait = std::pin::pin!(Archive::wait_for_view(&directory, &cluster, header));
    assert!(
        tokio::time::timeout(Duration::ZERO, &mut wait)
            .await
            .is_err()
    );
    fixture.archive_view(2, &[]);
    let selection = Selection {
        since: build_time(1),
        until: None,
        operator_id: Some(2),
    };
    let plan = wait
        .await
        .unwrap()
        .plan_revert(selection, &current, DEFAULT_ORIGIN_ID)
        .unwrap();
    assert_eq!(
        (list_metrics(&plan), plan.gaps),
        (vec![(0, Some(10))], vec![])
    );
}

#[test]
fn mark_no_gap_before_view_that_running_archiver_has_merged() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[(1, 0, Some(10))]);
    let current = fixture.certify_view(2, &[(2, 0, Some(66))]);
    fixture.archive_view(2, &[(1, 1, Some(11))]);
    let plan = fixture.plan_revert((2, None), Some(2), &current).unwrap();
    assert_eq!(list_metrics(&plan), [(0, Some(10))]);
    assert_eq!((plan.gaps, plan.uncertain_prefixes), (vec![], vec![]));
}

#[test]
fn refuse_and_keep_segment_with_unknown_record() {
    let edits: [fn(&Fixture); 2] = [
        |fixture| fixture.edit_steps(|steps| steps[0].2[0] += 1),
        |fixture| {
            let path = &fixture.list_segments()[0];
            let frame = Framing::PACKED.encode(b"record of a newer release");
            fs::write(path, [fs::read(path).unwrap(), frame].concat()).unwrap();
        },
    ];
    for edit in edits {
        let mut fixture = Fixture::new();
        fixture.archive_view(1, &[(1, 0, Some(10))]);
        fixture.writer = None;
        edit(&fixture);
        let bytes = fs::read(&fixture.list_segments()[0]).unwrap();
        for error in [
            ArchiveWriter::open(fixture.directory.path(), &fixture.cluster, RETENTION).err(),
            fixture.read_history(0).err(),
        ] {
            assert!(
                matches!(error, Some(Error::Load(LoadError::UnknownFormat { .. }))),
                "{error:?}"
            );
        }
        assert_eq!(fs::read(&fixture.list_segments()[0]).unwrap(), bytes);
    }
}

#[test]
fn expire_segments_by_recorded_time_whatever_the_clocks_and_restarts() {
    for (restart_interval_s, jump_end_s) in [(100, 100), (100, 20), (7, 100), (7, 20)] {
        let mut fixture = Fixture::new();
        fixture.archive_view(0, &[]);
        let path = fixture.list_segments().remove(0);
        for time_s in 1..=70 {
            fixture.clock_offset_s = 86_400 * u64::from((14..jump_end_s).contains(&time_s));
            if time_s % restart_interval_s == 0 {
                fixture.restart_writer();
            }
            fixture.archive_view(time_s, &[]);
            // The second segment starts at 10 s.
            let case = (restart_interval_s, jump_end_s, time_s);
            assert!(path.exists() || time_s > 50, "{case:?}");
        }
        assert!(!path.exists(), "{restart_interval_s}, {jump_end_s}");
    }
}

#[test]
fn keep_segments_when_archiver_starts_while_clocks_are_ahead() {
    let mut fixture = Fixture::new();
    for time_s in 0..=10 {
        fixture.archive_view(time_s, &[]);
    }
    let path = fixture.list_segments().remove(0);
    fixture.clock_offset_s = 86_400;
    fixture.restart_writer();
    fixture.archive_view(11, &[]);
    assert!(path.exists(), "an unexpired segment was deleted");
}

#[test]
fn remove_only_expired_segments_and_report_missing_one() {
    let mut fixture = Fixture::new();
    fixture.archive_view(0, &[(1, 0, Some(10))]);
    for time_s in (2..100).step_by(2) {
        fixture.archive_view(time_s, &[]);
        fixture.archive_view(time_s, &[]);
    }
    let current = fixture.archive_view(99, &[(2, 0, None)]);
    let coverage = fixture.open_archive().verify_views().unwrap();
    assert_eq!(
        (coverage.start, coverage.view_count, coverage.gaps),
        (build_time(50), 26, vec![])
    );
    let plan = fixture.plan_revert((99 - RETENTION.as_secs(), None), None, &current);
    assert_eq!(list_metrics(&plan.unwrap()), [(0, Some(10))]);
    fs::remove_file(&fixture.list_segments()[1]).unwrap();
    assert_eq!(
        fixture.open_archive().verify_views().unwrap().gaps,
        [build_gap(58, 70)]
    );
}

#[test]
fn refuse_second_writer_and_other_cluster() {
    let mut fixture = Fixture::new();
    fixture.archive_view(1, &[]);
    let result = ArchiveWriter::open(fixture.directory.path(), &fixture.cluster, RETENTION);
    assert!(matches!(result, Err(Error::Io(_))));
    fixture.writer = None;
    let result = ArchiveWriter::open(fixture.directory.path(), &Fixture::new().cluster, RETENTION);
    assert!(matches!(
        result,
        Err(Error::Load(LoadError::ClusterMismatch { .. }))
    ));
}

#[test]
fn parse_times_and_durations() {
    let now = build_time(1_800_000_000);
    let parse_time = |text: &str| Some(text.parse::<TimeExpression>().ok()?.resolve_time(now));
    assert_eq!(now.to_string(), "2027-01-15T08:00:00.000000Z");
    for text in [
        &now.to_string(),
        "2027-01-15T10:00:00+02:00",
        "1800000000",
        "@1800000000",
    ] {
        assert_eq!(parse_time(text), Some(now), "{text}");
    }
    assert_eq!(parse_time("1800000000.000001"), Some(Time(now.0 + 1)));
    assert_eq!(parse_time("1h30m"), Some(build_time(1_799_994_600)));
    for text in ["", "2027-01-15T08:00:00", "-5m", "-5", "inf", "yesterday"] {
        assert_eq!(parse_time(text), None, "{text}");
    }
    for text in [
        "0",
        "15",
        "@15",
        "1.5",
        "86400",
        "20270115",
        "1800000000000",
    ] {
        assert_eq!(parse_time(text), None, "{text}");
    }
    assert_eq!(parse_duration("7d"), Ok(Duration::from_secs(604_800)));
    assert!(parse_duration("0s").is_err() && parse_duration("7").is_err());
}

#[test]
fn keep_confirmed_views_after_each_disk_failure() {
    let mut fixture = Fixture::new();
    // The views span two segments.
    let views = [0, 3, 6, 9, 12, 15].map(|time_s| {
        (
            time_s,
            fixture.certify_view(time_s, &[(1, time_s as u8, Some(10))]),
        )
    });
    fixture.writer = None;
    let (cluster, directory) = (&fixture.cluster, fixture.directory.path());
    let run_writer = |disk: &Arc<SimulatedDisk>, confirmed_count: &mut usize| -> Result<()> {
        let mut writer = ArchiveWriter::open_disk(disk.clone(), cluster, RETENTION)?;
        let stored_height = writer.get_view().map(View::get_height).unwrap_or_default();
        assert!(stored_height.sequence as usize >= *confirmed_count);
        *confirmed_count = stored_height.sequence as usize;
        for (time_s, view) in &views[*confirmed_count..] {
            let received = ReceivedView {
                view: view.clone(),
                is_transfer: false,
                is_first_of_subscription: false,
                received_at: fixture.started_at + Duration::from_secs(*time_s),
            };
            writer = writer.write_views([received], cluster)?;
            *confirmed_count += 1;
        }
        Ok(())
    };
    inject_each_failure(2, |disk, start_countdown| {
        let mut confirmed_count = 0;
        disk.set_directory(directory);
        start_countdown();
        let result = run_writer(disk, &mut confirmed_count);
        assert!(matches!(result, Ok(()) | Err(Error::Io(_))), "{result:?}");
        disk.set_failure_countdown(None);
        disk.lose_power();
        run_writer(disk, &mut confirmed_count).unwrap();
        disk.lose_power();
        for name in disk.list_files().unwrap() {
            fs::write(directory.join(&name), disk.read_file(&name).unwrap()).unwrap();
        }
        assert_eq!(fixture.open_archive().verify_views().unwrap().view_count, 6);
        (fixture.list_segments().iter()).for_each(|path| fs::remove_file(path).unwrap());
    });
}
