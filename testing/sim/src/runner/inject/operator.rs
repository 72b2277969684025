//! The operator and the root, who end the waits that `status` asks them to end.
//!
//! The root signs a waiver only if the checker's own algebra finds no safe set of sites. So a study that waits
//! needlessly gets no help, and is reported as stalled.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::time::Duration;

use futures::future::select_all;
use tokio::time::{Instant, sleep};
use wardround_checker::Retry;
use wardround_identity::Name;
use wardround_protocol::{AuditQuery, Event, Line, RetryWait, RetryWaiver, Status, Steering};

use crate::runner::stage::Stage;
use crate::world::site_name;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// How long a wait must stay the same before the root acts. It outlasts the longest absence that random worlds draw.
const PATIENCE: Duration = Duration::from_secs(25);

/// Looks after every study, until it is dropped or the coordinator turns the operator down.
pub async fn attend(first: &Stage) -> anyhow::Result<Infallible> {
    select_all(first.all().map(|stage| Box::pin(attend_to(stage)))).await.0
}

async fn attend_to(stage: &Stage) -> anyhow::Result<Infallible> {
    let (mut last_wait, mut since) = (None, Instant::now());
    loop {
        sleep(BETWEEN_LOOKS).await;
        let Ok(status) = stage.operator.status().await else { continue };
        if status.retry_wait != last_wait {
            (last_wait, since) = (status.retry_wait.clone(), Instant::now());
        } else if since.elapsed() >= PATIENCE {
            since = Instant::now();
            if let Some(waiver) = needed_waiver(stage, &status).await {
                tracing::info!("the root waives the retry rule for {:?}", waiver.sites);
                // The waiver is turned down if a version was saved meanwhile, and is then needed no more.
                _ = stage.steer(Steering::AllowRetry(stage.root.sign(waiver))).await;
            }
        }
    }
}

/// The waiver that `status` asks for, if there is no other way.
async fn needed_waiver(stage: &Stage, status: &Status) -> Option<RetryWaiver> {
    let Some(RetryWait::Sites { failing, exposed, version, .. }) = &status.retry_wait else { return None };
    let mut retry = sums_on_the_newest_version(stage).await?;
    for site in stage.operator.sites().await.ok()? {
        if site.online && site.standing.may_be_invited() && !failing.contains(&site.membership.name) {
            retry.usable.push(site.membership.name.to_string());
        }
    }
    let sizes = status.quorum as usize..=stage.study.settings.invite as usize;
    if !tokio::task::spawn_blocking(move || retry.needs_a_waiver(sizes)).await.ok()? {
        tracing::warn!("the study asks for a waiver, which the root cannot see to be needed");
        return None;
    }
    let study = stage.study.charter.body.digest();
    Some(RetryWaiver { study, version: *version, sites: exposed.clone(), after_backup: None })
}

/// Scenarios restore nothing, so only the sums since the last saved version matter.
async fn sums_on_the_newest_version(stage: &Stage) -> Option<Retry> {
    let (mut retry, mut sealed, mut cap) = (Retry::default(), Vec::new(), u64::MAX);
    let visit = |text: &[u8]| {
        let line = serde_json::from_slice::<Line>(text).ok();
        match line.filter(|line| line.study.as_ref() == Some(stage.name())).map(|line| line.event) {
            Some(Event::Sealed { sites, .. }) => sealed = sites.iter().map(Name::to_string).collect(),
            Some(Event::Accepted { site, weight, .. }) => {
                _ = retry.weights.insert(site.to_string(), weight.into())
            }
            Some(Event::CapLowered { weight_cap, .. }) => cap = weight_cap.into(),
            Some(Event::CapRaised { weight_cap, .. } | Event::CapRestored { weight_cap, .. }) => {
                cap = weight_cap.map_or(u64::MAX, u64::from)
            }
            Some(Event::Opened { .. }) => retry.opened.push(sealed.clone()),
            Some(Event::RetryAllowed { waiver, .. }) => {
                retry.waived.extend(waiver.body.sites.iter().map(Name::to_string));
            }
            Some(Event::Saved { .. }) => (retry.opened, retry.waived) = Default::default(),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    };
    _ = stage.operator.each_audit_line(AuditQuery { from: 0, unsigned: true }, visit).await.ok()?;
    // The log lacks the weight of a site that was never accepted, and a set with unknown weights would pass as safe.
    for site in 0..stage.world.scenario.study.enrolled {
        let weight = stage.study.charter.body.weight_of(stage.world.samples(site));
        retry.weights.entry(site_name(site).to_string()).or_insert(weight.into());
    }
    retry.weights.values_mut().for_each(|weight| *weight = cap.min(*weight));
    Some(retry)
}
