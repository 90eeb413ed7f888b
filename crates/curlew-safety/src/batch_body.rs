//! The encoded form of a batch, which nodes store and pass on without decoding it.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curlew_types::{Hash, MAX_REQUEST_BYTES, Request, Signature, WireRequest};

/// Upper bound on a batch of several requests.
pub const MAX_BATCH_BYTES: usize = 64 << 10;

/// SHA-256 of a batch's bytes.
pub type BatchId = Hash;

const LENGTH_PREFIX_BYTES: usize = size_of::<u32>();

/// Requests, each after its length. Nothing in it has been verified. `clone` is O(1).
#[derive(Clone)]
pub struct BatchBody {
    id: BatchId,
    bytes: Bytes,
}

impl BatchBody {
    pub fn encode<'a>(requests: impl IntoIterator<Item = &'a WireRequest>) -> Self {
        let mut bytes = Vec::new();
        for request in requests {
            (request.serialize(&mut bytes)).expect("writing to a Vec cannot fail");
        }
        Self::from_bytes(bytes)
    }

    fn from_bytes(bytes: Vec<u8>) -> Self {
        Self {
            id: Hash::compute(&bytes),
            bytes: bytes.into_boxed_slice().into(),
        }
    }

    /// Returns the bytes that `request` takes in a body.
    pub fn measure_request(request: &WireRequest) -> usize {
        LENGTH_PREFIX_BYTES + request.get_bytes().len()
    }

    pub fn get_id(&self) -> BatchId {
        self.id
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn is_encoding_of(&self, requests: &[Request]) -> bool {
        let remaining = requests.iter().try_fold(&self.bytes[..], |bytes, request| {
            let length = u32::try_from(request.get_bytes().len()).ok()?;
            (bytes.strip_prefix(&length.to_le_bytes()[..])?).strip_prefix(&request.get_bytes()[..])
        });
        remaining.is_some_and(<[u8]>::is_empty)
    }

    /// Fails for a body above [`MAX_BATCH_BYTES`], unless it is a single request.
    pub fn decode(&self) -> io::Result<Vec<WireRequest>> {
        let (mut requests, mut remaining) = (Vec::new(), &self.bytes[..]);
        while !remaining.is_empty() {
            if !requests.is_empty() && self.bytes.len() > MAX_BATCH_BYTES {
                return Err(io::Error::other(format!(
                    "a batch of several requests has {} bytes, expected at most {MAX_BATCH_BYTES}",
                    self.bytes.len()
                )));
            }
            requests.push(WireRequest::deserialize(&mut remaining)?);
        }
        Ok(requests)
    }
}

impl BorshSerialize for BatchBody {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for BatchBody {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        let sizes = size_of::<Signature>()..=LENGTH_PREFIX_BYTES + MAX_REQUEST_BYTES;
        if !sizes.contains(&bytes.len()) {
            return Err(io::Error::other(format!(
                "a batch has {} bytes, expected {sizes:?}",
                bytes.len()
            )));
        }
        Ok(Self::from_bytes(bytes))
    }
}

impl fmt::Debug for BatchBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("BatchBody"))
            .field("id", &self.id)
            .field("byte_count", &self.bytes.len())
            .finish()
    }
}
