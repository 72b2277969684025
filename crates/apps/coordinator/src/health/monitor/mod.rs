//! What a node tells those who watch it: its health, its metrics, and a log line for each round.
//!
//! The monitoring port has no credentials, so it says nothing of any model's quality. It names the studies, and a site
//! only if the operator has asked for that.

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
    tokio::join!(chronicle::follow(&monitor.log, &monitor.machine, &monitor.lifecycle, &tallies), serving);
}

type Watched = State<(Arc<Monitor>, Arc<Tallies>)>;

async fn readiness(State((monitor, _)): Watched) -> (StatusCode, String) {
    let Monitor { lifecycle, log, .. } = &*monitor;
    let obstacle = match (lifecycle.sickness(), lifecycle.is_caught_up(), log.in_touch()) {
        _ if lifecycle.is_ready(log) => return (StatusCode::OK, "ready\n".into()),
        _ if lifecycle.is_leaving() => "being stopped or removed",
        (Some(sickness), ..) => &sickness.to_string(),
        (None, false, _) if !lifecycle.lacking().is_empty() => {
            "catching up with the other nodes, but none has sent the newest model; see `wardround status`"
        }
        (None, true, true) => "making good the copies that its absence cost",
        (None, false, _) => "catching up with the other nodes",
        (None, true, false) => "out of touch with a majority of the replicas",
    };
    (StatusCode::SERVICE_UNAVAILABLE, format!("{obstacle}\n"))
}

async fn scrape(State((monitor, tallies)): Watched) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, OPEN_METRICS)], metrics::encode(&monitor, &tallies))
}
