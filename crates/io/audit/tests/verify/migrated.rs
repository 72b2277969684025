//! A `migrated` line makes the verifier forget nothing that binds the coordinator.

use serde_json::json;
use wardround_audit::{Evidence, Flaw, SiteView, verify};
use wardround_protocol::privacy::{Privacy, Request, StudySize, Unit};
use wardround_protocol::{AbortReason, AllianceEvent, Event, Members, PrivacySpent};

use crate::old_log::{DEADLINE_MS, OldLog, same};
use crate::old_rules::exempted_after;
use crate::story::*;
use crate::teams::team;

/// The old log is migrated, `between` follow, and round 9 saves this version from these sites.
fn going_on(old: &OldLog, between: &[Event], version: u64, sites: &str) -> Story {
    let is_raised = old.lines.iter().any(|line| line.contains("format_raised"));
    let mut story = old.migrate(if is_raised { 7 } else { 6 });
    between.iter().for_each(|event| story.add("between", event.clone()));
    if old.terms().has_teams() {
        story.add("teams", Event::TeamsFormed { teams: vec![team(sites)], from_study: None });
    }
    story.begin_round(9, version - 1, sites);
    let Event::Invited { sites: invited, .. } = story.event("9 invite") else { unreachable!() };
    *invited = sites.split(' ').map(name).collect();
    story.end_round(9, version, sites);
    story.events.push(("end".into(), Step::Sign));
    story.sign_uploads_for(old.terms().digest());
    story
}

/// The same old log as it is in format 6, and after its format was raised.
fn in_both_formats(old: &OldLog) -> [OldLog; 2] {
    [old.clone(), old.clone().add("format_raised", json!({"format": 7})).clone()]
}

#[test]
fn the_versions_and_the_tally_go_on() {
    for old in in_both_formats(OldLog::new().save(1, 1, "a b c").accept(2, 1, "a e")) {
        let abort = [Event::Aborted { round: 2, reason: AbortReason::Operator }];
        let story = going_on(&old, &abort, 2, "a b c d");
        let tally = story.verify(&text(&story.lines())).unwrap().tally;
        assert_eq!(
            (tally.saved, tally.aborted, tally.accepted, tally.counted, tally.in_aborted_rounds),
            (2, 1, 9, 7, 2)
        );
        assert_eq!(tally.newest[&name("sepsis")], (2, model(2)));
        assert_eq!(
            going_on(&old, &abort, 1, "a b c").flaw(),
            Some(Flaw::WrongVersion { expected: 1, found: 0 })
        );
    }
}

#[test]
fn a_round_that_was_open_can_only_be_aborted_and_its_number_is_spent() {
    for old in in_both_formats(OldLog::new().open(9, 0, "a b c")) {
        let flaw = |between: &[Event]| going_on(&old, between, 1, "a b c").flaw();
        assert_eq!(flaw(&[]), Some(Flaw::RoundAbandoned(9)));
        assert_eq!(flaw(&[saved(9, 1, "a b c")]), Some(Flaw::OutOfPhase("from before the upgrade")));
        assert_eq!(
            flaw(&[Event::Aborted { round: 9, reason: AbortReason::Operator }]),
            Some(Flaw::RoundReused(9))
        );
    }
}

#[test]
fn revocations_of_sites_keys_and_operators_last() {
    let mut old = OldLog::new();
    old.add("revoked", json!({"site": "e", "key": key("e").public()}));
    assert_eq!(going_on(&old, &[], 1, "a b e").flaw(), Some(Flaw::NotEnrolled(name("e"))));
    let again = [enrolled(old.root.sign(membership("e")))];
    assert_eq!(going_on(&old, &again, 1, "a b c").flaw(), Some(Flaw::RevokedKey(name("e"))));

    assert_eq!(going_on(&old, &[revoked("d")], 1, "a b c").flaw(), None);
    old.add("staff_revoked", json!({"role": wardround_identity::Role::Operator, "name": "operator"}));
    assert_eq!(
        going_on(&old, &[revoked("d")], 1, "a b c").flaw(),
        Some(Flaw::UnsignedAct("operator".into()))
    );
}

#[test]
fn a_restore_still_waits_for_its_waiver() {
    for old in in_both_formats(OldLog::new().add("cluster_restored", json!({}))) {
        assert_eq!(going_on(&old, &[], 1, "a b c").flaw(), Some(Flaw::WaiverMissing));
    }
}

