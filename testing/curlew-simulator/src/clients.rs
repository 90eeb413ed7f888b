//! Simulated operators: they sign requests, submit them and collect the replies.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Result, ensure};
use curlew_protocol::Refusal;
use curlew_table::{Prefix, Route, Update};
use curlew_types::{Request, View, WireRequest, verify_request};
use rand::RngExt;

use super::{ProcessIndex, Simulator};

/// Interval at which a waiting client checks its reply, and repeats a refused request.
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the IPv4 /24 with the given `index`.
pub fn build_prefix(index: u32) -> Prefix {
    Prefix::new(Ipv4Addr::from_bits(index << 8).into(), 24).expect("the low 8 bits are zero")
}

/// Returns an announcement of `build_prefix(prefix_index)` with `metric`, or a withdrawal for `None`.
pub fn build_update(prefix_index: u32, version: u64, metric: Option<u32>) -> Update {
    let build_route = |metric| {
        Route::new(&[Ipv4Addr::new(192, 0, 2, 1).into()], metric).expect("one next hop is valid")
    };
    Update {
        prefix: build_prefix(prefix_index),
        version,
        route: metric.map(build_route),
    }
}

impl Simulator {
    /// Signs `updates` as a random operator. The oracle treats every other operator request as forged.
    pub fn sign_updates(&mut self, updates: &[Update]) -> Result<Request> {
        let operator_id = self.rng.random_range(0..self.keys.get_colluding_operator());
        self.sign_updates_as(operator_id, updates)
    }

    pub fn sign_updates_as(
        &mut self,
        operator_id: curlew_types::OperatorId,
        updates: &[Update],
    ) -> Result<Request> {
        self.authorize_request(self.keys.sign_request(operator_id, updates)?)
    }

    /// Tells the oracle that the author has signed `request`. Fails if the request is invalid.
    pub fn authorize_request(&mut self, request: WireRequest) -> Result<Request> {
        let request = verify_request(request, &self.keys.cluster)?;
        self.oracle.authorize_request(&request);
        Ok(request)
    }

    pub fn submit_request(&mut self, ingress: ProcessIndex, request: &Request) {
        if matches!(self.get_reply(request), Some(Err(_))) {
            self.replies.remove(&request.get_id());
        }
        self.send_calls(ingress, vec![request.clone()]);
    }

    /// Returns a receipt's view from any honest node, or else a refusal since the last submission.
    pub fn get_reply(&self, request: &Request) -> Option<&Result<View, Refusal>> {
        self.replies.get(&request.get_id())
    }

    /// Submits `request` and returns the view of its receipt. Retries after each refusal, and after
    /// each restart of `ingress`, which a real client observes as a closed connection.
    pub fn commit_request(
        &mut self,
        ingress: ProcessIndex,
        request: &Request,
        timeout: Duration,
    ) -> Result<View> {
        let deadline = self.now + timeout;
        // A cold start from an old disk can make an honest `ingress` count as faulty during the wait.
        self.awaited_reply =
            (self.get_honest_nodes().contains(ingress)).then(|| (ingress, request.get_id()));
        self.submit_request(ingress, request);
        loop {
            let start_count = self.get_process(ingress).start_count;
            self.run_for(RETRY_INTERVAL)?;
            let has_restarted = self.get_process(ingress).start_count != start_count;
            let reply = self.get_reply(request);
            if let Some(Ok(view)) = reply {
                ensure!(
                    request.is_dominated_by(view.get_table()),
                    "the receipt from process {ingress} does not dominate its request"
                );
                return Ok(view.clone());
            }
            ensure!(
                self.now < deadline,
                "no receipt from process {ingress} within {timeout:?}, last reply {reply:?}\n{self}"
            );
            if reply.is_some() || has_restarted {
                self.submit_request(ingress, request);
            }
        }
    }

    pub fn commit_updates(
        &mut self,
        ingress: ProcessIndex,
        updates: &[Update],
        timeout: Duration,
    ) -> Result<View> {
        let request = self.sign_updates(updates)?;
        self.commit_request(ingress, &request, timeout)
    }
}
