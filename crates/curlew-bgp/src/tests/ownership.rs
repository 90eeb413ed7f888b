use std::fs;
use std::path::Path;

use curlew_client::VersionTag::{Imported, Restored};
use curlew_types::encode_borsh;
use curlew_types::frame::{FileFormat, Framing};
use tokio::time::Instant;

use super::{build_changes, build_entry, build_route, parse_prefix};
use crate::claim_log::ClaimLog;
use crate::claims::Claim;
use crate::ownership::Action::{Adopt, Keep, Release, Submit, Yield};
use crate::ownership::select_action;
use crate::rib::Announcement;

#[test]
#[rustfmt::skip]
fn change_foreign_route_only_for_lower_metric() {
    let first = || build_route("10.0.0.1").with_metric(10);
    let second = |metric| build_route("10.0.0.2").with_metric(metric);
    let announce = || Some(Announcement::Current(first()));
    let stale = Some(Announcement::Stale { expires_at: Instant::now() });
    let unclaimed = &Claim::default();
    let certified = &unclaimed.with_certified(second(10), 1).with_certified(first(), 1);
    let replaced_key = &unclaimed.with_certified(second(10), 3).with_certified(first(), 3).with_certified(first(), 1);
    let undecided = &Claim { submitted: vec![Some(second(10))], ..certified.clone() };
    let cases = [
        (announce(), unclaimed, 2, Some(second(11)), Submit(Some(first()))),
        (announce(), certified, 2, Some(second(11)), Submit(Some(first()))),
        (announce(), unclaimed, 2, Some(second(10)), Yield),
        (announce(), unclaimed, 1, Some(second(9)), Yield),
        (announce(), unclaimed, 2, Some(first()), Yield),
        (announce(), unclaimed, 1, Some(first()), Adopt(first())),
        (announce(), certified, 2, Some(first()), Adopt(first())),
        (announce(), certified, 2, Some(second(10)), Yield),
        (announce(), certified, 1, Some(second(10)), Yield),
        (announce(), replaced_key, 2, Some(second(10)), Submit(Some(first()))),
        (announce(), certified, 2, None, Submit(Some(first()))),
        (announce(), undecided, 1, Some(first()), Submit(Some(first()))),
        (announce(), undecided, 1, Some(second(10)), Submit(Some(first()))),
        (stale, certified, 2, None, Keep),
        (None, certified, 1, Some(first()), Submit(None)),
        (None, certified, 2, Some(first()), Submit(None)),
        (None, replaced_key, 3, Some(first()), Submit(None)),
        (None, unclaimed, 1, Some(first()), Keep),
        (None, certified, 1, Some(second(10)), Keep),
        (None, certified, 2, None, Release),
        (None, undecided, 1, None, Submit(None)),
        (None, undecided, 2, Some(second(10)), Keep),
    ];
    for (index, (announcement, claim, operator_id, route, expected)) in
        cases.into_iter().enumerate()
    {
        let select_for_version = |version| {
            let entry = build_entry(operator_id, version, route.clone());
            select_action(announcement.clone(), claim, Some(&entry), 1)
        };
        // Operator 2 is no key of this gateway, so its tagged route is another gateway's.
        let expected_with_tag = match (operator_id, &route, &expected) {
            (2, Some(route), Adopt(_) | Submit(Some(_))) if route.get_metric() <= 10 => &Yield,
            (2, Some(_), Submit(None)) => &Keep,
            _ => &expected,
        };
        assert_eq!(select_for_version(Imported as u64), *expected_with_tag, "case {index}");
        let expected_without_tag = match expected {
            Adopt(route) => Submit(Some(route)),
            // A command may have written a claimed route after the peer gave it up.
            Submit(None) if route.is_some() => Keep,
            Submit(_) if claim.submitted.contains(&route) => Yield,
            action => action,
        };
        assert_eq!(select_for_version(1), expected_without_tag, "case {index} without a tag");
    }
}

