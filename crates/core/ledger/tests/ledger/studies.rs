//! Studies run side by side. Each has its own rounds and versions, and nothing of one counts in the other.

use wardround_identity::codec::encode;
use wardround_identity::{Digest, Name, Signed, codec};
use wardround_ledger::{Backup, Batch, Command, Decision, Outcome, Rejection, Study, Verdict};
use wardround_protocol::{
    Charter, Cursor, Event, FirstModel, Members, Operation, Poll, Refusal, Series, Settings, SiteMessage,
    Stage, Steering, runs_of,
};

use crate::rig::*;

const STAGES: [Stage; 6] =
    [Stage::Keys, Stage::Deal, Stage::Upload, Stage::Confirm, Stage::Reports, Stage::Unmask];

#[test]
fn a_finished_study_keeps_nothing_for_each_tensor_once_another_has_started() {
    let mut rig = Rig::new();
    save_a_version(&mut rig);
    rig.steer(Steering::Stop);
    let forecast = |rig: &Rig| rig.ledger.studies().iter().next().unwrap().forecast().clone();
    let learned = forecast(&rig);
    assert!(learned.planner.levels.is_some());
    assert_eq!(rig.start_another("next"), Outcome::Done);
    assert_eq!(forecast(&rig), wardround_plan::Forecast::with_clipping(learned.plan.clipping));
}

#[test]
fn a_snapshots_lasting_ranges_are_the_roster_and_the_finished_studies_and_later_rounds_leave_them_alone() {
    let lasting = |rig: &Rig| {
        let snapshot = rig.ledger.to_snapshot();
        Vec::from_iter(rig.ledger.lasting_ranges().into_iter().map(|range| snapshot[range].to_vec()))
    };
    let mut rig = stroke_after_sepsis();
    let before = lasting(&rig);
    let [roster, finished] = [encode(rig.ledger.roster()), encode(study(&rig, "sepsis"))];
    assert_eq!(before, [roster, finished]);
    save_a_version(&mut rig);
    assert_eq!(lasting(&rig), before);
}

#[test]
fn each_study_numbers_its_versions_from_0_and_its_rounds_from_1() {
    let mut rig = stroke_after_sepsis();
    assert_eq!(
        (rig.version(), rig.round(), study(&rig, "stroke").participation(&name(0)).invited),
        (0, 0, 0)
    );
    rig.update = 0.5;
    save_a_version(&mut rig);
    assert!(matches!(rig.last_event(), Event::Saved { round: 1, version: 1, .. }));
    let [sepsis, stroke] = ["sepsis", "stroke"].map(|name| study(&rig, name));
    assert_ne!(sepsis.version(1), stroke.version(1));
    assert_eq!([sepsis, stroke].map(|study| study.participation(&name(0)).counted), [1, 1]);
}

#[test]
fn the_replicas_and_a_backup_keep_a_finished_studys_models() {
    let rig = stroke_after_sepsis();
    let saved = study(&rig, "sepsis").version(1).unwrap().hash;
    let (restored, lines) = Backup::of(&rig.ledger).restore(&rig.authority);
    assert!([&rig.ledger, &restored].iter().all(|ledger| ledger.studies().files().any(|hash| hash == saved)));
    assert_eq!(Vec::from_iter(restored.studies().iter().map(|study| study.newest().number)), [1, 0]);
    assert!(lines[0].contains("cluster_restored") && !lines[0].contains("sepsis"), "{lines:?}");
}

#[test]
fn a_name_is_used_once_and_a_finished_study_can_go_on_beside_another() {
    let mut rig = stroke_after_sepsis();
    let settings = Settings { rounds: 5, ..study(&rig, "sepsis").settings().clone() };
    let amend = Operation::Steer { study: called("sepsis"), act: Steering::Amend(settings) };
    let mut again = rig.start_study(&[0, 1]);
    if let Command::StartStudy { settings, .. } = &mut again {
        settings.rounds += 1;
    }
    assert_eq!(rig.apply(again), Outcome::Rejected(Rejection::NameTaken(called("sepsis"))));

    // The earlier study goes on from its own round and version.
    assert_eq!(rig.operate(amend), Outcome::Done);
    rig.steer(Steering::Stop);
    save_a_version(&mut rig);
    assert!(matches!(rig.last_event(), Event::Saved { round: 2, version: 2, .. }));
}

