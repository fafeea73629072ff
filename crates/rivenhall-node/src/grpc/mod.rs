//! The client API: gRPC over mutual TLS.
//!
//! `connection` accepts the clients that `tls` authenticates, and `router` passes each call that
//! `authorization` permits to its handler.
//! A call's `requests` and `responses` count against the limits in `quota`. `scheduler` sets the
//! thread and the order of all this.

mod admission;
mod authorization;
mod balancer;
mod batch_encoding;
mod connection;
mod consumers;
mod deliveries;
mod dispatcher;
mod encryption;
mod filter_budget;
mod frame;
mod governance;
mod handshake;
mod health;
mod lag_probe;
mod listener;
mod lookups;
mod matcher;
mod pattern_index;
mod protobuf;
mod publish;
mod quota;
mod reads;
mod requests;
mod responses;
mod retention;
mod router;
mod scheduler;
mod service;
mod session_requests;
mod session_responses;
mod sessions;
mod submission;
mod subscribe;
mod tls;
mod verifier_cache;

use std::sync::Arc;

use futures::FutureExt;
use rivenhall_api::proto::broadcast_service_server::BroadcastServiceServer;
use rivenhall_api::{MAX_REQUEST_BYTES, proto};
use rivenhall_protocol::MemoryScale;
use tokio::runtime::Handle;
use tonic::service::Routes;
use tonic_health::pb::health_server::HealthServer;

use self::admission::Admission;
use self::connection::ConnectionServer;
use self::dispatcher::Dispatcher;
use self::health::HealthService;
pub(crate) use self::listener::ClientListener;
use self::router::Router;
use self::service::NodeService;
pub(crate) use self::tls::ClientTls;
use crate::cpu_quota::count_usable_cores;
use crate::error::Result;
use crate::monitor::{Monitor, NodeContext};
use crate::supervisor::Supervisor;

/// A response is closed once it reaches this size. With one more message of the largest size, it
/// stays below `get_max_request_bytes`, which is the clients' limit on a response.
const TARGET_RESPONSE_BYTES: usize = 2 << 20;

/// One thread sends about 600 MB/s to subscribers.
const MAX_EXTRA_THREADS: usize = 3;

/// The threads to which `balancer` can move connections. They leave cores to the peers' tasks.
pub(crate) fn spawn_extra_runtimes(supervisor: &Supervisor) -> Result<Vec<Handle>> {
    let thread_count = (count_usable_cores() / 2).clamp(1, MAX_EXTRA_THREADS);
    (0..thread_count).map(|_| supervisor.spawn_runtime("grpc")).collect()
}

/// The sum of the limits on the bytes of all clients' requests and responses.
pub(crate) fn sum_memory_bytes(scale: MemoryScale) -> usize {
    quota::compute_byte_limits(scale).iter().sum::<usize>()
        + scale.apply(matcher::MAX_RETAINED_BYTES)
}

/// Serves clients until the node stops. Open calls are then aborted, since subscriptions never end
/// and clients resume on another node.
pub(crate) async fn serve(
    listener: ClientListener,
    monitor: Arc<Monitor>,
    extra_runtimes: Vec<Handle>,
    memory_scale: MemoryScale,
    supervisor: Supervisor,
) {
    let NodeContext { committee, node, engine, store, trust, .. } = monitor.context.clone();
    let health = HealthServer::new(HealthService(engine.watch_ready()));
    let dispatcher =
        Dispatcher::start(&store, engine.watch_deliveries(), memory_scale, &supervisor);
    let service = NodeService {
        admission: Admission::new(engine.watch_ready()),
        committee,
        node,
        engine,
        store,
        monitor,
        dispatcher,
        supervisor: supervisor.clone(),
    };
    let committee = service.committee.clone();
    let routes = create_routes(service.clone()).add_service(health).prepare();
    let router = Arc::new(Router { service, routes });
    let handler = Box::new(move |call| router.clone().serve_call(call).boxed());
    let max_connections = listener.tcp.limits.client_count;
    let server = ConnectionServer::new(
        trust,
        handler,
        extra_runtimes,
        supervisor,
        max_connections,
        memory_scale,
        committee,
    );
    server.accept_clients(listener).await;
}

fn create_routes(service: NodeService) -> Routes {
    let server = BroadcastServiceServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(proto::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    Routes::new(server)
        .add_service(configure_reflection().build_v1().expect("the descriptors are generated"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are generated"))
}
