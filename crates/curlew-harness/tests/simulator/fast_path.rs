//! The leaderless fast path: its gain, the proposer's takeover, and the return to ticks.

use anyhow::Result;
use curlew_harness::simulator::{
    LatencyOptions, LatencyReport, Scenario, SeedOptions, measure_latency, run_seed,
};

use crate::COMMIT_TIMEOUT;

fn measure_scenario(scenario: Scenario, has_fast_path: bool) -> Result<LatencyReport> {
    measure_latency(LatencyOptions {
        scenario,
        node_count: 16,
        has_fast_path,
        rate: 100,
        duration_s: 15,
        max_clock_offset_ms: 40,
        seed: 1,
    })
}

#[test]
fn commit_sooner_than_proposer_despite_clock_offsets() -> Result<()> {
    let proposer = measure_scenario(Scenario::Healthy, false)?;
    let fast = measure_scenario(Scenario::Healthy, true)?;
    assert_eq!(
        (proposer.fast_path_percent, fast.fast_path_percent),
        (0, 100)
    );
    assert!(fast.p99_ms + 30 < proposer.p99_ms, "{fast:?}, {proposer:?}");
    Ok(())
}

#[test]
fn take_over_and_return_to_ticks_without_faulty_broadcasters() -> Result<()> {
    for scenario in [
        Scenario::CutRegion,
        Scenario::SilentVoters,
        Scenario::EquivocateBatches,
        Scenario::WithholdBatches,
    ] {
        let report = measure_scenario(scenario, true)?;
        assert!(
            (50..100).contains(&report.fast_path_percent)
                && report.max_ms < COMMIT_TIMEOUT.as_millis(),
            "{scenario:?}: {report:?}"
        );
    }
    Ok(())
}

#[test]
fn pass_seed_sample_with_fast_path() -> Result<()> {
    let mut view_count = 0;
    for seed in 0..40 {
        let options = SeedOptions {
            node_count: Some(4 + seed % 4),
            has_fast_path: true,
            ..SeedOptions::default()
        };
        view_count += run_seed(seed.into(), options)?
            .counts
            .get("fast_path_views")
            .unwrap_or(&0);
    }
    assert!(view_count > 0, "no seed published a tick's view");
    Ok(())
}
