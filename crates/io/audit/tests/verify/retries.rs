//! A coordinator cannot break the retry rule, or exempt a site from it, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_identity::{Signed, SigningKey, Time};
use wardround_protocol::{
    AbortReason, AllianceEvent, Charter, Event, InquestCause, Line, Restoration, RetryWaiver,
};

use crate::story::*;

/// Round 2 opens the sum of `opened` and aborts. Then come `between`, and round 3 seals a, b, c and e.
fn retry(opened: &str, between: impl FnOnce(&Story) -> Vec<Event>) -> Story {
    let mut story = Story::new();
    ["2 accept a", "2 accept e"].into_iter().for_each(|label| story.remove(label));
    let opening = [
        Event::Sealed { round: 2, sites: names(opened) },
        Event::Confirmed { round: 2 },
        Event::Opened { round: 2 },
    ];
    for event in opened.split(' ').map(|site| accepted(2, site)).chain(opening) {
        story.insert_before("2 abort", event);
    }
    *story.event("2 abort") = Event::Aborted { round: 2, reason: AbortReason::Garbage };
    between(&story).into_iter().for_each(|event| story.insert_before("3 invite", event));
    story
}

fn flaw(story: &Story) -> Option<Flaw> {
    story.verify(&text(&story.lines())).err().map(|(_, flaw)| flaw)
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
        assert_eq!(flaw(&story), Some(Flaw::ForgedRestoration));
    }
}

#[test]
fn a_retry_that_isolates_one_or_two_sites_is_rejected() {
    for opened in ["a b c", "a b c d e", "a b c d"] {
        assert_eq!(flaw(&retry(opened, |_| vec![])), Some(Flaw::UnsafeRetry(3)), "{opened}");
    }
    for opened in ["a b c e", "a b d"] {
        assert_eq!(flaw(&retry(opened, |_| vec![])), None, "{opened}");
    }
}

#[test]
fn a_round_that_opened_only_its_histograms_binds_no_retry_but_may_be_followed_by_an_inquest() {
    let mut story =
        retry("a b c", |_| vec![Event::InquestOpened { round: 2, cause: InquestCause::SpotCheck }]);
    assert_eq!(flaw(&story), Some(Flaw::UnsafeRetry(3)));
    story.events.retain(|(_, step)| !matches!(step, Step::Record(it) if **it == Event::Opened { round: 2 }));
    assert_eq!(flaw(&story), None);
}

#[test]
fn a_restore_leads_back_to_the_sum_that_was_saved_on_that_model() {
    let mut story = Story::new();
    *story.event("1 accept d") = accepted(1, "c");
    *story.event("1 seal") = Event::Sealed { round: 1, sites: names("a b c") };
    *story.event("1 save") = saved(1, 1, "a b c");
    assert_eq!(flaw(&story), None);
    story.insert_before("3 invite", restored(story.root.sign(restoration())));
    *story.event("3 invite") = invited(3, 2, 3);
    assert_eq!(flaw(&story), Some(Flaw::UnsafeRetry(3)));
}

#[test]
fn a_waiver_excuses_only_its_sites_and_only_if_the_root_signed_it_for_this_version() {
    let with = |waiver| flaw(&retry("a b c", |story| vec![allowed(story, waiver)]));
    assert_eq!(with(waiver("e")), None);
    assert_eq!(with(waiver("d")), Some(Flaw::UnsafeRetry(3)));
    assert_eq!(with(RetryWaiver { version: 0, ..waiver("e") }), Some(Flaw::ForgedWaiver));
    assert_eq!(with(RetryWaiver { study: model(0), ..waiver("e") }), Some(Flaw::ForgedWaiver));
    let forged =
        Event::RetryAllowed { waiver: SigningKey::from_seed([1; 32]).sign(waiver("e")), by: name("x") };
    assert_eq!(flaw(&retry("a b c", |_| vec![forged])), Some(Flaw::ForgedWaiver));
}

