//! Logs that the coordinator itself signs. Their trees and checkpoints are sound, so only the rules can tell.

use wardround_audit::Flaw;
use wardround_identity::{Membership, Role, Time};
use wardround_model::{Optimizer, Real};
use wardround_protocol::privacy::{Privacy, Request, StudySize, Unit};
use wardround_protocol::{
    AbortReason, AllianceEvent, Charter, Event, ForbiddenChange, InvalidStudy, PrivacySpent, Settings,
};

use crate::story::*;

#[track_caller]
fn rejected(label: &str, flaw: Flaw, forge: impl FnOnce(&mut Story)) {
    let mut story = Story::new();
    forge(&mut story);
    assert_eq!(story.verify(&text(&story.lines())), Err((story.line_of(label), flaw)));
}

fn count(story: &mut Story, sites: &str) {
    *story.event("1 seal") = Event::Sealed { round: 1, sites: names(sites) };
    *story.event("1 save") = saved(1, 1, sites);
}

#[test]
fn the_coordinator_cannot_invent_a_site() {
    let flaw = Flaw::ForgedMembership(name("a"));
    rejected("enrol a", flaw.clone(), |story| {
        *story.event("enrol a") = enrolled(story.root.cluster.key.sign(membership("a")));
    });
    rejected("enrol a", flaw.clone(), |story| {
        *story.event("enrol a") =
            enrolled(story.root.sign(Membership { role: Role::Reader, ..membership("a") }));
    });
    rejected("enrol a", flaw, |story| {
        let membership = story.root.sign(Membership { name: name("b"), ..membership("a") });
        *story.event("enrol a") =
            Event::Alliance(AllianceEvent::Enrolled { site: name("a"), membership, by: name("operator") });
    });
}

#[test]
fn only_a_site_in_good_standing_is_accepted() {
    rejected("1 accept a", Flaw::NotEnrolled(name("a")), |story| story.remove("enrol a"));
    rejected("3 accept a", Flaw::NotEnrolled(name("a")), |story| {
        story.insert_before("3 accept a", revoked("a"))
    });
    rejected("1 accept a", Flaw::MembershipEnded(name("a")), |story| {
        *story.event("enrol a") =
            enrolled(story.root.sign(Membership { not_after: Time(START), ..membership("a") }));
    });
    rejected("1 accept a", Flaw::NotInvited(name("a")), |story| {
        *story.event("1 invite") =
            Event::Invited { round: 1, base_version: 0, quorum: 3, sites: names("b c d"), training: None };
    });
}

#[test]
fn a_revoked_site_returns_only_with_a_new_key() {
    rejected("new", Flaw::RevokedKey(name("e")), |story| {
        story.insert_before("4 invite", enrolled(story.root.sign(membership("e"))));
    });
    let mut story = Story::new();
    story.insert_before(
        "4 invite",
        enrolled(story.root.sign(Membership { key: key("e2").public(), ..membership("e") })),
    );
    story.insert_before("4 checkpoint", accepted_with(4, "e", context(4), &key("e2")));
    assert_eq!(story.verify(&text(&story.lines())).unwrap().tally.pending, 2);
}

#[test]
fn the_coordinator_cannot_invent_an_upload_or_replay_one() {
    rejected("1 accept a", Flaw::ForgedUpload(name("a")), |story| {
        *story.event("1 accept a") = accepted_with(1, "a", context(1), &story.root.cluster.key);
    });
    rejected("3 accept a", Flaw::ForgedUpload(name("a")), |story| {
        let mut replayed = accepted_with(2, "a", context(3), &key("a"));
        let Event::Accepted { round, .. } = &mut replayed else { unreachable!() };
        *round = 3;
        *story.event("3 accept a") = replayed;
    });
    rejected("1 accept a", Flaw::WrongContext(name("a")), |story| {
        *story.event("1 accept a") = accepted_with(1, "a", context(9), &key("a"));
    });
}

#[test]
fn nothing_is_accepted_outside_its_own_rounds_uploads() {
    rejected("new", Flaw::OutOfPhase("forming its cohort"), |story| {
        story.insert_before("1 cohort", accepted(1, "e"))
    });
    rejected("new", Flaw::OutOfPhase("sealed"), |story| story.insert_before("1 confirm", accepted(1, "e")));
    rejected("new", Flaw::OutOfPhase("confirmed"), |story| story.insert_before("1 open", accepted(1, "e")));
    rejected("new", Flaw::OutOfPhase("opened"), |story| story.insert_before("1 save", accepted(1, "e")));
    rejected("new", Flaw::RoundNotOpen(1), |story| story.insert_before("2 invite", accepted(1, "e")));
    rejected("new", Flaw::RoundNotOpen(2), |story| story.insert_before("3 seal", accepted(2, "d")));
}

