//! Charges the memory of a response until HTTP/2 has sent it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame};
use tonic::Status;

use crate::limits::{Account, Charge, Peer};

pub(super) struct ResponseBody {
    pub body: tonic::body::Body,
    pub peer: Arc<Peer>,
    /// The call counts as open until its last frame is sent.
    pub call: Arc<Charge>,
    /// `None` if the response has a bound of its own.
    pub unsent_bytes: Option<Arc<Account>>,
}

struct ChargedBytes {
    bytes: Bytes,
    _charges: (Charge, Arc<Charge>),
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl ResponseBody {
    fn charge_frame(&self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        self.peer.record_activity();
        let (Some(account), Some(bytes)) = (&self.unsent_bytes, frame.data_ref()) else {
            return Ok(frame);
        };
        let _charges = (account.charge_amount(bytes.len())?, Arc::clone(&self.call));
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
