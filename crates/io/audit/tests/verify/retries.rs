//! A coordinator cannot break the retry rule, or exempt a site from it, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_identity::{Signed, SigningKey, Time};
use wardround_protocol::{AbortReason, AllianceEvent, Charter, Event, Restoration, RetryWaiver};

use crate::story::*;

/// Round 2 opens the sum of `opened` and aborts. Then come `between`, and round 3 seals a, b, c and e.
pub fn retry(opened: &str, between: impl FnOnce(&Story) -> Vec<Event>) -> Story {
    let mut story = Story::new();
    ["2 accept a", "2 accept e"].into_iter().for_each(|label| story.remove(label));
    let opening = [
        Event::Sealed { round: 2, sites: names(opened) },
        Event::Confirmed { round: 2 },
        Event::Opened { round: 2, idle_sites: Vec::new(), clipped_evenly: false },
    ];
    for event in opened.split(' ').map(|site| accepted(2, site)).chain(opening) {
        story.insert_before("2 abort", event);
    }
    *story.event("2 abort") = Event::Aborted { round: 2, reason: AbortReason::Garbage };
    between(&story).into_iter().for_each(|event| story.insert_before("3 invite", event));
    story
}

fn waiver(sites: &str) -> RetryWaiver {
    RetryWaiver { study: charter().digest(), version: 1, sites: names(sites), after_backup: None }
}

