//! The unauthenticated HTTP port: probes, metrics and the dashboard. No route changes anything or
//! shows any part of a message.

mod exposition;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde::Serialize;

use crate::listener::{Listener, accept_connections};
use crate::monitor::{Monitor, Point, Sample};
use crate::peer::Bootstrap;
use crate::supervisor::Supervisor;

/// The dashboard loads nothing from elsewhere, and no name in it can run as a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

/// Path, content type and content.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("dashboard/index.html")),
    ("/style.css", "text/css", include_str!("dashboard/style.css")),
    ("/main.js", "text/javascript", include_str!("dashboard/main.js")),
    ("/dom.js", "text/javascript", include_str!("dashboard/dom.js")),
    ("/plot.js", "text/javascript", include_str!("dashboard/plot.js")),
    ("/format.js", "text/javascript", include_str!("dashboard/format.js")),
];

#[derive(Serialize)]
struct DashboardData<'a> {
    #[serde(flatten)]
    sample: &'a Sample,
    /// Grows if the engine hangs while this port still responds.
    age_ms: u64,
    points: Vec<Point>,
}

pub(crate) async fn serve_http(listener: Listener, monitor: Arc<Monitor>, supervisor: Supervisor) {
    let mut router = Router::new()
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .route("/dashboard.json", get(get_dashboard_data));
    for (path, content_type, content) in ASSETS {
        router =
            router.route(path, get(move || async move { create_response(content_type, content) }));
    }
    serve_router(listener, router.with_state(monitor), supervisor).await;
}

/// Answers the probes of a node that has no store yet.
pub(crate) async fn serve_bootstrap_probes(
    listener: Listener,
    bootstrap: Arc<Bootstrap>,
    supervisor: Supervisor,
) {
    let get_reason = move || async move {
        (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {bootstrap}\n"))
    };
    serve_router(listener, Router::new().fallback(get_reason), supervisor).await;
}

async fn serve_router(listener: Listener, router: Router, supervisor: Supervisor) {
    let router = router.route("/livez", get("live\n"));
    let max_connection_count = listener.limits.http_count;
    // `axum::serve` has no connection limit, and its connections outlive a stopped node.
    accept_connections(listener, max_connection_count, supervisor, Vec::new, |socket, _| {
        let service = TowerToHyperService::new(router.clone());
        http1::Builder::new().serve_connection(TokioIo::new(socket), service).map(drop)
    })
    .await;
}

async fn get_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    let readiness = monitor.context.engine.watch_ready().borrow().clone();
    if readiness.is_ready() {
        (StatusCode::OK, format!("{readiness}\n"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {readiness}\n"))
    }
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>) -> Response {
    let metrics = monitor.context.engine.metrics.clone();
    let text = exposition::format_metrics(monitor.get_sample().await, metrics);
    create_response(exposition::CONTENT_TYPE, text)
}

async fn get_dashboard_data(State(monitor): State<Arc<Monitor>>) -> Response {
    let sample = monitor.get_sample().await;
    let age_ms = sample.taken_at.elapsed().as_millis() as u64;
    let data = DashboardData { sample: &sample, age_ms, points: monitor.list_points() };
    create_response("application/json", serde_json::to_vec(&data).expect("all keys are strings"))
}

fn create_response(content_type: &'static str, body: impl IntoResponse) -> Response {
    let headers = [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    (headers, body).into_response()
}
