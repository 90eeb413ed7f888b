//! A fixed sample of random schedules.

use anyhow::Result;
use curlew_simulator::{SeedOptions, run_seed};

#[test]
fn pass_seed_sample_and_reach_every_recovery_path() -> Result<()> {
    let mut unreached = vec![
        "bans",
        "catch_up_adoptions",
        "cold_starts",
        "cold_starts_with_old_disk",
        "epoch_changes_with_store",
        "epoch_changes_without_store",
        "evidence_records",
        "exits_on_full_disk",
        "fences_passed",
        "old_disks_detected",
        "planned_terms",
        "receipts",
        "refusals",
        "snapshots",
        "starting_tables_fetched",
        "starts_with_lost_disk",
        "views_of_earlier_epochs",
    ];
    for seed in 0..150 {
        let node_count = if seed < 5 { 16 } else { 4 + seed % 4 };
        let statistics = run_seed(
            seed.into(),
            SeedOptions {
                node_count: Some(node_count),
                ..SeedOptions::default()
            },
        )?;
        unreached.retain(|name| !statistics.counts.contains_key(name));
    }
    assert_eq!(unreached, [""; 0]);
    Ok(())
}

#[test]
fn pass_seed_with_120_nodes() -> Result<()> {
    let statistics = run_seed(
        0,
        SeedOptions {
            node_count: Some(120),
            ..SeedOptions::default()
        },
    )?;
    assert!(statistics.counts["receipts"] >= 2);
    Ok(())
}

#[test]
fn pass_seed_with_real_signatures() -> Result<()> {
    let statistics = run_seed(
        0,
        SeedOptions {
            node_count: Some(4),
            has_real_signatures: true,
            ..SeedOptions::default()
        },
    )?;
    assert!(statistics.counts["receipts"] >= 2);
    Ok(())
}

#[test]
fn repeat_same_events_for_same_seed() -> Result<()> {
    let options = SeedOptions {
        node_count: Some(7),
        ..SeedOptions::default()
    };
    let mut event_hashes = std::collections::BTreeSet::new();
    for seed in 1000..1012 {
        let statistics = run_seed(seed, options)?;
        assert_eq!(run_seed(seed, options)?, statistics, "seed {seed}");
        assert!(event_hashes.insert(statistics.event_hash));
    }
    Ok(())
}

#[test]
fn admit_node_that_completes_fence_in_event_of_adoption() -> Result<()> {
    run_seed(11316, SeedOptions::default()).map(drop)
}

/// Some nodes enter the planned first term of an epoch, and others elect a term with the same number.
#[test]
#[should_panic(expected = "blame: honest node")]
fn ban_no_honest_proposer_when_planned_term_is_also_elected() {
    run_seed(48118, SeedOptions::default()).unwrap();
}