#[test]
fn a_study_that_is_stuck_at_any_stage_neither_holds_up_another_nor_is_changed_by_it() {
    for stage in STAGES {
        let mut rig = Rig::new();
        rig.play_until(stage);
        let stuck = codec::encode(study(&rig, "sepsis"));
        assert_eq!(rig.start_another("stroke"), Outcome::Done);
        save_a_version(&mut rig);
        assert_eq!(study(&rig, "stroke").newest().number, 1);
        assert!(codec::encode(study(&rig, "sepsis")) == stuck, "at {stage:?}");
    }
}

#[test]
fn a_leader_cannot_invite_a_site_that_the_charter_does_not_name() {
    let mut rig = Rig::new();
    let named = Vec::from_iter((1..=QUORUM).map(name));
    let members = Members { sites: Some(named.iter().cloned().collect()), readers: None };
    let charter = Charter {
        name: called("stroke"),
        first_model: Digest::of(b"stroke"),
        members,
        ..study(&rig, "sepsis").charter.body.clone()
    };
    assert_eq!(start(&mut rig, root().sign(charter), |_| {}), Outcome::Done);
    rig.decide(Decision::Invite((0..=QUORUM + 1).map(name).collect()));
    assert!(matches!(rig.last_event(), Event::Invited { sites, .. } if *sites == named));
}

#[test]
fn a_study_starts_only_within_the_signed_range_of_its_time_box() {
    let mut rig = Rig::new();
    let FirstModel { hash, fixed_part } = first_model(b"another");
    let sepsis = study(&rig, "sepsis").charter.body.clone();
    let charter = root().sign(Charter { name: called("stroke"), first_model: hash, fixed_part, ..sepsis });
    let outcome = start(&mut rig, charter, |settings| settings.expected_training_ms = 601_000);
    assert!(matches!(outcome, Outcome::Rejected(Rejection::InvalidStudy(_))));
}

#[test]
fn one_signature_starts_each_run_of_a_series_once_and_nothing_beyond_them() {
    let mut rig = Rig::new();
    let first_models = [b"1", b"2", b"3"].map(|model| first_model(model)).into();
    let series = Series { name: called("sweep"), run: 1, first_models, expected_training_ms: 1_000 };
    let terms = Charter { series: Some(series), ..study(&rig, "sepsis").charter.body.clone() };
    let runs = runs_of(&root().sign(terms.of_run(1).unwrap()));
    assert_eq!(
        Vec::from_iter(runs.iter().map(|run| run.body.name.as_str())),
        ["sweep-1", "sweep-2", "sweep-3"]
    );

    let forgeries: [fn(&mut Charter); 8] = [
        |run| run.name = called("sweep-4"),
        |run| (run.name, run.series.as_mut().unwrap().run) = (called("sweep-4"), 4),
        |run| (run.name, run.series.as_mut().unwrap().run) = (called("sweep-0"), 0),
        |run| run.series.as_mut().unwrap().first_models.push(first_model(b"4")),
        |run| run.fixed_part = Digest::of(b"crafted"),
        |run| run.first_model = Digest::of(b"1"),
        |run| run.max_rounds += 1,
        |run| run.series = None,
    ];
    for forge in forgeries {
        let mut forged = runs[1].clone();
        forge(&mut forged.body);
        assert_eq!(start(&mut rig, forged, |_| {}), Outcome::Rejected(Rejection::ForeignCharter));
    }
    let beyond_its_range =
        start(&mut rig, runs[1].clone(), |settings| settings.expected_training_ms = 601_000);
    assert!(matches!(beyond_its_range, Outcome::Rejected(Rejection::InvalidStudy(_))));

    for (run, seconds) in runs.iter().zip([1, 2, 600]) {
        let outcome = start(&mut rig, run.clone(), |settings| settings.expected_training_ms = 1000 * seconds);
        assert_eq!(outcome, Outcome::Done);
    }
    let again = start(&mut rig, runs[1].clone(), |settings| settings.expected_training_ms = 3_000);
    assert_eq!(again, Outcome::Rejected(Rejection::NameTaken(called("sweep-2"))));
}

