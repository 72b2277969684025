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

pub use self::health::Monitor;
use self::metrics::Tallies;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub async fn run(monitor: Arc<Monitor>, listener: Option<TcpListener>) {
    let tallies = Arc::new(Tallies::default());
    let router = Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .with_state((monitor.clone(), tallies.clone()));
    let serving = async {
        if let Some(listener) = listener {
            wardround_net::serve_plain(listener, router).await;
        }
    };
    tokio::join!(chronicle::follow(&monitor.log, &monitor.lifecycle, &tallies), serving);
}

type Watched = State<(Arc<Monitor>, Arc<Tallies>)>;

async fn readiness(State((monitor, _)): Watched) -> (StatusCode, &'static str) {
    match (monitor.lifecycle.is_caught_up(), monitor.log.in_touch()) {
        _ if monitor.lifecycle.is_ready(&monitor.log) => (StatusCode::OK, "ready\n"),
        _ if monitor.lifecycle.is_leaving() => {
            (StatusCode::SERVICE_UNAVAILABLE, "being stopped or removed\n")
        }
        (true, true) => (StatusCode::SERVICE_UNAVAILABLE, "making good the copies that its absence cost\n"),
        (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "catching up with the other nodes\n"),
        (true, false) => (StatusCode::SERVICE_UNAVAILABLE, "out of touch with a majority of the replicas\n"),
    }
}

async fn scrape(State((monitor, tallies)): Watched) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, OPEN_METRICS)], metrics::encode(&monitor, &tallies))
}
