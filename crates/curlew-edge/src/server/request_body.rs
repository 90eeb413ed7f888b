//! Bounds the memory of requests that have not arrived completely.
//!
//! HTTP/2 flow control does not: tonic reopens the window as it copies each frame into its buffer.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Sleep, sleep};
use tonic::Status;

/// Most bytes of large incomplete requests, over all connections.
pub(super) const MAX_INCOMPLETE_REQUEST_BYTES: usize = 128 << 20;
/// Smaller requests do not count toward [`MAX_INCOMPLETE_REQUEST_BYTES`].
const LARGE_REQUEST_BYTES: usize = 16 << 10;
/// Limit on the arrival of a large request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct RequestBody {
    body: Incoming,
    budget: Arc<Semaphore>,
    uncharged_bytes: usize,
    /// The charged bytes and the deadline, once the request is large.
    charge: Option<(OwnedSemaphorePermit, Pin<Box<Sleep>>)>,
}

impl RequestBody {
    pub fn new(body: Incoming, budget: Arc<Semaphore>) -> Self {
        Self {
            body,
            budget,
            uncharged_bytes: 0,
            charge: None,
        }
    }

    fn charge_frame(&mut self, frame: Frame<Bytes>) -> Result<Frame<Bytes>, Status> {
        self.uncharged_bytes += frame.data_ref().map_or(0, Bytes::len);
        if self.uncharged_bytes < LARGE_REQUEST_BYTES {
            return Ok(frame);
        }
        let permit = Arc::clone(&self.budget)
            .try_acquire_many_owned(std::mem::take(&mut self.uncharged_bytes) as u32)
            .map_err(|_| {
                Status::resource_exhausted(format!(
                    "incomplete requests at this server exceed {MAX_INCOMPLETE_REQUEST_BYTES} bytes"
                ))
            })?;
        match &mut self.charge {
            Some((charged, _)) => charged.merge(permit),
            None => self.charge = Some((permit, Box::pin(sleep(REQUEST_TIMEOUT)))),
        }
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
        match (
            Pin::new(&mut self.body).poll_frame(context),
            &mut self.charge,
        ) {
            (Poll::Ready(result), _) => Poll::Ready(result.map(|frame| {
                self.charge_frame(frame.map_err(|error| Status::from_error(error.into()))?)
            })),
            (Poll::Pending, Some((_, deadline))) => deadline.as_mut().poll(context).map(|()| {
                let message = format!("the request did not arrive within {REQUEST_TIMEOUT:?}");
                Some(Err(Status::deadline_exceeded(message)))
            }),
            (Poll::Pending, None) => Poll::Pending,
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
