//! The contents of the file that holds a client's highest height: one checksummed record.

use std::io;

use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Height, encode_borsh};

pub(crate) const FILE_FORMAT: FileFormat = FileFormat {
    name: "client height file",
    magic: *b"CURLEWHT",
    version: 1,
};
const INCOMPLETE_FILE_FORMAT: FileFormat = FileFormat {
    magic: *b"CURLEWLB",
    ..FILE_FORMAT
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeightRecord {
    pub height: Height,
    /// False from the loss of the file's contents until the next fresh read: the client may then
    /// have seen a greater height.
    pub is_complete: bool,
}

impl HeightRecord {
    pub fn encode(self) -> Vec<u8> {
        let frame = Framing::PACKED.encode(&encode_borsh(&self.height));
        [get_format(self.is_complete).encode_header(), frame].concat()
    }

    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        if bytes.iter().all(|byte| *byte == 0) {
            return Ok(Self::default());
        }
        let is_complete = !bytes.starts_with(&INCOMPLETE_FILE_FORMAT.magic);
        let frames = get_format(is_complete)
            .strip_header(bytes)
            .map_err(build_damage_error)?;
        let scan = Framing::PACKED.scan(frames);
        let payload =
            (scan.payloads.first()).ok_or_else(|| build_damage_error("checksum mismatch"))?;
        Ok(Self {
            height: borsh::from_slice(payload).map_err(build_damage_error)?,
            is_complete,
        })
    }
}

fn get_format(is_complete: bool) -> FileFormat {
    if is_complete {
        FILE_FORMAT
    } else {
        INCOMPLETE_FILE_FORMAT
    }
}

fn build_damage_error(cause: impl std::fmt::Display) -> io::Error {
    let message = format!(
        "{cause}; truncate the file to 0 bytes, and the next read restores it from a quorum"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}
