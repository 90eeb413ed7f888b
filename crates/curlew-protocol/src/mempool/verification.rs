//! Decodes, deduplicates and verifies batches off the protocol thread.

use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};

use curlew_table::Table;
use curlew_types::{
    Cluster, NodeIndex, Request, WireRequest, prefetch_requests, remove_redundant_requests,
    verify_requests,
};

use rand::RngExt;

use super::Batch;
use crate::IdMap;
use crate::context::Context;
use crate::interface::Action;
use crate::message::{BatchBody, BatchId};
use crate::misbehavior::{Misbehavior, check_format};
use crate::recent_ids::RecentIds;
use crate::tuning::MAX_BATCH_BYTES;

/// About one second of the peak load. Older copies are recognized as decided instead.
const CACHE_GENERATION_BYTES: usize = 6 << 20;

/// Each [`Source`] has this many jobs, so none can starve another.
const MAX_JOB_COUNT: usize = 3;

/// Where a job takes its input.
#[derive(Clone, Copy, Debug)]
pub(super) enum Source {
    /// What proposals name, or are expected to.
    Store,
    Lanes,
    /// Forwarded and nacked batches.
    Queue,
}

/// Why a batch is verified, and who answers for its content.
#[derive(Clone, Debug)]
pub(super) enum Origin {
    /// A proposal names it, or is expected to.
    Proposed,
    Forwarded(NodeIndex),
    Nacked(NodeIndex),
    /// It is in a lane, so every node must agree on whether it is valid.
    /// Holds the owner, unless a proposal has asked for the batch.
    Lane(Option<NodeIndex>),
}

/// The requests that this node has recently verified, shared by its jobs.
#[derive(Clone)]
struct VerifiedCache(Arc<Mutex<RecentIds<Request>>>);

impl VerifiedCache {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(RecentIds::new(CACHE_GENERATION_BYTES))))
    }

    fn lock(&self) -> MutexGuard<'_, RecentIds<Request>> {
        self.0.lock().expect("a panic stops the process")
    }

    pub fn insert_all<'a>(&self, requests: impl IntoIterator<Item = &'a Request>) {
        let mut cache = self.lock();
        for request in requests {
            cache.insert(
                request.get_id(),
                request.clone(),
                request.get_memory_bytes(),
            );
        }
    }
}

/// Starts the jobs, and counts those that run.
pub(super) struct Verifier {
    cache: VerifiedCache,
    /// By source.
    job_counts: [usize; 3],
 pub started: [std::collections::VecDeque<std::time::Duration>; 3],
    /// The input size of the running jobs of [`Source::Queue`].
    queue_bytes: usize,
}

impl Verifier {
    pub fn new() -> Self {
        Self {
            cache: VerifiedCache::new(),
            job_counts: [0; 3], started: Default::default(),
            queue_bytes: 0,
        }
    }

    pub fn cache_requests(&self, requests: &[Request]) {
        self.cache.insert_all(requests);
    }

    pub fn has_free_job(&self, source: Source) -> bool {
        self.job_counts[source as usize] < MAX_JOB_COUNT
    }

    pub fn is_idle(&self, source: Source) -> bool {
        self.job_counts[source as usize] == 0
    }

    pub fn get_queue_bytes(&self) -> usize {
        self.queue_bytes
    }

    /// Returns whether `source` had a free job, and `take_input` any input for it.
    pub fn start_job(
        &mut self,
        context: &mut Context,
        decided: &Table,
        source: Source,
        mut take_input: impl FnMut(&Context) -> Option<(Origin, BatchBody)>,
    ) -> bool {
        let (mut inputs, mut byte_count) = (Vec::new(), 0);
        while self.has_free_job(source)
            && byte_count < MAX_BATCH_BYTES
            && let Some((origin, body)) = take_input(context)
        {
            byte_count += body.get_byte_count();
            inputs.push((origin, body));
        }
        if inputs.is_empty() {
            return false;
        }
        self.job_counts[source as usize] += 1; self.started[source as usize].push_back(context.now);
        self.queue_bytes += byte_count * usize::from(matches!(source, Source::Queue));
        context.outbox.push_action(Action::Verify(VerificationJob {
            source,
            cluster: context.cluster.clone(),
            decided: decided.clone(),
            sample_index: context.rng.random::<u32>() as usize,
            cache: self.cache.clone(),
            inputs,
        }));
        true
    }