/// The two studies have the same sites, keys, secrets, model and round number, so only the study tells them apart.
#[test]
fn no_entry_of_one_study_takes_effect_in_another_at_any_stage() {
    let mut rig = stroke_after_sepsis();
    let first = rig.entries.iter().position(|entry| matches!(entry.command, Command::Decide { .. })).unwrap();
    let sepsis: Vec<_> =
        rig.entries[first..rig.entries.len() - 1].iter().map(|entry| entry.command.clone()).collect();
    for stage in [Stage::Ended].into_iter().chain(STAGES) {
        rig.play_until(stage);
        let before = codec::encode(study(&rig, "stroke"));
        for mut command in sepsis.clone() {
            // A new id gets it past the ledger's memory of repeated commands.
            if let Command::Operate { id, .. } | Command::Site { id, .. } = &mut command {
                *id = rig.entries.len() as u64;
            }
            rig.apply(command.clone());
            assert!(codec::encode(study(&rig, "stroke")) == before, "at {stage:?}: {command:?}");
        }
    }
}

#[test]
fn a_sites_message_is_refused_if_it_is_relabelled_for_another_study() {
    let mut rig = stroke_after_sepsis();
    let sent = rig.entries.iter().filter_map(|entry| match &entry.command {
        Command::Site { sender, message, .. } if *sender == name(0) => Some(message.clone()),
        _ => None,
    });
    let (sent, stroke) = (Vec::from_iter(sent), rig.study());
    assert!(sent.len() >= 4, "site 0 sent its keys, its deal, its confirmation and its shares");
    for mut message in sent {
        let (stage, label) = match &mut message {
            SiteMessage::Keys(keys) => (Stage::Keys, &mut keys.body.study),
            SiteMessage::Deal(deal) => (Stage::Deal, &mut deal.dealing.body.study),
            SiteMessage::Confirm(confirm) => (Stage::Confirm, &mut confirm.confirmation.body.study),
            SiteMessage::Release(release)
                if release.body.secret.pass(None) == wardround_secagg::Pass::Reports =>
            {
                (Stage::Reports, &mut release.body.study)
            }
            SiteMessage::Release(release) => (Stage::Unmask, &mut release.body.study),
            other => panic!("an honest round has no {other:?}"),
        };
        *label = stroke;
        rig.play_until(stage);
        let outcome = rig.send(0, message);
        let is_refused =
            matches!(outcome, Outcome::Refused { reason: Refusal::BadSignature | Refusal::WrongContext, .. });
        assert!(is_refused, "at {stage:?}: {outcome:?}");
        assert_eq!(rig.named.last(), Some(&Some(called("stroke"))));
    }
}

#[test]
fn an_upload_that_one_study_accepted_gets_neither_a_ring_index_nor_a_receipt_in_another() {
    let mut rig = stroke_after_sepsis();
    let accepted = rig.entries.iter().find_map(|entry| match &entry.command {
        Command::Batch(batch) => Some(batch.uploads[0].upload().clone()),
        _ => None,
    });
    let (accepted, stroke) = (accepted.unwrap(), rig.study());
    rig.play_until(Stage::Upload);
    let mut relabelled = accepted.clone();
    relabelled.body.study = stroke;
    let signed_again = key(0).sign(relabelled.body.clone());
    assert_eq!(rig.ledger.admit(&relabelled, rig.now), Err(Refusal::BadSignature));
    let cases = [(accepted, Refusal::WrongContext), (signed_again, Refusal::WrongContext)];
    for (upload, reason) in cases {
        let batch = Batch { study: stroke, ..rig.batch_of(vec![rig.vouched_for(upload)]) };
        assert_eq!(rig.apply(Command::Batch(batch)), Outcome::Judged(vec![Verdict::Refused(reason)]));
    }
    assert_eq!(rig.accepted(), 0);
}

