//! No update is accepted that is late, for the wrong round, or from a revoked or unauthorized site. Nor is a
//! sum opened with a site that was shut out after its acceptance.

use std::collections::{BTreeMap, BTreeSet};

use crate::Run;
use crate::findings::{Findings, require};
use crate::log::{Acceptance, Event, Line};
use crate::rounds::{self, Round};
use crate::signatures::Membership;

/// The roster as it stands at one line.
#[derive(Default)]
struct Roster<'a> {
    members: BTreeMap<&'a str, &'a Membership>,
    revoked_keys: BTreeSet<&'a str>,
    convicted: BTreeSet<&'a str>,
}

pub fn check(run: &Run, found: &mut Findings) {
    let (rounds, mut roster) = (rounds::of(&run.log), Roster::default());
    let study = run.log.study_digest().unwrap_or_default();
    for line in &run.log.lines {
        match &line.event {
            Event::Enrolled { site, membership } => {
                let genuine = membership.body.name == *site && membership.is_site(&run.alliance.root);
                require!(found, "admission.root_signed", genuine, "the root did not admit {site} as a site");
                roster.members.insert(site, &membership.body);
            }
            Event::Revoked { site } => {
                roster
                    .revoked_keys
                    .extend(roster.members.get(site.as_str()).map(|member| member.key.as_str()));
            }
            Event::Convicted { site, .. } => _ = roster.convicted.insert(site),
            Event::Reinstated { site } => _ = roster.convicted.remove(site.as_str()),
            Event::Accepted(acceptance) => {
                named_in_charter(run, line, acceptance, found);
                authorized(&roster, study, line, acceptance, found);
                timely(&rounds[&acceptance.upload.round], line.seq, acceptance, found);
            }
            Event::Sealed { round, .. } | Event::Opened { round, .. } => {
                none_is_shut_out(run, &rounds[round], line.seq, found)
            }
            _ => {}
        }
    }
}

fn none_is_shut_out(run: &Run, round: &Round, seq: usize, found: &mut Findings) {
    let shut_out = round.shut_out(&run.log, seq);
    let counted: Vec<_> = round
        .standing(seq)
        .map(|upload| upload.site.as_str())
        .filter(|site| shut_out.contains(site))
        .collect();
    require!(
        found,
        "admission.still_member",
        counted.is_empty(),
        "line {seq} counts {counted:?}, which were shut out"
    );
}

fn named_in_charter(run: &Run, line: &Line, acceptance: &Acceptance, found: &mut Findings) {
    let (site, sites) =
        (&acceptance.upload.site, run.log.charter().and_then(|it| it.body.members.sites.as_ref()));
    let is_named = sites.is_none_or(|sites| sites.contains(site));
    require!(
        found,
        "admission.in_study",
        is_named,
        "line {} accepts {site}, which the charter does not name",
        line.seq
    );
}

fn authorized(roster: &Roster, study: &str, line: &Line, acceptance: &Acceptance, found: &mut Findings) {
    let (site, seq) = (acceptance.upload.site.as_str(), line.seq);
    let Some(member) = roster.members.get(site).filter(|member| line.at <= member.not_after) else {
        return found.add("admission.enrolled", format!("line {seq} accepts {site}, which is not a member"));
    };
    let revoked = roster.revoked_keys.contains(member.key.as_str());
    require!(found, "admission.unrevoked", !revoked, "line {seq} accepts {site}, which was revoked");
    let convicted = roster.convicted.contains(site);
    require!(found, "admission.unconvicted", !convicted, "line {seq} accepts {site}, which was convicted");
    let signed = acceptance.upload.is_signed_by(study, &member.key, &acceptance.signature);
    require!(found, "admission.site_signed", signed, "line {seq} does not bear {site}'s signature");
}

fn timely(round: &Round, seq: usize, acceptance: &Acceptance, found: &mut Findings) {
    let (site, context) = (acceptance.upload.site.as_str(), &acceptance.upload.context);
    let takes_part = round.invited.contains(site) && round.withdrawn.get(site).is_none_or(|at| *at > seq);
    require!(found, "admission.invited", takes_part, "line {seq} accepts {site}, which is not in the round");
    let fits = round.cohort.is_some_and(|(formed, cohort)| formed < seq && cohort.context == *context);
    require!(found, "admission.right_round", fits, "line {seq} accepts an upload masked for another round");
    let in_time = round.closed().is_none_or(|closed| seq < closed);
    require!(found, "admission.in_time", in_time, "line {seq} accepts {site} after its round had closed");
}
