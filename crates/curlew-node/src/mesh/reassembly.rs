//! Reassembles one peer's messages from its streams.
//!
//! Stream data is read at once and out of order, so that QUIC buffers nothing and
//! [`Reassembly::get_buffered_bytes`] is all the memory that incomplete messages hold.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use curlew_protocol::MAX_MESSAGE_BYTES;
use quinn_proto::{Connection, ReadError, StreamId, VarInt};

use super::link_epoch::EpochTag;
use crate::message_class::{Class, WINDOW_TAG};

/// Memory charged for an out-of-order chunk, since QUIC tracks each gap.
const GAP_OVERHEAD_BYTES: usize = 64;

/// Stream contents that no correct node sends.
#[derive(Debug, thiserror::Error)]
pub(super) enum Violation {
    #[error("message length is at least {0} bytes, expected at most {MAX_MESSAGE_BYTES}")]
    Oversized(u64),
    #[error("message has no valid class byte")]
    InvalidClass,
}

pub(super) enum StreamContent {
    Message(EpochTag, Class, Bytes),
    /// The size in bytes of the peer's flow-control window.
    Window(u32),
}

#[derive(Default)]
struct PartialMessage {
    bytes: Vec<u8>,
    gap_count: usize,
}

impl PartialMessage {
    fn get_charged_bytes(&self) -> usize {
        self.bytes.len() + self.gap_count * GAP_OVERHEAD_BYTES
    }

    fn insert_chunk(&mut self, offset: u64, chunk: &[u8]) -> Result<(), Violation> {
        let payload_bytes = (offset + chunk.len() as u64).saturating_sub(1);
        if payload_bytes > MAX_MESSAGE_BYTES as u64 {
            return Err(Violation::Oversized(payload_bytes));
        }
        let range = offset as usize..offset as usize + chunk.len();
        if range.start == self.bytes.len() {
            self.bytes.extend_from_slice(chunk);
        } else {
            self.gap_count += 1;
            self.bytes.resize(self.bytes.len().max(range.end), 0);
            self.bytes[range].copy_from_slice(chunk);
        }
        Ok(())
    }

    fn into_message(mut self) -> Result<StreamContent, Violation> {
        let first_byte = match self.bytes[..] {
            [WINDOW_TAG, ref field @ ..] => {
                let field = field.try_into().map_err(|_| Violation::InvalidClass)?;
                return Ok(StreamContent::Window(u32::from_le_bytes(field)));
            }
            [first_byte, ..] => first_byte,
            [] => return Err(Violation::InvalidClass),
        };
        let (epoch, index) = EpochTag::decode(first_byte);
        let &class = Class::ALL
            .get(usize::from(index))
            .ok_or(Violation::InvalidClass)?;
        self.bytes.shrink_to_fit();
        let mut payload = Bytes::from(self.bytes);
        payload.advance(1);
        Ok(StreamContent::Message(epoch, class, payload))
    }
}

#[derive(Default)]
pub(super) struct Reassembly {
    partial_messages: BTreeMap<StreamId, PartialMessage>,
    buffered_bytes: usize,
    read_bytes: usize,
}

impl Reassembly {
    /// Reads all available data of stream `id`. Returns its message if that is now complete.
    pub fn read_stream(
        &mut self,
        connection: &mut Connection,
        id: StreamId,
    ) -> Result<Option<StreamContent>, Violation> {
        let mut message = self.partial_messages.remove(&id).unwrap_or_default();
        self.buffered_bytes -= message.get_charged_bytes();
        let mut stream = connection.recv_stream(id);
        let Ok(mut chunks) = stream.read(false) else {
            return Ok(None);
        };
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => {
                    self.read_bytes += chunk.bytes.len();
                    message.insert_chunk(chunk.offset, &chunk.bytes)?;
                }
                Ok(None) => return message.into_message().map(Some),
                Err(ReadError::Reset(_)) => return Ok(None),
                Err(ReadError::Blocked) => {
                    self.buffered_bytes += message.get_charged_bytes();
                    self.partial_messages.insert(id, message);
                    return Ok(None);
                }
            }
        }
    }

    /// Stops every incomplete stream. Returns their number.
    pub fn discard_messages(&mut self, connection: &mut Connection) -> u64 {
        let discarded = std::mem::take(self).partial_messages;
        for &id in discarded.keys() {
            connection.recv_stream(id).stop(VarInt::from_u32(0)).ok();
        }
        discarded.len() as u64
    }

    /// Returns the stream data that was read since the last call.
    pub fn take_read_bytes(&mut self) -> usize {
        std::mem::take(&mut self.read_bytes)
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }
}
