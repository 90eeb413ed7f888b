//! The `Epochs` service: this node's part in an epoch change.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_client::configuration_history::ConfigurationHistory;
use curlew_protocol::{Decided, Event, Role};
use curlew_rpc::proto::epochs_server::{Epochs, EpochsServer};
use curlew_rpc::proto::{self, COORDINATOR_TOKEN_KEY, CertifiedDelta};
use curlew_storage::FileDisk;
use curlew_table::{Delta, PreparedCollection, Table};
use curlew_types::{
    BootNonce, Cluster, ClusterFile, CoordinatorToken, NodeIndex, NodeKey, NodeKeys, Seal,
    SignedSealReply, WireRequest, WireTermCertificate, find_planned_term, sign_planned_term,
};
use parking_lot::Mutex;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Status};

use crate::collection_slot::CollectionSlot;
use crate::epoch_poller::store_plan;
use crate::handover::StoredStart;
use crate::membership::check_plan_keys;
use crate::sealed_table::{StepResult, build_decided, rebuild_sealed_table};
use crate::shared::Shared;
use crate::standby::Standby;
use crate::threads::exit_with_failure;
use crate::unreachable_nodes::{UnreachableFile, UnreachableNodes};
use crate::{NodeConfig, previous_view};

/// Fits a whole table. Only an administrator's messages are decoded.
const MAX_MESSAGE_BYTES: usize = 1 << 30;
/// A prepared collection takes a second table's memory, and a coordinator may abandon its plan. A
/// change that comes later only pauses writes for longer.
const COLLECTION_LIFETIME: Duration = Duration::from_secs(300);
/// A voting node answers a seal after its drain and one fsync.
const SEAL_TIMEOUT: Duration = Duration::from_millis(1500);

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
    pub history: ConfigurationHistory,
    pub keys: Arc<NodeKeys>,
    pub boot_nonce: BootNonce,
    pub participant: Participant,
    pub pinned_table: Arc<Mutex<Table>>,
    /// Locked while a start is stored. A call can outlive the epoch, whose end removes its starts.
    pub has_ended: Arc<Mutex<bool>>,
    pub collection: CollectionSlot,
    /// The last one that this process has accepted.
    pub plan: Arc<Mutex<Option<ClusterFile>>>,
    /// Of the next epoch, not verified.
    pub planned_term: Arc<Mutex<Option<WireTermCertificate>>>,
}

/// An extension of each request: the index of its token's signer in `administrator_keys`.
#[derive(Clone, Copy)]
struct AdministratorIndex(usize);

fn get_administrator<T>(request: &Request<T>) -> Result<AdministratorIndex, Status> {
    (request.extensions().get().copied()).ok_or_else(|| Status::internal("the token is unverified"))
}

