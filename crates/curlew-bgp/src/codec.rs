//! BGP messages on a byte stream, with the error handling of RFC 7606.
//!
//! A router passes on optional attributes that any network on the path may have malformed. They
//! are removed before an UPDATE is parsed, so that they cannot reset the session.

use std::collections::HashMap;

use bytes::{BufMut, BytesMut};
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::codec::{BgpCodec, BgpCodecDecoderError};
use netgauze_bgp_pkt::iana::{BgpMessageType, PathAttributeType as Type};
use netgauze_bgp_pkt::wire::deserializer::BgpParsingContext;
use netgauze_bgp_pkt::wire::serializer::BgpMessageWritingError;
use tokio_util::codec::{Decoder, Encoder};

const MARKER_BYTES: usize = 16;
const HEADER_BYTES: usize = 19;
const EXTENDED_LENGTH_FLAG: u8 = 0x10;
const PREFIX_ATTRIBUTES: [Type; 2] = [Type::MpReachNlri, Type::MpUnreachNlri];

pub struct MessageCodec {
    inner: BgpCodec,
    parsed_attributes: Vec<Type>,
}

impl MessageCodec {
    pub fn new(is_internal: bool) -> Self {
        // Skips multicast prefixes and unknown capabilities, and fails on a malformed attribute.
        let (labels, add_path) = (HashMap::new(), HashMap::new());
        let context = BgpParsingContext::new(true, labels, add_path, false, false, false, true);
        let loop_attribute = if is_internal {
            Type::OriginatorId
        } else {
            Type::AsPath
        };
        let route_attributes = [
            Type::Origin,
            Type::NextHop,
            Type::MultiExitDiscriminator,
            Type::Communities,
        ];
        Self {
            inner: BgpCodec::new_from_ctx(true, context),
            parsed_attributes: [&PREFIX_ATTRIBUTES[..], &route_attributes, &[loop_attribute]]
                .concat(),
        }
    }

    fn parse_frame(
        &mut self,
        mut frame: BytesMut,
    ) -> Result<Option<BgpMessage>, BgpCodecDecoderError> {
        Ok(self.inner.decode(&mut frame)?.map(|(message, _)| message))
    }
}

impl Decoder for MessageCodec {
    type Item = BgpMessage;
    type Error = BgpCodecDecoderError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<BgpMessage>, Self::Error> {
        let Some(&[high, low, _]) = buffer.get(MARKER_BYTES..HEADER_BYTES) else {
            return Ok(None);
        };
        let length = HEADER_BYTES.max(u16::from_be_bytes([high, low]).into());
        if buffer.len() < length {
            return Ok(None);
        }
        let frame = buffer.split_to(length);
        let Some(update) = retain_attributes(&frame, &self.parsed_attributes) else {
            return self.parse_frame(frame);
        };
        self.parse_frame(update).or_else(|error| {
            tracing::warn!(%error, "treating a malformed UPDATE as a withdrawal");
            self.parse_frame(retain_attributes(&frame, &PREFIX_ATTRIBUTES).ok_or(error)?)
        })
    }
}

impl Encoder<BgpMessage> for MessageCodec {
    type Error = BgpMessageWritingError;

    fn encode(&mut self, message: BgpMessage, buffer: &mut BytesMut) -> Result<(), Self::Error> {
        self.inner.encode(message, buffer)
    }
}

/// Copies `frame` with only the attributes of `types`. Returns `None` unless it is an UPDATE with
/// consistent lengths.
fn retain_attributes(frame: &[u8], types: &[Type]) -> Option<BytesMut> {
    let (header, mut body) = frame.split_at(HEADER_BYTES);
    if header[HEADER_BYTES - 1] != BgpMessageType::Update as u8 {
        return None;
    }
    let withdrawals = split_field(&mut body, 0, 2)?;
    let mut attributes = &split_field(&mut body, 0, 2)?[2..];
    let mut retained = Vec::new();
    while let [flags, code, ..] = *attributes {
        let length_bytes = 1 + usize::from(flags & EXTENDED_LENGTH_FLAG != 0);
        let attribute = split_field(&mut attributes, 2, length_bytes)?;
        if types.iter().any(|&listed| listed as u8 == code) {
            retained.extend_from_slice(attribute);
        }
    }
    let mut output = BytesMut::with_capacity(frame.len());
    output.put_slice(header);
    output.put_slice(withdrawals);
    output.put_u16(retained.len() as u16);
    output.put_slice(&retained);
    output.put_slice(body);
    let length = output.len() as u16;
    output[MARKER_BYTES..][..2].copy_from_slice(&length.to_be_bytes());
    attributes.is_empty().then_some(output)
}

/// Removes and returns `offset` bytes, a length of `length_bytes` bytes, and a value of that length.
fn split_field<'a>(bytes: &mut &'a [u8], offset: usize, length_bytes: usize) -> Option<&'a [u8]> {
    let length_field = bytes.get(offset..offset + length_bytes)?;
    let length = (length_field.iter()).fold(0, |length, &byte| length << 8 | usize::from(byte));
    bytes.split_off(..offset + length_bytes + length)
}
