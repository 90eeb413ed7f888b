//! Holds `overloaded` answers until new views show that the node still has a quorum. A cut fills
//! the admission window too, and must be reported as `unavailable` (`docs/promises.md`, P4a).

use std::collections::VecDeque;
use std::sync::Arc;

use tonic::{Code, Status};

use super::request_verifier::Refusals;

/// The certificate of the first view may have arrived before the cut, and been verified later.
const REQUIRED_VIEW_COUNT: u64 = 2;

/// Each group has the count of published views at which it is released.
#[derive(Default)]
pub(super) struct HeldRefusals(VecDeque<(u64, Refusals)>);

impl HeldRefusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes the `overloaded` answers out of `refusals`. The node has published `view_count` views.
    pub fn hold_overloaded(&mut self, refusals: &mut Refusals, view_count: u64) {
        let is_overloaded = |status: &Status| status.code() == Code::ResourceExhausted;
        let held = Vec::from_iter(refusals.extract_if(.., |(_, status)| is_overloaded(status)));
        if !held.is_empty() {
            self.0.push_back((view_count + REQUIRED_VIEW_COUNT, held));
        }
    }

    pub fn release_confirmed(&mut self, view_count: u64) -> Refusals {
        let is_due = |(count, _): &&(u64, Refusals)| *count <= view_count;
        let group_count = self.0.iter().take_while(is_due).count();
        Vec::from_iter(self.0.drain(..group_count).flat_map(|(_, group)| group))
    }

    pub fn release_as_unavailable(&mut self, reason: String) -> Refusals {
        let status = Arc::new(Status::unavailable(reason));
        let refusals = self.0.drain(..).flat_map(|(_, group)| group);
        Vec::from_iter(refusals.map(|(waiter, _)| (waiter, status.clone())))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::api::responses::Waiter;
    use crate::api::responses::tests::build_closed_responder;

    fn build_refusal(tag: u64, code: Code) -> (Waiter, Arc<Status>) {
        let waiter = Waiter {
            responder: build_closed_responder(),
            tag,
            received_at: Instant::now(),
        };
        (waiter, Arc::new(Status::new(code, "")))
    }

    fn list_codes(refusals: Refusals) -> Vec<(u64, Code)> {
        Vec::from_iter((refusals.iter()).map(|(waiter, status)| (waiter.tag, status.code())))
    }

    #[test]
    fn answer_overloaded_only_after_two_new_views() {
        let mut held = HeldRefusals::default();
        for tag in [10, 11] {
            let codes = [Code::ResourceExhausted, Code::PermissionDenied];
            let mut refusals = codes.map(|code| build_refusal(tag, code)).into();
            held.hold_overloaded(&mut refusals, tag);
            assert_eq!(list_codes(refusals), [(tag, Code::PermissionDenied)]);
        }
        assert_eq!(list_codes(held.release_confirmed(11)), []);
        let confirmed = held.release_confirmed(12);
        assert_eq!(list_codes(confirmed), [(10, Code::ResourceExhausted)]);
        let others = held.release_as_unavailable(String::new());
        assert_eq!(list_codes(others), [(11, Code::Unavailable)]);
        assert!(held.is_empty());
    }
}
