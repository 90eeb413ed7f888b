//! Charges the memory of a request as it arrives, and passes on each whole message as one frame.
//!
//! HTTP/2 flow control does not bound that memory: the window reopens as each frame is read. tonic
//! would also allocate the declared length of an incomplete message.

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use futures::{Stream, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tonic::Status;
use tonic::body::Body;

use crate::limits::Charge;

/// A gRPC message starts with a flag byte and a 32-bit length.
pub(super) const MESSAGE_HEADER_BYTES: usize = 5;
/// No service takes a longer message from a client that is not an administrator.
pub(super) const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// The one exception. It fits the largest plan with its signatures.
pub(super) const MAX_CLUSTER_FILE_BYTES: usize = 4 << 20;
/// Charged for each queued message in addition to its length.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

pub(super) struct MessageReader {
    body: Body,
    max_message_bytes: usize,
    buffer: BytesMut,
    /// Grows by each received byte.
    charge: Arc<Mutex<Charge>>,
}

impl MessageReader {
    pub fn new(body: Body, max_message_bytes: usize, charge: Arc<Mutex<Charge>>) -> Self {
        let buffer = BytesMut::new();
        Self {
            body,
            max_message_bytes,
            buffer,
            charge,
        }
    }

    /// For a call whose handler never stops reading. With `is_stream`, a message is charged only until
    /// the handler takes it.
    pub fn into_body(self, is_stream: bool) -> Body {
        build_body(stream::try_unfold(self, move |mut reader| async move {
            let message = reader.read_message().await?;
            if let Some(message) = message.as_ref().filter(|_| is_stream) {
                drop(reader.charge.lock().split_amount(message.len()));
            }
            Ok(message.map(|message| (message, reader)))
        }))
    }

    /// For a call whose handler may stop reading. Also returns the task that moves messages from
    /// HTTP/2 to a queue, in which each stays charged until the handler takes it.
    ///
    /// The task does not yield before it has taken all that the connection has read in one poll.
    pub fn into_queued_body(mut self) -> (Body, impl Future<Output = ()>) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let task = async move {
            let queue_messages = async {
                while let Some(message) = self.read_message().await? {
                    let mut charge = self.charge.lock().split_amount(message.len());
                    charge.add_amount(MESSAGE_OVERHEAD_BYTES)?;
                    sender.send(Ok((message, charge))).ok();
                }
                Ok::<_, Status>(())
            };
            tokio::select! {
                result = queue_messages => if let Err(status) = result {
                    sender.send(Err(status)).ok();
                },
                () = sender.closed() => {}
            }
        };
        let messages = stream::poll_fn(move |context| receiver.poll_recv(context));
        (build_body(messages.map_ok(|(message, _)| message)), task)
    }

    async fn read_message(&mut self) -> Result<Option<Bytes>, Status> {
        if let Some(message) = self.take_message(false)? {
            return Ok(Some(message));
        }
        // Frees the allocation of earlier messages.
        self.buffer = self.buffer[..].into();
        loop {
            let Some(frame) = self.body.frame().await.transpose()? else {
                return match self.buffer.is_empty() {
                    true => Ok(None),
                    false => Err(Status::internal("the request ends inside a message")),
                };
            };
            let is_new_buffer = self.buffer.is_empty();
            if let Some(data) = frame.data_ref() {
                self.charge.lock().add_amount(data.len())?;
                self.buffer.extend_from_slice(data);
            }
            if let Some(message) = self.take_message(is_new_buffer)? {
                return Ok(Some(message));
            }
        }
    }

    fn take_message(&mut self, is_new_buffer: bool) -> Result<Option<Bytes>, Status> {
        let Some([_, length @ ..]) = self.buffer.first_chunk::<MESSAGE_HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*length) as usize;
        check_message_length(length, self.max_message_bytes)?;
        let end = MESSAGE_HEADER_BYTES + length;
        // A message that came as one frame needs no second copy.
        if self.buffer.len() == end && is_new_buffer {
            return Ok(Some(std::mem::take(&mut self.buffer).freeze()));
        }
        let message = self.buffer.get(..end).map(Bytes::copy_from_slice);
        Ok(message.inspect(|_| self.buffer.advance(end)))
    }
}

pub(super) fn check_message_length(length: usize, max_length: usize) -> Result<(), Status> {
    if length > max_length {
        let message = format!("message length is {length}, expected at most {max_length}");
        return Err(Status::out_of_range(message));
    }
    Ok(())
}

fn build_body(messages: impl Stream<Item = Result<Bytes, Status>> + Send + 'static) -> Body {
    Body::new(StreamBody::new(messages.map_ok(Frame::data)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{Budget, Peer};

    #[tokio::test]
    async fn find_message_ends_at_any_frame_size() {
        let messages = [[&[1, 0, 0, 1, 0][..], &[7; 256]].concat(), vec![0; 5]];
        let bytes = [&messages.concat()[..], &[0, 0, 0, 0, 9, 7]].concat();
        let budget = Arc::new(Budget::new("max_bytes", bytes.len(), &Default::default()));
        let account = budget.open_account(&Peer::from_text(1, "::1"));
        for frame_size in 1..=bytes.len() {
            let frames = bytes.chunks(frame_size).map(Bytes::copy_from_slice);
            let body = build_body(stream::iter(Vec::from_iter(frames.map(Ok))));
            let mut reader = MessageReader::new(
                body,
                MAX_MESSAGE_BYTES,
                Arc::new(account.create_charge().into()),
            );
            for message in &messages {
                assert_eq!(reader.read_message().await.unwrap().unwrap(), message);
            }
            assert!(reader.read_message().await.is_err());
        }
    }
}
