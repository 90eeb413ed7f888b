//! The lines of a text format. Each may end in LF, CRLF or CR.

use std::io::BufRead;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use ipnet::IpNet;

/// The longest line. A `bgpdump -m` line holds a whole BGP message as text.
const MAX_LINE_BYTES: usize = 1 << 20;
const VALUE_SEPARATORS: [char; 5] = [',', ';', '\t', '|', '@'];

pub(super) struct Line {
    pub number: u64,
    pub text: String,
    pub has_line_ending: bool,
}

impl Line {
    pub fn format_position(&self) -> String {
        format!("line {}", self.number)
    }

    /// Whether the line starts with `#`, but not with the value of a failed spreadsheet formula.
    /// A spreadsheet quotes a comment that contains the delimiter.
    pub fn is_comment(&self) -> bool {
        const FORMULA_ERRORS: [&str; 9] = [
            "N/A", "REF!", "VALUE!", "NAME?", "NUM!", "DIV/0!", "NULL!", "SPILL!", "CALC!",
        ];
        let text = self.text.trim_start().trim_start_matches('"');
        text.strip_prefix('#').is_some_and(|rest| {
            !FORMULA_ERRORS.iter().any(|error| rest.starts_with(error)) && !is_row_with_error(rest)
        })
    }
}

/// Whether `text`, which follows a `#`, is a formula error in any language, such as `WERT!` or
/// `N/D`, or another upper-case word and then a field with a next hop.
fn is_row_with_error(text: &str) -> bool {
    let mut values = (text.split(VALUE_SEPARATORS)).map(|value| value.trim_matches('"'));
    let name = values.next().unwrap_or_default();
    let is_error_value = name.ends_with(['!', '?'])
        || name == "NV"
        || matches!(Vec::from_iter(name.chars())[..], [_, '/', _]);
    let replaces_prefix =
        has_next_hop_value(text) && !values.any(|value| value.trim().parse::<IpNet>().is_ok());
    name.contains(char::is_uppercase)
        && (name.chars())
            .all(|character| character.is_uppercase() || "/0._!?¡¿".contains(character))
        && (is_error_value || replaces_prefix)
}

pub(super) fn has_next_hop_value(text: &str) -> bool {
    (text
        .split(VALUE_SEPARATORS)
        .map(|value| value.trim_matches('"').trim()))
    .any(|value| value.parse::<IpAddr>().is_ok() || value == "discard")
}

/// Yields the lines that are not blank.
pub(super) struct Lines<R> {
    input: R,
    line_count: u64,
}

impl<R: BufRead> Lines<R> {
    pub fn new(input: R) -> Self {
        Self {
            input,
            line_count: 0,
        }
    }

    /// Appends one line to `bytes`. Returns whether it has a line ending.
    fn read_bytes(&mut self, bytes: &mut Vec<u8>) -> Result<bool> {
        loop {
            let buffer = self.input.fill_buf()?;
            if buffer.is_empty() {
                return Ok(false);
            }
            let end = memchr::memchr2(b'\r', b'\n', buffer);
            let length = end.unwrap_or(buffer.len());
            let terminator = buffer.get(length).copied();
            bytes.extend_from_slice(&buffer[..length]);
            ensure!(
                bytes.len() <= MAX_LINE_BYTES,
                "line {} is longer than {MAX_LINE_BYTES} bytes",
                self.line_count
            );
            self.input.consume(length + usize::from(end.is_some()));
            if terminator == Some(b'\r') && self.input.fill_buf()?.starts_with(b"\n") {
                self.input.consume(1);
            }
            if terminator.is_some() {
                return Ok(true);
            }
        }
    }

    fn read_line(&mut self) -> Result<Option<Line>> {
        loop {
            self.line_count += 1;
            let mut bytes = Vec::new();
            let has_line_ending = self.read_bytes(&mut bytes)?;
            let mut text = String::from_utf8(bytes)
                .unwrap_or_else(|error| String::from_utf8_lossy(error.as_bytes()).into_owned());
            // Concatenated files have a byte order mark each.
            text.drain(..text.len() - text.trim_start_matches('\u{feff}').len());
            if !text.trim().is_empty() {
                return Ok(Some(Line {
                    number: self.line_count,
                    text,
                    has_line_ending,
                }));
            }
            if !has_line_ending {
                return Ok(None);
            }
        }
    }
}

impl<R: BufRead> Iterator for Lines<R> {
    type Item = Result<Line>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_line().transpose()
    }
}
