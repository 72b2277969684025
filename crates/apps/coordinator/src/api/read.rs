//! Saved versions and the state of the study.
//!
//! A node that is cut off still answers: what it knows may be stale, but is never withdrawn.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use wardround_identity::{Role, Time};
use wardround_ledger::{Ledger, Round};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Health, ModelQuery, Progress, Refusal, SiteStatus, Status, Version, VersionQuery};

use super::call::Call;
use super::download::Downloads;
use super::failure::{Failure, Reply};
use crate::monitor::Monitor;
use crate::presence::Presence;

pub async fn model(State(downloads): State<Arc<Downloads>>, call: Call) -> Reply<Response> {
    call.member(may_read_models).await?;
    let ModelQuery { version, compact, offset } = call.query().await?;
    if is_planted(Bug::ModelServedBeforeSaved) {
        let open =
            call.log.ledger().round().map(Round::progress).filter(|open| open.base_version + 1 == version);
        if let Some(draft) = open.and_then(|open| downloads.files.draft(open.round)) {
            return Ok(Response::new(draft.into()));
        }
    }
    let saved = find(&call, Some(version)).await?;
    let saved = saved.ok_or_else(|| Failure::Rejected(format!("version {version} is not saved")))?;
    call.insist_on(offset <= saved.bytes, Refusal::Malformed).await?;
    if compact {
        downloads.send_compact_step(saved, offset).await
    } else {
        downloads.send(saved, offset).await
    }
}

pub async fn version(call: Call) -> Reply<Json<Option<Version>>> {
    call.member(may_read_models).await?;
    let VersionQuery { number } = call.query().await?;
    Ok(Json(find(&call, number).await?))
}

pub async fn round(call: Call) -> Reply<Json<Option<Progress>>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    Ok(Json(call.log.ledger().round().map(Round::progress)))
}

pub async fn sites(State(presence): State<Arc<Presence>>, call: Call) -> Reply<Json<Vec<SiteStatus>>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    // An operator expects to see what it has just done. With no majority, a stale list is better than none.
    _ = call.log.replica.barrier().await;
    let (online, ledger, now) = (presence.online(), call.log.ledger(), Time::now());
    let sites = ledger.standings(now).into_iter().map(|(name, site, standing)| SiteStatus {
        membership: site.membership.body.clone(),
        standing,
        online: online.get(site.number as usize) == Some(&true),
        turnout: ledger.study().map(|study| study.turnout(name)).unwrap_or_default(),
    });
    Ok(Json(sites.collect()))
}

pub async fn status(State(monitor): State<Arc<Monitor>>, call: Call) -> Reply<Json<Status>> {
    let member = call.member(|_| true).await?;
    let mut status = monitor.status();
    status.retry_wait.take_if(|_| !matches!(member.role, Role::Operator | Role::Auditor));
    Ok(Json(status))
}

pub async fn health(State(monitor): State<Arc<Monitor>>, call: Call) -> Reply<Json<Health>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    Ok(Json(monitor.health()))
}

fn may_read_models(role: Role) -> bool {
    matches!(role, Role::Site | Role::Reader | Role::Operator)
}

/// A caller may have heard of a version from a node that is a moment ahead of this one.
async fn find(call: &Call, number: Option<u64>) -> Reply<Option<Version>> {
    let look = |ledger: &Ledger| {
        ledger.study().and_then(|study| study.version(number.unwrap_or(study.newest().number)))
    };
    if look(&call.log.ledger()).is_none() {
        call.log.barrier().await?;
    }
    Ok(look(&call.log.ledger()))
}
