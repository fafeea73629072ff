//! The unauthenticated HTTP endpoints for probes: `/livez` and `/readyz`.

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;

use crate::engine::EngineHandle;
use crate::listener::{Listener, accept_connections};
use crate::supervisor::Supervisor;

/// Far more than probes need, and a small part of the default limit of 1,024 file descriptors.
const MAX_CONNECTION_COUNT: usize = 64;

pub(crate) async fn serve_http(listener: Listener, engine: EngineHandle, supervisor: Supervisor) {
    let router = Router::new()
        .route("/livez", get("live\n"))
        .route("/readyz", get(get_readiness))
        .with_state(engine);
    // `axum::serve` has no connection limit, and its connections outlive a stopped node.
    accept_connections(listener, MAX_CONNECTION_COUNT, supervisor, |socket, _| {
        let service = TowerToHyperService::new(router.clone());
        http1::Builder::new().serve_connection(TokioIo::new(socket), service).map(drop)
    })
    .await;
}

async fn get_readiness(State(engine): State<EngineHandle>) -> (StatusCode, String) {
    let readiness = engine.watch_ready().borrow().clone();
    if readiness.is_ready() {
        (StatusCode::OK, format!("{readiness}\n"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {readiness}\n"))
    }
}
