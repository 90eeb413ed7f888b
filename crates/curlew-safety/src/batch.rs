//! Verified requests that are stored, sent and proposed as one unit.

use std::sync::Arc;

use curlew_table::Table;
use curlew_types::Request;

use crate::{BatchBody, BatchId, MAX_BATCH_BYTES};

/// `clone` is O(1).
#[derive(Clone, Debug)]
pub struct Batch(Arc<(BatchBody, Vec<Request>)>);

impl Batch {
    /// Avoids the copy and the hash of [`Self::build`]. Panics unless `body` encodes `requests`.
    pub fn from_parts(body: BatchBody, requests: Vec<Request>) -> Self {
        assert!(
            body.is_encoding_of(&requests),
            "body must be the encoding of requests"
        );
        Self(Arc::new((body, requests)))
    }

    /// `requests` must be one request, or fit [`MAX_BATCH_BYTES`].
    pub fn build(requests: Vec<Request>) -> Self {
        let body = BatchBody::encode(requests.iter().map(|request| &**request));
        Self(Arc::new((body, requests)))
    }

    /// Splits `requests` into batches within the size limit, in order.
    pub fn split_requests(
        requests: impl IntoIterator<Item = Request>,
    ) -> impl Iterator<Item = Self> {
        Self::split_within(requests, MAX_BATCH_BYTES)
    }

    /// `max_bytes` is at most [`MAX_BATCH_BYTES`].
    pub fn split_within(
        requests: impl IntoIterator<Item = Request>,
        max_bytes: usize,
    ) -> impl Iterator<Item = Self> {
        let mut requests = requests.into_iter().peekable();
        std::iter::from_fn(move || {
            let mut members = vec![requests.next()?];
            let mut byte_count = BatchBody::measure_request(&members[0]);
            members.extend(std::iter::from_fn(|| {
                requests.next_if(|request| {
                    byte_count += BatchBody::measure_request(request);
                    byte_count <= max_bytes
                })
            }));
            Some(Self::build(members))
        })
    }

    pub fn get_id(&self) -> BatchId {
        self.get_body().get_id()
    }

    pub fn get_body(&self) -> &BatchBody {
        &self.0.0
    }

    pub fn get_requests(&self) -> &[Request] {
        &self.0.1
    }

    pub fn compute_cost(&self) -> usize {
        (self.get_requests().iter().map(|request| request.get_cost())).sum()
    }

    pub fn is_dominated_by(&self, table: &Table) -> bool {
        (self.get_requests().iter()).all(|request| request.is_dominated_by(table))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::sign_withdrawal;

    #[test]
    fn split_at_size_limit_and_refuse_larger_body() {
        let request = sign_withdrawal(1);
        let max_count = MAX_BATCH_BYTES / BatchBody::measure_request(&request);
        let requests = vec![request; max_count + 1];
        let counts: Vec<_> = Batch::split_requests(requests.clone())
            .map(|batch| batch.get_body().decode().unwrap().len())
            .collect();
        assert_eq!(counts, [max_count, 1]);
        assert!(Batch::build(requests).get_body().decode().is_err());
    }

    #[test]
    #[should_panic(expected = "body must be the encoding of requests")]
    fn refuse_body_of_other_requests() {
        let body = Batch::build(vec![sign_withdrawal(1)]).get_body().clone();
        Batch::from_parts(body, vec![sign_withdrawal(2)]);
    }
}
