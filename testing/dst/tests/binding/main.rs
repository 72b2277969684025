//! Everything that a site is told is bound into its masks, or cannot change its upload.
//!
//! The real ledger runs a short study, and each site records the site events that it hears. A site then hears its site events again
//! with one field changed, as if the coordinator had lied to it alone. It must refuse, or its upload must turn the sum
//! into noise. A change that does neither must leave the upload as it was, and its field must be in [`HARMLESS`].
//!
//! The fields are found by walking the messages, so a new field is tested without anyone adding it here.

#![allow(dead_code, reason = "the inquest tests use the rest of the modules that are shared with them")]

#[path = "../inquest/alliance.rs"]
mod alliance;
mod fields;
#[path = "../inquest/hospital.rs"]
mod hospital;
#[path = "../inquest/plot.rs"]
mod plot;
mod replay;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use rayon::prelude::*;
use wardround_protocol::{Refusal, SiteEvent, SiteEvents};
use wardround_site::machine::Input;

use crate::fields::{Change, Survey};
use crate::replay::{Outcome, Recording};

/// The fields that a site neither checks nor binds, with the reason why they cannot affect an upload.
/// An entry for a list or an option does not cover the fields inside it.
const HARMLESS: &[&str] = &[
    // These can only stop the site's work, or have it offer the same bytes again.
    ".cursor.round",
    ".cursor.stage",
    ".cursor.voidings",
    ".behind",
    ".finished",
    // This can only make the site give up its update. It then refuses any further attempt with that training.
    ".oldest_training",
    // This can only cancel a trainer that is at work, which is then called with the same task.
    ".overdue_round",
    // A notice that is left out, repeated, moved or turned into `Closed` can only keep the site from a step.
    ".events",
    ".events[]",
    // The agent takes this for a download, and checks it against the invitation's hash.
    ".model",
    ".model.CompactStep",
    ".model.CompactStep[]",
    ".model.File.bytes",
    ".model.File.bytes[]",
    ".model.File.offset",
    // The state machine never reads these. They say which old local tensors the agent keeps, and never those in use.
    ".kept_versions",
    ".kept_versions.best",
    ".kept_versions.in_backups",
    ".kept_versions.in_backups[]",
    ".kept_versions.only",
    ".kept_versions.only[]",
    // This can only make the agent withdraw, or abstain from its vote.
    ".kept_versions.last_counted_for_best",
    ".kept_versions.last_counted_for_best.study",
    ".kept_versions.last_counted_for_best.version",
    ".kept_versions.last_counted",
    ".kept_versions.last_counted.study",
    ".kept_versions.last_counted.version",
    // These only send the agent to another node, and have it offer its next share key early.
    ".leader",
    ".stepped_aside",
    // This can shorten the training, as a slow download can, but not below the least time that the charter signs.
    ".round_age_ms",
    // This only makes the agent ask which nodes there are. It trusts none of them.
    ".cluster_config_revision",
    // The state machine never reads these. They can only make the agent warn, or stop.
    ".other_studies",
    ".other_studies[][]",
    // Nor does it read this. The agent checks its digest, and uses it only for the weight in its polls.
    ".charter",
    ".charter[]",
    // These name a model to fetch early. The trainer is only ever given the file with the invitation's hash.
    ".events[].KeepUp.after_ms",
    ".events[].KeepUp.base.bytes",
    ".events[].KeepUp.base.hash",
    ".events[].KeepUp.base.number",
    // Any list will do that holds a threshold of true signatures by distinct holders.
    ".events[].Endorsed.signatures",
    ".events[].Opened.signatures",
    ".pending_questions.questions[].endorsement.signatures",
    // These say which secrets of earlier rounds to keep, and which checked questions to answer now.
    ".pending_questions",
    ".pending_questions.digest",
    ".pending_questions.rounds",
    ".pending_questions.rounds[]",
    ".pending_questions.unanswered",
    ".pending_questions.unanswered[]",
    ".pending_questions.questions",
    ".pending_questions.questions[].dispute",
    ".pending_questions.questions[].wants_answer",
    // The coordinator may choose the one row that a site answers about. No upload depends on an answer.
    ".pending_questions.questions[].row",
    // The site checks this as it works out its answer, which a replay does not do. No upload depends on an answer.
    // `a_site_that_is_told_false_opened_masks_signs_only_its_true_edges` tests that check.
    ".pending_questions.questions[].opened",
    ".pending_questions.questions[].opened[]",
];

static STUDY: LazyLock<Vec<Recording>> = LazyLock::new(Recording::of_honest_sites);

