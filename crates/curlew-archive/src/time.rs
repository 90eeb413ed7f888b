//! Points in time and durations, as a user writes them.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use curlew_types::Header;
use jiff::{Span, SpanRelativeTo, Timestamp};

/// The years 2001 to 2286. Any other number is an age without its unit, a date or milliseconds.
const UNIX_SECONDS_RANGE: std::ops::Range<f64> = 1e9..1e10;

/// Microseconds since the Unix epoch. It is displayed in RFC 3339, in UTC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl Time {
    pub fn from_header(header: &Header) -> Self {
        Self(header.timestamp_us)
    }

    /// Zero if `earlier` is after this time.
    pub fn get_duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl fmt::Display for Time {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let timestamp = Timestamp::from_microsecond(self.0.try_into().unwrap_or(i64::MAX));
        write!(formatter, "{:.6}", timestamp.unwrap_or(Timestamp::MAX))
    }
}

/// RFC 3339 with an offset, seconds since the Unix epoch, or a duration before the present.
#[derive(Clone, Copy, Debug)]
pub enum TimeExpression {
    Absolute(Time),
    Ago(Duration),
}

impl TimeExpression {
    pub fn resolve_time(self, now: Time) -> Time {
        match self {
            Self::Absolute(time) => time,
            Self::Ago(duration) => Time(now.0.saturating_sub(duration.as_micros() as u64)),
        }
    }
}

impl FromStr for TimeExpression {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let from_timestamp = || {
            text.parse::<Timestamp>()
                .ok()?
                .as_microsecond()
                .try_into()
                .ok()
        };
        let from_seconds = || {
            let seconds: f64 = text.trim_start_matches('@').parse().ok()?;
            UNIX_SECONDS_RANGE
                .contains(&seconds)
                .then(|| (seconds * 1e6).round() as u64)
        };
        match from_timestamp().or_else(from_seconds) {
            Some(time_us) => Ok(Self::Absolute(Time(time_us))),
            None => parse_duration(text).map(Self::Ago).map_err(|_| {
                "expected a time with an offset (2027-01-08T14:30:00Z), Unix seconds of 10 digits, or an age with its unit (15m)"
            }),
        }
    }
}

/// Parses a positive duration such as `90s`, `1h30m` or `7d`. A day has 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    (text.parse::<Span>())
        .and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()))
        .ok()
        .filter(|duration| duration.is_positive())
        .map(|duration| duration.unsigned_abs())
        .ok_or("expected a positive duration, such as 90s, 15m, 12h or 7d")
}
