//! Versioned TOML and JSON files.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// Version of every format that this crate defines, and the first version of the cluster file.
pub const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize)]
struct Versioned {
    format_version: u32,
}

pub(crate) fn check_version(format: &'static str, version: u32) -> Result<()> {
    check_version_up_to(format, version, FORMAT_VERSION)
}

pub(crate) fn check_version_up_to(
    format: &'static str,
    version: u32,
    max_version: u32,
) -> Result<()> {
    if !(FORMAT_VERSION..=max_version).contains(&version) {
        return Err(Error::UnknownVersion {
            format,
            version,
            max_version,
        });
    }
    Ok(())
}

/// Returns the number of the line at `offset`, and its field's name if it starts with one.
fn format_location(text: &str, offset: usize) -> String {
    let preceding = text.bytes().take(offset);
    let line_index = preceding.filter(|&byte| byte == b'\n').count();
    let field = (text.lines().nth(line_index))
        .and_then(|line| Some(line.split_once('=')?.0.trim()))
        .filter(|field| field.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'_')));
    match field {
        Some(field) => format!("{field} in line {}: ", line_index + 1),
        None => format!("line {}: ", line_index + 1),
    }
}

/// Checks `format_version` before any other field. Errors give the line's number and field, and never
/// quote it: a secret key file can be passed by mistake wherever a file is expected.
pub fn parse_toml<T: DeserializeOwned>(format: &'static str, text: &str) -> Result<T> {
    parse_versioned_toml(format, text, FORMAT_VERSION)
}

/// Like [`parse_toml`], for a `format_version` of up to `max_version`.
pub fn parse_versioned_toml<T: DeserializeOwned>(
    format: &'static str,
    text: &str,
    max_version: u32,
) -> Result<T> {
    let convert_error = |error: toml::de::Error| {
        let location = (error.span().filter(|span| span.end > 0))
            .map_or_else(String::new, |span| format_location(text, span.start));
        Error::new_malformed(format, location + error.message())
    };
    let document = toml::de::DeTable::parse(text).map_err(convert_error)?;
    if let Some(value) = document.get_ref().get("format_version") {
        let version = u32::deserialize(toml::de::ValueDeserializer::from(value.clone()));
        check_version_up_to(format, version.map_err(convert_error)?, max_version)?;
    }
    T::deserialize(toml::de::Deserializer::from(document)).map_err(convert_error)
}

/// Checks `format_version` before any other field.
pub(crate) fn parse_json<T: DeserializeOwned>(format: &'static str, text: &str) -> Result<T> {
    let text = text.trim_start_matches('\u{feff}');
    let convert_error = |error| Error::new_malformed(format, error);
    let versioned: Versioned = serde_json::from_str(text).map_err(convert_error)?;
    check_version(format, versioned.format_version)?;
    serde_json::from_str(text).map_err(convert_error)
}

/// `value` must serialize as a table with string keys.
pub fn format_toml(value: &impl Serialize) -> String {
    toml::to_string(value).expect("file types are tables with string keys")
}

pub(crate) fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string_pretty(value).expect("file types are objects with string keys") + "\n"
}

/// `hex::serde` for an optional nonce.
pub(crate) mod optional_hex {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct HexNonce(#[serde(with = "hex::serde")] [u8; 16]);

    pub fn serialize<S: Serializer>(
        nonce: &Option<[u8; 16]>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        nonce.map(HexNonce).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<[u8; 16]>, D::Error> {
        Ok(Option::<HexNonce>::deserialize(deserializer)?.map(|nonce| nonce.0))
    }
}
