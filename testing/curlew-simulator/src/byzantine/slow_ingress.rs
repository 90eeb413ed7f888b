//! Follows the protocol toward other nodes, and delays its clients as long as their timeouts allow.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::Event;
use curlew_protocol::tuning::REQUEST_LIFETIME;
use curlew_types::{Request, RequestId, View};

use super::{Attack, Context};

/// Just inside the age at which a client hedges a request.
const UNHEDGED_LATENCY: Duration = Duration::from_millis(390);
/// Just inside the time from the first hedge until a client sends the request on all its streams.
const HEDGED_LATENCY: Duration = Duration::from_millis(450);
const TURN_DURATION_US: u64 = 1_000_000;

/// Sends each receipt `latency` after its request arrived.
pub(super) struct SlowIngress {
    latency: Duration,
    submission_times: BTreeMap<RequestId, Duration>,
}

impl SlowIngress {
    pub fn new(latency: Duration) -> Self {
        Self {
            latency,
            submission_times: BTreeMap::new(),
        }
    }
}

impl Default for SlowIngress {
    fn default() -> Self {
        Self::new(UNHEDGED_LATENCY)
    }
}

impl Attack for SlowIngress {
    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        let ids = requests.iter().map(|request| request.get_id());
        (self.submission_times).extend(ids.map(|id| (id, context.now)));
        context.deliver_event(Event::Submit(requests));
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        let due_at = (self.submission_times.remove(&request_id))
            .map_or(context.now, |time| time + self.latency);
        context.count_attack("delayed_receipts", 1);
        context.delay_steps(due_at.saturating_sub(context.now), |context| {
            context.send_receipt(request_id, view)
        });
    }

    fn handle_timer(&mut self, context: &mut Context) {
        (self.submission_times).retain(|_, time| context.now < *time + REQUEST_LIFETIME);
    }
}

/// Half of the faulty nodes ignore requests while the other half answer their hedges late. The halves alternate.
pub(super) struct AlternatingIngress(SlowIngress);

impl Default for AlternatingIngress {
    fn default() -> Self {
        Self(SlowIngress::new(HEDGED_LATENCY))
    }
}

impl Attack for AlternatingIngress {
    fn receive_requests(&mut self, context: &mut Context, requests: Vec<Request>) {
        let region = context.config.cluster.get_region(context.config.node);
        if (context.unix_us / TURN_DURATION_US + region as u64).is_multiple_of(2) {
            self.0.receive_requests(context, requests);
        } else {
            context.count_attack("ignored_requests", requests.len());
        }
    }

    fn send_receipt(&mut self, context: &mut Context, request_id: RequestId, view: View) {
        self.0.send_receipt(context, request_id, view);
    }

    fn handle_timer(&mut self, context: &mut Context) {
        self.0.handle_timer(context);
    }
}