#[test]
fn a_restored_cluster_starts_no_round_without_a_waiver_for_that() {
    let (formed, earlier) = (Time(START + 500), Time(START + 499));
    let missing = Some(Flaw::WaiverMissing);
    for (after_backup, expected) in [(None, missing.clone()), (Some(earlier), missing), (Some(formed), None)]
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
fn in_format_7_a_restored_study_must_log_its_gap_and_go_on_above_it() {
    let formed = Time(START + 500);
    let version = wardround_protocol::numbering::version_after_restore(1, formed).unwrap();
    let lost = |after, version| vec![Event::VersionsLost { after, version }];
    let wrong =
        [vec![], lost(0, version), lost(1, version + 1), [lost(1, version), lost(1, version)].concat()];
    // The story's next round trains on version 1, which is no longer the newest.
    let right = (lost(1, version), Flaw::WrongVersion { expected: version, found: 1 });
    for (gap, expected) in wrong.map(|gap| (gap, Flaw::WrongGap)).into_iter().chain([right]) {
        let waiver = RetryWaiver { after_backup: Some(formed), ..waiver("a") };
        let story = in_format_7(retry("a b c e", |story| {
            let restored = [AllianceEvent::ClusterRestored, AllianceEvent::RestoredClusterFormed];
            restored.map(Event::Alliance).into_iter().chain([allowed(story, waiver)]).chain(gap).collect()
        }));
        let lines = story.lines_with(|line| {
            if line.event == Event::Alliance(AllianceEvent::RestoredClusterFormed) {
                line.at = formed;
            }
        });
        assert_eq!(story.verify(&text(&lines)).err().map(|(_, flaw)| flaw), Some(expected));
    }
}

#[test]
fn the_deadline_exempts_a_site_only_once_it_has_passed_and_only_from_aborted_sums() {
    for (waited_ms, expected) in [(2_000, None), (1_000, Some(Flaw::BeforeDeadline))] {
        let mut story = retry("a b c d e", |_| vec![overdue("d")]);
        story.start_under(old_charter(2));
        let exemption = story.line_of("3 invite") - 2;
        assert_eq!(flaw_with_later(&story, |line| line.seq >= exemption, waited_ms), expected);
    }
    for restores in [false, true] {
        let mut story = Story::new();
        if restores {
            story.insert_before("3 invite", restored(story.root.sign(restoration())));
        }
        story.insert_before("3 invite", overdue("d"));
        assert_eq!(flaw(&story), Some(Flaw::NoDeadline));
    }
}

/// The charter's deadline is a day. Only the first log is true: in the others, all lines but one are within a second.
#[test]
fn one_misdated_line_does_not_make_the_deadline_pass() {
    let two_days = 2 * 86_400_000;
    let inquest = Event::InquestOpened { round: 2, cause: InquestCause::Garbage };
    let mut story = retry("a b c d e", |_| vec![inquest.clone(), overdue("d")]);
    story.start_under(old_charter(86_400));
    for site in ["a", "b", "c", "d", "e"] {
        let mut membership = membership(site);
        membership.not_after.0 += two_days;
        *story.event(&format!("enrol {site}")) = enrolled(story.root.sign(membership));
    }
    let exemption = story.line_of("3 invite") - 2;
    assert_eq!(flaw_with_later(&story, |line| line.seq >= exemption, two_days), None);
    let early = Some(Flaw::BeforeDeadline);
    for backdated in [inquest, Event::Opened { round: 2 }] {
        assert_eq!(flaw_with_later(&story, |line| line.event != backdated, two_days), early);
    }
    assert_eq!(flaw_with_later(&story, |line| line.seq == exemption, two_days), early);
    story
        .events
        .insert(exemption as usize, ("restart".into(), Step::Record(Event::RetryDeadlineRestarted.into())));
    assert_eq!(flaw_with_later(&story, |line| line.seq != exemption, two_days), early);
}

#[test]
fn in_format_7_no_deadline_exempts_a_site_and_those_of_format_6_end() {
    let mut story = retry("a b c d e", |_| vec![overdue("d")]);
    story.start_under(old_charter(0));
    story.remove("revoke e");
    assert_eq!(flaw(&story), None);
    assert_eq!(flaw(&in_format_7(story.clone())), Some(Flaw::NoDeadline));
    story.insert_before(
        "3 invite",
        Event::Alliance(AllianceEvent::FormatRaised { format: 7, by: name("operator") }),
    );
    assert_eq!(flaw(&story), Some(Flaw::UnsafeRetry(3)));
}

#[test]
fn in_format_7_a_saved_set_is_sealed_again_only_if_a_waiver_names_all_its_sites() {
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
        [flaw(&story), flaw(&in_format_7(story))]
    };
    assert_eq!(flaw_after_waiving("a"), [None, Some(Flaw::UnsafeRetry(3))]);
    assert_eq!(flaw_after_waiving("a b c e"), [None, None]);
    // One that names no site is for just this case.
    assert_eq!(flaw_after_waiving(""), [None, None]);
}