#[test]
fn the_privacy_that_old_uploads_spent_stays_spent() {
    let request = Request { unit: Unit::Hospital, epsilon: 8.0, delta: 1e-6, clip: 1.0, uploads: Some(10) };
    let size = StudySize { values: 10, versions: 10, invite: 100, honest_sites: 2, max_samples: 1 };
    let privacy = Privacy::new(request, size).unwrap();
    let mut old = OldLog::with_terms(|charter| {
        (charter.privacy, charter.least_training_ms) = (Some(same(&privacy)), 1)
    });
    old.accept(1, 0, "a b").abort(1).accept(2, 0, "a");
    let mut story = going_on(&old, &[Event::Aborted { round: 2, reason: AbortReason::Operator }], 1, "a b c");
    for (uploads, flaw) in [(2, Some(Flaw::WrongEpsilon)), (3, None)] {
        let Event::Saved { epsilon_spent, .. } = story.event("9 save") else { unreachable!() };
        *epsilon_spent = Some(PrivacySpent::after(privacy, uploads).epsilon_spent);
        assert_eq!(story.flaw(), flaw);
    }
}

#[test]
fn the_migration_excuses_only_the_suspects_of_sabotage() {
    let flaw = |cause: &str, site: &str| {
        let mut old = OldLog::new();
        old.open(1, 0, "a b c").abort(1).add("inquest_opened", json!({"round": 1, "cause": cause}));
        old.add("answered", json!({"round": 1, "site": "a"}))
            .add("answered", json!({"round": 1, "site": "b"}));
        let mut story = going_on(&old, &[], 1, "a b c");
        story.insert_before("upgraded", Event::Excused { round: 1, site: name(site) });
        story.flaw()
    };
    let not_open = Some(Flaw::ByRulesOf0_5(wardround_legacy_0_5::audit::flaw::Flaw::InquestNotOpen(1)));
    assert_eq!(flaw("garbage", "c"), None);
    assert_eq!(flaw("garbage", "a"), not_open);
    assert_eq!(flaw("size_change", "c"), not_open);
}

#[test]
fn a_log_is_migrated_once_from_its_true_format_and_never_goes_back() {
    let (old, misplaced) = (OldLog::new(), Some(Flaw::MisplacedFormat));
    assert_eq!(old.migrate(7).flaw(), misplaced);
    let migrated = |from_format| AllianceEvent::Migrated { from_format, format: 8 };
    for again in [
        migrated(6),
        migrated(8),
        AllianceEvent::Founded { format: 7 },
        AllianceEvent::Founded { format: 8 },
        AllianceEvent::Upgraded { format: 9 },
        AllianceEvent::Upgraded { format: 10 },
    ] {
        assert_eq!(going_on(&old, &[again.clone().into()], 1, "a b c").flaw(), misplaced);
        let mut new = Story::new();
        new.insert_before("2 invite", again.into());
        assert_eq!(new.flaw(), misplaced);
    }
    let story = going_on(&old, &[Event::Confirmed { round: 77 }], 1, "a b c");
    let lines =
        story.respelled(|line| line.replace(r#""confirmed","round":77"#, r#""retry_deadline_restarted""#));
    assert!(matches!(story.verify(&text(&lines)), Err((_, Flaw::Unreadable(_)))));
}

#[test]
fn a_log_in_a_later_format_asks_for_a_later_release() {
    let mut story = Story::new();
    *story.event("founded") = AllianceEvent::Founded { format: 999 }.into();
    assert!(story.flaw().unwrap().to_string().contains("install a newer release"));
}

#[test]
fn a_member_and_an_outsider_both_verify_their_exports_across_the_migration() {
    for old in in_both_formats(exempted_after(DEADLINE_MS).save(2, 1, "a b c e")) {
        let story = going_on(&old, &[], 2, "a b c");
        for (studies, saved) in [(vec![(name("sepsis"), Members::default())], 2), (vec![], 0)] {
            let view = SiteView { site: Some(name("b")), studies: studies.into_iter().collect() };
            let (export, mut evidence) = (view.of(&text(&story.lines())).unwrap(), Evidence::default());
            evidence.allow_withheld_lines();
            assert_eq!(verify(&export[..], &story.root.public(), &evidence).unwrap().tally.saved, saved);
            assert_eq!(String::from_utf8(export).unwrap().contains("sepsis"), saved > 0);
        }
    }
}
