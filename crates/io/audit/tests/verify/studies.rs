//! Each line about a study names it, and each study has its own rounds and versions.

use wardround_audit::{Flaw, Report};
use wardround_protocol::{AbortReason, Charter, Event, Line, Members, Subject};

use crate::story::*;

#[test]
fn a_line_that_drops_its_study_or_names_another_or_names_one_needlessly_is_rejected() {
    let story = Story::new();
    for (seq, original) in (0..).zip(story.lines()) {
        let original: Line = serde_json::from_str(&original).unwrap();
        let wrong = match original.event.subject() {
            Subject::Alliance => vec![Some(name("sepsis"))],
            Subject::Study => vec![None, Some(name("stroke"))],
            Subject::Request => vec![Some(name("stroke"))],
        };
        for study in wrong {
            let lines = story.lines_with(|line| {
                if line.seq == seq {
                    line.study = study.clone();
                }
            });
            let (line, flaw) = story.verify(&text(&lines)).unwrap_err();
            assert!(
                line == seq + 1 && matches!(flaw, Flaw::WrongStudy | Flaw::NoStudy),
                "{original:?}: {flaw}"
            );
        }
    }
}

#[test]
fn a_later_study_begins_at_version_0_and_round_1() {
    let newest = after_sepsis([invited(1, 0, 3)]).unwrap().tally.newest;
    assert_eq!(newest, [(name("sepsis"), (2, model(2))), (name("stroke"), (0, model(0)))].into());
    assert_eq!(after_sepsis([invited(5, 3, 3)]).unwrap_err(), Flaw::WrongVersion { expected: 0, found: 3 });
}

#[test]
fn an_acceptance_cannot_be_copied_into_the_same_round_of_another_study() {
    let cohort = Story::new().event("1 cohort").clone();
    let copied = after_sepsis([invited(1, 0, 3), cohort, accepted(1, "a")]);
    assert_eq!(copied.unwrap_err(), Flaw::ForgedUpload(name("a")));
}

#[test]
fn a_second_study_may_start_in_the_middle_of_a_round_but_may_invite_only_its_own_sites() {
    let beside_sepsis = |sites: &[&str]| {
        let mut story = Story::new();
        let members = Members { sites: Some(sites.iter().map(|site| name(site)).collect()), readers: None };
        let start = started(story.root.sign(Charter { name: name("stroke"), members, ..charter() }), 3);
        let first = story.events.iter().position(|(label, _)| label == "1 seal").unwrap();
        let steps = [start, invited(1, 0, 3)].map(|event| (String::new(), Step::Record(event.into())));
        story.events.splice(first..first, steps);
        let lines = story.lines_with(|line| {
            if (first..first + 2).contains(&(line.seq as usize)) {
                line.study = Some(name("stroke"));
            }
        });
        story.verify(&text(&lines)).map(|report| report.tally.newest.len()).map_err(|(_, flaw)| flaw)
    };
    assert_eq!(beside_sepsis(&["a", "b", "c", "d", "e"]), Ok(2));
    assert_eq!(beside_sepsis(&["a", "b", "d", "e"]), Err(Flaw::NotInStudy(name("c"))));
}

/// Verifies the story, followed by a study called stroke with these events.
fn after_sepsis(events: impl IntoIterator<Item = Event>) -> Result<Report, Flaw> {
    let mut story = Story::new();
    let ending =
        [Event::Aborted { round: 4, reason: AbortReason::Operator }, Event::StudyFinished { version: 2 }];
    let first_of_stroke = (story.events.len() + ending.len()) as u64;
    let start = started(story.root.sign(Charter { name: name("stroke"), ..charter() }), 3);
    let steps = ending.into_iter().chain([start]).chain(events).map(|event| Step::Record(event.into()));
    story.events.extend(steps.chain([Step::Sign]).map(|step| (String::new(), step)));
    let lines = story.lines_with(|line| {
        if line.seq >= first_of_stroke && line.study.is_some() {
            line.study = Some(name("stroke"));
        }
    });
    story.verify(&text(&lines)).map_err(|(_, flaw)| flaw)
}