#[test]
fn own_earlier_route_only_if_revert_has_restored_it() {
    let [first, second, other] = ["10.0.0.1", "10.0.0.2", "10.0.0.3"].map(build_route);
    let moved = Claim::default()
        .with_certified(first.clone(), 1)
        .with_certified(second.clone(), 1);
    let withdrawn = moved.with_withdrawal();
    for (claim, route, version, expected) in [
        (
            &moved,
            &first,
            Restored as u64,
            Submit(Some(second.clone())),
        ),
        (&moved, &second, 1, Submit(Some(second.clone()))),
        (&moved, &first, 1, Yield),
        (&withdrawn, &first, Restored as u64, Submit(None)),
        (&withdrawn, &second, Restored as u64, Submit(None)),
        (&withdrawn, &other, Restored as u64, Keep),
        (&withdrawn, &second, Imported as u64, Keep),
        (&withdrawn, &second, 1, Keep),
    ] {
        let announcement = claim.certified.clone().map(Announcement::Current);
        let entry = build_entry(2, version, Some(route.clone()));
        assert_eq!(
            select_action(announcement, claim, Some(&entry), 1),
            expected,
            "{entry:?}"
        );
    }
}

#[test]
fn claim_no_equal_route_of_concurrent_gateway() {
    let route = Some(build_route("10.0.0.1"));
    let claim = Claim {
        submitted: vec![route.clone()],
        operator_id: Some(1),
        ..Claim::default()
    };
    for winner_id in [1, 2] {
        let entry = build_entry(winner_id, 0, route.clone());
        let claim = claim.with_receipt(route.clone(), Some(entry.clone()), 1);
        assert_eq!(claim.owns_entry(&entry, 1), winner_id == 1);
    }
}

#[test]
fn end_claim_at_receipt_of_withdrawal() {
    let route = build_route("10.0.0.1");
    let restored = build_entry(1, 2_999, Some(route.clone()));
    let claim = Claim::default().with_certified(route, 1);
    let claim = claim.with_receipt(None, Some(restored.clone()), 1);
    assert_eq!(select_action(None, &claim, Some(&restored), 1), Keep);
}

#[test]
fn own_restored_route_without_receipt_or_after_many_changes() {
    let build_version = |metric| build_route("10.0.0.1").with_metric(metric);
    let mut claim = Claim {
        submitted: vec![Some(build_version(0))],
        ..Claim::default()
    };
    for metric in 1..=20 {
        let is_owned = |metric: &u32| {
            claim.owns_entry(
                &build_entry(2, Restored as u64, Some(build_version(*metric))),
                1,
            )
        };
        assert_eq!(
            Vec::from_iter((0..30).filter(is_owned)),
            Vec::from_iter(0..metric)
        );
        claim = claim.with_certified(build_version(metric), 1);
    }
}

#[test]
fn own_earlier_import_only_if_recovery_has_restored_it() {
    let route = build_route("10.0.0.1");
    let claim = Claim {
        highest_rank: (0, 1_999),
        ..Claim::default()
            .with_certified(route.clone(), 1)
            .with_withdrawal()
    };
    for (version, expected) in [(999, Submit(None)), (2_999, Keep)] {
        let entry = build_entry(1, version, Some(route.clone()));
        assert_eq!(select_action(None, &claim, Some(&entry), 1), expected);
    }
}

/// Returns a directory with a log of the format `version` that holds `records`.
fn write_log(version: u32, records: &[impl borsh::BorshSerialize]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let format = FileFormat {
        name: "",
        magic: *b"CURLEWBG",
        version,
    };
    let frame = Framing::PACKED.encode(&encode_borsh(&records));
    let bytes = [format.encode_header(), frame].concat();
    fs::write(directory.path().join("imported"), bytes).unwrap();
    directory
}