#[test]
fn no_site_counts_twice() {
    rejected("new", Flaw::AcceptedTwice(name("a")), |story| story.insert_before("1 seal", accepted(1, "a")));
    rejected("1 seal", Flaw::CountedTwice(name("a")), |story| count(story, "a a b d"));
    rejected("1 save", Flaw::CountedTwice(name("a")), |story| {
        *story.event("1 save") = saved(1, 1, "a a b d")
    });
}

#[test]
fn no_site_counts_without_a_standing_acceptance() {
    rejected("1 seal", Flaw::NotAccepted(name("e")), |story| count(story, "a b d e"));
    rejected("1 seal", Flaw::NotAccepted(name("c")), |story| count(story, "a b c d"));
    rejected("1 save", Flaw::NotAccepted(name("e")), |story| *story.event("1 save") = saved(1, 1, "a b d e"));
}

#[test]
fn no_accepted_update_is_dropped_silently() {
    rejected("1 seal", Flaw::Dropped(name("e")), |story| story.insert_before("1 seal", accepted(1, "e")));
    rejected("3 save", Flaw::Dropped(name("e")), |story| *story.event("3 save") = saved(3, 2, "a b c"));
    rejected("3 invite", Flaw::RoundAbandoned(2), |story| story.remove("2 abort"));
    rejected("new", Flaw::RoundAbandoned(4), |story| {
        story.insert_before("4 checkpoint", Event::StudyFinished { version: 2 });
    });
}

#[test]
fn only_a_standing_acceptance_is_voided_and_only_before_the_seal() {
    let void = |site| Event::Voided { round: 3, sites: names(site) };
    rejected("new", Flaw::NotAccepted(name("d")), |story| story.insert_before("3 seal", void("d")));
    rejected("new", Flaw::OutOfPhase("sealed"), |story| story.insert_before("3 confirm", void("e")));
    rejected("new", Flaw::OutOfPhase("confirmed"), |story| story.insert_before("3 open", void("e")));
}

#[test]
fn no_version_has_fewer_sites_than_the_signed_quorum() {
    let without_d = |story: &mut Story| {
        story.remove("1 accept d");
        count(story, "a b");
    };
    rejected("1 seal", Flaw::BelowQuorum { sites: 2, quorum: 3 }, without_d);
    rejected("1 invite", Flaw::QuorumLowered { least: 3, found: 2 }, |story| {
        *story.event("1 invite") = invited(1, 0, 2)
    });
    rejected(
        "start",
        Flaw::InvalidStudy(InvalidStudy::QuorumBelowCharter { quorum: 2, least: 3 }),
        |story| {
            *story.event("start") = started(story.root.sign(charter()), 2);
        },
    );
    rejected("start", Flaw::ForgedCharter, |story| {
        *story.event("start") = started(story.root.cluster.key.sign(charter()), 3);
    });
}

#[test]
fn no_study_starts_outside_the_signed_range_of_its_time_box() {
    let (name, range) = ("expected_training_s".to_owned(), wardround_protocol::Range::new(200.0, 300.0));
    let mut terms = charter();
    terms.hyperparameters.amendable.insert(name.clone(), range);
    let flaw = Flaw::InvalidStudy(InvalidStudy::Forbidden(ForbiddenChange::OutOfRange { name, range }));
    rejected("start", flaw, |story| story.start_under(terms));
}

#[test]
fn no_amendment_leaves_the_signed_terms() {
    let fixed = |name: &str| InvalidStudy::Forbidden(ForbiddenChange::NotAmendable { name: name.into() });
    let Event::StudyStarted { settings, by, .. } = Story::new().event("start").clone() else { panic!() };
    let slow = Optimizer::FedAvg { learning_rate: Real(1e-6) };
    let signed = || settings.clone();
    for (settings, invalid) in [
        (Settings { optimizer: slow, ..signed() }, fixed("optimizer.learning_rate")),
        (Settings { trainer_settings: "{}".into(), ..signed() }, fixed("settings.note")),
        (Settings { expected_training_ms: 200_000, ..signed() }, fixed("expected_training_s")),
        (Settings { rounds: 11, ..signed() }, InvalidStudy::RoundsAboveCharter { rounds: 11, max: 10 }),
        (
            Settings { expected_training_ms: 1, ..signed() },
            InvalidStudy::TrainingBelowCharter { least_ms: 150_000 },
        ),
    ] {
        rejected("new", Flaw::InvalidStudy(invalid), |story| {
            story.insert_before("2 invite", Event::Amended { settings, by: by.clone() })
        });
    }
}

