use curlew_table::Route;

use super::Promise::{Comparability, Durability, Partitions, Validity};
use super::*;

fn get_prefix() -> Prefix {
    "192.0.2.0/24".parse().unwrap()
}

fn build_height(sequence: u64) -> Height {
    Height {
        epoch: 1,
        term: 1,
        sequence,
    }
}

fn build_entry(version: u64) -> Entry {
    Entry {
        epoch: 1,
        version,
        operator_id: 7,
        route: Route::new(&["198.51.100.1".parse().unwrap()], 5).ok(),
    }
}

fn record_version(history: &mut History, reader: &str, sequence: u64, version: Option<u64>) {
    history.record_read(
        reader,
        build_height(sequence),
        vec![(get_prefix(), version.map(build_entry))],
    );
}

/// Versions 1 and 2 are saved at sequences 10 and 20. Version 3 is signed but has no receipt.
/// The final table is at sequence 29.
fn list_violations(extend: impl FnOnce(&mut History), final_entry: Option<Entry>) -> Vec<Promise> {
    let mut history = History::new(WatchedPrefixes { period: 1 });
    history.record_update(get_prefix(), build_entry(2), Some(build_height(20)));
    history.record_update(get_prefix(), build_entry(1), Some(build_height(10)));
    history.record_update(get_prefix(), build_entry(3), None);
    extend(&mut history);
    let final_entries = final_entry.map(|entry| (get_prefix(), entry));
    let verdict = history.check_promises(build_height(29), final_entries.into_iter());
    verdict
        .violations
        .iter()
        .map(|violation| violation.promise)
        .collect()
}

fn check_reads(reads: &[(&str, u64, Option<u64>)]) -> Vec<Promise> {
    let extend = |history: &mut History| {
        reads.iter().for_each(|&(reader, sequence, version)| {
            record_version(history, reader, sequence, version)
        })
    };
    list_violations(extend, Some(build_entry(3)))
}

#[test]
fn accept_correct_history() {
    assert_eq!(
        check_reads(&[
            ("a", 9, None),
            ("a", 15, Some(2)),
            ("b", 10, Some(1)),
            ("a", 21, Some(3))
        ]),
        []
    );
    assert_eq!(
        list_violations(
            |history| history.record_isolated_reply(0, &IsolatedReply::Unavailable),
            Some(build_entry(2))
        ),
        []
    );
}

#[test]
fn detect_lost_update() {
    assert_eq!(check_reads(&[("a", 20, Some(1))]), [Durability]);
    assert_eq!(check_reads(&[("a", 10, None)]), [Durability]);
    assert_eq!(list_violations(|_| {}, Some(build_entry(1))), [Durability]);
    assert_eq!(list_violations(|_| {}, None), [Durability]);
}

#[test]
fn detect_incomparable_views() {
    assert_eq!(
        check_reads(&[("a", 21, Some(3)), ("b", 22, Some(2))]),
        [Comparability]
    );
    assert_eq!(
        check_reads(&[("a", 21, Some(2)), ("b", 21, Some(3))]),
        [Comparability]
    );
    let record_two_roots = |history: &mut History| {
        (0..2).for_each(|byte| history.record_view(build_height(5), Hash([byte; 32])))
    };
    assert_eq!(
        list_violations(record_two_roots, Some(build_entry(2))),
        [Comparability]
    );
}

#[test]
fn detect_violation_between_equal_reads() {
    let equal_reads = [("a", 22, Some(2)), ("a", 24, Some(2)), ("b", 20, Some(2))];
    let check_with = |read| check_reads(&[&equal_reads[..], &[read]].concat());
    assert_eq!(check_with(("c", 25, Some(3))), []);
    assert_eq!(check_with(("c", 23, Some(3))), [Comparability]);
    assert_eq!(check_with(("c", 21, Some(1))), [Durability, Comparability]);
    assert_eq!(
        check_reads(&[("a", 19, Some(1)), ("a", 20, Some(1))]),
        [Durability]
    );
}

#[test]
fn detect_final_table_below_earlier_read() {
    let check_read_at = |sequence| {
        let record_read = |history: &mut History| record_version(history, "a", sequence, Some(3));
        list_violations(record_read, Some(build_entry(2)))
    };
    assert_eq!(check_read_at(29), [Comparability]);
    assert_eq!(check_read_at(30), []);
}

#[test]
fn detect_backward_read() {
    assert_eq!(
        check_reads(&[("a", 22, Some(2)), ("a", 21, Some(2))]),
        [Comparability]
    );
}

#[test]
fn detect_unsigned_update() {
    assert_eq!(check_reads(&[("a", 30, Some(4))]), [Validity]);
    assert_eq!(
        list_violations(
            |_| {},
            Some(Entry {
                route: None,
                ..build_entry(2)
            })
        ),
        [Validity]
    );
}

#[test]
fn detect_wrong_reply_without_quorum() {
    for reply in [
        IsolatedReply::Receipt(build_height(20)),
        IsolatedReply::NewView(build_height(21)),
        IsolatedReply::OtherRefusal("overloaded".into()),
        IsolatedReply::FailedRead("timeout".into()),
    ] {
        assert_eq!(
            list_violations(
                |history| history.record_isolated_reply(3, &reply),
                Some(build_entry(2))
            ),
            [Partitions]
        );
    }
}

#[test]
fn accept_missing_entry_only_for_collected_withdrawal() {
    // The collection removes the tombstones of epoch 1, from epoch 3 on.
    for (withdrawal_rank, read_epoch, expected) in [
        ((1, 3), 3, vec![]),
        ((1, 3), 2, vec![Durability]),
        ((1, 1), 3, vec![Durability, Durability]),
        ((2, 3), 3, vec![Durability, Durability]),
    ] {
        let mut history = History::new(WatchedPrefixes { period: 1 });
        history.record_collection(Collection {
            table_epoch: 3,
            minimum_request_epoch: 2,
        });
        let withdrawal = Entry {
            epoch: withdrawal_rank.0,
            route: None,
            ..build_entry(withdrawal_rank.1)
        };
        history.record_update(get_prefix(), build_entry(2), Some(build_height(10)));
        history.record_update(get_prefix(), withdrawal, None);
        let height = Height::new(read_epoch, 1, 1);
        history.record_read("a", height, vec![(get_prefix(), None)]);
        let verdict = history.check_promises(Height::new(3, 1, 2), std::iter::empty());
        let promises = Vec::from_iter(verdict.violations.iter().map(|violation| violation.promise));
        assert_eq!(promises, expected, "{withdrawal_rank:?} {read_epoch}");
    }
}

#[test]
fn report_update_that_an_earlier_table_lacks_although_a_later_write_covers_it() {
    for (sequence, version, expected) in [
        (9, None, vec![]),
        (10, None, vec![Durability]),
        (19, Some(1), vec![]),
        (20, Some(1), vec![Durability]),
        (20, Some(3), vec![]),
        (20, Some(4), vec![Comparability]),
    ] {
        let mut history = History::new(WatchedPrefixes { period: u64::MAX });
        let entries = version.map(|version| (get_prefix(), build_entry(version)));
        history.record_earlier_table(build_height(sequence), Vec::from_iter(entries));
        for version in 1..=3 {
            let height = build_height(10 * version);
            history.record_update(get_prefix(), build_entry(version), Some(height));
        }
        let final_entries = [(get_prefix(), build_entry(3))];
        let verdict = history.check_promises(build_height(39), final_entries.into_iter());
        let promises = verdict.violations.iter().map(|violation| violation.promise);
        assert_eq!(promises.collect::<Vec<_>>(), expected, "{sequence}");
    }
}
