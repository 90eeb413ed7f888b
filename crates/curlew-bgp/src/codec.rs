//! BGP messages on a byte stream.

use std::collections::HashMap;

use bytes::BytesMut;
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::codec::{BgpCodec, BgpCodecDecoderError};
use netgauze_bgp_pkt::iana::BgpMessageType;
use netgauze_bgp_pkt::wire::deserializer::{BgpMessageParsingError, BgpParsingContext};
use netgauze_bgp_pkt::wire::serializer::BgpMessageWritingError;
use tokio_util::codec::{Decoder, Encoder};

const MARKER: [u8; 16] = [0xff; 16];
const HEADER_BYTES: usize = 19;
const MIN_UPDATE_BYTES: usize = 23;
const MAX_MESSAGE_BYTES: usize = 4096;

pub enum ReceivedMessage {
    /// The body of an UPDATE, for [`crate::decode::decode_update`].
    Update(BytesMut),
    Control(BgpMessage),
}

pub struct MessageCodec(BgpCodec);

impl Default for MessageCodec {
    fn default() -> Self {
        // Skips unknown capabilities.
        let (labels, add_path) = (HashMap::new(), HashMap::new());
        let context = BgpParsingContext::new(true, labels, add_path, false, false, false, true);
        Self(BgpCodec::new_from_ctx(true, context))
    }
}

impl Decoder for MessageCodec {
    type Item = ReceivedMessage;
    type Error = BgpCodecDecoderError;

    fn decode(&mut self, buffer: &mut BytesMut) -> Result<Option<Self::Item>, Self::Error> {
        let offset = MARKER.len();
        let Some(&[high, low, message_type]) = buffer.get(offset..HEADER_BYTES) else {
            return Ok(None);
        };
        let length = u16::from_be_bytes([high, low]);
        let is_update = message_type == BgpMessageType::Update as u8;
        let min_bytes = if is_update {
            MIN_UPDATE_BYTES
        } else {
            HEADER_BYTES
        };
        if !(min_bytes..=MAX_MESSAGE_BYTES).contains(&length.into()) {
            let error = BgpMessageParsingError::BadMessageLength { offset, length };
            return Err(BgpCodecDecoderError::BgpMessageParsingError(error));
        }
        if buffer.len() < length.into() {
            return Ok(None);
        }
        let mut frame = buffer.split_to(length.into());
        if frame.starts_with(&MARKER) && is_update {
            return Ok(Some(ReceivedMessage::Update(frame.split_off(HEADER_BYTES))));
        }
        Ok((self.0.decode(&mut frame)?).map(|(message, _)| ReceivedMessage::Control(message)))
    }
}

impl Encoder<BgpMessage> for MessageCodec {
    type Error = BgpMessageWritingError;

    fn encode(&mut self, message: BgpMessage, buffer: &mut BytesMut) -> Result<(), Self::Error> {
        self.0.encode(message, buffer)
    }
}
