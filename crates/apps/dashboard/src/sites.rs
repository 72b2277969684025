//! One word for where each site stands now.

use std::collections::BTreeSet;

use serde::Serialize;
use wardround_identity::{Name, Time};
use wardround_protocol::{Progress, SiteStatus, Stage, Standing};

#[derive(Serialize)]
pub struct Site {
    pub name: Name,
    pub state: State,
    pub standing: Standing,
    pub not_after: Time,
    /// Why it keeps failing, if it does.
    failure: Option<String>,
    release: Option<String>,
    region: Option<Name>,
    invited: u64,
    counted: u64,
    wasted_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// The present stage lacks its answer, and it is online.
    Awaited,
    /// The same, and it is offline.
    Silent,
    Accepted,
    /// The site has done all that the round has asked so far.
    Ready,
    Withdrew,
    /// The site was invited, and the round has gone on without it.
    Missed,
    Barred,
    Idle,
    Offline,
}

pub fn describe(sites: &[SiteStatus], progress: Option<&Progress>) -> Vec<Site> {
    let set =
        |list: fn(&Progress) -> &Vec<Name>| progress.into_iter().flat_map(list).collect::<BTreeSet<_>>();
    let (invited, awaited) = (set(|round| &round.invited), set(|round| &round.awaited));
    let (accepted, withdrawn) = (set(|round| &round.accepted), set(|round| &round.withdrawn));
    let setting_up = progress.is_some_and(|round| round.stage < Stage::Upload);
    let dealt = set(|round| &round.dealt);
    let uploading = progress.is_some_and(|round| round.stage == Stage::Upload);
    let state = |site: &SiteStatus| match &site.membership.name {
        _ if site.standing.refusal().is_some() => State::Barred,
        name if awaited.contains(name) && site.online => State::Awaited,
        name if awaited.contains(name) => State::Silent,
        name if accepted.contains(name) => State::Accepted,
        name if withdrawn.contains(name) => State::Withdrew,
        name if invited.contains(name) && setting_up => State::Ready,
        // Its upload has arrived, and waits for those of its team.
        name if dealt.contains(name) && uploading => State::Ready,
        name if invited.contains(name) => State::Missed,
        _ if site.standing.owes_answer() => State::Barred,
        _ if site.online => State::Idle,
        _ => State::Offline,
    };
    let describe = |site: &SiteStatus| Site {
        name: site.membership.name.clone(),
        state: state(site),
        standing: site.standing,
        not_after: site.membership.not_after,
        failure: site.failure.filter(|it| it.is_lasting()).map(|it| it.to_string()),
        release: site.release.clone(),
        region: site.membership.region.clone(),
        invited: site.participation.invited,
        counted: site.participation.counted,
        wasted_ms: site.participation.wasted_ms,
    };
    sites.iter().map(describe).collect()
}