    pub fn finish_job(&mut self, output: VerificationOutput) -> Vec<BatchResult> {
        self.job_counts[output.source as usize] -= 1; self.started[output.source as usize].pop_front();
        self.queue_bytes -= output.byte_count * usize::from(matches!(output.source, Source::Queue));
        output.results
    }
}

/// A computation that the driver runs for [`crate::Action::Verify`].
pub struct VerificationJob {
    source: Source,
    cluster: Arc<Cluster>,
    /// The node's decided table. Requests that it dominates are dropped, except from a lane's batch.
    decided: Table,
    /// A secret random number.
    sample_index: usize,
    cache: VerifiedCache,
    inputs: Vec<(Origin, BatchBody)>,
}

/// An input's origin and id, and a batch of its remaining requests.
type BatchResult = (Origin, BatchId, Result<Batch, Misbehavior>);

#[derive(Debug)]
pub struct VerificationOutput {
    source: Source,
    byte_count: usize,
    results: Vec<BatchResult>,
}

impl VerificationOutput {
    pub fn iter_batches(&self) -> impl Iterator<Item = &Batch> {
        self.results.iter().flat_map(|(.., result)| result)
    }
}

impl VerificationJob {
    pub fn get_byte_count(&self) -> usize {
        (self.inputs.iter().map(|(_, body)| body.get_byte_count())).sum()
    }

    /// Like [`Self::run`], for a process that holds several nodes. It takes a batch from `find_verified`
    /// wherever the job would keep all its requests, and also returns the number of those requests.
    pub fn run_with(
        mut self,
        find_verified: impl Fn(&BatchId) -> Option<Batch>,
    ) -> (VerificationOutput, usize) {
        let (byte_count, mut found, mut request_count) = (self.get_byte_count(), Vec::new(), 0);
        for (origin, body) in std::mem::take(&mut self.inputs) {
            let is_complete = |batch: &Batch| {
                let requests = batch.get_requests().iter().map(|request| &**request);
                matches!(self.may_be_redundant(&origin, requests), Ok(false))
            };
            match find_verified(&body.get_id()).filter(is_complete) {
                Some(batch) => {
                    request_count += batch.get_requests().len();
                    found.push((origin, body.get_id(), Ok(batch)));
                }
                None => self.inputs.push((origin, body)),
            }
        }
        let mut output = VerificationOutput {
            byte_count,
            ..self.run()
        };
        output.results.extend(found);
        (output, request_count)
    }

    pub fn run(self) -> VerificationOutput {
        let decoded: Vec<_> = (self
            .inputs
            .iter()
            .map(|(origin, body)| self.select_requests(origin, body)))
        .collect();
        // One check spans all batches. Only after a failure does each get its own.
        let all_requests = decoded.iter().flatten().flat_map(|(requests, _)| requests);
        let all_verified = self.verify_once(all_requests).ok();
        let results = (self.inputs.iter().zip(decoded)).map(|((origin, body), decoded)| {
            let build_batch = || {
                let (requests, request_count) = decoded?;
                let verified = match &all_verified {
                    Some(verified) => verified,
                    None => &self.verify_once(requests.iter())?,
                };
                let requests: Vec<Request> = (requests.iter())
                    .map(|request| verified[&request.get_id()].clone())
                    .collect();
                Ok(if requests.len() == request_count {
                    Batch::from_parts(body.clone(), requests)
                } else {
                    Batch::build(requests)
                })
            };
            (origin.clone(), body.get_id(), build_batch())
        });
        VerificationOutput {
            source: self.source,
            byte_count: self.get_byte_count(),
            results: results.collect(),
        }
    }

    /// Returns the requests of `body` that must be verified, and the number of all its requests.
    fn select_requests(
        &self,
        origin: &Origin,
        body: &BatchBody,
    ) -> Result<(Vec<WireRequest>, usize), Misbehavior> {
        let mut requests = body.decode()?;
        let request_count = requests.len();
        if self.may_be_redundant(origin, requests.iter())? {
            prefetch_requests(&self.decided, &requests);
            remove_redundant_requests(&mut requests, |request| {
                request.is_dominated_by(&self.decided)
            });
        }
        Ok((requests, request_count))
    }