#[test]
fn own_route_of_version_1_that_is_restored_after_upgrade() {
    let route = build_route("10.0.0.1");
    let claim = Claim {
        certified: Some(route.clone()),
        ..Claim::default()
    };
    let restored = build_entry(2, 2, Some(route.clone()));
    for (next_hop, expected) in [("10.0.0.2", true), ("10.0.0.1", false)] {
        let entry = build_entry(2, 1, Some(build_route(next_hop)));
        let claim = claim.with_override(Some(&route), &entry, 1);
        assert_eq!(claim.owns_entry(&restored, 1), expected);
    }
}

#[test]
fn resume_claim_of_route_that_returns_under_override() {
    let route = build_route("10.0.0.1");
    let equal = build_entry(2, 2, Some(route.clone()));
    let other = build_entry(2, 1, Some(build_route("10.0.0.2")));
    let withdrawn =
        (Claim::default().with_certified(route.clone(), 1)).with_override(None, &other, 1);
    for (entry, expected) in [(&other, true), (&equal, false)] {
        let claim = withdrawn.with_override(Some(&route), entry, 1);
        assert_eq!(claim.owns_entry(&equal, 1), expected);
    }
}

#[test]
fn resume_no_claim_of_route_that_another_writer_has_written_since() {
    let route = build_route("10.0.0.1");
    let manual = build_entry(2, 1, Some(route.clone()));
    let other = build_entry(2, 2, Some(build_route("10.0.0.2")));
    let claim = (Claim::default().with_certified(route.clone(), 1))
        .with_withdrawal()
        .with_override(None, &manual, 1)
        .with_override(Some(&route), &other, 1);
    for (version, expected) in [(3, false), (Restored as u64, true)] {
        let entry = build_entry(2, version, Some(route.clone()));
        assert_eq!(claim.owns_entry(&entry, 1), expected, "version {version}");
    }
}

#[test]
fn own_restored_route_whose_submission_is_in_log_of_version_1() {
    let (prefix, route) = (parse_prefix("10.1.0.0/16"), Some(build_route("10.0.0.1")));
    let submission = (prefix, None, vec![route.clone()]);
    let certification = (prefix, route.clone(), vec![]);
    let release = (prefix, None, vec![]);
    for (records, expected) in [
        (vec![&submission, &certification], Submit(route.clone())),
        (vec![&submission, &release, &certification], Yield),
    ] {
        let directory = write_log(1, &records);
        // The first iteration rewrites the file.
        for _ in 0..2 {
            let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
            log.save_changes(&mut claims, Instant::now()).unwrap();
            let restored = build_entry(2, 2, route.clone());
            let action = select_action(
                route.clone().map(Announcement::Current),
                claims.get_claim(&prefix),
                Some(&restored),
                1,
            );
            assert_eq!(action, expected);
        }
    }
}

#[test]
fn withdraw_late_request_that_replaces_equal_manual_route() {
    let route = Some(build_route("10.0.0.1"));
    let claim = Claim {
        submitted: vec![route.clone()],
        operator_id: Some(1),
        ..Claim::default()
    };
    let claim = claim.with_override(None, &build_entry(2, 1, route.clone()), 1);
    let decided = build_entry(1, Imported as u64, route);
    assert_eq!(select_action(None, &claim, Some(&decided), 1), Submit(None));
}

#[test]
fn read_claims_of_version_3() {
    let prefix = parse_prefix("10.1.0.0/16");
    let claim = Claim::default().with_certified(build_route("10.0.0.1"), 1);
    let directory = write_log(3, &[(prefix, &claim)]);
    // The first iteration rewrites the file.
    for _ in 0..2 {
        let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
        log.save_changes(&mut claims, Instant::now()).unwrap();
        assert_eq!(*claims.get_claim(&prefix), claim);
    }
}

