//! Renewals of leases, and drains (`docs/origins.md`).

use std::convert::Infallible;
use std::time::Duration;

use curlew_storage::FileDisk;
use curlew_table::{DrainState, DrainTarget, Record};
use curlew_types::{ControlUpdate, MIN_LEASE_S, WireRequest, sign_control_request};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::Writer;
use super::undecided::RecordDirectory;
use crate::{Commit, Error, Result};

/// A lease survives the loss of two consecutive renewals.
const RENEWALS_PER_LEASE: u32 = 4;
/// Bounds the interval of a long lease, which an epoch change may shorten.
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

impl Writer {
    /// Checks, without a network, that the newest known epoch lets the operator sign `update`.
    pub fn check_control(&self, update: ControlUpdate) -> Result<()> {
        self.check_key()?;
        (self
            .client
            .get_cluster()
            .get_policy(self.key.get_operator_id()))
        .and_then(|policy| policy.check_control(update))
        .map_err(Error::from_invalid_request)
    }

    fn sign_control(&self, update: ControlUpdate) -> Result<WireRequest> {
        self.check_control(update)?;
        sign_control_request(self.client.get_cluster(), &self.key, update)
            .map_err(Error::from_invalid_request)
    }

    /// Renews the lease of this writer's origin once. The outcome is `Superseded` if another renewal
    /// cites a later clock.
    pub async fn renew_lease(&self) -> Result<Commit> {
        let read = self.client.read_origin_states().await;
        let states = read.map_err(Error::report_lag_as_unavailable)?.value;
        self.renew_lease_at(states.lease_clock_ms).await
    }

    /// Like [`Self::renew_lease`], for a caller that holds a view with the lease clock `clock_ms`.
    pub async fn renew_lease_at(&self, clock_ms: u64) -> Result<Commit> {
        let request = self.sign_control(ControlUpdate::Renewal {
            origin_id: self.origin_id,
            clock_ms,
        })?;
        self.client.submit_request(request).await
    }

    pub fn get_renewal_interval(&self) -> Duration {
        let origin = self.client.get_cluster().get_origin(self.origin_id);
        let lease_s = origin.map_or(0, |origin| origin.lease_s).max(MIN_LEASE_S);
        (Duration::from_secs(lease_s.into()) / RENEWALS_PER_LEASE).min(MAX_RENEWAL_INTERVAL)
    }

    /// Renews the lease every quarter of its duration, and passes each result to `handle_result`,
    /// until that fails. A slow renewal does not delay the next one. While the origin has no lease,
    /// it only waits for an epoch that gives it one.
    pub async fn keep_lease<E>(
        &self,
        mut handle_result: impl FnMut(Result<Commit>) -> Result<(), E>,
    ) -> Result<Infallible, E> {
        let (mut renewals, mut renew_at) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                Some(result) = renewals.next() => handle_result(result)?,
                () = sleep_until(renew_at) => {
                    let origin_id = self.origin_id;
                    let origin = self.client.get_cluster().get_origin(origin_id);
                    // The renewal of a removed or forbidden origin fails, which tells the caller.
                    if origin.is_none_or(|origin| origin.lease_s > 0)
                        || self.check_control(ControlUpdate::Renewal { origin_id, clock_ms: 0 }).is_err()
                    {
                        renewals.push(self.renew_lease());
                    }
                    renew_at = Instant::now() + self.get_renewal_interval();
                }
            }
        }
    }

    /// Drains or undrains `target`. The request outranks every one that was decided before the call,
    /// every undecided one of this `state_directory`, and by the nodes' clocks every other earlier one.
    pub async fn set_drain(&self, target: DrainTarget, state: DrainState) -> Result<Commit> {
        let issued_at = Instant::now();
        let read_controls = async {
            self.client.read_fresh_certificate().await?;
            self.client.read_controls().await
        };
        let (controls, issued_us) = tokio::try_join!(read_controls, self.read_time_us(issued_at))
            .map_err(Error::report_lag_as_unavailable)?;
        let cluster = self.client.get_cluster();
        let name = format!("{}.drains.undecided", cluster.get_file().cluster_id);
        let records = RecordDirectory::new(FileDisk::share(
            &self.client.get_state_directory().join(name),
        ));
        let get_version = |record: &Record| match record {
            Record::Drain(other, drain) if *other == target => {
                Some((drain.epoch >= cluster.get_epoch()).then_some(drain.version))
            }
            _ => None,
        };
        let mut version = controls
            .value
            .iter()
            .filter_map(get_version)
            .max()
            .flatten();
        let mut request_ids = Vec::new();
        for request in records.read_all_requests() {
            if let Some(recorded) = request
                .iter_records()
                .find_map(|record| get_version(&record))
            {
                version = version.max(recorded);
                request_ids.push(request.get_id());
            }
        }
        let request = self.sign_control(ControlUpdate::Drain {
            target,
            version: issued_us.max(version.map_or(0, |version| version.saturating_add(1))),
            state,
        })?;
        request_ids.push(request.get_id());
        records.add_request(&request).await;
        let commit = self.client.submit_request(request).await?;
        (request_ids.into_iter()).for_each(|id| records.remove_request(id));
        Ok(commit)
    }
}