fn allowed(story: &Story, waiver: RetryWaiver) -> Event {
    Event::RetryAllowed { waiver: story.root.sign(waiver), by: name("operator") }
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
fn a_retry_that_isolates_one_or_two_sites_is_rejected() {
    for opened in ["a b c", "a b c d e", "a b c d"] {
        assert_eq!(retry(opened, |_| vec![]).flaw(), Some(Flaw::UnsafeRetry(3)), "{opened}");
    }
    for opened in ["a b c e", "a b d"] {
        assert_eq!(retry(opened, |_| vec![]).flaw(), None, "{opened}");
    }
}

#[test]
fn a_retry_that_differs_by_three_sites_is_rejected_if_one_of_them_is_shown() {
    let flaw = |shown| {
        let charter = Charter { shown_sites: [name(shown)].into(), least_quorum: 4, ..charter() };
        let mut story = Story::new();
        story.events.truncate(story.position("start"));
        story.add("enrol f", enrolled(story.root.sign(membership("f"))));
        story.add("start", started(story.root.sign(charter.clone()), 4));
        for (round, sites) in [(1, "a b c d"), (2, "a b c e f")] {
            story.begin_round(round, 0, sites);
            *story.event(&format!("{round} invite")) =
                Event::Invited { round, base_version: 0, quorum: 4, sites: names("a b c d e f") };
            story.end_round(round, 1, sites);
        }
        *story.event("1 save") = Event::Aborted { round: 1, reason: AbortReason::Garbage };
        story.events.push(("end".into(), Step::Sign));
        story.sign_uploads_for(charter.digest());
        story.flaw()
    };
    assert_eq!((flaw("a"), flaw("d")), (None, Some(Flaw::UnsafeRetry(2))));
}

#[test]
fn a_round_that_opened_only_its_size_reports_binds_no_retry_but_may_be_followed_by_an_inquest() {
    let mut story = retry("a b c", |_| vec![Event::InquestOpened { round: 2, row: 0 }]);
    assert_eq!(story.flaw(), Some(Flaw::UnsafeRetry(3)));
    story.events.retain(|(_, step)| !matches!(step, Step::Record(it) if **it == Event::Opened { round: 2, idle_sites: Vec::new(), clipped_evenly: false }));
    assert_eq!(story.flaw(), None);
}

#[test]
fn a_restore_leads_back_to_the_sum_that_was_saved_on_that_model() {
    let mut story = Story::new();
    *story.event("1 accept d") = accepted(1, "c");
    *story.event("1 seal") = Event::Sealed { round: 1, sites: names("a b c") };
    *story.event("1 save") = saved(1, 1, "a b c");
    assert_eq!(story.flaw(), None);
    story.insert_before("3 invite", restored(story.root.sign(restoration())));
    *story.event("3 invite") = invited(3, 2, 3);
    assert_eq!(story.flaw(), Some(Flaw::UnsafeRetry(3)));
}

#[test]
fn a_waiver_excuses_only_its_sites_and_only_if_the_root_signed_it_for_this_version() {
    let with = |waiver| retry("a b c", |story| vec![allowed(story, waiver)]).flaw();
    assert_eq!(with(waiver("e")), None);
    assert_eq!(with(waiver("d")), Some(Flaw::UnsafeRetry(3)));
    assert_eq!(with(RetryWaiver { version: 0, ..waiver("e") }), Some(Flaw::ForgedWaiver));
    assert_eq!(with(RetryWaiver { study: model(0), ..waiver("e") }), Some(Flaw::ForgedWaiver));
    let forged =
        Event::RetryAllowed { waiver: SigningKey::from_seed([1; 32]).sign(waiver("e")), by: name("x") };
    assert_eq!(retry("a b c", |_| vec![forged]).flaw(), Some(Flaw::ForgedWaiver));
}

#[test]
fn a_restored_cluster_starts_no_round_without_a_waiver_for_that() {
    let (formed, earlier) = (Time(START + 500), Time(START + 499));
    let missing = Some(Flaw::WaiverMissing);
    // The right waiver is taken, and the next test has the gap that must follow it.
    for (after_backup, expected) in
        [(None, missing.clone()), (Some(earlier), missing), (Some(formed), Some(Flaw::WrongGap))]
    {
        let restored = Event::Alliance(AllianceEvent::ClusterRestored);
        let waiver = RetryWaiver { after_backup, ..waiver("a") };
        let story = retry("a b c e", |story| {
            vec![restored, Event::Alliance(AllianceEvent::RestoredClusterFormed), allowed(story, waiver)]
        });
        let lines = story.lines_with(|line| {
            if line.event == Event::Alliance(AllianceEvent::RestoredClusterFormed) {
                line.at = formed;
            }
        });
        assert_eq!(story.verify(&text(&lines)).err().map(|(_, flaw)| flaw), expected);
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
        let waiver = RetryWaiver { after_backup: Some(formed), ..waiver("a") };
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
fn a_saved_set_is_sealed_again_only_if_a_waiver_names_all_its_sites() {
    let flaw_after_waiving = |sites: &str| {
        let mut story = Story::new();
        story.remove("revoke e");
        story.insert_before("1 accept d", accepted(1, "c"));
        *story.event("1 accept d") = accepted(1, "e");
        *story.event("1 seal") = Event::Sealed { round: 1, sites: names("a b c e") };
        *story.event("1 save") = saved(1, 1, "a b c e");
        story.insert_before("3 invite", restored(story.root.sign(restoration())));
        story.insert_before("3 invite", allowed(&story, RetryWaiver { version: 2, ..waiver(sites) }));
        *story.event("3 invite") = invited(3, 2, 3);
        story.events.truncate(story.position("3 seal") + 1);
        story.events.push(("end".into(), Step::Sign));
        story.flaw()
    };
    assert_eq!(flaw_after_waiving("a"), Some(Flaw::UnsafeRetry(3)));
    assert_eq!(flaw_after_waiving("a b c e"), None);
    // One that names no site is for just this case.
    assert_eq!(flaw_after_waiving(""), None);
}

/// The first round opens a, b and c, and aborts. Its retry saves a, d and e, and a restore leads back to that step.
#[test]
fn an_aborted_sum_still_binds_after_its_retry_was_saved() {
    let mut story = Story::new();
    story.events.truncate(story.position("start") + 1);
    let mut add = |event| story.events.push(("new".into(), Step::Record(Box::new(event))));
    for (round, base, sites) in [(1, 0, "a b c"), (2, 0, "a d e"), (3, 2, "a b c d")] {
        add(invited(round, base, 3));
        add(Story::new().event(&format!("{round} cohort")).clone());
        sites.split(' ').for_each(|site| add(accepted(round, site)));
        add(Event::Sealed { round, sites: names(sites) });
        [Event::Confirmed { round }, Event::Opened { round, idle_sites: Vec::new(), clipped_evenly: false }]
            .into_iter()
            .for_each(&mut add);
        if round == 2 {
            add(saved(2, 1, sites));
            add(restored(story.root.sign(restoration())));
        } else {
            add(Event::Aborted { round, reason: AbortReason::Garbage });
        }
    }
    story.events.push(("end".into(), Step::Sign));
    assert_eq!(story.flaw(), Some(Flaw::UnsafeRetry(3)));
}

/// Round 3 saves the sites of round 2 without d.
#[test]
fn leaving_out_the_lines_that_open_a_sum_does_not_hide_an_unsafe_retry() {
    let (confirmed, opened) = (
        Event::Confirmed { round: 2 },
        Event::Opened { round: 2, idle_sites: Vec::new(), clipped_evenly: false },
    );
    for (reason, left_out, phase) in [
        (AbortReason::Garbage, vec![&confirmed, &opened], "sealed"),
        (AbortReason::Recalibrate, vec![&confirmed, &opened], "sealed"),
        (AbortReason::RejectedByValidation, vec![&opened], "confirmed"),
    ] {
        let mut story = retry("a b c d e", |_| vec![]);
        *story.event("2 abort") = Event::Aborted { round: 2, reason };
        assert_eq!(story.flaw(), Some(Flaw::UnsafeRetry(3)));
        story.events.retain(|(_, step)| !matches!(step, Step::Record(event) if left_out.contains(&&**event)));
        assert_eq!(story.flaw(), Some(Flaw::OutOfPhase(phase)));
    }
    let mut story = Story::new();
    story.remove("1 open");
    assert_eq!(story.flaw(), Some(Flaw::OutOfPhase("confirmed")));
}

#[test]
fn a_study_with_named_sums_is_rejected_if_a_site_changes_that_the_root_has_not_named() {
    for (waived, flaw) in [("d e", Some(Flaw::ChangedSites(3))), ("c d e", None)] {
        let charter = wardround_protocol::Charter {
            sums: serde_json::from_str(r#"{"count":{"limit":1}}"#).unwrap(),
            ..charter()
        };
        let (mut story, study) = (Story::new(), charter.digest());
        story.start_under(charter);
        story.insert_before("3 invite", allowed(&story, RetryWaiver { study, ..waiver(waived) }));
        assert_eq!(story.flaw(), flaw);
    }
}
