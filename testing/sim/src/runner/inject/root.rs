//! The alliance's root, which signs the revision that a waiting study asks for. Every hospital approves it.
//!
//! It lowers `max_samples` if the weights are lopsided, and mends the teams that have lost a site for good. It ends no other wait,
//! so a study that waits needlessly is reported as stalled.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::select_all;
use tokio::time::{Instant, sleep};
use wardround_identity::{Approvals, Time};
use wardround_protocol::{AbortReason, RevisionOptions, Stage as RoundStage, Status, Steering, TeamCause};

use crate::runner::stage::Stage;
use crate::runner::stage::venue::Venue;
use crate::scenario::GarbageKind;
use crate::world::site_name;

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// How long a wait must stay the same before the root acts, if sites that are offline might end it.
const PATIENCE: Duration = Duration::from_secs(10);
/// After this many aborts in a row, the root follows the advice of `status` to lower `max_samples`.
const LOPSIDED_ABORTS: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Remedy {
    Cap(u32),
    MendTeams,
}

/// Looks after every study, until it is dropped or the coordinator turns a revision down.
pub async fn attend(first: &Stage) -> anyhow::Result<Infallible> {
    select_all(first.all().map(|stage| Box::pin(attend_to(stage)))).await.0
}

/// Whether a study that has not begun still waits for the root or for approvals. That is a part of setting it up.
pub fn is_awaited(status: &Status) -> bool {
    let lacks_approvals = status.revision.as_ref().is_some_and(|it| !it.in_force || it.awaited_sites > 0);
    status.round == 0 && (status.cap_wait.is_some() || lacks_approvals)
}

async fn attend_to(stage: &Stage) -> anyhow::Result<Infallible> {
    let (mut last, mut since) = (None, Instant::now());
    loop {
        sleep(BETWEEN_LOOKS).await;
        let Ok(status) = stage.operator.status().await else { continue };
        let may_act = status.round == 0 || !stage.world.scenario.expect.unattended;
        let remedy = remedy(stage, &status).filter(|_| may_act);
        if remedy != last {
            (last, since) = (remedy, Instant::now());
        }
        let all_are_there = status.sites_online == status.sites_enrolled;
        if let Some(remedy) = remedy.filter(|_| all_are_there || since.elapsed() >= PATIENCE) {
            revise(stage, &status, remedy).await?;
        }
    }
}

/// What `status` asks for, unless the last revision has yet to show its effect.
fn remedy(stage: &Stage, status: &Status) -> Option<Remedy> {
    let in_force = status.revision.as_ref().filter(|it| it.in_force).map_or(0, |it| it.number);
    if status.finished || in_force != stage.latest_charter().revision_number() {
        return None;
    }
    let keeps_aborting = status
        .aborts
        .as_ref()
        .is_some_and(|it| it.last_reason == AbortReason::OneSiteOutweighs && it.rounds >= LOPSIDED_ABORTS);
    let named = status.cap_wait.as_ref().and_then(|wait| wait.needed_cap);
    let mut notes = status.team_status.iter().flat_map(|teams| &teams.notes);
    let keeps_sites_out = notes.any(|it| it.cause == TeamCause::Gone && !it.mates.is_empty());
    let cap = named.or_else(|| keeps_aborting.then(|| cap_for_every_quorum(stage))?);
    cap.map(Remedy::Cap).or(keeps_sites_out.then_some(Remedy::MendTeams))
}

/// The highest cap under which no quorum is lopsided, or `None` if none is under the present one. The root gets the
/// samples from the hospitals, as for `study sign --samples`.
fn cap_for_every_quorum(stage: &Stage) -> Option<u32> {
    let (world, charter) = (&stage.world, stage.latest_charter());
    let samples = (0..world.scenario.study.enrolled).map(|site| world.samples(site));
    let boasts = world.scenario.garbage_kinds().any(|kind| kind == GarbageKind::SampleCount2Pow40);
    let mut weights =
        Vec::from_iter(samples.chain(boasts.then_some(u64::MAX)).map(|it| charter.weight_of(it)));
    weights.sort_unstable();
    let lightest = weights.iter().take(charter.least_quorum as usize - 1);
    charter.needed_cap(lightest.chain(weights.last()).copied())
}

async fn revise(stage: &Stage, status: &Status, remedy: Remedy) -> anyhow::Result<()> {
    ensure!(
        matches!(*stage.venue, Venue::Here(_)),
        "the study needs a revision, which a fleet cannot approve"
    );
    let (old, mut file) = (stage.latest_charter(), stage.file.clone());
    let (max_samples, what) = match remedy {
        Remedy::Cap(cap) => {
            let is_called_for = cap_for_every_quorum(stage).is_some();
            ensure!(
                is_called_for,
                "the study asks for max_samples = {cap}, which the weights do not call for"
            );
            (
                cap,
                format!(
                    "max_samples = {cap} in place of {}, since the weights were lopsided",
                    old.max_weight
                ),
            )
        }
        Remedy::MendTeams => (old.max_weight, "mended teams, since some had lost a site".into()),
    };
    file.max_samples = Some(max_samples);
    let options = RevisionOptions { exposes: None, renews_teams: remedy == Remedy::MendTeams };
    let revised =
        file.define_revision(&old, options, Time::now()).context("the root cannot sign a revision")?;
    let charter = revised.charter;
    stage.revisions.lock().push(charter.clone());
    let sites = (0..).map(site_name).take_while(|site| charter.members.has_site(site));
    let kits = sites.map(|site| stage.folder.kit(&site));
    for kit in kits.take_while(|kit| kit.exists()) {
        Approvals::in_kit(kit).add_terms(&charter.name, charter.digest(), charter.terms_digest(), None)?;
    }
    let version = status.version + 1;
    stage.note(format!(
        "before version {version} of {}, the root signed a revision with {what}",
        stage.name()
    ));
    stage.steer(Steering::Revise(stage.root.sign(charter).into())).await?;
    if status.cap_wait.is_some() && (RoundStage::Keys..=RoundStage::Upload).contains(&status.stage) {
        // The round waits for sites that would balance the heaviest. This is turned down if it has ended meanwhile.
        _ = stage.steer(Steering::AbortRound { round: status.round }).await;
    }
    Ok(())
}