#[test]
fn read_claims_of_version_2() {
    let prefix = parse_prefix("10.1.0.0/16");
    let claim = Claim {
        certified: Some(build_route("10.0.0.1")),
        submitted: vec![None],
        earlier: vec![build_route("10.0.0.2")],
        operator_id: Some(1),
        ..Claim::default()
    };
    let directory = write_log(
        2,
        &[(
            prefix,
            &claim.certified,
            &claim.submitted,
            &claim.earlier,
            claim.operator_id,
        )],
    );
    // The first iteration rewrites the file.
    for _ in 0..2 {
        let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
        log.save_changes(&mut claims, Instant::now()).unwrap();
        assert_eq!(*claims.get_claim(&prefix), claim);
    }
}

#[test]
fn read_claims_of_version_1() {
    let (prefix, routes) = (
        parse_prefix("10.1.0.0/16"),
        ["10.0.0.1", "10.0.0.2"].map(|text| Some(build_route(text))),
    );
    let directory = write_log(1, &[(prefix, &routes[0], &routes[1..])]);
    // The first iteration rewrites the file.
    for _ in 0..2 {
        let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
        log.save_changes(&mut claims, Instant::now()).unwrap();
        for route in &routes {
            let owns_entry = |signer_id| {
                claims
                    .get_claim(&prefix)
                    .owns_entry(&build_entry(signer_id, 1, route.clone()), 1)
            };
            assert_eq!([1, 2].map(owns_entry), [true, false]);
        }
    }
}

#[test]
fn recover_claims_before_torn_append_and_refuse_damage() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("imported");
    let (mut log, mut claims) = ClaimLog::open(directory.path()).unwrap();
    assert!(ClaimLog::open(directory.path()).is_err());
    for (prefix, route) in build_changes(&[
        ("10.1.0.0/16", "10.0.0.1"),
        ("10.2.0.0/16", "10.0.0.2"),
        ("10.1.0.0/16", ""),
        ("10.3.0.0/16", "10.0.0.3"),
    ]) {
        claims.set_claim(
            prefix,
            Claim {
                certified: route,
                ..Claim::default()
            },
        );
        log.save_changes(&mut claims, Instant::now()).unwrap();
    }
    drop(log);
    let mut bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let claims = ClaimLog::open(directory.path()).unwrap().1;
    assert_eq!(
        Vec::from_iter(claims.iter_prefixes()),
        [parse_prefix("10.2.0.0/16")]
    );
    bytes[80] ^= 1;
    fs::write(&path, bytes).unwrap();
    let error = ClaimLog::open(directory.path()).err().unwrap();
    assert!(error.to_string().contains("invalid checksum"), "{error}");
}

#[test]
fn store_claims_again_after_removal_of_open_log() {
    let remove_file: fn(&Path) = |directory| fs::remove_file(directory.join("imported")).unwrap();
    for remove_log in [remove_file, |directory| {
        fs::remove_dir_all(directory).unwrap()
    }] {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("gateway");
        let (mut log, mut claims) = ClaimLog::open(&directory).unwrap();
        let prefix = parse_prefix("10.1.0.0/16");
        claims.set_claim(
            prefix,
            Claim::default().with_certified(build_route("10.0.0.1"), 1),
        );
        log.save_changes(&mut claims, Instant::now()).unwrap();
        remove_log(&directory);
        log.save_changes(&mut claims, Instant::now()).unwrap();
        assert!(ClaimLog::open(&directory).is_err(), "the lock is lost");
        drop(log);
        let stored = ClaimLog::open(&directory).unwrap().1;
        assert_eq!(stored.get_claim(&prefix), claims.get_claim(&prefix));
    }
}

#[test]
#[should_panic(expected = "the restored route stays")]
fn withdraw_route_of_version_1_that_was_restored_before_upgrade() {
    let route = Some(build_route("10.0.0.1"));
    let claim = Claim {
        certified: route.clone(),
        ..Claim::default()
    };
    // The gateway can withdraw the route only after it has written it with its tag.
    let announcement = route.clone().map(Announcement::Current);
    let action = select_action(
        announcement,
        &claim,
        Some(&build_entry(2, 2, route.clone())),
        1,
    );
    assert_eq!(action, Submit(route), "the restored route stays");
}
