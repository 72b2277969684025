//! A revision changes a study's terms between two rounds, and only once the sites that it may expose have approved it.

use wardround_fixtures::CurrentStudy;
use wardround_identity::{Digest, Signed};
use wardround_ledger::{Backup, Command, Decision, Ledger, Outcome, Rejection};
use wardround_protocol::{
    AbortReason, BadRevision, Charter, Consent, Event, Exposed, Operation, Refusal, RestoreWaiver, Revision,
    Risk, SiteMessage, Stage, Steering,
};

use crate::rig::*;

/// Its teams are 0 to 2, 3 to 5 and 6 to 8.
const NINE: [u32; 9] = [900, 800, 700, 600, 500, 400, 300, 200, 100];

fn without(site: usize) -> impl FnOnce(&mut Charter, &mut Revision) {
    move |charter, _| _ = charter.members.sites.as_mut().unwrap().remove(&name(site))
}

fn naming(sites: &[usize]) -> Exposed {
    Exposed::Sites(names(sites).into_iter().collect())
}

/// The sites that a proposal waits for, or that sit out since they have not approved the revision in force.
fn awaited(rig: &Rig) -> Vec<usize> {
    let status = rig.ledger.study().unwrap().revision_status(rig.ledger.roster(), rig.now).unwrap();
    status.awaited.iter().map(number).collect()
}

fn exposed(rig: &Rig) -> Vec<usize> {
    let mut lines = rig.events.iter().rev();
    let of_line = |event: &Event| match event {
        Event::Revised { exposed, .. } => Some(exposed.iter().map(number).collect()),
        _ => None,
    };
    lines.find_map(of_line).unwrap()
}

/// Plays the keys and the deals of a round with the sites that a leader invites.
fn begin_a_round(rig: &mut Rig, sites: usize) -> Vec<usize> {
    rig.order(Leader::new(0..sites).next(rig).1);
    let invited = rig.invited_sites();
    invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
    invited.iter().for_each(|&site| _ = rig.send_deals(site..site + 1));
    invited
}

fn play_a_round(rig: &mut Rig) {
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
}

fn rejection(rig: &mut Rig, revision: &Signed<Charter>) -> Rejection {
    let Outcome::Rejected(why) = rig.propose(revision) else { panic!("the revision was taken") };
    why
}

