//! A file of one checksummed value that a process can do without.

use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use curlew_types::frame::{FileFormat, Framing};

use crate::files::{read_durable, write_atomically};

/// A missing or unusable file gives the default value. The latter is logged.
pub fn read_value<T: BorshDeserialize + Default>(path: &Path, format: &FileFormat) -> T {
    let result = read_durable(path).and_then(|bytes| {
        let frames = format.strip_header(&bytes).map_err(io::Error::other)?;
        borsh::from_slice(&Framing::PACKED.scan(frames).payloads.concat())
    });
    result.unwrap_or_else(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::error!(path = %path.display(), %error, "starting without the {}", format.name);
        }
        T::default()
    })
}

/// Replaces the file atomically and durably. `encoded` is the Borsh encoding of the value.
pub fn write_value(path: &Path, format: &FileFormat, encoded: &[u8]) -> io::Result<()> {
    write_atomically(
        path,
        [format.encode_header(), Framing::PACKED.encode(encoded)].concat(),
    )
}
