//! The `Epochs` service: this node's part in an epoch change.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::{Decided, Event};
use curlew_rpc::proto::epochs_server::{Epochs, EpochsServer};
use curlew_rpc::proto::{self, COORDINATOR_TOKEN_KEY, CertifiedDelta};
use curlew_table::Delta;
use curlew_types::{
    BootNonce, Cluster, ClusterFile, CoordinatorToken, NodeKey, NodeKeys, Seal, SignedSealReply,
    View, verify_certificate, verify_requests,
};
use parking_lot::Mutex;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use crate::NodeConfig;
use crate::handover::{StoredStart, decode_delta};
use crate::membership::check_plan_keys;
use crate::shared::Shared;
use crate::standby::Standby;
use crate::threads::exit_with_failure;

/// Fits a whole table. Only an administrator's messages are decoded.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A voting node answers a seal after one fsync.
const SEAL_TIMEOUT: Duration = Duration::from_secs(1);

type StepResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

#[derive(Clone)]
pub(crate) enum Participant {
    Member(Arc<Shared>),
    /// `None` once the epoch has ended.
    Standby(Arc<Mutex<Option<Standby>>>),
}

#[derive(Clone)]
pub(crate) struct EpochsService {
    pub config: Arc<NodeConfig>,
    pub cluster: Arc<Cluster>,
    pub keys: Arc<NodeKeys>,
    pub boot_nonce: BootNonce,
    pub participant: Participant,
}

fn check_token(request: &Request<()>, cluster: &Cluster, identity_key: &NodeKey) -> StepResult<()> {
    let value = request
        .metadata()
        .get_bin(COORDINATOR_TOKEN_KEY)
        .ok_or("it is missing")?;
    let token: CoordinatorToken = borsh::from_slice(&value.to_bytes()?)?;
    Ok(token.verify(cluster, identity_key)?)
}

fn convert_result<T>(result: StepResult<T>) -> Result<Response<T>, Status> {
    result
        .map(Response::new)
        .map_err(|error| Status::failed_precondition(error.to_string()))
}

impl EpochsService {
    pub(super) fn into_routes(self) -> Routes {
        let (cluster, identity_key) = (self.cluster.clone(), self.keys.get_identity_key());
        let server = EpochsServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES);
        Routes::new(InterceptedService::new(server, move |request| {
            check_token(&request, &cluster, &identity_key)
                .map(|()| request)
                .map_err(|error| {
                    Status::permission_denied(format!(
                        "expected the token of an administrator of this node's epoch {}: {error}",
                        cluster.get_epoch()
                    ))
                })
        }))
    }

    async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&Self) -> StepResult<T> + Send + 'static,
    ) -> Result<Response<T>, Status> {
        let service = self.clone();
        let task = tokio::task::spawn_blocking(move || step(&service));
        convert_result(task.await.unwrap_or_else(|error| Err(error.into())))
    }

    /// Returns the decided table that is on disk.
    fn get_decided(&self) -> StepResult<Decided> {
        let decided = match &self.participant {
            Participant::Member(shared) => shared.publisher.get_view().map(Decided::Certified),
            Participant::Standby(standby) => standby
                .lock()
                .as_ref()
                .map(|standby| standby.decided.clone()),
        };
        Ok(decided.ok_or("this node holds no view")?)
    }

    /// Returns the view of `message` and its delta, unless `decided` is at least as high.
    fn build_view(
        &self,
        decided: &Decided,
        message: &CertifiedDelta,
    ) -> StepResult<Option<(View, Delta)>> {
        let certificate =
            verify_certificate(borsh::from_slice(&message.certificate)?, &self.cluster)?;
        if certificate.get_height() <= decided.get_height() {
            return Ok(None);
        }
        let delta = decode_delta(&message.delta)?;
        Ok(Some((
            View::new(certificate, decided.get_table().join_delta(&delta))?,
            delta,
        )))
    }

    /// Stores `delta` under this process's boot nonce, and returns that nonce.
    fn store_start(&self, delta: Delta) -> StepResult<Bytes> {
        let boot_nonce = self.boot_nonce;
        StoredStart { boot_nonce, delta }.append_to(&self.config.data_directory)?;
        Ok(boot_nonce.to_vec().into())
    }

    async fn seal_epoch(&self, seal: &[u8]) -> StepResult<proto::SealResponse> {
        let Participant::Member(shared) = &self.participant else {
            return Err("this node is a standby, expected a member".into());
        };
        borsh::from_slice::<Seal>(seal)?.verify(&self.cluster)?;
        let mut replies = shared.seal_replies.subscribe();
        shared.inbox.push_event(Event::Seal);
        let reply = tokio::time::timeout(SEAL_TIMEOUT, replies.recv())
            .await
            .map_err(|_| {
                format!(
                    "no seal reply within {SEAL_TIMEOUT:?}: the node's role is {:?}",
                    shared.get_status().protocol.role
                )
            })??;
        let reply = SignedSealReply::sign(*reply, &self.cluster, &*self.keys);
        Ok(proto::SealResponse {
            reply: super::encode_field(&reply),
        })
    }
}