#[test]
fn a_site_leaves_once_its_team_has_approved_and_the_rest_of_that_team_joins_another() {
    let mut rig = in_teams(&NINE, 3);
    let (study, revision) = (rig.study(), rig.revision(without(7)));
    assert_eq!(rig.propose(&revision), Outcome::Done);
    assert_eq!(awaited(&rig), [6, 8]);
    rig.approve(&revision, 6, NINE[6]);
    assert_eq!((rig.revision_in_force(), rig.teams().len()), (0, 3));
    rig.approve(&revision, 8, NINE[8]);
    assert_eq!((rig.revision_in_force(), rig.study(), exposed(&rig)), (1, study, vec![6, 7, 8]));
    assert_eq!(rig.teams(), [vec![0, 1, 2], vec![3, 4, 5, 6, 8]]);

    // Nobody trains under terms that it has not approved.
    assert_eq!(awaited(&rig), [0, 1, 2, 3, 4, 5]);
    assert!(Leader::new(0..9).never_decides(&rig));
    (0..3).for_each(|site| _ = rig.approve(&revision, site, NINE[site]));
    assert_eq!(begin_a_round(&mut rig, 9), [0, 1, 2]);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_revision_that_would_expose_a_site_which_it_does_not_name_is_rejected() {
    let mut rig = in_teams(&NINE, 3);
    let revision = rig.revision(|charter, revision| {
        without(7)(charter, revision);
        revision.exposes = naming(&[6, 7]);
    });
    assert!(rejection(&mut rig, &revision).to_string().contains("could expose site-08"));
}

#[test]
fn a_hospital_that_was_not_listed_joins_a_team_and_only_it_is_exposed() {
    let mut rig = in_teams(&NINE, 3);
    let revision = rig.revision(|charter, revision| {
        charter.members.sites.as_mut().unwrap().insert(name(9));
        revision.exposes = naming(&[9]);
    });
    rig.propose(&revision);
    assert_eq!(awaited(&rig), [9]);
    rig.approve(&revision, 9, 150);
    assert_eq!((rig.teams().concat().len(), rig.teams().len(), exposed(&rig)), (10, 3, vec![9]));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn fewer_rounds_or_a_higher_quorum_need_no_approval() {
    let mut rig = in_teams(&NINE, 3);
    rig.revise(&[], |charter, revision| {
        (charter.max_rounds, charter.least_quorum) = (5, 6);
        (revision.settings.rounds, revision.settings.quorum, revision.exposes) = (5, 6, Exposed::NOBODY);
    });
    assert_eq!((rig.revision_in_force(), awaited(&rig)), (1, vec![]));
    assert_eq!(begin_a_round(&mut rig, 9).len(), 9);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_revision_waits_for_the_round_under_way_unless_that_waits_for_a_leaver() {
    let mut rig = in_teams(&NINE, 3);
    begin_a_round(&mut rig, 9);
    rig.revise(&NINE, |charter, _| charter.max_weight = 450);
    assert_eq!(rig.revision_in_force(), 0);
    rig.seal_with(0..9);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    assert_eq!((rig.revision_in_force(), exposed(&rig)), (1, vec![0, 1, 2, 3, 4, 5]));

    begin_a_round(&mut rig, 9);
    rig.revise(&NINE, without(7));
    assert!(rig.events.iter().any(|it| matches!(it, Event::Aborted { reason: AbortReason::Revised, .. })));
    assert_eq!((rig.revision_in_force(), rig.version()), (2, 1));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_lower_max_samples_ends_the_wait_of_lopsided_sites() {
    let samples = [18_000, 400, 300, 200, 100];
    let mut rig = study_with_teams(5, 3, |_| {});
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&samples))), Outcome::NoOp);
    rig.revise(&samples, |charter, _| charter.max_weight = 1_000);
    rig.order(Decision::FormTeams(weighing(&samples)));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_finished_study_goes_on_only_under_a_revision_with_more_rounds() {
    let mut rig = Rig::new();
    (0..VERSIONS).for_each(|_| play_a_round(&mut rig));
    let unchanged = rig.revision(|_, _| {});
    assert_eq!(rejection(&mut rig, &unchanged), Rejection::Finished);
    rig.revise(&[10; INVITED], |_, revision| revision.settings.rounds = VERSIONS + 1);
    assert!(!rig.ledger.study().unwrap().is_finished());
    play_a_round(&mut rig);
    assert_eq!((rig.version(), rig.ledger.study().unwrap().is_finished()), (VERSIONS + 1, true));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn only_the_roots_next_revision_of_this_study_is_taken() {
    type Edit = fn(&mut Charter, &mut Revision);
    let lasting = |key: &str| BadRevision::LastingTerms(key.into());
    let cases: [(Edit, _); 5] = [
        (|_, it| it.study = Digest::of(b"other"), BadRevision::OtherStudy),
        (|_, it| it.predecessor = Digest::of(b"other"), BadRevision::OtherPredecessor(0)),
        (|_, it| it.number = 201, BadRevision::TooMany),
        (|it, _| it.layout = Digest::of(b"other"), lasting("model")),
        (|it, _| it.name = name(0), lasting("name")),
    ];
    let mut rig = in_teams(&NINE, 3);
    for (edit, why) in cases {
        let revision = rig.revision(edit);
        assert_eq!(rejection(&mut rig, &revision), Rejection::BadRevision(why));
    }
    let (older, newer) = (rig.revision(without(0)), rig.revision(without(7)));
    assert_eq!(rejection(&mut rig, &key(0).sign(newer.body.clone())), Rejection::ForeignCharter);
    rig.propose(&newer);
    assert_eq!(rejection(&mut rig, &older), Rejection::OlderRevision);
    (0..9).for_each(|site| _ = rig.approve(&newer, site, NINE[site]));
    assert_eq!(rejection(&mut rig, &older), Rejection::BadRevision(BadRevision::OtherPredecessor(1)));
    assert_eq!((rig.propose(&newer), rig.revision_in_force()), (Outcome::Done, 1));
}

#[test]
fn a_consent_counts_only_from_its_own_site_and_for_its_own_terms() {
    let mut rig = in_teams(&NINE, 3);
    let (other, revision) = (rig.revision(without(6)), rig.revision(without(7)));
    rig.propose(&revision);
    assert_eq!(rig.approve(&other, 8, 100), Outcome::NoOp);
    let consent =
        Consent { study: rig.study(), terms: revision.body.terms_digest(), site: name(8), weight: None };
    let mut send =
        |sender, signer, consent| match rig.send(sender, SiteMessage::Consent(key(signer).sign(consent))) {
            Outcome::Refused { reason, .. } => reason,
            other => panic!("{other:?}"),
        };
    assert_eq!(send(8, 6, consent.clone()), Refusal::BadSignature);
    assert_eq!(send(6, 6, consent.clone()), Refusal::Malformed);
    assert_eq!(send(8, 8, Consent { weight: Some(20_001), ..consent }), Refusal::Malformed);
    assert_eq!(awaited(&rig), [6, 8]);
}

#[test]
fn a_revoked_site_loses_its_team_without_its_approval() {
    let mut rig = in_teams(&NINE, 3);
    rig.operate(Operation::Revoke(name(8)));
    rig.revise(&NINE[..8], |_, revision| revision.renews_teams = true);
    assert_eq!((rig.revision_in_force(), rig.teams().concat().len()), (1, 8));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn teams_of_one_expose_every_site() {
    let mut rig = in_teams(&NINE, 3);
    rig.revise(&NINE[..8], |charter, _| _ = charter.accepted_risks.insert(Risk::ChangingSites));
    assert_eq!((rig.revision_in_force(), awaited(&rig)), (0, vec![8]));
}

#[test]
fn other_clipping_waits_for_the_next_version_after_an_opened_sum_unless_its_sites_are_named() {
    let mut rig = long_study(7, 4, |_| {});
    lose_a_sum(&mut rig, &[10; 7], 0..7);
    let halve = |charter: &mut Charter| charter.limits = wardround_model::UpdateLimits::uniform(0.5);
    rig.revise(&[10; 7], |charter, revision| {
        halve(charter);
        revision.exposes = Exposed::NOBODY;
    });
    assert_eq!(rig.revision_in_force(), 0);
    rig.revise(&[10; 7], |charter, _| halve(charter));
    assert_eq!((rig.revision_in_force(), exposed(&rig)), (1, Vec::from_iter(0..7)));
    assert!(saves(&mut rig, &[10; 7], 0..7));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_proposal_survives_a_snapshot_and_a_restored_study_needs_the_revision_that_its_backup_lacks() {
    let mut rig = in_teams(&NINE, 3);
    let (backup, lines) = (Backup::of(&rig.ledger), rig.lines.clone());
    let revision = rig.revision(without(7));
    rig.propose(&revision);
    rig.ledger = Ledger::from_snapshot(&rig.snapshot()).unwrap();
    (0..9).for_each(|site| _ = rig.approve(&revision, site, NINE[site]));
    let teams = rig.teams();

    let format = backup.format();
    let (ledger, more) = backup.restore(&rig.authority);
    (rig.ledger, rig.lines) = (ledger, [lines, more].concat());
    rig.apply(Command::Found { format, replicas: [0, 1, 2].into(), aggregators: [].into() });
    boot_ids(&[0, 1, 2])
        .into_iter()
        .for_each(|boot_id| _ = rig.apply(Command::Join { boot_id, replaces: None }));
    let waiver = root().sign(RestoreWaiver { revision: 1, ..waiver_after_backup(&rig).body });
    assert!(matches!(rig.steer(Steering::WaiveRestore(waiver.clone())), Outcome::Rejected(_)));
    rig.propose(&revision);
    assert_eq!(rig.steer(Steering::WaiveRestore(waiver)), Outcome::Done);
    assert!(Leader::new(0..9).never_decides(&rig));
    (0..9).for_each(|site| _ = rig.approve(&revision, site, NINE[site]));
    assert_eq!((rig.teams(), begin_a_round(&mut rig, 9).len()), (teams, 8));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_study_that_continues_another_mends_that_ones_teams_even_before_its_own_have_formed() {
    let mut rig = in_teams(&NINE, 3);
    begin_a_round(&mut rig, 9);
    rig.seal_with(0..9);
    rig.conclude();
    rig.steer(Steering::Stop);
    let (earlier, mut start) = (rig.ledger.study().unwrap(), rig.start_study(&[0, 1]));
    let (name, first_model) = ("next".parse().unwrap(), earlier.newest().hash);
    let Command::StartStudy { charter, .. } = &mut start else { unreachable!() };
    *charter = root().sign(Charter { name, first_model, ..earlier.charter.body.clone() });
    assert_eq!(rig.apply(start), Outcome::Done);
    rig.revise(&NINE, without(7));
    assert_eq!((rig.teams(), exposed(&rig)), (vec![vec![0, 1, 2], vec![3, 4, 5, 6, 8]], vec![6, 7, 8]));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}
