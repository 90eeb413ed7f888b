//! The delivery reports that relays send to servers, and servers to commands.

use std::time::{Duration, Instant};

use anyhow::Result;
use curlew_fleet::{
    FleetSummary, RelayRegistry, RelayReport, Retention, decode_reports, encode_reports,
};
use curlew_types::Height;

/// Small, so that inputs reach it.
const MAX_REGISTRY_BYTES: usize = 400;

pub fn build_seeds() -> Result<Vec<Vec<u8>>> {
    let build_report = |index: u64| RelayReport {
        name: format!("relay-{}", index / 2),
        process_id: index,
        uptime_ms: 9000 - 1000 * index,
        silent_ms: 1000 * (index % 3),
        installed_height: (index > 0).then(|| Height::new(1, 0, index)),
        installed_age_ms: 300,
        labels: (0..index % 3)
            .map(|key| (key.to_string(), "x".into()))
            .collect(),
        upstream: Some("node 1".into()),
        error: (index == 3).then(|| "disk full".into()),
    };
    let reports = Vec::from_iter((0..8).map(build_report));
    Ok([0, 1, 8]
        .map(|count| encode_reports(&reports[..count]))
        .into())
}

pub fn check_reports(input: &[u8]) -> Result<()> {
    let reports = decode_reports(input)?;
    assert_eq!(
        encode_reports(&reports),
        input,
        "{reports:?} has two encodings"
    );
    let start = Instant::now();
    let mut registry = RelayRegistry::new(MAX_REGISTRY_BYTES, 0, start);
    for report in reports {
        let owner = (report.process_id % 3).into();
        registry.add_report(report, Retention::Upstream, owner, start);
    }
    // What a server has accepted, a command must accept from it.
    let listed = registry.list_reports(0, start + Duration::from_secs(1));
    let bytes = encode_reports(&listed);
    assert!(bytes.len() <= 1 + MAX_REGISTRY_BYTES);
    assert_eq!(decode_reports(&bytes).ok().as_ref(), Some(&listed));
    assert_eq!(FleetSummary::from_iter(&listed).relay_count, listed.len());
    registry.remove_expired(start + Duration::from_secs(3601));
    assert_eq!(registry.iter_reports().len(), 0);
    Ok(())
}
