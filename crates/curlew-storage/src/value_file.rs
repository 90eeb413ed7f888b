//! A file of one checksummed value that a process can do without.

use std::io::{self, Read};
use std::path::Path;

use borsh::BorshDeserialize;
use curlew_types::frame::{FileFormat, Framing};

use crate::files::{read_durable, write_atomically};
use crate::load_error::LoadError;

/// A missing, unreadable or damaged file gives the default value, and the last two are logged.
/// A file of a newer release gives an error.
pub fn read_value<T: BorshDeserialize + Default>(
    path: &Path,
    format: &FileFormat,
) -> io::Result<T> {
    let result = match read_durable(path) {
        Ok(bytes) => decode_value(path, format, &bytes),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        Err(error) => Err(LoadError::from_damage(error)),
    };
    result.or_else(|error| match error {
        LoadError::Refused(reason) => Err(io::Error::other(reason)),
        LoadError::Damaged(error) => {
            tracing::error!(error, "starting without the {}", format.name);
            Ok(T::default())
        }
    })
}

/// `bytes` are the contents of `path`.
pub(crate) fn decode_value<T: BorshDeserialize>(
    path: &Path,
    format: &FileFormat,
    bytes: &[u8],
) -> Result<T, LoadError> {
    let frames =
        (format.strip_header(bytes)).map_err(|error| LoadError::from_header(path, error))?;
    let scan = Framing::PACKED.scan(frames);
    let payload = (scan.payloads.first())
        .ok_or_else(|| LoadError::Damaged(format!("{} has no valid frame", path.display())))?;
    borsh::from_slice(payload).map_err(|error| LoadError::from_unknown_record(path, error))
}

/// Decodes a field that earlier files lack. It has its default value if the record ends before it.
pub fn deserialize_appended_field<T: BorshDeserialize + Default>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.chain(reader)),
    }
}

/// Replaces the file atomically and durably. `encoded` is the Borsh encoding of the value.
pub fn write_value(path: &Path, format: &FileFormat, encoded: &[u8]) -> io::Result<()> {
    write_atomically(
        path,
        [format.encode_header(), Framing::PACKED.encode(encoded)].concat(),
    )
}