    fn may_be_redundant<'a>(
        &self,
        origin: &Origin,
        mut requests: impl ExactSizeIterator<Item = &'a WireRequest> + Clone,
    ) -> Result<bool, Misbehavior> {
        let has_boot_request =
            (requests.clone()).any(|request| request.get_node_record().is_some());
        // A faulty owner can put the proposer's batch into its lane, which must not make that batch invalid.
        check_format(
            !has_boot_request || !matches!(origin, Origin::Forwarded(_)),
            "an ingress's batch holds a boot request or a tick",
        )?;
        Ok(match origin {
            // An honest proposer has dropped the decided requests. A random sample finds padding,
            // and lets through no more of it on average than the batch has new requests.
            Origin::Proposed => {
                has_boot_request
                    || requests
                        .nth(self.sample_index % requests.len().max(1))
                        .is_some_and(|request| request.is_dominated_by(&self.decided))
            }
            Origin::Forwarded(_) | Origin::Nacked(_) => true,
            Origin::Lane(_) => false,
        })
    }

    /// Returns all of `requests` by id. Checks the signatures of those that are not in the cache.
    fn verify_once<'a>(
        &self,
        requests: impl Iterator<Item = &'a WireRequest>,
    ) -> curlew_types::Result<IdMap<Request>> {
        let (mut verified, mut unverified) = (IdMap::default(), IdMap::default());
        let cache = self.cache.lock();
        for request in requests {
            let id = request.get_id();
            if let Some(cached) = cache.get(&id) {
                verified.insert(id, cached.clone());
            } else {
                unverified.insert(id, request.clone());
            }
        }
        drop(cache);
        let added = verify_requests(unverified.into_values().collect(), &self.cluster)?;
        self.cache.insert_all(&added);
        verified.extend(added.into_iter().map(|request| (request.get_id(), request)));
        Ok(verified)
    }
}

impl fmt::Debug for VerificationJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(&self.inputs).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_requests::{build_context, sign_withdrawal};

    #[test]
    fn reject_only_forged_batch_and_drop_decided_requests() {
        let [decided, fresh, other] = [1, 2, 3].map(sign_withdrawal);
        let mut bytes = other.get_bytes().to_vec();
        let scalar_index = bytes.len() - 32;
        bytes[scalar_index] ^= 1;
        let forged = WireRequest::decode(&bytes).unwrap();
        let bodies = [[&*decided, &*fresh], [&*fresh, &forged]].map(BatchBody::encode);
        let job = VerificationJob {
            cluster: build_context(0).cluster,
            decided: Table::default().join_records(decided.iter_records()),
            source: Source::Store,
            sample_index: 0,
            cache: VerifiedCache::new(),
            inputs: bodies.map(|body| (Origin::Proposed, body)).into(),
        };
        let results = job.run().results;
        assert_eq!(results[0].2.as_ref().unwrap().get_requests(), [fresh]);
        assert!(matches!(results[1].2, Err(Misbehavior::Verification(_))));
    }

    #[test]
    fn accept_proposed_boot_request_that_arrives_in_a_lane_first() {
        let context = build_context(0);
        let record = curlew_table::BootRecord {
            height: curlew_types::Height::default(),
            nonce: [0; 16],
        };
        let request =
            curlew_types::sign_boot_request(&context.cluster, 0, &*context.signer, record);
        let body = BatchBody::encode([&*request]);
        let job = VerificationJob {
            cluster: context.cluster,
            decided: Table::default(),
            source: Source::Lanes,
            sample_index: 0,
            cache: VerifiedCache::new(),
            inputs: vec![
                (Origin::Lane(Some(1)), body.clone()),
                (Origin::Forwarded(1), body),
            ],
        };
        let results = job.run().results;
        assert_eq!(results[0].2.as_ref().unwrap().get_requests(), [request]);
        assert!(matches!(results[1].2, Err(Misbehavior::Malformed(_))));
    }
}
