//! Decodes clients' requests, and verifies their signatures in batches.

use std::sync::Arc;

use curlew_types::{Cluster, Request, WireRequest, verify_request, verify_requests};
use tonic::{Code, Status};

use super::admitted_requests::Candidate;
use super::request_queue::Submission;
use super::responses::Waiter;

pub(super) type Refusals = Vec<(Waiter, Arc<Status>)>;

fn convert_request_error(error: curlew_types::Error) -> Arc<Status> {
    use curlew_types::Error::{Expired, FutureEpoch};
    let code = match error {
        // This node may be behind, while a quorum decides the request in its epoch.
        FutureEpoch { .. } => Code::Unavailable,
        Expired { .. } => Code::FailedPrecondition,
        _ if error.is_unauthorized() => Code::PermissionDenied,
        _ => Code::InvalidArgument,
    };
    Arc::new(Status::new(code, error.to_string()))
}

/// Returns the well-formed requests of operators, and adds the others to `refusals`.
pub(super) fn decode_submission(submission: Submission, refusals: &mut Refusals) -> Vec<Candidate> {
    let Submission {
        requests,
        responder,
        received_at,
    } = submission;
    let mut candidates = Vec::with_capacity(requests.len());
    for tagged in requests {
        let waiter = Waiter {
            responder: responder.clone(),
            tag: tagged.tag,
            received_at,
        };
        match WireRequest::decode(&tagged.bytes).map(|request| (request.get_share_id(), request)) {
            Ok((Some(operator), request)) => candidates.push(Candidate {
                waiter,
                operator,
                request,
                deadline_unix_us: tagged.deadline_unix_us,
            }),
            Ok((None, request)) => {
                let author = request.get_author();
                let message = format!("request author is {author}, expected an operator");
                refusals.push((waiter, Arc::new(Status::permission_denied(message))));
            }
            Err(error) => refusals.push((waiter, convert_request_error(error))),
        }
    }
    candidates
}

/// Returns the valid `candidates`, and adds the others to `refusals`.
pub(super) fn verify_candidates(
    candidates: Vec<Candidate>,
    cluster: &Cluster,
    refusals: &mut Refusals,
) -> Vec<(Candidate, Request)> {
    let requests = candidates.iter().map(|candidate| candidate.request.clone());
    if let Ok(requests) = verify_requests(requests.collect(), cluster) {
        return candidates.into_iter().zip(requests).collect();
    }
    let mut verified = Vec::new();
    for candidate in candidates {
        match verify_request(candidate.request.clone(), cluster) {
            Ok(request) => verified.push((candidate, request)),
            Err(error) => refusals.push((candidate.waiter, convert_request_error(error))),
        }
    }
    verified
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use curlew_rpc::proto::TaggedBytes;
    use curlew_table::Update;
    use curlew_types::genesis::{Generated, Spec, generate_cluster};
    use curlew_types::{ControlUpdate, sign_control_request, sign_request};

    use super::*;
    use crate::api::admitted_requests::AdmittedRequests;
    use crate::api::responses::tests::build_closed_responder;

    /// Returns 400 requests of operator 0, tagged from 1.
    fn build_candidates(generated: &Generated, is_forged: fn(u64) -> bool) -> Vec<Candidate> {
        let build_request = |tag| {
            let update = Update {
                prefix: "192.0.2.0/24".parse().unwrap(),
                version: tag,
                route: None,
            };
            let signed = sign_request(&generated.cluster, &generated.operator_keys[0], &[update]);
            let mut bytes = signed.unwrap().get_bytes().to_vec();
            let scalar_index = bytes.len() - 32;
            bytes[scalar_index] ^= u8::from(is_forged(tag));
            TaggedBytes {
                tag,
                bytes: bytes.into(),
                ..Default::default()
            }
        };
        decode_requests((1..=400).map(build_request).collect())
    }

    fn decode_requests(requests: Vec<TaggedBytes>) -> Vec<Candidate> {
        let submission = Submission {
            requests,
            responder: build_closed_responder(),
            received_at: Instant::now(),
        };
        decode_submission(submission, &mut Vec::new())
    }

    #[test]
    fn refuse_only_the_invalid_requests_of_a_batch() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let (candidates, mut refusals) = (
            build_candidates(&generated, |tag| tag % 150 == 0),
            Vec::new(),
        );
        let verified = verify_candidates(candidates, &generated.cluster, &mut refusals);
        let codes: Vec<_> = refusals
            .iter()
            .map(|(waiter, status)| (waiter.tag, status.code()))
            .collect();
        assert_eq!(codes, [150, 300].map(|tag| (tag, Code::PermissionDenied)));
        assert_eq!(verified.len(), 398);
        assert!(
            verified
                .iter()
                .all(|(candidate, request)| candidate.request == **request)
        );
    }

    #[test]
    fn admit_renewal_of_operator_whose_share_is_full() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let (mut admitted, now) = (AdmittedRequests::new(120), Duration::ZERO);
        let results = build_candidates(&generated, |_| false).into_iter();
        let results = Vec::from_iter(results.map(|candidate| admitted.insert(candidate, now)));
        assert!(results.last().unwrap().is_err());
        let update = ControlUpdate::Renewal {
            origin_id: 1,
            clock_ms: 0,
        };
        let request = sign_control_request(&generated.cluster, &generated.operator_keys[0], update);
        let renewal = decode_requests(vec![TaggedBytes {
            bytes: request.unwrap().get_bytes().to_vec().into(),
            ..Default::default()
        }]);
        let renewal = renewal.into_iter().next().unwrap();
        assert!(matches!(admitted.insert(renewal, now), Ok(true)));
    }

    #[test]
    fn charge_operator_only_for_verified_requests() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let (mut admitted, now) = (AdmittedRequests::new(120), Duration::ZERO);
        let mut forged = build_candidates(&generated, |_| true);
        let mut authentic = build_candidates(&generated, |_| false);
        assert_eq!(admitted.remove_excess(&mut forged, now).len(), 100);
        assert_eq!(admitted.remove_excess(&mut authentic, now).len(), 100);
        for candidate in authentic {
            assert!(matches!(admitted.insert(candidate, now), Ok(true)));
        }
        // In a full window, only copies of admitted requests reach the verification.
        assert_eq!(admitted.remove_excess(&mut forged, now).len(), 300);
        let mut copies = build_candidates(&generated, |_| false);
        assert_eq!(admitted.remove_excess(&mut copies, now).len(), 100);
        assert!(matches!(admitted.insert(copies.remove(0), now), Ok(false)));
        assert_eq!(admitted.list_expired(now).len(), 0);
        assert_eq!(admitted.list_expired(Duration::from_secs(5)).len(), 300);
    }
}
