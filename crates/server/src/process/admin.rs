//! The HTTP endpoints for monitoring. They reveal no subject and no row.

use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::node::Node;

/// Empty until the node has connected to its database.
pub(crate) type NodeCell = Arc<OnceLock<Arc<Node>>>;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) async fn serve_admin(listener: TcpListener, node: NodeCell) {
    let router = Router::new()
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .with_state(node);
    if let Err(error) = axum::serve(listener, router).await {
        tracing::error!(%error, "the admin listener has failed");
    }
}

async fn get_readiness(State(node): State<NodeCell>) -> (StatusCode, String) {
    match node.get().map_or(Some("the node is starting"), |node| node.find_problem()) {
        None => (StatusCode::OK, "ready\n".to_owned()),
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, format!("{problem}\n")),
    }
}

async fn get_metrics(State(node): State<NodeCell>) -> Result<impl IntoResponse, StatusCode> {
    let node = node.get().ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
    let text =
        node.metrics.encode(&node.get_status()).or(Err(StatusCode::INTERNAL_SERVER_ERROR))?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text))
}
