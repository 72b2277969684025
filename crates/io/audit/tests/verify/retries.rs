//! A coordinator cannot go back, go on after a restore or hide an opened sum without what that needs, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_identity::{Signed, SigningKey, Time};
use wardround_protocol::{AbortReason, AllianceEvent, Event, Restoration, RestoreWaiver};

use crate::story::*;

/// Round 2 opens the sum of `opened` and aborts. Then come `between`, and round 3 seals a, b, c and e.
pub fn retry(opened: &str, between: impl FnOnce(&Story) -> Vec<Event>) -> Story {
    let mut story = Story::new();
    ["2 accept a", "2 accept e"].into_iter().for_each(|label| story.remove(label));
    let opening = [
        Event::Sealed { round: 2, sites: names(opened) },
        Event::Confirmed { round: 2 },
        Event::Opened { round: 2, is_zero: false },
    ];
    for event in opened.split(' ').map(|site| accepted(2, site)).chain(opening) {
        story.insert_before("2 abort", event);
    }
    *story.event("2 abort") = Event::Aborted { round: 2, reason: AbortReason::Garbage };
    between(&story).into_iter().for_each(|event| story.insert_before("3 invite", event));
    story
}

fn waiver(after_backup: Time) -> RestoreWaiver {
    RestoreWaiver { study: charter().digest(), revision: 0, version: 1, after_backup }
}

fn allowed(story: &Story, waiver: RestoreWaiver) -> Event {
    Event::RestoreWaived { waiver: story.root.sign(waiver), by: name("operator") }
}

fn restoration() -> Restoration {
    Restoration { study: charter().digest(), from_version: 0, version: 2 }
}

/// The line says that version 2 is the model of version 0, whatever was signed.
fn restored(Signed { signature, .. }: Signed<Restoration>) -> Event {
    Event::Restored { version: 2, from_version: 0, hash: model(0), signature, by: name("operator") }
}

#[test]
fn a_restore_is_rejected_unless_the_root_signed_it_for_this_study_and_these_versions() {
    let story = Story::new();
    for signed in [
        SigningKey::from_seed([1; 32]).sign(restoration()),
        story.root.sign(Restoration { study: model(0), ..restoration() }),
        story.root.sign(Restoration { from_version: 1, ..restoration() }),
        story.root.sign(Restoration { version: 1, ..restoration() }),
    ] {
        let mut story = story.clone();
        story.insert_before("3 invite", restored(signed));
        assert_eq!(story.flaw(), Some(Flaw::ForgedRestoration));
    }
}

#[test]
fn a_round_that_opened_only_its_size_reports_may_be_followed_by_an_inquest() {
    let mut story = retry("a b c", |_| vec![Event::InquestOpened { round: 2, row: 0 }]);
    assert_eq!(story.flaw(), None);
    story.events.retain(
        |(_, step)| !matches!(step, Step::Record(it) if **it == Event::Opened { round: 2, is_zero: false }),
    );
    assert_eq!(story.flaw(), None);
}

#[test]
fn a_restored_cluster_starts_no_round_without_a_waiver_for_that() {
    let (formed, earlier) = (Time(START + 500), Time(START + 499));
    // The right waiver is taken, and the next test has the gap that must follow it.
    for (after_backup, expected) in
        [(None, Flaw::WaiverMissing), (Some(earlier), Flaw::ForgedWaiver), (Some(formed), Flaw::WrongGap)]
    {
        let restored = Event::Alliance(AllianceEvent::ClusterRestored);
        let story = retry("a b c e", |story| {
            let waived = after_backup.map(|at| allowed(story, waiver(at)));
            [restored, Event::Alliance(AllianceEvent::RestoredClusterFormed)]
                .into_iter()
                .chain(waived)
                .collect()
        });
        let lines = story.lines_with(|line| {
            if line.event == Event::Alliance(AllianceEvent::RestoredClusterFormed) {
                line.at = formed;
            }
        });
        assert_eq!(story.verify(&text(&lines)).err().map(|(_, flaw)| flaw), Some(expected));
    }
}