#[tonic::async_trait]
impl Epochs for EpochsService {
    async fn check_plan(
        &self,
        request: Request<proto::CheckPlanRequest>,
    ) -> Result<Response<proto::CheckPlanResponse>, Status> {
        let message = request.into_inner();
        self.run_step(move |service| {
            let plan: ClusterFile = borsh::from_slice(&message.plan)?;
            check_plan_keys(&service.config.key_file, &plan, message.node as usize)?;
            (service.config).check_address_families(&plan, message.node as usize)?;
            service.get_decided()?;
            Ok(proto::CheckPlanResponse {
                boot_nonce: service.store_start(Delta::default())?,
            })
        })
        .await
    }

    async fn load_table(
        &self,
        request: Request<CertifiedDelta>,
    ) -> Result<Response<proto::LoadTableResponse>, Status> {
        self.run_step(move |service| {
            let Participant::Standby(standby) = &service.participant else {
                return Err("this node is a member, expected a standby".into());
            };
            let mut standby = standby.lock();
            let standby = standby.as_mut().ok_or("the epoch has ended")?;
            if let Some((view, delta)) = service.build_view(&standby.decided, request.get_ref())? {
                standby
                    .adopt_view(view, delta)
                    .unwrap_or_else(|error| exit_with_failure(&error));
            }
            Ok(proto::LoadTableResponse {})
        })
        .await
    }

    async fn seal(
        &self,
        request: Request<proto::SealRequest>,
    ) -> Result<Response<proto::SealResponse>, Status> {
        convert_result(self.seal_epoch(&request.get_ref().seal).await)
    }

    async fn store_starting_table(
        &self,
        request: Request<proto::StoreStartingTableRequest>,
    ) -> Result<Response<proto::StoreStartingTableResponse>, Status> {
        let message = request.into_inner();
        self.run_step(move |service| {
            let decided = service.get_decided()?;
            let newer =
                service.build_view(&decided, &message.decided.ok_or("decided is missing")?)?;
            let table = newer
                .as_ref()
                .map_or(decided.get_table(), |(view, _)| view.get_table());
            let pending = verify_requests(borsh::from_slice(&message.pending)?, &service.cluster)?;
            let table =
                table.join_records(pending.iter().flat_map(|request| request.iter_records()));
            let starting_table = (message.raised_minimum_request_epoch)
                .map_or(table.clone(), |epoch| table.remove_tombstones(epoch));
            let (actual, expected) = (
                starting_table.get_root(),
                borsh::from_slice::<curlew_types::Hash>(&message.starting_root)?,
            );
            if actual != expected {
                return Err(format!(
                    "the rebuilt root is {actual}, expected starting_root {expected}"
                )
                .into());
            }
            Ok(proto::StoreStartingTableResponse {
                boot_nonce: service.store_start(table.diff(decided.get_table()))?,
            })
        })
        .await
    }
}
