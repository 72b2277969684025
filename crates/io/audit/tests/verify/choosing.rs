//! A log must keep to the charter's patience, and may score a version only if the charter says so.

use serde_json::json;
use wardround_audit::Flaw;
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
    let story = |losses: [f64; 2]| {
        let rule = BestRule {
            metric: "loss".into(),
            site: None,
            mode: Mode::Min,
            patience: Some(1),
            min_delta: 0.0,
        };
        let mut story = Story::new();
        // Only figures of the same sites use up the patience at once.
        *story.event("1 accept d") = accepted(1, "c");
        story.insert_before("1 seal", accepted(1, "e"));
        for label in ["1 seal", "1 save"] {
            let (Event::Sealed { sites, .. } | Event::Saved { sites, .. }) = story.event(label) else {
                unreachable!()
            };
            *sites = ["a", "b", "c", "e"].map(name).into();
        }
        for (label, loss) in ["1 save", "3 save"].into_iter().zip(losses) {
            let Event::Saved { metrics, .. } = story.event(label) else { unreachable!() };
            let provenance = json!({
                "evaluated_version": 0, "counted_sites": 3, "sites": { "loss": 3 }, "errors": {}, "blurred": true
            });
            let figures = json!({ "sites": 3, "records": 99, "loss": loss, "provenance": provenance });
            *metrics = serde_json::from_str(&figures.to_string()).unwrap();
        }
        story.add("4 accept a", accepted(4, "a"));
        story.add("4 accept b", accepted(4, "b"));
        story.end_round(4, 3, "a b c");
        story.start_under(Charter { best: Some(rule), ..charter() });
        story.events.push(("end".into(), Step::Sign));
        story
    };
    assert_eq!(story([2.0, 1.0]).flaw(), None);
    assert_eq!(story([1.0, 2.0]).flaw(), Some(Flaw::WrongPatience));
    let mut amended = story([1.0, 2.0]);
    let Event::StudyStarted { settings, .. } = amended.event("start").clone() else { unreachable!() };
    amended.insert_before("4 invite", Event::Amended { settings, by: name("operator") });
    assert_eq!(amended.flaw(), None);
    let mut early = story([2.0, 1.0]);
    early.insert_before("4 invite", Event::PatienceRanOut { version: 2 });
    assert_eq!(early.flaw(), Some(Flaw::WrongPatience));
}
