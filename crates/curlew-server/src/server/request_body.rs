//! Charges the memory of a request as it arrives.
//!
//! HTTP/2 flow control does not bound it: tonic reopens the window as it copies each frame into its buffer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use parking_lot::Mutex;
use tonic::Status;

use crate::limits::Charge;

/// The position in a sequence of gRPC messages, each a flag byte, a 32-bit length and a payload.
#[derive(Default)]
struct MessageFraming {
    header_bytes: usize,
    remaining_payload_bytes: u32,
}

impl MessageFraming {
    /// Advances over `data`. If a message ends in it, returns the byte count after the last such end.
    fn find_last_message_end(&mut self, mut data: &[u8]) -> Option<usize> {
        const HEADER_BYTES: usize = 5;
        let mut trailing_bytes = None;
        while let [first, rest @ ..] = data {
            if self.header_bytes < HEADER_BYTES {
                // The four length bytes shift the flag byte out.
                self.remaining_payload_bytes =
                    self.remaining_payload_bytes << 8 | u32::from(*first);
                (self.header_bytes, data) = (self.header_bytes + 1, rest);
            } else {
                let byte_count = data.len().min(self.remaining_payload_bytes as usize);
                self.remaining_payload_bytes -= byte_count as u32;
                data = &data[byte_count..];
            }
            if (self.header_bytes, self.remaining_payload_bytes) == (HEADER_BYTES, 0) {
                (self.header_bytes, trailing_bytes) = (0, Some(data.len()));
            }
        }
        trailing_bytes
    }
}

pub(super) struct RequestBody {
    body: Incoming,
    charge: Arc<Mutex<Charge>>,
    /// Present for a streaming call, which is charged only for its incomplete message.
    framing: Option<MessageFraming>,
}

impl RequestBody {
    pub fn new(body: Incoming, charge: Arc<Mutex<Charge>>, is_streaming: bool) -> Self {
        Self {
            body,
            charge,
            framing: is_streaming.then(MessageFraming::default),
        }
    }

    fn charge_frame(&mut self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        let data = frame.data_ref().map_or(&[][..], |data| data);
        let trailing_bytes =
            (self.framing.as_mut()).and_then(|framing| framing.find_last_message_end(data));
        let mut charge = self.charge.lock();
        if trailing_bytes.is_some() {
            charge.release_all();
        }
        charge.add_amount(trailing_bytes.unwrap_or(data.len()))?;
        Ok(frame)
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        let result = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(result.map(|frame| {
            self.charge_frame(frame.map_err(|error| Status::from_error(error.into()))?)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_message_ends_at_any_frame_size() {
        let bytes = [
            &[1, 0, 0, 1, 0][..],
            &[7; 256],
            &[0; 5],
            &[0, 0, 0, 0, 9, 7],
        ]
        .concat();
        for frame_size in 1..=bytes.len() {
            let (mut framing, mut offset) = (MessageFraming::default(), 0);
            for frame in bytes.chunks(frame_size) {
                let range = offset + 1..=offset + frame.len();
                offset += frame.len();
                let end = [266, 261].into_iter().find(|end| range.contains(end));
                assert_eq!(
                    framing.find_last_message_end(frame),
                    end.map(|end| offset - end)
                );
            }
        }
    }
}
