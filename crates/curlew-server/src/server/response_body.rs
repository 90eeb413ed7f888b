//! Charges the memory of a response until HTTP/2 has sent it.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::task::AtomicWaker;
use hyper::body::{Body, Frame};
use hyper::header::{HeaderMap, HeaderValue};
use tonic::Status;

use crate::limits::{Account, Charge, Peer};

/// An error may quote a field of its request, whose length the client chooses.
const MAX_STATUS_MESSAGE_BYTES: usize = 1024;

/// A subscription builds its next frame only while less than this is unsent. hyper's own limit is
/// not a hard one: it takes one more frame first, and then buffers all of it.
const MAX_BACKLOG_BYTES: usize = 16 << 10;

/// The frames of one response that HTTP/2 still holds.
#[derive(Default)]
pub(super) struct Backlog {
    byte_count: AtomicUsize,
    task: AtomicWaker,
}

impl Backlog {
    fn poll_capacity(&self, context: &Context<'_>) -> Poll<()> {
        self.task.register(context.waker());
        match self.byte_count.load(Ordering::SeqCst) {
            ..MAX_BACKLOG_BYTES => Poll::Ready(()),
            _ => Poll::Pending,
        }
    }

    fn add_frame(self: &Arc<Self>, bytes: Bytes) -> Bytes {
        self.byte_count.fetch_add(bytes.len(), Ordering::SeqCst);
        Bytes::from_owner(BacklogBytes(bytes, Arc::clone(self)))
    }
}

struct BacklogBytes(Bytes, Arc<Backlog>);

impl AsRef<[u8]> for BacklogBytes {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for BacklogBytes {
    fn drop(&mut self) {
        if self.1.byte_count.fetch_sub(self.0.len(), Ordering::SeqCst) >= MAX_BACKLOG_BYTES {
            self.1.task.wake();
        }
    }
}

pub(super) struct ResponseBody {
    pub body: tonic::body::Body,
    pub peer: Arc<Peer>,
    /// The call counts as open until its last frame is sent.
    pub call: Arc<Charge>,
    /// `None` if the response has a bound of its own.
    pub unsent_bytes: Option<Arc<Account>>,
    /// That bound, for a subscription.
    pub backlog: Option<Arc<Backlog>>,
    /// For memory that the service holds until the call ends.
    pub _buffer_charge: Option<Charge>,
}

struct ChargedBytes {
    bytes: Bytes,
    _charges: (Option<Charge>, Arc<Charge>),
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseBody {
    /// Truncates the `grpc-message` of `headers`, and counts the call as open until that is sent.
    pub fn limit_status_message(&self, headers: &mut HeaderMap) {
        if !headers.contains_key(Status::GRPC_MESSAGE) {
            return;
        }
        if let Some(status) = Status::from_header_map(headers) {
            let length = status
                .message()
                .floor_char_boundary(MAX_STATUS_MESSAGE_BYTES);
            (Status::new(status.code(), &status.message()[..length]).add_header(headers))
                .expect("a percent-encoded message is a valid header value");
        }
        let bytes = Bytes::from_owner(ChargedBytes {
            bytes: Bytes::copy_from_slice(headers[Status::GRPC_MESSAGE].as_bytes()),
            _charges: (None, Arc::clone(&self.call)),
        });
        let mut value = HeaderValue::from_maybe_shared(bytes).expect("it was a header value");
        // HPACK would keep any other value in its table, and with it the charge.
        value.set_sensitive(true);
        headers.insert(Status::GRPC_MESSAGE, value);
    }

    fn charge_frame(&self, mut frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        self.peer.record_activity();
        if let Some(trailers) = frame.trailers_mut() {
            self.limit_status_message(trailers);
        }
        if let Some(backlog) = &self.backlog {
            frame = frame.map_data(|bytes| backlog.add_frame(bytes));
        }
        let (Some(account), Some(bytes)) = (&self.unsent_bytes, frame.data_ref()) else {
            return Ok(frame);
        };
        let _charges = (
            Some(account.charge_amount(bytes.len())?),
            Arc::clone(&self.call),
        );
        Ok(frame.map_data(|bytes| Bytes::from_owner(ChargedBytes { bytes, _charges })))
    }
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        if let Some(backlog) = &self.backlog {
            ready!(backlog.poll_capacity(context));
        }
        let result = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(result.map(|frame| self.charge_frame(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};
    use http_body_util::{BodyExt, StreamBody};

    use super::*;
    use crate::limits::Budget;

    #[tokio::test]
    async fn build_no_frame_of_subscription_while_earlier_ones_are_unsent() {
        let peer = Peer::from_text(1, "::1");
        let calls = Arc::new(Budget::new("max_call_count", 1, &Default::default()));
        let build_frame = || Ok::<_, Status>(Frame::data(Bytes::from(vec![0; 10_000])));
        let mut body = ResponseBody {
            body: tonic::body::Body::new(StreamBody::new(stream::repeat_with(build_frame))),
            call: Arc::new(calls.charge_unit(&peer).unwrap()),
            peer,
            unsent_bytes: None,
            backlog: Some(Arc::default()),
            _buffer_charge: None,
        };
        let frames = std::iter::from_fn(|| body.frame().now_or_never());
        let mut unsent_frames = Vec::from_iter(frames.take(10));
        assert_eq!(unsent_frames.len(), 2);
        let next_frame = tokio::spawn(async move { body.frame().await });
        tokio::task::yield_now().await;
        assert!(!next_frame.is_finished());
        unsent_frames.pop();
        assert!(next_frame.await.unwrap().is_some());
    }
}