#[test]
fn a_restored_study_must_log_its_gap_and_go_on_above_it() {
    let formed = Time(START + 500);
    let version = wardround_protocol::numbering::version_after_restore(1, formed).unwrap();
    let lost = |after, version| vec![Event::VersionsLost { after, version }];
    let wrong =
        [vec![], lost(0, version), lost(1, version + 1), [lost(1, version), lost(1, version)].concat()];
    // The story's next round trains on version 1, which is no longer the newest.
    let right = (lost(1, version), Flaw::WrongVersion { expected: version, found: 1 });
    for (gap, expected) in wrong.map(|gap| (gap, Flaw::WrongGap)).into_iter().chain([right]) {
        let waiver = waiver(formed);
        let story = retry("a b c e", |story| {
            let restored = [AllianceEvent::ClusterRestored, AllianceEvent::RestoredClusterFormed];
            restored.map(Event::Alliance).into_iter().chain([allowed(story, waiver)]).chain(gap).collect()
        });
        let lines = story.lines_with(|line| {
            if line.event == Event::Alliance(AllianceEvent::RestoredClusterFormed) {
                line.at = formed;
            }
        });
        assert_eq!(story.verify(&text(&lines)).err().map(|(_, flaw)| flaw), Some(expected));
    }
}

#[test]
fn leaving_out_the_lines_that_open_a_sum_does_not_hide_it() {
    let (confirmed, opened) = (Event::Confirmed { round: 2 }, Event::Opened { round: 2, is_zero: false });
    for (reason, left_out, phase) in [
        (AbortReason::Garbage, vec![&confirmed, &opened], "sealed"),
        (AbortReason::Recalibrate, vec![&confirmed, &opened], "sealed"),
        (AbortReason::RejectedByValidation, vec![&opened], "confirmed"),
    ] {
        let mut story = retry("a b c d e", |_| vec![]);
        *story.event("2 abort") = Event::Aborted { round: 2, reason };
        assert_eq!(story.flaw(), None);
        story.events.retain(|(_, step)| !matches!(step, Step::Record(event) if left_out.contains(&&**event)));
        assert_eq!(story.flaw(), Some(Flaw::OutOfPhase(phase)));
    }
    let mut story = Story::new();
    story.remove("1 open");
    assert_eq!(story.flaw(), Some(Flaw::OutOfPhase("confirmed")));
}

#[test]
fn a_step_that_is_repeated_under_another_norm_is_rejected() {
    for (norm, flaw) in [(1.0, None), (2.0, Some(Flaw::ClippedOtherwise(3)))] {
        let mut story = Story::new();
        story.insert_before("3 invite", restored(story.root.sign(restoration())));
        *story.event("3 invite") = invited(3, 2, 3);
        let Event::Saved { clip_norm, .. } = story.event("1 save") else { unreachable!() };
        *clip_norm = Some(1.0);
        let Event::Saved { clip_norm, version, parent, .. } = story.event("3 save") else { unreachable!() };
        (*clip_norm, *version, *parent) = (Some(norm), 3, model(0));
        story.events.truncate(story.position("3 save") + 1);
        story.events.push(("end".into(), Step::Sign));
        assert_eq!(story.flaw(), flaw);
    }
}

#[test]
fn a_round_that_only_measures_is_no_abort_and_must_show_that_its_sum_was_opened() {
    let story = |shows_opening: bool| {
        let mut story = Story::new();
        *story.event("3 save") = Event::Measured { round: 3 };
        story.events.truncate(story.position("3 save") + 1);
        if !shows_opening {
            story.remove("3 open");
        }
        story.events.push(("end".into(), Step::Sign));
        story
    };
    assert_eq!(story(true).flaw(), None);
    assert_eq!(story(false).flaw(), Some(Flaw::OutOfPhase("confirmed")));
}
