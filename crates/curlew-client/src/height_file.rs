//! The contents of the file that holds a client's highest height: one checksummed record.

use std::io;

use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Height, encode_borsh};

const FILE_FORMAT: FileFormat = FileFormat {
    name: "client height file",
    magic: *b"CURLEWHT",
    version: 1,
};

pub fn encode_height(height: Height) -> Vec<u8> {
    let frame = Framing::PACKED.encode(&encode_borsh(&height));
    [FILE_FORMAT.encode_header(), frame].concat()
}

pub fn decode_height(bytes: &[u8]) -> io::Result<Height> {
    if bytes.iter().all(|byte| *byte == 0) {
        // The file is new, or its first write was lost before any fsync.
        return Ok(Height::default());
    }
    let frames = FILE_FORMAT
        .strip_header(bytes)
        .map_err(build_damage_error)?;
    let scan = Framing::PACKED.scan(frames);
    let payload = (scan.payloads.first()).ok_or_else(|| build_damage_error("checksum mismatch"))?;
    borsh::from_slice(payload).map_err(build_damage_error)
}

fn build_damage_error(cause: impl std::fmt::Display) -> io::Error {
    let message = format!("{cause}; after deleting the file, one read may be older than the last");
    io::Error::new(io::ErrorKind::InvalidData, message)
}
