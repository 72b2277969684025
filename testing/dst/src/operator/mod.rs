//! The operator starts the study, meddles during the storm, and ends its own pauses.
//!
//! It also reads from the nodes, for the checkers. All of it goes through the real client.

mod requests;
mod upkeep;

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_client::{Error, Node};
use wardround_identity::Digest;
use wardround_protocol::{AuditQuery, ModelQuery, NewStudy, Operation, Stage, Steering};

pub use self::requests::operate;
use self::requests::{client, client_of_the_lead, whole};
use crate::cast::address;
use crate::env::studies::{StudyNumber, about};
use crate::env::{self, Phase, STEP};
use crate::history::Export;

/// A study that has gone back to a model on which a site was clipped keeps that bound. If the updates have drifted beyond it
/// for good, the study waits for the root by design.
const ROOT_FREES_A_BOUND_AFTER: Duration = Duration::from_secs(60);
const LOOKS_FOR_A_PAUSE: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(2);

pub async fn run() {
    while client().found().await.is_err() {}
    while env::with(|env| env.is_founding_troubled()) {
        sleep(LOOKS_FOR_A_PAUSE).await;
    }
    start_studies().await.expect("a new cluster takes its studies");
    if env::with(|env| env.plan.starts_restored) {
        upkeep::restore_the_cluster_and_go_back().await;
    }
    if env::with(|env| env.plan.is_operated) {
        tokio::spawn(upkeep::act_during_the_storm());
    }
    env::with(|env| env.phase = Phase::Storm { until: env.now + env.plan.storm.longest });
    tokio::join!(
        end_pauses_and_waits(),
        join_all(env::with(|env| env.studies()).map(ask_for_unsaved_versions))
    );
}

/// Gives the order again until the cluster takes it, since it is turned down while a node is down or another change is
/// under way.
pub async fn order(operation: Operation) {
    while client().operate(&operation).await.is_err() {
        sleep(TIMEOUT).await;
    }
}

/// Fetches the audit log from every node of the cluster.
pub async fn export_audit_logs() {
    if env::with(|env| env.plan.is_operated) {
        upkeep::fetch_every_version().await;
    }
    let client = client();
    for id in env::with(|env| env.members()) {
        let node = client.nodes()[0].beside(address(id, true));
        let lines_due = env::with(|env| env.history.lines.len());
        let export = async || whole(node.audit(AuditQuery { from: 0, unsigned: false }).await?).await;
        let bytes = loop {
            match export().await {
                Ok(bytes) => break bytes,
                // This renews the certificate, in case that was the trouble.
                Err(_) => _ = tokio::join!(client.cluster(), sleep(TIMEOUT)),
            }
        };
        env::with(|env| env.history.exports.push(Export { node: node.id(), lines_due, bytes }));
    }
}

async fn start_studies() -> Result<(), Error> {
    let memberships = env::with(|env| env.cast.hospitals.iter().map(|it| it.membership.clone()).collect());
    let client = client();
    client.operate(&Operation::Enrol(memberships)).await?;
    let client =
        env::with(|env| env.cast.charter.body.lead().is_some()).then(client_of_the_lead).unwrap_or(client);
    let mut studies = Vec::from_iter(env::with(|env| env.studies()));
    if env::with(|env| env.plan.seed.is_multiple_of(2)) {
        studies.reverse();
    }
    for study in studies {
        let study = about(study, |env| NewStudy {
            charter: env.cast.charter.clone(),
            settings: env.cast.settings.clone(),
            first_model: env.cast.first_model.bytes().clone(),
        });
        if study.charter.body.trainer.is_some() {
            client.keep_code(&study.charter, &study.settings, &crate::cast::code()).await?;
        }
        client.start_study(&study, |_| {}).await?;
    }
    Ok(())
}

async fn end_pauses_and_waits() {
    let mut held_for = Duration::ZERO;
    loop {
        sleep(LOOKS_FOR_A_PAUSE).await;
        if env::with(|env| env.log.study().is_some_and(|study| study.paused())) {
            operate(env::with(|env| env.cast.steer(Steering::Resume))).await;
        }
        upkeep::go_on_if_stopped_early().await;
        held_for =
            if upkeep::is_held_by_a_fixed_bound() { held_for + LOOKS_FOR_A_PAUSE } else { Duration::ZERO };
        if held_for >= ROOT_FREES_A_BOUND_AFTER {
            upkeep::revise_and_free(true).await;
            held_for = Duration::ZERO;
        }
    }
}

/// Asks for the next version while it is being made, which is when a node might hand it out too soon.
async fn ask_for_unsaved_versions(study: StudyNumber) {
    let first = client().nodes()[0].clone().about(about(study, |env| env.cast.charter.body.name.clone()));
    loop {
        sleep(Duration::from_millis(2 * STEP)).await;
        let next = about(study, |env| {
            let study = env.log.study().filter(|_| env.log.cursor().stage == Stage::Unmask)?;
            Some((study.newest().number + 1, env.some_member()))
        });
        if let Some((version, node)) = next {
            tokio::spawn(timeout(TIMEOUT, read_version(first.beside(address(node, true)), study, version)));
        }
    }
}

async fn read_version(node: Node, study: StudyNumber, version: u64) -> Result<(), Error> {
    let bytes = whole(node.model(ModelQuery { version, offset: 0, compact: false }).await?).await?;
    about(study, |env| {
        env.history.study.downloads.push((version, Digest::of(&bytes), env.history.lines.len()))
    });
    Ok(())
}