#[test]
fn a_charter_gives_no_more_versions_than_it_says() {
    rejected("4 invite", Flaw::TooManyVersions(2), |story| {
        story.start_under(Charter { max_rounds: 2, ..charter() });
    });
    rejected("2 invite", Flaw::NameReused(name("sepsis")), |story| {
        story.insert_before("2 invite", Event::StudyFinished { version: 1 });
        *story.event("2 invite") = started(story.root.sign(charter()), 3);
    });
}

#[test]
fn a_study_with_noise_must_say_truly_what_it_has_spent() {
    let request = Request { unit: Unit::Hospital, epsilon: 8.0, delta: 1e-6, clip: 1.0, uploads: Some(10) };
    let size = StudySize { values: 10, versions: 10, invite: 100, honest_sites: 2, max_samples: 1 };
    let terms = Privacy::new(request, size).unwrap();
    let claim = |story: &mut Story, label: &str, uploads: u64| {
        let Event::Saved { epsilon_spent, .. } = story.event(label) else { unreachable!() };
        *epsilon_spent = Some(PrivacySpent::after(terms, uploads).epsilon_spent);
    };
    // The second claim leaves out the aborted round between the two.
    rejected("3 save", Flaw::WrongEpsilon, |story| {
        story.start_under(Charter { privacy: Some(terms), least_training_ms: 1, ..charter() });
        claim(story, "1 save", 1);
        claim(story, "3 save", 2);
    });
    rejected("1 save", Flaw::WrongEpsilon, |story| claim(story, "1 save", 1));
}

#[test]
fn versions_form_one_chain_from_the_charters_model() {
    for found in [1, 3] {
        let flaw = Flaw::WrongVersion { expected: 2, found };
        rejected("3 save", flaw, |story| *story.event("3 save") = saved(3, found, "a b c e"));
    }
    for label in ["1 save", "3 save"] {
        rejected(label, Flaw::WrongParent, |story| {
            let Event::Saved { parent, .. } = story.event(label) else { unreachable!() };
            *parent = model(9);
        });
    }
    rejected("4 invite", Flaw::WrongVersion { expected: 2, found: 1 }, |story| {
        *story.event("4 invite") = invited(4, 1, 3);
    });
    rejected("new", Flaw::NameReused(name("sepsis")), |story| {
        story.insert_before("2 invite", started(story.root.sign(charter()), 3))
    });
}

#[test]
fn a_round_runs_once_through_its_phases_and_ends_once() {
    rejected("3 invite", Flaw::RoundReused(2), |story| *story.event("3 invite") = invited(2, 1, 3));
    rejected("1 save", Flaw::OutOfPhase("confirmed"), |story| story.remove("1 open"));
    rejected("1 open", Flaw::OutOfPhase("sealed"), |story| story.remove("1 confirm"));
    rejected("1 confirm", Flaw::OutOfPhase("taking uploads"), |story| story.remove("1 seal"));
    for (label, before, phase) in [("1 cohort", "1 seal", "taking uploads"), ("1 seal", "1 save", "opened")] {
        rejected("new", Flaw::OutOfPhase(phase), |story| {
            let again = story.event(label).clone();
            story.insert_before(before, again);
        });
    }
    rejected("new", Flaw::RoundNotOpen(1), |story| story.insert_before("late", saved(1, 2, "a b d")));
    rejected("new", Flaw::RoundNotOpen(1), |story| {
        story.insert_before("late", Event::Aborted { round: 1, reason: AbortReason::Operator });
    });
}

#[test]
fn rounds_run_only_during_the_study() {
    rejected("1 invite", Flaw::NoStudy, |story| story.remove("start"));
    rejected("4 invite", Flaw::NoStudy, |story| {
        story.insert_before("4 invite", Event::StudyFinished { version: 2 })
    });
}

#[test]
fn no_sum_is_sealed_or_opened_with_a_revoked_site() {
    let revoke_before = |label: &str, story: &mut Story| {
        story.remove("revoke e");
        story.insert_before(label, revoked("e"));
    };
    for label in ["3 seal", "3 open"] {
        rejected(label, Flaw::ShutOut(name("e")), |story| revoke_before(label, story));
    }
    let mut story = Story::new();
    revoke_before("3 save", &mut story);
    assert!(story.verify(&text(&story.lines())).is_ok());
}

#[test]
fn a_version_names_the_code_of_its_charter_and_no_other() {
    rejected("1 save", Flaw::OtherCode(1), |story| {
        let Event::Saved { code, .. } = story.event("1 save") else { unreachable!() };
        *code = Some(model(9));
    });
    rejected("1 save", Flaw::OtherCode(1), |story| {
        let terms =
            wardround_protocol::TrainerTerms { code: model(9), command: Vec::new(), packages: Vec::new() };
        story.start_under(wardround_protocol::Charter { trainer: Some(terms.into()), ..charter() });
    });
}
