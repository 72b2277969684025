//! The agent's health checks and metrics, in plain HTTP. They say nothing of the hospital's records or its updates.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::{StatusCode, header};
use axum::routing::get;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use serde::Serialize;
use tokio::net::TcpListener;
use wardround_identity::Time;
use wardround_site::vitals::{Readings, Rounds, Vitals};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// What a move to another node may add to the longest poll.
const TIME_TO_MOVE: Duration = Duration::from_secs(10);

/// Serves until the process ends.
pub async fn start(address: SocketAddr, vitals: Arc<Vitals>, longest_poll: Duration) -> Result<()> {
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address} for --monitor"))?;
    let (patience, scraped) = (longest_poll + TIME_TO_MOVE, vitals.clone());
    let router = Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(async move || readiness(&vitals.read(), patience)))
        .route(
            "/metrics",
            get(async move || ([(header::CONTENT_TYPE, OPEN_METRICS)], metrics(&scraped, patience))),
        );
    tokio::spawn(wardround_net::serve_plain(listener, router));
    Ok(())
}

fn readiness(now: &Readings, patience: Duration) -> (StatusCode, String) {
    match now.refusal {
        Some(refusal) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("the coordinator refuses this site: {refusal}\n"))
        }
        None if now.heard_at.is_none() => (
            StatusCode::SERVICE_UNAVAILABLE,
            "its trainer has not started, or no node has answered yet\n".into(),
        ),
        None if !is_in_touch(now, patience) => {
            (StatusCode::SERVICE_UNAVAILABLE, "out of touch with the coordinator\n".into())
        }
        None if now.is_resting => {
            (StatusCode::OK, "ready, but its policy or its trainer lets it join no round now\n".into())
        }
        None => (StatusCode::OK, "ready\n".into()),
    }
}

fn is_in_touch(now: &Readings, patience: Duration) -> bool {
    now.refusal.is_none() && now.heard_at.is_some_and(|at| at.elapsed() < patience)
}

fn metrics(vitals: &Vitals, patience: Duration) -> String {
    let (now, mut registry) = (&vitals.read(), Registry::with_prefix("wardround_site"));
    let membership_left = now.membership_ends.map_or(0, |end| end.since(Time::now()).as_secs());
    for (name, help, value) in [
        (
            "in_touch",
            "Whether the coordinator has lately answered this site",
            is_in_touch(now, patience).into(),
        ),
        ("resting", "Whether its policy or its trainer lets it join no round now", now.is_resting.into()),
        ("round", "The study's newest round that it has heard of", now.round),
        ("membership_left_seconds", "The time until its membership ends", membership_left),
    ] {
        registry.register(name, help, ConstGauge::new(value as i64));
    }
    for (name, help, value) in [
        ("invitations", "Rounds to which it was invited", now.invitations.count),
        ("receipts", "Rounds that accepted its update", now.receipts.count),
        ("sent_bytes", "Bytes of its uploads and messages", now.sent_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    registry.register("withdrawals", "Rounds that it gave up", by("cause", &now.withdrawals));
    registry.register("refusals", "Uploads that the coordinator refused", by("reason", &now.refusals));
    let [rounds, failed] = [(); 2].map(|()| Family::<_, Gauge>::default());
    for (study, now) in vitals.read_studies() {
        let label = [("study", study.to_string())];
        rounds.get_or_create(&label).set(now.round as i64);
        failed.get_or_create(&label).set(now.failure.is_some().into());
    }
    registry.register("study_round", "With --all, each study's newest round that it has heard of", rounds);
    registry.register(
        "study_failed",
        "With --all, whether the work for a study has stopped; the log says why",
        failed,
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a string takes any text");
    text
}

/// Each label's value is the stable code that the audit log has for it.
fn by<'a, K: Serialize + 'a>(
    label: &'static str,
    counts: impl IntoIterator<Item = (&'a K, &'a Rounds)>,
) -> Family<[(&'static str, String); 1], Counter> {
    let family = Family::<_, Counter>::default();
    for (key, rounds) in counts {
        let code = serde_json::to_value(key).ok().and_then(|code| code.as_str().map(str::to_owned));
        family.get_or_create(&[(label, code.unwrap_or_default())]).inc_by(rounds.count);
    }
    family
}