#[test]
fn every_field_of_the_site_events_is_refused_or_gives_noise_or_is_harmless() {
    let (mut survey, mut lies) = (Survey::default(), Vec::new());
    for site in STUDY.iter() {
        for (index, site_events) in site.site_events.iter().enumerate() {
            let changes = survey.changes(site_events, &occasion(&site.site_events, index));
            lies.extend(changes.into_iter().map(|change| (site, index, change)));
        }
    }
    // A signature covers every form of its body, and the changes to the signature show that the site checks it.
    // No recorded inquest has these two forms of a statement. Its other fields show that the site compares its digest.
    let forms = [".statement[].Public", ".statement[].Reported.further[]"];
    // No recorded study has an idle site, and no invitation has a former one. The digest of the invitation covers both.
    let unused = [".Invited.idle_sites.Withdraw", ".Invited.teams.former_sites[]"];
    let is_covered = |field: &&str| {
        field.contains(".body.")
            || forms.iter().any(|form| field.ends_with(form))
            || unused.iter().any(|it| field.contains(it))
    };
    let unseen: Vec<_> = survey.never_seen().into_iter().filter(|field| !is_covered(field)).collect();
    assert_eq!(unseen, [""; 0], "extend `Recording::of_honest_sites` until a site hears these");

    let outcomes: Vec<_> = lies
        .par_iter()
        .flat_map_iter(|(site, index, change)| {
            stories_with(site, *index, change).into_iter().map(|story| (&*change.field, site.replay(story)))
        })
        .collect();
    let fields_with = |wanted| -> BTreeSet<_> {
        outcomes.iter().filter(|(_, outcome)| *outcome == wanted).map(|(field, _)| *field).collect()
    };
    let mut tally = BTreeMap::new();
    outcomes.iter().for_each(|(_, outcome)| *tally.entry(outcome).or_insert(0) += 1);
    println!("{} fields: {tally:?}", BTreeSet::from_iter(outcomes.iter().map(|(field, _)| field)).len());

    assert_eq!(fields_with(Outcome::Leak), [].into(), "these change an upload, and its masks still cancel");
    let (ignored, harmless) = (fields_with(Outcome::Ignored), HARMLESS.iter().copied().collect());
    assert_eq!(&ignored - &harmless, [].into(), "check or bind these, or add them to HARMLESS with a reason");
    assert_eq!(&harmless - &ignored, [].into(), "remove these from HARMLESS");
    // A site cannot tell these from the truth, so they show that the careful lies get as far as an upload.
    let unknowable = [".events[].Invited.base.hash", ".events[].Placement.context.plan.words"];
    assert!(fields_with(Outcome::Noise).is_superset(&unknowable.into()));
}

/// Site events and refusals are all that the state machine takes from the coordinator.
#[test]
fn no_refusal_changes_an_upload() {
    let site = &STUDY[0];
    for reason in fields::unit_variants::<Refusal>() {
        for (index, site_events) in site.site_events.iter().enumerate() {
            let mut story = inputs(site.site_events.clone());
            story.insert(index + 1, Input::Refused { round: site_events.cursor.round, reason });
            assert!(matches!(site.replay(story), Outcome::Ignored | Outcome::Refused), "{reason:?}");
        }
    }
}

/// Shows that the tests can fail: this is what they would see if something unbound reached the trainer.
#[test]
fn a_trainer_that_is_steered_past_the_masks_is_seen_as_a_leak() {
    for site in STUDY.iter() {
        assert_eq!(site.replay(inputs(site.site_events.clone())), Outcome::Ignored);
        assert_eq!(site.replay_with_idle_trainer(), Outcome::Leak);
    }
}

/// Each field is changed once on each occasion. It may be read differently at another stage of a round. And a lie about an
/// inquest or about the study's end shows only beside another question or before an upload, so both cases must be tried.
fn occasion(story: &[SiteEvents], index: usize) -> String {
    let asks = |it: &SiteEvents| it.pending_questions.iter().any(|pending| !pending.questions.is_empty());
    let (earlier, later) = (&story[..index], &story[index + 1..]);
    let other_questions = [earlier, later].map(|part| part.iter().any(asks));
    format!("{:?}", (story[index].cursor.stage, other_questions, later.is_empty()))
}

/// The site's site events with one change, told twice if a careful liar could avoid contradicting itself later.
fn stories_with(site: &Recording, index: usize, change: &Change<SiteEvents>) -> Vec<Vec<Input>> {
    let mut site_events = site.site_events.clone();
    site_events[index] = change.message.clone();
    let careful = if change.field.starts_with(".events[].Invited.") {
        Some(with_other_invitation(&site_events, &site.site_events[index], &change.message))
    } else {
        change.field.starts_with(".events[].Placement.").then(|| without_holding(site_events.clone()))
    };
    careful.into_iter().chain([site_events]).map(inputs).collect()
}

/// Makes the contexts name the false invitation in place of the true one.
fn with_other_invitation(
    site_events: &[SiteEvents],
    truth: &SiteEvents,
    lie: &SiteEvents,
) -> Vec<SiteEvents> {
    let digest_in = |site_events: &SiteEvents| match &site_events.events[0] {
        SiteEvent::Invited(invitation) => invitation.digest().to_string(),
        other => panic!("an invitation comes first, not {other:?}"),
    };
    let text = serde_json::to_string(site_events).unwrap().replace(&digest_in(truth), &digest_in(lie));
    serde_json::from_str(&text).unwrap()
}

/// Leaves out what a site hears as a holder, which would show it the true context.
fn without_holding(mut site_events: Vec<SiteEvents>) -> Vec<SiteEvents> {
    let is_for_holder = |it: &SiteEvent| {
        matches!(
            it,
            SiteEvent::Holding(_) | SiteEvent::Sealed(_) | SiteEvent::Endorsed(_) | SiteEvent::Opened(_)
        )
    };
    site_events.iter_mut().for_each(|site_events| site_events.events.retain(|event| !is_for_holder(event)));
    site_events
}

fn inputs(site_events: Vec<SiteEvents>) -> Vec<Input> {
    site_events.into_iter().map(Input::SiteEvents).collect()
}
