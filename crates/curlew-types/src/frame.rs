//! Versioned file headers and checksummed frames, shared by every binary file on disk.
//!
//! A frame is `salt: u64, payload_length: u64, payload_crc: u32, header_crc: u32`, little
//! endian, then the payload, then zeros up to the alignment.

const FILE_HEADER_BYTES: usize = 16;
const FRAME_HEADER_BYTES: usize = 24;

/// Identifies a kind of file. The header layout (magic, version, CRC-32) is the same in every
/// version, so a damaged header can be told from a newer format.
#[derive(Clone, Copy, Debug)]
pub struct FileFormat {
    pub name: &'static str,
    pub magic: [u8; 8],
    pub version: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("{name} header is truncated or has an invalid magic number or checksum")]
    Damaged { name: &'static str },
    #[error("{name} format version is {version}, expected {expected}")]
    UnknownVersion {
        name: &'static str,
        version: u32,
        expected: u32,
    },
}

impl FileFormat {
    pub fn encode_header(&self) -> Vec<u8> {
        let mut header = self.magic.to_vec();
        header.extend(self.version.to_le_bytes());
        append_checksum(&mut header);
        header
    }

    /// Checks the header at the start of `bytes` and returns what follows it.
    pub fn strip_header<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], HeaderError> {
        let name = self.name;
        let (_, version) = decode_checksummed::<([u8; 8], u32)>(bytes, FILE_HEADER_BYTES)
            .filter(|(magic, _)| *magic == self.magic)
            .ok_or(HeaderError::Damaged { name })?;
        if version != self.version {
            return Err(HeaderError::UnknownVersion {
                name,
                version,
                expected: self.version,
            });
        }
        Ok(&bytes[FILE_HEADER_BYTES..])
    }
}

/// The parameters of one sequence of frames.
#[derive(Clone, Copy, Debug)]
pub struct Framing {
    /// Frames with another salt are ignored. A random salt lets a file be overwritten in place,
    /// and keeps payload bytes chosen by a user from being read as a frame header.
    pub salt: u64,
    /// Each frame starts at a multiple of this many bytes. Must not be 0.
    pub alignment: usize,
}

/// What follows the valid frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tail {
    /// Nothing.
    Empty,
    /// Unused space, or one invalid frame.
    Invalid,
    /// A frame with a valid header that extends past the end of the input.
    Truncated,
    /// An invalid frame and then a valid frame header. If each frame was synced before the next
    /// one was written, synced data is damaged.
    LaterFrame,
}

#[derive(Debug)]
pub struct Scan<'a> {
    /// The payloads before the first invalid frame.
    pub payloads: Vec<&'a [u8]>,
    /// The offset at which the next frame belongs.
    pub valid_length: usize,
    pub tail: Tail,
}

impl Framing {
    /// Frames without padding, for files that are never overwritten in place.
    pub const PACKED: Framing = Framing {
        salt: u64::from_le_bytes(*b"CURLEWFR"),
        alignment: 1,
    };

    pub fn encode(&self, payload: &[u8]) -> Vec<u8> {
        let frame_length = self.get_frame_length(payload.len());
        let mut frame = Vec::with_capacity(frame_length);
        frame.extend(self.salt.to_le_bytes());
        frame.extend((payload.len() as u64).to_le_bytes());
        frame.extend(crc32fast::hash(payload).to_le_bytes());
        append_checksum(&mut frame);
        frame.extend_from_slice(payload);
        frame.resize(frame_length, 0);
        frame
    }

