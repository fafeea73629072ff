//! The client API: gRPC over mutual TLS.
//!
//! A streaming call has no task or channel of its own. Its response stream does the work when
//! HTTP/2 polls it, so a client that stops reading stops its call, and a reset drops it.

mod connection;
mod consumers;
mod publish;
mod retention;
mod service;
mod submission;
mod subscribe;

use std::sync::Arc;

use rivenhall_api::proto::broadcast_service_server::{BroadcastServiceServer, SERVICE_NAME};
use rivenhall_api::{get_max_request_bytes, proto};
use rivenhall_protocol::{Committee, NodeId};
use rivenhall_storage::StoreReader;
use rustls::ServerConfig;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic_health::ServingStatus;
use tonic_health::server::{HealthReporter, health_reporter};

pub(crate) use self::connection::create_tls_config;
use self::connection::{ConnectionServer, MAX_CONNECTIONS};
use self::service::{NodeService, check_committee};
use crate::engine::{EngineHandle, Readiness};
use crate::supervisor::Supervisor;

/// A response is closed once it reaches this size. With one more message of the largest size, it
/// stays below `get_max_request_bytes`, which is the clients' limit on a response.
const TARGET_RESPONSE_BYTES: usize = 1 << 20;

pub(crate) struct GrpcContext {
    pub(crate) committee: Arc<Committee>,
    pub(crate) node: NodeId,
    pub(crate) engine: EngineHandle,
    pub(crate) store: StoreReader,
    /// From [`create_tls_config`].
    pub(crate) tls: Arc<ServerConfig>,
}

/// Serves clients until the node stops. Open calls are then aborted, since subscriptions never end
/// and clients resume on another node.
pub(crate) async fn serve(listener: TcpListener, context: GrpcContext, supervisor: Supervisor) {
    let GrpcContext { committee, node, engine, store, tls } = context;
    let (reporter, health) = health_reporter();
    let readiness = engine.watch_ready();
    // tonic-health starts as SERVING.
    set_health(&reporter, false).await;
    supervisor.spawn_service("gRPC health", report_health(reporter, readiness));

    let service = NodeService { committee, node, engine, store, supervisor: supervisor.clone() };
    let routes = create_routes(service).add_service(health).prepare();
    let server = ConnectionServer::new(tls, routes, supervisor, MAX_CONNECTIONS);
    server.accept_clients(listener).await;
}

fn create_routes(service: NodeService) -> Routes {
    let digest = service.committee.digest().to_string();
    let max_request_bytes = get_max_request_bytes(&service.committee);
    let server = BroadcastServiceServer::new(service).max_decoding_message_size(max_request_bytes);
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Routes::new(InterceptedService::new(server, move |request| check_committee(request, &digest)))
        .add_service(configure_reflection().build_v1().expect("the descriptors are generated"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are generated"))
}

async fn report_health(reporter: HealthReporter, mut readiness: watch::Receiver<Readiness>) {
    let mut is_ready = false;
    while readiness.wait_for(|readiness| readiness.is_ready() != is_ready).await.is_ok() {
        is_ready = !is_ready;
        set_health(&reporter, is_ready).await;
    }
}

async fn set_health(reporter: &HealthReporter, is_ready: bool) {
    let status = if is_ready { ServingStatus::Serving } else { ServingStatus::NotServing };
    // The empty name stands for the whole server.
    for service_name in ["", SERVICE_NAME] {
        reporter.set_service_status(service_name, status).await;
    }
}