#[test]
fn what_the_root_signed_for_one_study_is_rejected_in_another() {
    let mut rig = Rig::new();
    let restoration = rig.restoration(0);
    let waiver = root().sign(wardround_protocol::RestoreWaiver {
        study: rig.study(),
        revision: 0,
        version: 0,
        after_backup: rig.now,
    });
    rig.steer(Steering::Stop);
    rig.start_another("stroke");
    assert_eq!(rig.steer(Steering::Restore(restoration)), Outcome::Rejected(Rejection::ForeignRestoration));
    assert_eq!(
        rig.steer(Steering::WaiveRestore(waiver)),
        Outcome::Rejected(Rejection::StaleWaiver { newest: 0 })
    );
}

#[test]
fn a_site_hears_only_of_the_study_that_it_polls_for() {
    let mut rig = stroke_after_sepsis();
    rig.play_until(Stage::Keys);
    let site_events =
        |study| rig.ledger.site_events(&name(0), Poll { study, after: Cursor::default(), ..Poll::default() });
    let [sepsis, stroke] = ["sepsis", "stroke"].map(|name| site_events(study(&rig, name).digest).unwrap());
    assert!(sepsis.finished && sepsis.events.is_empty());
    assert!(!stroke.finished && !stroke.events.is_empty());
    assert_eq!(site_events(Digest::of(b"a study that has not been started")), None);
}

/// The rig checks for every test that each line about a study names one. This checks that it is the right one.
#[test]
fn each_audit_line_names_the_study_that_it_is_about() {
    let mut rig = stroke_after_sepsis();
    let started = rig.events.len() - 1;
    save_a_version(&mut rig);
    let named = |lines: &[Option<Name>], study| lines.iter().flatten().all(|name| *name == called(study));
    assert!(named(&rig.named[..started], "sepsis") && named(&rig.named[started..], "stroke"));

    let sepsis = study(&rig, "sepsis").digest;
    rig.apply(Command::Archive { by: operator(), study: sepsis, before: 1, location: "s3://models".into() });
    assert_eq!(rig.named.last(), Some(&Some(called("sepsis"))));
    assert_eq!(["sepsis", "stroke"].map(|name| study(&rig, name).versions().archived_before()), [1, 0]);
}

/// The study sepsis has saved one version and was stopped, and the study stroke has just started.
fn stroke_after_sepsis() -> Rig {
    let mut rig = Rig::new();
    save_a_version(&mut rig);
    rig.steer(Steering::Stop);
    assert_eq!(rig.start_another("stroke"), Outcome::Done);
    rig
}

fn start(rig: &mut Rig, signed: Signed<Charter>, choose: impl FnOnce(&mut Settings)) -> Outcome {
    let mut start = rig.start_study(&[0, 1]);
    if let Command::StartStudy { charter, settings, .. } = &mut start {
        *charter = signed;
        choose(settings);
    }
    rig.apply(start)
}

fn save_a_version(rig: &mut Rig) {
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
}

fn study<'a>(rig: &'a Rig, name: &str) -> &'a Study {
    rig.ledger.studies().named(&called(name)).unwrap()
}

fn called(name: &str) -> Name {
    name.parse().unwrap()
}

fn first_model(file: &[u8]) -> FirstModel {
    FirstModel { hash: Digest::of(file), fixed_part: Digest::of(b"header") }
}
