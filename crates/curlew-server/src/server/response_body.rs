//! Charges the memory of a response until HTTP/2 has sent it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use hyper::header::{HeaderMap, HeaderValue};
use tonic::Status;

use crate::limits::{Account, Charge, Peer};

/// An error may quote a field of its request, whose length the client chooses.
const MAX_STATUS_MESSAGE_BYTES: usize = 1024;

pub(super) struct ResponseBody {
    pub body: tonic::body::Body,
    pub peer: Arc<Peer>,
    /// The call counts as open until its last frame is sent.
    pub call: Arc<Charge>,
    /// `None` for an administrator's call, and for a subscription, whose frames are shared. HTTP/2
    /// takes at most two of those beyond its send buffer.
    pub unsent_bytes: Option<Arc<Account>>,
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
        let result = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(result.map(|frame| self.charge_frame(frame?)))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
