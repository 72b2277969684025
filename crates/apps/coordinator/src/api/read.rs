//! Saved versions and the state of each study.
//!
//! A node that is cut off still answers: what it knows may be stale, but is never withdrawn. It sends no model, though.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use wardround_identity::{Digest, Name, Role};
use wardround_ledger::{Rejection, Round, Study};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{
    Absence, AbsenceCause, Charters, Health, ListedVersion, ModelQuery, Progress, Refusal, SiteStatus,
    Standing, Status, StatusQuery, StudyQuery, Version, VersionQuery,
};

use super::call::Call;
use super::download::{Downloads, while_in_good_standing};
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::health::monitor::Monitor;
use crate::peers::presence::Presence;

pub async fn model(
    State(downloads): State<Arc<Downloads>>,
    heartbeats: Heartbeats,
    call: Call,
) -> Reply<Response> {
    let reader = call.member(may_read_models).await?;
    let ModelQuery { version, compact, offset } = call.query().await?;
    if is_planted(Bug::ModelServedBeforeSaved) {
        let is_next = |open: &&Round| open.invitation().base.number + 1 == version;
        let open = call.log.ledger().open_rounds().find(is_next).map(Round::id);
        if let Some(draft) = open.and_then(|open| downloads.files.draft(open)) {
            return Ok(Response::new(axum::body::Body::from_stream(downloads.files.stream(draft, 0).await?)));
        }
    }
    let saved = find(&call, Some(version)).await?;
    let (study, saved) = saved.ok_or_else(|| Failure::Rejected(format!("version {version} is not saved")))?;
    call.insist_on(offset <= saved.bytes, Refusal::Malformed).await?;
    call.confirm_standing().await?;
    // The ledger is current only now, and a node that lagged may just have heard of the deletion.
    if call.log.ledger().studies().get(study).is_some_and(|study| study.versions().is_deleted(version)) {
        return Err(Failure::Rejected(Rejection::Deleted(version).to_string()));
    }
    let response = if compact {
        downloads.send_compact_step(study, saved, offset).await?
    } else {
        downloads.send(study, saved, offset, heartbeats).await?
    };
    Ok(response.map(|body| while_in_good_standing(call.log.clone(), reader, body)))
}

pub async fn version(call: Call) -> Reply<Json<Option<Version>>> {
    call.member(may_read_models).await?;
    let VersionQuery { number } = call.query().await?;
    Ok(Json(find(&call, number).await?.map(|(_, version)| version)))
}

pub async fn round(call: Call) -> Reply<Json<Option<Progress>>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    let study = call.study().await?;
    Ok(Json(study.and_then(|digest| call.log.ledger().studies().get(digest)?.round().map(Round::progress))))
}

pub async fn sites(
    State(monitor): State<Arc<Monitor>>,
    State(presence): State<Arc<Presence>>,
    call: Call,
) -> Reply<Json<Vec<SiteStatus>>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    // An operator expects to see what it has just done. With no majority, a stale list is better than none.
    _ = call.log.try_barrier().await;
    let (study, StudyQuery { study: named }) = (call.study().await?, call.query().await?);
    let (ledger, now) = (call.log.ledger(), call.log.now());
    let study = study.and_then(|digest| ledger.studies().get(digest));
    // Between studies, the sites that are online are those that wait for the next.
    let running = study.filter(|study| !study.is_finished());
    let polled_for = running.map(|study| study.digest);
    let online = presence.online(polled_for);
    let absence = |name: &Name, number, standing| {
        let (cause, age) = presence.absence(polled_for, number);
        let cause = match standing {
            Standing::Revoked | Standing::Convicted | Standing::Expired => AbsenceCause::ShutOut,
            _ if running.is_some_and(|study| !study.charter.body.members.has_site(name)) => {
                AbsenceCause::NotInStudy
            }
            _ => cause,
        };
        Absence { cause, last_call: age.map(|age| now - age) }
    };
    // The root renews memberships from this list, so it is whole unless the caller asks about one study.
    let everyone = named.is_none().then(|| ledger.standings(None, now));
    let standings = everyone.into_iter().flatten().chain(ledger.standings(study, now));
    let standings = BTreeMap::from_iter(standings.map(|(name, site, standing)| (name, (site, standing))));
    let sites = standings.into_iter().map(|(name, (site, standing))| {
        let online = online.get(site.number as usize) == Some(&true);
        SiteStatus {
            membership: site.membership.body.clone(),
            standing,
            online,
            participation: study.map(|study| study.participation(name)).unwrap_or_default(),
            updates: study.map(|study| study.counted_updates(name)).unwrap_or_default(),
            signature: Some(site.membership.signature),
            absence: (!online).then(|| absence(name, site.number, standing)),
            failure: running.and_then(|study| monitor.failure_of(study, site, standing, online)),
            release: presence.agents.release(site.number, polled_for).map(|release| release.to_string()),
        }
    });
    Ok(Json(sites.collect()))
}