fn check_token(
    request: &Request<()>,
    cluster: &Cluster,
    identity_key: &NodeKey,
) -> StepResult<AdministratorIndex> {
    let value = request
        .metadata()
        .get_bin(COORDINATOR_TOKEN_KEY)
        .ok_or("it is missing")?;
    let token: CoordinatorToken = borsh::from_slice(&value.to_bytes()?)?;
    Ok(AdministratorIndex(token.verify(cluster, identity_key)?))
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
        Routes::new(InterceptedService::new(
            server,
            move |mut request: Request<()>| {
                check_token(&request, &cluster, &identity_key)
                .map(|administrator| { request.extensions_mut().insert(administrator); request })
                .map_err(|error| {
                    Status::permission_denied(format!(
                        "expected the token of an administrator of this node's epoch {}: {error}",
                        cluster.get_epoch()
                    ))
                })
            },
        ))
    }

    async fn run_step<T: Send + 'static>(
        &self,
        step: impl FnOnce(&Self) -> StepResult<T> + Send + 'static,
    ) -> Result<Response<T>, Status> {
        let service = self.clone();
        let task = tokio::task::spawn_blocking(move || step(&service));
        convert_result(task.await.unwrap_or_else(|error| Err(error.into())))
    }

    /// Returns the decided table, and whether it is known to be on disk.
    fn get_decided(&self) -> StepResult<(Decided, bool)> {
        Ok(match &self.participant {
            Participant::Member(shared) => match shared.get_epoch_view() {
                Some(view) => (view.into(), true),
                None => {
                    let status = &shared.get_status().protocol;
                    let starting = || Decided::new_starting(&self.cluster, status.table.clone());
                    (
                        status.view.clone().map_or_else(starting, Decided::from),
                        false,
                    )
                }
            },
            Participant::Standby(standby) => {
                let standby = standby.lock();
                (
                    standby
                        .as_ref()
                        .ok_or("the epoch has ended")?
                        .decided
                        .clone(),
                    true,
                )
            }
        })
    }

    fn is_lost_member(&self) -> bool {
        matches!(&self.participant, Participant::Member(shared) if shared.get_status().protocol.role == Role::Lost)
    }

    /// Returns the newest table from which an epoch change can start, and the votes that no seal
    /// reply holds because they are of an earlier epoch.
    fn find_newest_table(&self) -> StepResult<Option<(Decided, Vec<WireRequest>)>> {
        let (decided, _) = self.get_decided()?;
        if decided.get_height() < self.cluster.get_starting_height() {
            let previous =
                previous_view::load_view(&self.config.data_directory, &self.history.get_newest())?;
            return Ok(previous.map(|previous| (previous.view, previous.pending)));
        }
        let is_lost = self.is_lost_member() || matches!(self.participant, Participant::Standby(_));
        // An empty disk equals the starting table of epoch 1, but it holds no table.
        let is_empty = decided.get_view().is_none() && *decided.get_table() == Table::default();
        Ok((!is_lost || !is_empty).then_some((decided, Vec::new())))
    }

    /// Stores `delta` under this process's boot nonce, and returns that nonce.
    fn store_start(&self, delta: Delta, administrator: AdministratorIndex) -> StepResult<Bytes> {
        let (boot_nonce, has_ended) = (self.boot_nonce, self.has_ended.lock());
        if *has_ended {
            return Err("the epoch has ended".into());
        }
        StoredStart { boot_nonce, delta }
            .append_to(
                &*FileDisk::share(&self.config.data_directory),
                administrator.0,
            )
            .unwrap_or_else(|error| exit_with_failure(&error));
        Ok(boot_nonce.to_vec().into())
    }

    /// Returns this process's boot nonce.
    fn store_table(
        &self,
        request: &proto::StoreStartingTableRequest,
        administrator: AdministratorIndex,
    ) -> StepResult<Bytes> {
eprintln!("XT store_in {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let (decided, is_durable) = self.get_decided()?;
        let newest = self.history.get_newest();
        let cluster = newest.select_epoch(self.cluster.get_hash());
        let table = (self.collection).use_collection(|collection| {
            rebuild_sealed_table(cluster, &decided, request, collection)
        })?;
        let delta = match is_durable {
            true => table.diff(decided.get_table()),
            false => table.diff(&Table::default()),
        };
        self.store_start(delta, administrator)
    }

    async fn seal_epoch(&self, request: &proto::SealRequest) -> StepResult<proto::SealResponse> {
        let Participant::Member(shared) = &self.participant else {
            return Err("this node is a standby, expected a member".into());
        };
        borsh::from_slice::<Seal>(&request.seal)?.verify(&self.cluster)?;
eprintln!("XT seal_in {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let mut replies = shared.seal_replies.subscribe();
        shared.inbox.push_event(Event::Seal);
        let (reply, has_passed_fence) =
            tokio::time::timeout(SEAL_TIMEOUT, replies.recv())
                .await
                .map_err(|_| format!("no seal reply within {SEAL_TIMEOUT:?}"))??;
        // While the reply and the file travel, the prepared collection gains the changes since the plan.
        let (slot, (decided, _)) = (self.collection.clone(), self.get_decided()?);
        tokio::task::spawn_blocking(move || {
            slot.use_collection(|collection| {
                collection.as_mut()?.collect_from(decided.get_table());
                Some(())
            })
        });
eprintln!("XT seal_out {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let mut response = proto::SealResponse::default();
        if has_passed_fence {
            response.boot_nonce = self.boot_nonce.to_vec().into();
            response.reply =
                super::encode_field(&SignedSealReply::sign(*reply, &self.cluster, &*self.keys));
        } else if request.is_forced {
            response.unsigned_reply = super::encode_field(&reply);
        } else {
            return Err(
                format!("the node's role is {:?}", shared.get_status().protocol.role).into(),
            );
        }
        Ok(response)
    }
}

#[tonic::async_trait]
impl Epochs for EpochsService {
    async fn check_plan(
        &self,
        request: Request<proto::CheckPlanRequest>,
    ) -> Result<Response<proto::CheckPlanResponse>, Status> {
        let (administrator, message) = (get_administrator(&request)?, request.into_inner());
        self.run_step(move |service| {
            let plan: ClusterFile = borsh::from_slice(&message.plan)?;
            // A plan that TOML cannot hold must not reach `store_plan`.
            plan.check_contents()?;
            let keys = check_plan_keys(&service.config.key_file, &plan, message.node as usize)?;
            (service.config).check_address_families(&plan, message.node as usize)?;
            store_plan(&service.config.data_directory, &plan)
                .unwrap_or_else(|error| exit_with_failure(&error));
            let identity_key = plan.nodes[message.node as usize].identity_key;
            for added in message.unreachable_nodes {
                let nodes = added.nodes.into_iter().map(NodeIndex::try_from);
                let unreachable = UnreachableNodes {
                    token: borsh::from_slice(&added.token)?,
                    nodes: nodes.collect::<Result<_, _>>()?,
                };
                UnreachableFile::new(&service.config.data_directory, added.epoch, identity_key)
                    .add_nodes(unreachable)
                    .unwrap_or_else(|error| exit_with_failure(&error));
            }
            // A member chooses the term itself, so that a coordinator cannot choose the proposer.
            let term = match &service.participant {
                Participant::Member(shared) => {
                    let status = &shared.get_status().protocol;
                    let proposers = [status.proposer, status.standby];
                    find_planned_term(&service.cluster, &plan, status.term, proposers)
                }
                Participant::Standby(_) => message.standby_term,
            };
            let sign_vote = |term| sign_planned_term(&plan, term, message.node as NodeIndex, &keys);
            let term_vote = term.map(|term| super::encode_field(&sign_vote(term)));
            let table = service.get_decided()?.0.get_table().clone();
            let collection = (plan.get_raised_minimum_request_epoch())
                .filter(|_| !plan.has_complete_collection())
                .map(|_| PreparedCollection::new(table, plan.build_collection()));
            service
                .collection
                .replace_collection(collection, COLLECTION_LIFETIME);
            *service.plan.lock() = Some(plan);
            Ok(proto::CheckPlanResponse {
                term_vote: term_vote.unwrap_or_default(),
                is_lost: service.is_lost_member(),
                boot_nonce: service.store_start(Delta::default(), administrator)?,
            })
        })
        .await
    }

    async fn get_unreachable_nodes(
        &self,
        _: Request<proto::GetUnreachableNodesRequest>,
    ) -> Result<Response<proto::GetUnreachableNodesResponse>, Status> {
        self.run_step(|service| {
            let (directory, key) = (
                &service.config.data_directory,
                service.keys.get_identity_key(),
            );
            let mut unreachable_nodes = Vec::new();
            for epoch in 1..service.cluster.get_epoch() {
                let stored = UnreachableFile::new(directory, epoch, key).load_nodes()?;
                unreachable_nodes.extend(stored.map(|stored| proto::UnreachableNodes {
                    epoch,
                    nodes: stored.nodes.into_iter().map(u32::from).collect(),
                    ..Default::default()
                }));
            }
            Ok(proto::GetUnreachableNodesResponse { unreachable_nodes })
        })
        .await
    }

    async fn pin_table(
        &self,
        _: Request<proto::PinTableRequest>,
    ) -> Result<Response<proto::PinTableResponse>, Status> {
        self.run_step(|service| {
            let Some((decided, pending)) = service.find_newest_table()? else {
                return Ok(proto::PinTableResponse::default());
            };
            *service.pinned_table.lock() = decided.get_table().clone();
            Ok(proto::PinTableResponse {
                has_table: true,
                certificate: decided.encode_certificate().into(),
                pending: super::encode_field(&pending),
            })
        })
        .await
    }

    async fn get_pinned_chunk(
        &self,
        request: Request<proto::GetStartingChunkRequest>,
    ) -> Result<Response<proto::GetStartingChunkResponse>, Status> {
        self.run_step(move |service| {
            let table = service.pinned_table.lock().clone();
            let chunk = table.build_chunk(&borsh::from_slice(&request.get_ref().query)?);
            Ok(proto::GetStartingChunkResponse {
                chunk: super::encode_field(&chunk),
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
            // The history may have gained earlier epochs since this one began.
            let newest = service.history.get_newest();
            let cluster = newest.select_epoch(service.cluster.get_hash());
            if let Some((decided, delta)) =
                build_decided(cluster, &standby.decided, request.get_ref())?
            {
                let view = decided.get_view().ok_or("certificate is missing")?.clone();
                (service.cluster).check_hash(view.get_certificate().get_header().cluster_hash)?;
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
        convert_result(self.seal_epoch(request.get_ref()).await)
    }

    async fn store_starting_table(
        &self,
        request: Request<proto::StoreStartingTableRequest>,
    ) -> Result<Response<proto::StoreStartingTableResponse>, Status> {
        let (administrator, message) = (get_administrator(&request)?, request.into_inner());
        self.run_step(move |service| {
            let boot_nonce = service.store_table(&message, administrator)?;
            Ok(proto::StoreStartingTableResponse { boot_nonce })
        })
        .await
    }

    async fn complete_plan(
        &self,
        request: Request<proto::CompletePlanRequest>,
    ) -> Result<Response<proto::CompletePlanResponse>, Status> {
        let (administrator, message) = (get_administrator(&request)?, request.into_inner());
eprintln!("XT file_in {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
        let build_file = self.run_step(move |service| {
            if let Some(table) = &message.starting_table {
                service.store_table(table, administrator)?;
            }
            let mut file =
                (service.plan.lock().clone()).ok_or("this process has accepted no plan")?;
            file.starting_root = borsh::from_slice(&message.starting_root)?;
            file.starting_lease_clock_ms = message.starting_lease_clock_ms;
            file.signatures = borsh::from_slice(&message.signatures)?;
            for (node, boot_nonce) in file.nodes.iter_mut().zip(&message.boot_nonces) {
                node.boot_nonce = BootNonce::try_from(&boot_nonce[..]).ok();
            }
            *service.planned_term.lock() = borsh::from_slice(&message.term_certificate).ok();
            Ok(file)
        });
        // The signatures cover the whole file, so they fail for any other plan.
        let result = self.history.add_file(build_file.await?.into_inner()).await;
        convert_result(
            result
                .map(|()| proto::CompletePlanResponse {})
                .map_err(Into::into),
        )
    }
}
