//! The gRPC health service. It reads the readiness at each call, because that expires by itself.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rivenhall_api::proto::broadcast_service_server::SERVICE_NAME;
use tokio::sync::watch;
use tonic::{Request, Response, Status};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_server::Health;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::engine::Readiness;

pub(super) struct HealthService(pub(super) watch::Receiver<Readiness>);

#[tonic::async_trait]
impl Health for HealthService {
    type WatchStream = BoxStream<'static, Result<HealthCheckResponse, Status>>;

    async fn check(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<HealthCheckResponse>, Status> {
        check_service_name(&request.get_ref().service)?;
        Ok(Response::new(create_response(self.0.borrow().is_ready())))
    }

    async fn watch(
        &self,
        request: Request<HealthCheckRequest>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        check_service_name(&request.get_ref().service)?;
        let responses =
            stream::unfold((self.0.clone(), None), |(mut receiver, reported)| async move {
                let mut is_ready = false;
                let has_changed = |readiness: &Readiness| {
                    is_ready = readiness.is_ready();
                    Some(is_ready) != reported
                };
                receiver.wait_for(has_changed).await.ok()?;
                Some((Ok(create_response(is_ready)), (receiver, Some(is_ready))))
            });
        Ok(Response::new(responses.boxed()))
    }
}

/// The empty name stands for the whole server.
fn check_service_name(name: &str) -> Result<(), Status> {
    match name {
        "" | SERVICE_NAME => Ok(()),
        _ => Err(Status::not_found(format!("service must be empty or {SERVICE_NAME}"))),
    }
}

fn create_response(is_ready: bool) -> HealthCheckResponse {
    let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
    HealthCheckResponse { status: status.into() }
}
