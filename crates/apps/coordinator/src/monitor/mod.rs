//! What a node tells those who watch it: its health, its metrics, and a log line for each round.
//!
//! The monitoring port has no credentials, so it names no site and says nothing of any model's quality.

mod chronicle;
mod health;
mod metrics;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use tokio::net::TcpListener;

pub use self::health::{health, status};
use self::metrics::Tallies;
use crate::node::Node;
use crate::upkeep::readiness::is_ready;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn run(node: Arc<Node>, listener: Option<TcpListener>) {
    let tallies = Arc::new(Tallies::default());
    let router = Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .with_state((node.clone(), tallies.clone()));
    let serving = async {
        if let Some(listener) = listener {
            wardround_net::serve_plain(listener, router).await;
        }
    };
    tokio::join!(chronicle::follow(&node, &tallies), serving);
}

type Watched = State<(Arc<Node>, Arc<Tallies>)>;

async fn readiness(State((node, _)): Watched) -> (StatusCode, &'static str) {
    match (node.is_caught_up(), node.in_touch()) {
        _ if is_ready(&node) => (StatusCode::OK, "ready\n"),
        _ if node.upkeep.is_leaving() => (StatusCode::SERVICE_UNAVAILABLE, "being stopped or removed\n"),
        (true, true) => (StatusCode::SERVICE_UNAVAILABLE, "making good the copies that its absence cost\n"),
        (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "catching up with the other nodes\n"),
        (true, false) => (StatusCode::SERVICE_UNAVAILABLE, "out of touch with a majority of the replicas\n"),
    }
}

async fn scrape(State((node, tallies)): Watched) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, OPEN_METRICS)], metrics::encode(&node, &tallies))
}
