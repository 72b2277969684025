//! A log must keep to the charter's patience, and may score a version only if the charter says so.

use wardround_audit::Flaw;
use wardround_model::Vote;
use wardround_protocol::{BestRule, Charter, Event, Mode};

use crate::story::*;

#[test]
fn a_round_on_the_last_version_may_score_it_and_may_not_save_another() {
    let flaw = |scores_last, max_rounds, scored: Option<u64>| {
        let mut story = Story::new();
        story.start_under(Charter { scores_last, max_rounds, ..charter() });
        let Event::Saved { round, sites, .. } = story.event("3 save").clone() else { unreachable!() };
        if let Some(version) = scored {
            *story.event("3 save") = Event::Scored { round, version, sites, metrics: None };
        }
        story.events.truncate(story.position("revoke e"));
        story.events.push(("end".into(), Step::Sign));
        story.flaw()
    };
    assert_eq!(flaw(true, 1, Some(1)), None);
    assert_eq!(flaw(true, 1, None), Some(Flaw::TooManyVersions(1)));
    assert_eq!(flaw(true, 1, Some(0)), Some(Flaw::WrongScoring));
    assert_eq!(flaw(false, 2, Some(1)), Some(Flaw::WrongScoring));
}

#[test]
fn patience_runs_out_neither_early_nor_late() {
    let story = |results: [Vote; 2]| {
        let rule = BestRule {
            metric: "loss".into(),
            site: None,
            mode: Mode::Min,
            patience: Some(1),
            min_delta: 0.0,
        };
        let mut story = Story::new();
        for (label, version) in [("1 save", 0u64), ("3 save", 1)] {
            let vote =
                Event::Voted { version, against: version.checked_sub(1), result: results[version as usize] };
            story.events.insert(story.position(label) + 1, ("vote".into(), Step::Record(vote.into())));
        }
        story.add("4 accept a", accepted(4, "a"));
        story.add("4 accept b", accepted(4, "b"));
        story.end_round(4, 3, "a b c");
        story.start_under(Charter { best: Some(rule), ..charter() });
        story.events.push(("end".into(), Step::Sign));
        story
    };
    assert_eq!(story([Vote::Won; 2]).flaw(), None);
    assert_eq!(story([Vote::Won, Vote::Lost]).flaw(), Some(Flaw::WrongPatience));
    let mut amended = story([Vote::Won, Vote::Lost]);
    let Event::StudyStarted { settings, .. } = amended.event("start").clone() else { unreachable!() };
    amended.insert_before("4 invite", Event::Amended { settings, by: name("operator") });
    assert_eq!(amended.flaw(), None);
    let mut early = story([Vote::Won; 2]);
    early.insert_before("4 invite", Event::PatienceRanOut { version: 2 });
    assert_eq!(early.flaw(), Some(Flaw::WrongPatience));
    let mut twice = story([Vote::Won; 2]);
    twice.insert_before("4 invite", Event::Voted { version: 1, against: Some(0), result: Vote::Won });
    assert_eq!(twice.flaw(), Some(Flaw::WrongVote));
}