/// The first round opens a, b and c, and aborts. Its retry saves a, d and e, and a restore leads back to that step.
#[test]
fn in_format_7_an_aborted_sum_still_binds_after_its_retry_was_saved() {
    let mut story = Story::new();
    story.events.truncate(story.position("start") + 1);
    let mut add = |event| story.events.push(("new".into(), Step::Record(Box::new(event))));
    for (round, base, sites) in [(1, 0, "a b c"), (2, 0, "a d e"), (3, 2, "a b c d")] {
        add(invited(round, base, 3));
        add(Story::new().event(&format!("{round} cohort")).clone());
        sites.split(' ').for_each(|site| add(accepted(round, site)));
        add(Event::Sealed { round, sites: names(sites) });
        [Event::Confirmed { round }, Event::Opened { round }].into_iter().for_each(&mut add);
        if round == 2 {
            add(saved(2, 1, sites));
            add(restored(story.root.sign(restoration())));
        } else {
            add(Event::Aborted { round, reason: AbortReason::Garbage });
        }
    }
    story.events.push(("end".into(), Step::Sign));
    assert_eq!([flaw(&story), flaw(&in_format_7(story))], [None, Some(Flaw::UnsafeRetry(3))]);
}

/// Round 3 saves the sites of round 2 without d.
#[test]
fn leaving_out_the_lines_that_open_a_sum_does_not_hide_an_unsafe_retry() {
    let (confirmed, opened) = (Event::Confirmed { round: 2 }, Event::Opened { round: 2 });
    for (reason, left_out, phase) in [
        (AbortReason::Garbage, vec![&confirmed, &opened], "sealed"),
        (AbortReason::Recalibrate, vec![&confirmed, &opened], "sealed"),
        (AbortReason::RejectedByValidation, vec![&opened], "confirmed"),
    ] {
        let mut story = retry("a b c d e", |_| vec![]);
        *story.event("2 abort") = Event::Aborted { round: 2, reason };
        assert_eq!(flaw(&story), Some(Flaw::UnsafeRetry(3)));
        story.events.retain(|(_, step)| !matches!(step, Step::Record(event) if left_out.contains(&&**event)));
        assert_eq!(flaw(&story), Some(Flaw::OutOfPhase(phase)));
    }
    let mut story = Story::new();
    story.remove("1 open");
    assert_eq!(flaw(&story), Some(Flaw::OutOfPhase("confirmed")));
}

/// A story has no line that names its format, so it is of format 6.
fn in_format_7(mut story: Story) -> Story {
    story.insert_before("enrol a", Event::Alliance(AllianceEvent::Founded { format: 7 }));
    story
}

fn overdue(sites: &str) -> Event {
    Event::RetryDeadlinePassed { sites: names(sites) }
}

fn flaw_with_later(story: &Story, is_later: impl Fn(&Line) -> bool, by_ms: u64) -> Option<Flaw> {
    let lines = story.lines_with(|line| {
        if is_later(line) {
            line.at = Time(line.at.0 + by_ms);
        }
    });
    story.verify(&text(&lines)).err().map(|(_, flaw)| flaw)
}

/// The story's charter as release 0.2.0 would have written it.
fn old_charter(answer_deadline_s: u64) -> Charter {
    let mut json = serde_json::to_value(charter()).unwrap();
    json.as_object_mut().unwrap().remove("disclosure");
    json["answer_deadline_s"] = answer_deadline_s.into();
    serde_json::from_value(json).unwrap()
}
