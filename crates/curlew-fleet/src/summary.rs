//! The lag of many relays in a few numbers.

use serde::Serialize;

use crate::RelayReport;

/// A relay whose installed view is older than this is behind. An idle cluster stays under 600 ms.
pub const LAG_THRESHOLD_MS: u64 = 2000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FleetSummary {
    pub relay_count: usize,
    /// Includes the silent relays.
    pub behind_count: usize,
    pub silent_count: usize,
    pub error_count: usize,
    pub median_lag_ms: u64,
    pub p99_lag_ms: u64,
    pub max_lag_ms: u64,
}

impl<'a> FromIterator<&'a RelayReport> for FleetSummary {
    fn from_iter<I: IntoIterator<Item = &'a RelayReport>>(reports: I) -> Self {
        let (mut summary, mut lags_ms) = (Self::default(), Vec::new());
        for report in reports {
            summary.behind_count += usize::from(report.get_lag_ms() > LAG_THRESHOLD_MS);
            summary.silent_count += usize::from(report.is_silent());
            summary.error_count += usize::from(report.error.is_some());
            lags_ms.push(report.get_lag_ms());
        }
        lags_ms.sort_unstable();
        let get_percentile = |percent: usize| {
            let rank = (lags_ms.len() * percent).div_ceil(100);
            lags_ms.get(rank.saturating_sub(1)).copied().unwrap_or(0)
        };
        Self {
            relay_count: lags_ms.len(),
            median_lag_ms: get_percentile(50),
            p99_lag_ms: get_percentile(99),
            max_lag_ms: get_percentile(100),
            ..summary
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_silence_as_lag_only_past_threshold() {
        let reports =
            [(100, 4000), (200, 0), (3000, 0), (100, 6000)].map(|(installed_age_ms, silent_ms)| {
                RelayReport {
                    installed_age_ms,
                    silent_ms,
                    ..RelayReport::default()
                }
            });
        let expected = FleetSummary {
            relay_count: 4,
            behind_count: 2,
            silent_count: 1,
            error_count: 0,
            median_lag_ms: 200,
            p99_lag_ms: 6100,
            max_lag_ms: 6100,
        };
        assert_eq!(FleetSummary::from_iter(&reports), expected);
    }
}
