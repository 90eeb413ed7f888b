//! The standard gRPC health service. It answers from the same checks as HTTP readiness.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::{Health, HealthServer};
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

/// Readiness ends with the age of a view, without any event, so `Watch` polls it.
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// Adds `grpc.health.v1.Health` to `routes`. `is_ready` gets the name of a service, which is empty
/// for the whole server, and returns `None` for an unknown one.
pub fn add_health_service(
    routes: Routes,
    is_ready: impl Fn(&str) -> Option<bool> + Send + Sync + 'static,
) -> Routes {
    let get_status = move |service: &str| match is_ready(service) {
        Some(true) => ServingStatus::Serving,
        Some(false) => ServingStatus::NotServing,
        None => ServingStatus::ServiceUnknown,
    };
    routes.add_service(HealthServer::new(HealthService(Arc::new(get_status))))
}

struct HealthService(Arc<dyn Fn(&str) -> ServingStatus + Send + Sync>);

fn build_response(status: ServingStatus) -> HealthCheckResponse {
    let status = status.into();
    HealthCheckResponse { status }
}

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        let service = request.into_inner().service;
        match self.0(&service) {
            ServingStatus::ServiceUnknown => Err(Status::not_found(format!(
                "service \"{service:.64}\" has no health status"
            ))),
            status => Ok(Response::new(build_response(status))),
        }
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        // The stream outlives the charge for its request, so it keeps only a short name.
        let service = format!("{:.256}", request.get_ref().service);
        let initial_state = (Arc::clone(&self.0), service, None);
        let changes = stream::unfold(initial_state, |(get_status, service, sent)| async move {
            loop {
                let status = get_status(&service);
                if Some(status) != sent {
                    let state = (get_status, service, Some(status));
                    return Some((Ok(build_response(status)), state));
                }
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
        });
        Ok(Response::new(Box::pin(changes)))
    }
}