pub async fn versions(call: Call) -> Reply<Json<Vec<ListedVersion>>> {
    call.member(may_read_models).await?;
    let VersionQuery { number } = call.query().await?;
    let study = call.certain_study().await?;
    let ledger = call.log.ledger();
    let Some(study) = study.and_then(|digest| ledger.studies().get(digest)) else {
        return Ok(Json(Vec::new()));
    };
    let list = |&Version { number, hash, bytes }| ListedVersion {
        version: number,
        hash,
        bytes,
        archived: study.versions().is_in_archive(number),
        deleted: study.versions().is_deleted(number),
        spoiled_since: study.versions().spoiled_since(number),
    };
    Ok(Json(match number {
        Some(number) => study.version(number).iter().map(list).collect(),
        None => study.versions().iter().map(list).collect(),
    }))
}

pub async fn status(State(monitor): State<Arc<Monitor>>, call: Call) -> Reply<Json<Status>> {
    let member = call.member(|_| true).await?;
    catch_up_if_asked(&call).await?;
    Ok(Json(monitor.status_for(&member, call.study().await?)))
}

pub async fn studies(State(monitor): State<Arc<Monitor>>, call: Call) -> Reply<Json<Vec<Status>>> {
    let member = call.member(|_| true).await?;
    catch_up_if_asked(&call).await?;
    let own = call.own_studies().into_iter().map(|(study, _)| monitor.status_for(&member, Some(study)));
    Ok(Json(own.collect()))
}

pub async fn charters(call: Call) -> Reply<Json<Vec<Charters>>> {
    let member = call.member(|_| true).await?;
    call.log.barrier().await?;
    let ledger = call.log.ledger();
    Ok(Json(ledger.studies().of_member(&member).map(|study| study.charters_for(&member.name)).collect()))
}

pub async fn health(State(monitor): State<Arc<Monitor>>, call: Call) -> Reply<Json<Health>> {
    call.member(|role| matches!(role, Role::Operator | Role::Auditor)).await?;
    Ok(Json(monitor.health()))
}

async fn catch_up_if_asked(call: &Call) -> Reply<()> {
    let StatusQuery { current } = call.query().await?;
    if current {
        call.log.barrier().await?;
    }
    Ok(())
}

fn may_read_models(role: Role) -> bool {
    matches!(role, Role::Site | Role::Reader | Role::Lead | Role::Operator)
}

/// A version, with the digest of its study. A caller may have heard of a version from a node that is a moment ahead of this one.
async fn find(call: &Call, number: Option<u64>) -> Reply<Option<(Digest, Version)>> {
    let look = |study: Option<Digest>| {
        let ledger = call.log.ledger();
        let version =
            |study: &Study| Some((study.digest, study.version(number.unwrap_or(study.newest().number))?));
        ledger.studies().get(study?).and_then(version)
    };
    if let Some(found) = look(call.certain_study().await?) {
        return Ok(Some(found));
    }
    let is_lost = |(study, number)| {
        call.log.ledger().studies().get(study).is_some_and(|it| it.versions().is_lost(number))
    };
    if let Some((_, number)) = call.certain_study().await?.zip(number).filter(|&asked| is_lost(asked)) {
        return Err(Failure::Rejected(format!(
            "there is no version {number}: if there was one, it was lost when the cluster was restored from a backup. \
             `wardround model list` shows the versions"
        )));
    }
    call.log.barrier().await?;
    Ok(look(call.certain_study().await?))
}
