//! Everything that a site is told is bound into its masks, or cannot change its upload.
//!
//! The real ledger runs a short study, and each site records the news that it hears. A site then hears its news again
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
use wardround_protocol::{News, Notice, Refusal};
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
    ".finished",
    ".behind",
    // A notice that is left out, repeated, moved or turned into `Closed` can only keep the site from a step.
    ".notices",
    ".notices[]",
    // This only makes the agent ask which nodes there are. It trusts none of them.
    ".lineup_revision",
    // The state machine never reads these. They can only make the agent warn, or stop.
    ".other_studies",
    ".other_studies[][]",
    // These name a model to fetch early. The trainer is only ever given the file with the invitation's hash.
    ".notices[].KeepUp.after_ms",
    ".notices[].KeepUp.base.bytes",
    ".notices[].KeepUp.base.hash",
    ".notices[].KeepUp.base.number",
    // Any list will do that holds a threshold of true signatures by distinct holders.
    ".notices[].Endorsed.signatures",
    ".notices[].Opened.signatures",
    ".docket.summonses[].endorsement.signatures",
    // These say which secrets of earlier rounds to keep, and which checked questions to answer now.
    ".docket",
    ".docket.digest",
    ".docket.rounds",
    ".docket.rounds[]",
    ".docket.summonses",
    ".docket.summonses[].disputes",
    ".docket.summonses[].wants_answer",
];

static STUDY: LazyLock<Vec<Recording>> = LazyLock::new(Recording::of_honest_sites);

#[test]
fn every_field_of_the_news_is_refused_or_gives_noise_or_is_harmless() {
    let (mut survey, mut lies) = (Survey::default(), Vec::new());
    for site in STUDY.iter() {
        for (index, news) in site.news.iter().enumerate() {
            // The same field may be read differently at another stage of a round.
            let changes = survey.changes(news, &format!("{:?}", news.cursor.stage));
            lies.extend(changes.into_iter().map(|change| (site, index, change)));
        }
    }
    // A signature covers every form of its body, and the changes to the signature show that the site checks it.
    let unseen: Vec<_> = survey.never_seen().into_iter().filter(|field| !field.contains(".body.")).collect();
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
    let unknowable = [".notices[].Invited.base.hash", ".notices[].Placement.context.calibration.guard"];
    assert!(fields_with(Outcome::Noise).is_superset(&unknowable.into()));
}

/// News and refusals are all that the state machine takes from the coordinator.
#[test]
fn no_refusal_changes_an_upload() {
    let site = &STUDY[0];
    for reason in fields::unit_variants::<Refusal>() {
        for (index, news) in site.news.iter().enumerate() {
            let mut story = inputs(site.news.clone());
            story.insert(index + 1, Input::Refused { round: news.cursor.round, reason });
            assert!(matches!(site.replay(story), Outcome::Ignored | Outcome::Refused), "{reason:?}");
        }
    }
}

/// Shows that the tests can fail: this is what they would see if something unbound reached the trainer.
#[test]
fn a_trainer_that_is_steered_past_the_masks_is_seen_as_a_leak() {
    for site in STUDY.iter() {
        assert_eq!(site.replay(inputs(site.news.clone())), Outcome::Ignored);
        assert_eq!(site.replay_with_idle_trainer(), Outcome::Leak);
    }
}

/// The site's news with one change, told twice if a careful liar could avoid contradicting itself later.
fn stories_with(site: &Recording, index: usize, change: &Change<News>) -> Vec<Vec<Input>> {
    let mut news = site.news.clone();
    news[index] = change.message.clone();
    let careful = if change.field.starts_with(".notices[].Invited.") {
        Some(with_other_invitation(&news, &site.news[index], &change.message))
    } else {
        change.field.starts_with(".notices[].Placement.").then(|| without_holding(news.clone()))
    };
    careful.into_iter().chain([news]).map(inputs).collect()
}

/// Makes the contexts name the false invitation in place of the true one.
fn with_other_invitation(news: &[News], truth: &News, lie: &News) -> Vec<News> {
    let digest_in = |news: &News| match &news.notices[0] {
        Notice::Invited(invitation) => invitation.digest().to_string(),
        other => panic!("an invitation comes first, not {other:?}"),
    };
    let text = serde_json::to_string(news).unwrap().replace(&digest_in(truth), &digest_in(lie));
    serde_json::from_str(&text).unwrap()
}

/// Leaves out what a site hears as a holder, which would show it the true context.
fn without_holding(mut news: Vec<News>) -> Vec<News> {
    let is_for_holder = |it: &Notice| {
        matches!(it, Notice::Holding(_) | Notice::Sealed(_) | Notice::Endorsed(_) | Notice::Opened(_))
    };
    news.iter_mut().for_each(|news| news.notices.retain(|notice| !is_for_holder(notice)));
    news
}

fn inputs(news: Vec<News>) -> Vec<Input> {
    news.into_iter().map(Input::News).collect()
}
