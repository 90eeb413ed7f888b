//! What a relay says about itself. A report is not signed, so it is only a claim.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::Height;

const FORMAT_VERSION: u8 = 1;
/// The length of a DNS name.
const MAX_NAME_BYTES: usize = 253;
const MAX_LABEL_COUNT: usize = 32;
/// Of all keys and values together.
const MAX_LABEL_BYTES: usize = 1024;
pub const MAX_ERROR_BYTES: usize = 512;
/// Bounds each duration, so that their sums cannot overflow: about 8,900 years.
const MAX_DURATION_MS: u64 = 1 << 48;
/// A relay without a report for longer than this is silent. It exceeds a change of upstream.
pub const SILENCE_THRESHOLD_MS: u64 = 5000;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayReport {
    pub name: String,
    /// Random for each start. It distinguishes relays that have the same name.
    pub process_id: u64,
    /// When the relay made the report. It orders the reports of one process.
    pub uptime_ms: u64,
    /// The time since then, without the time in transit.
    pub silent_ms: u64,
    /// The newest view that the relay's data plane has in full.
    pub installed_height: Option<Height>,
    /// The age of that view when the relay made the report, or `uptime_ms` without a view.
    pub installed_age_ms: u64,
    pub labels: BTreeMap<String, String>,
    /// The server that the relay follows.
    pub upstream: Option<String>,
    /// Why the relay cannot store its view, or its kernel lacks a route.
    pub error: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidReport(String);

fn check_text(field: &str, text: &str, max_bytes: usize) -> Result<(), InvalidReport> {
    if text.is_empty() || text.len() > max_bytes || text.contains(char::is_control) {
        let start = &text[..text.floor_char_boundary(64)];
        return Err(InvalidReport(format!(
            "{field} is {start:?} with {} bytes, expected 1 to {max_bytes} bytes without control characters",
            text.len()
        )));
    }
    Ok(())
}

fn check_limit(field: &str, value: u64, max_value: u64) -> Result<(), InvalidReport> {
    if value > max_value {
        let message = format!("{field} is {value}, expected at most {max_value}");
        return Err(InvalidReport(message));
    }
    Ok(())
}

impl RelayReport {
    pub fn check_fields(&self) -> Result<(), InvalidReport> {
        check_text("name", &self.name, MAX_NAME_BYTES)?;
        check_limit(
            "label_count",
            self.labels.len() as u64,
            MAX_LABEL_COUNT as u64,
        )?;
        check_limit(
            "label_bytes",
            self.count_label_bytes() as u64,
            MAX_LABEL_BYTES as u64,
        )?;
        for (key, value) in &self.labels {
            check_text("a label key", key, MAX_LABEL_BYTES)?;
            if !value.is_empty() {
                check_text("a label value", value, MAX_LABEL_BYTES)?;
            }
        }
        for (field, text) in [("upstream", &self.upstream), ("error", &self.error)] {
            (text.iter()).try_for_each(|text| check_text(field, text, MAX_ERROR_BYTES))?;
        }
        check_limit("uptime_ms", self.uptime_ms, MAX_DURATION_MS)?;
        check_limit("silent_ms", self.silent_ms, MAX_DURATION_MS)?;
        check_limit("installed_age_ms", self.installed_age_ms, MAX_DURATION_MS)
    }

    pub fn has_installed(&self, height: Height) -> bool {
        self.installed_height >= Some(height)
    }

    pub fn is_silent(&self) -> bool {
        self.silent_ms > SILENCE_THRESHOLD_MS
    }

    /// The age of the installed view. A silent relay counts as having installed nothing since.
    pub fn get_lag_ms(&self) -> u64 {
        self.installed_age_ms + if self.is_silent() { self.silent_ms } else { 0 }
    }

    fn count_label_bytes(&self) -> usize {
        (self.labels.iter())
            .map(|(key, value)| key.len() + value.len())
            .sum()
    }

    /// An upper bound of the encoded size.
    pub fn estimate_byte_count(&self) -> usize {
        let texts = [&self.name]
            .into_iter()
            .chain(&self.upstream)
            .chain(&self.error);
        80 + texts.map(String::len).sum::<usize>()
            + self.count_label_bytes()
            + 8 * self.labels.len()
    }
}

pub fn encode_reports<'a>(reports: impl IntoIterator<Item = &'a RelayReport>) -> Vec<u8> {
    let mut bytes = vec![FORMAT_VERSION];
    for report in reports {
        borsh::to_writer(&mut bytes, report).expect("writing to a Vec cannot fail");
    }
    bytes
}

pub fn decode_reports(bytes: &[u8]) -> Result<Vec<RelayReport>, InvalidReport> {
    let Some((&FORMAT_VERSION, mut rest)) = bytes.split_first() else {
        return Err(InvalidReport(format!(
            "the format version of reports is {:?}, expected {FORMAT_VERSION}",
            bytes.first()
        )));
    };
    let mut reports = Vec::new();
    while !rest.is_empty() {
        let report = RelayReport::deserialize(&mut rest).map_err(|error| {
            InvalidReport(format!("report {} is malformed: {error}", reports.len()))
        })?;
        report.check_fields()?;
        reports.push(report);
    }
    Ok(reports)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_report_with_any_invalid_field() {
        let valid = RelayReport {
            name: "relay-é".into(),
            labels: [("canary".into(), String::new())].into(),
            installed_height: Some(Height::default()),
            upstream: Some("node 1".into()),
            error: Some("disk full".into()),
            ..RelayReport::default()
        };
        let bytes = encode_reports([&valid, &valid]);
        assert_eq!(
            decode_reports(&bytes).unwrap(),
            [valid.clone(), valid.clone()]
        );
        assert!(bytes.len() <= 1 + 2 * valid.estimate_byte_count());
        assert!(decode_reports(&bytes[..bytes.len() - 1]).is_err());

        type Edit = fn(&mut RelayReport);
        let edits: [(&str, Edit); 7] = [
            ("name", |report| report.name.clear()),
            ("name", |report| report.name = "x".repeat(254)),
            ("error", |report| report.error = Some("\x1b[2J".into())),
            ("a label key", |report| {
                report.labels = [("".into(), "x".into())].into()
            }),
            ("label_bytes", |report| {
                report.labels = [("x".into(), "x".repeat(1024))].into()
            }),
            ("label_count", |report| {
                report
                    .labels
                    .extend((0..32).map(|key| (key.to_string(), "".into())))
            }),
            ("silent_ms", |report| report.silent_ms = u64::MAX),
        ];
        for (field, edit) in edits {
            let mut report = valid.clone();
            edit(&mut report);
            let error = decode_reports(&encode_reports([&valid, &report])).unwrap_err();
            assert!(error.to_string().starts_with(field), "{error}");
        }
    }
}