    /// Reads frames from the start of `bytes` up to the first invalid one.
    pub fn scan<'a>(&self, bytes: &'a [u8]) -> Scan<'a> {
        let mut payloads = Vec::new();
        let mut remainder = bytes;
        let tail = loop {
            match self.decode_frame(remainder) {
                Ok(payload) => {
                    payloads.push(payload);
                    remainder = &remainder[self.get_frame_length(payload.len())..];
                }
                Err(Tail::Invalid) if self.has_later_header(remainder) => break Tail::LaterFrame,
                Err(tail) => break tail,
            }
        };
        Scan {
            payloads,
            valid_length: bytes.len() - remainder.len(),
            tail,
        }
    }

    fn get_frame_length(&self, payload_length: usize) -> usize {
        (FRAME_HEADER_BYTES + payload_length).next_multiple_of(self.alignment)
    }

    fn decode_frame<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8], Tail> {
        if bytes.is_empty() {
            return Err(Tail::Empty);
        }
        let (length, checksum) = self.decode_header(bytes).ok_or(Tail::Invalid)?;
        if length > bytes.len() || self.get_frame_length(length) > bytes.len() {
            return Err(Tail::Truncated);
        }
        let payload = &bytes[FRAME_HEADER_BYTES..][..length];
        (crc32fast::hash(payload) == checksum)
            .then_some(payload)
            .ok_or(Tail::Invalid)
    }

    /// Returns the payload's length and checksum.
    fn decode_header(&self, bytes: &[u8]) -> Option<(usize, u32)> {
        if !bytes.starts_with(&self.salt.to_le_bytes()) {
            return None;
        }
        let (_, length, checksum) =
            decode_checksummed::<(u64, usize, u32)>(bytes, FRAME_HEADER_BYTES)?;
        Some((length, checksum))
    }

    fn has_later_header(&self, bytes: &[u8]) -> bool {
        (self.alignment..bytes.len())
            .step_by(self.alignment)
            .any(|offset| self.decode_header(&bytes[offset..]).is_some())
    }
}

fn append_checksum(header: &mut Vec<u8>) {
    header.extend(crc32fast::hash(header).to_le_bytes());
}

/// Decodes the first `length` bytes, of which the last four are the checksum of the others.
fn decode_checksummed<T: borsh::BorshDeserialize>(bytes: &[u8], length: usize) -> Option<T> {
    let (fields, checksum) = bytes.get(..length)?.split_last_chunk()?;
    if crc32fast::hash(fields) != u32::from_le_bytes(*checksum) {
        return None;
    }
    borsh::from_slice(fields).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAMING: Framing = Framing {
        salt: 7,
        alignment: 32,
    };
    const FORMAT: FileFormat = FileFormat {
        name: "test file",
        magic: *b"TESTFILE",
        version: 1,
    };

    /// Three frames of 64 bytes, without padding.
    fn encode_frames(framing: Framing) -> Vec<u8> {
        (0..3)
            .flat_map(|index| framing.encode(&[index; 40]))
            .collect()
    }

    #[test]
    fn detect_every_bit_flip() {
        for bit in 0..192 * 8 {
            let mut bytes = encode_frames(FRAMING);
            bytes[bit / 8] ^= 1 << (bit % 8);
            let scan = FRAMING.scan(&bytes);
            let frame_index = bit / 8 / 64;
            assert_eq!(scan.payloads.len(), frame_index);
            assert_eq!(
                scan.tail,
                if frame_index < 2 {
                    Tail::LaterFrame
                } else {
                    Tail::Invalid
                }
            );
        }
    }

    #[test]
    fn keep_complete_frames_after_truncation() {
        let bytes = encode_frames(Framing::PACKED);
        for length in 0..=bytes.len() {
            let scan = Framing::PACKED.scan(&bytes[..length]);
            assert_eq!(scan.payloads, [[0; 40], [1; 40], [2; 40]][..length / 64]);
            assert_eq!(scan.valid_length, length / 64 * 64);
            assert_eq!(scan.tail == Tail::Empty, length % 64 == 0);
        }
    }

    #[test]
    fn ignore_frames_with_another_salt() {
        let mut bytes = encode_frames(FRAMING);
        let framing = Framing { salt: 8, ..FRAMING };
        bytes[..32].copy_from_slice(&framing.encode(b"new"));
        let scan = framing.scan(&bytes);
        assert_eq!(
            (scan.payloads, scan.tail),
            (vec![&b"new"[..]], Tail::Invalid)
        );
    }

    #[test]
    fn distinguish_unknown_version_from_damaged_header() {
        let mut header = FORMAT.encode_header();
        assert_eq!(FORMAT.strip_header(&header), Ok(&[][..]));
        header[8] = 2;
        assert!(matches!(
            FORMAT.strip_header(&header),
            Err(HeaderError::Damaged { .. })
        ));
        let header = FileFormat {
            version: 2,
            ..FORMAT
        }
        .encode_header();
        let error = FORMAT.strip_header(&header).unwrap_err();
        assert_eq!(
            error.to_string(),
            "test file format version is 2, expected 1"
        );
    }
}
