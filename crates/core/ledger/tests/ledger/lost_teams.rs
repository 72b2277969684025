//! Sites are not cut into other teams where a study has lost sight of their first ones: after a restore from an older backup,
//! in a study that continues another without them, and in one that goes on beside a later study.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Backup, Command, Decision, Outcome, Rejection};
use wardround_protocol::{Charter, Event, Exposed, Operation, Settings, Steering, TeamCause};

use crate::restores::{restore, waive};
use crate::rig::*;

const NINE: [u32; 9] = [900, 800, 700, 600, 500, 400, 300, 200, 100];
const OTHERWISE: [u32; 9] = [900, 800, 100, 700, 600, 200, 500, 400, 300];

/// The sites that wait because of the restore, and whether that holds the study.
fn waiting(rig: &Rig) -> Option<(Vec<usize>, bool)> {
    noted(rig, TeamCause::Restored)
}

fn noted(rig: &Rig, cause: TeamCause) -> Option<(Vec<usize>, bool)> {
    let status =
        rig.ledger.study().unwrap().team_status(rig.ledger.roster(), rig.now, |_| true, &[Some(100); 9]);
    let note = status?.notes.into_iter().find(|note| note.cause == cause)?;
    Some((note.sites.iter().map(number).collect(), note.holds_study))
}

fn exposed(rig: &Rig) -> Vec<usize> {
    let of_line = |event: &Event| match event {
        Event::Revised { exposed, .. } => Some(exposed.iter().map(number).collect()),
        _ => None,
    };
    rig.events.iter().rev().find_map(of_line).unwrap()
}

/// Restores the backup that is taken now, once these weights have formed teams.
fn lose_teams(rig: &mut Rig, weights: &[u32]) {
    let backup = Backup::of(&rig.ledger);
    rig.order(Decision::FormTeams(weighing(weights)));
    restore(rig, &backup);
    waive(rig);
}

/// Saves a version with the first sites, and starts a study from it that lists so many sites.
fn continue_with(rig: &mut Rig, counted: usize, listed: usize) {
    rig.order(Decision::Invite((0..counted).map(name).collect()));
    rig.update /= 2.0;
    rig.send_keys(0..counted).send_deals(0..counted).seal_with(0..counted);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    rig.steer(Steering::Stop);
    let (earlier, mut start) = (rig.ledger.study().unwrap(), rig.start_study(&[0, 1]));
    let first_model: Digest = earlier.newest().hash;
    let mut terms = Charter {
        name: format!("after-{}", earlier.name()).parse().unwrap(),
        first_model,
        ..earlier.charter.body.clone()
    };
    terms.members.sites = Some((0..listed).map(name).collect());
    let Command::StartStudy { charter, settings, .. } = &mut start else { unreachable!() };
    (*charter, settings.invite) = (root().sign(terms), listed as u32);
    assert_eq!(rig.apply(start), Outcome::Done);
}

#[test]
fn a_study_whose_backup_has_no_teams_forms_none_until_all_its_sites_have_approved() {
    let mut rig = study_with_teams(9, 3, |_| {});
    lose_teams(&mut rig, &NINE);
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&OTHERWISE))), Outcome::NoOp);
    assert_eq!(waiting(&rig), Some((Vec::from_iter(0..9), true)));

    let revision = rig.revision(|_, revision| revision.renews_teams = true);
    rig.propose(&revision);
    (0..8).for_each(|site| _ = rig.approve(&revision, site, OTHERWISE[site]));
    assert_eq!(rig.revision_in_force(), 0);
    rig.approve(&revision, 8, OTHERWISE[8]);
    rig.order(Decision::FormTeams(weighing(&OTHERWISE)));
    assert_eq!((exposed(&rig), waiting(&rig)), (Vec::from_iter(0..=9), None), "site 9 is enrolled too");
}

#[test]
fn the_teams_of_the_backup_go_on_and_only_the_latecomers_wait() {
    let mut rig = study_with_teams(9, 3, |_| {});
    rig.order(Decision::FormTeams(weighing(&NINE[..3])));
    lose_teams(&mut rig, &NINE);
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&OTHERWISE))), Outcome::NoOp);
    assert_eq!(waiting(&rig), Some((Vec::from_iter(3..9), false)));
    assert_eq!(Leader::new(0..9).next(&rig).1, Decision::Invite(names(&[0, 1, 2])));

    // A sum with two of a lost team would show the third.
    let outcome = rig.revise(&NINE, |_, revision| {
        (revision.renews_teams, revision.exposes) =
            (true, Exposed::Sites(names(&[3, 4]).into_iter().collect()));
    });
    assert!(matches!(outcome, Outcome::Rejected(Rejection::UnsafeRevision(why)) if why.contains("site-05")));
}

/// The sums before and after the restore would differ by a multiple of one site's update.
#[test]
fn a_study_that_needs_all_its_sites_waits_too_since_their_weights_may_have_changed() {
    let mut rig = study_with_teams(3, 3, |_| {});
    lose_teams(&mut rig, &[300, 200, 100]);
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&[300, 200, 150]))), Outcome::NoOp);
    rig.revise(&[300, 200, 150], |_, revision| revision.renews_teams = true);
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&[300, 200]))), Outcome::NoOp);
    rig.order(Decision::FormTeams(weighing(&[300, 200, 150])));
    assert_eq!(exposed(&rig), [0, 1, 2, 3], "site 3 is enrolled too");
}

/// Its mates' sums from before the restore could be taken off its team's.
#[test]
fn a_newcomer_gets_no_team_with_sites_whose_teams_a_restore_has_lost_until_it_is_named_too() {
    let mut rig = study_with_teams(9, 3, |_| {});
    lose_teams(&mut rig, &[100; 9]);
    rig.revise(&[100; 9], |_, revision| revision.renews_teams = true);
    rig.revise(&[100; 10], |charter, revision| {
        charter.members.sites.as_mut().unwrap().insert(name(9));
        revision.exposes = Exposed::NOBODY;
    });
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&[100; 10]))), Outcome::NoOp);
    rig.revise(&[100; 10], |_, revision| revision.renews_teams = true);
    rig.order(Decision::FormTeams(weighing(&[100; 10])));
    assert_eq!(exposed(&rig), [9]);
}

/// The earlier study's sums have the two, so the newcomer would be the only unknown of its team.
#[test]
fn a_newcomer_is_named_if_it_joins_with_sites_of_a_team_that_was_left_behind() {
    let mut rig = in_teams(&NINE, 3);
    continue_with(&mut rig, 9, 3);
    rig.order(Decision::FormTeams(weighing(&NINE)));
    rig.revise(&[500; 10], |charter, _| charter.members.sites = Some([0, 1, 2, 3, 4, 9].map(name).into()));
    assert_eq!(exposed(&rig), [3, 4, 5, 9]);
}

#[test]
fn a_team_that_one_study_does_without_is_the_same_in_the_next() {
    let mut rig = in_teams(&NINE, 3);
    continue_with(&mut rig, 9, 3);
    rig.order(Decision::FormTeams(weighing(&NINE)));
    continue_with(&mut rig, 3, 9);
    rig.order(Decision::FormTeams(weighing(&OTHERWISE)));
    assert_eq!(rig.teams(), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_revision_that_brings_some_of_that_team_back_must_name_it_whole() {
    let mut rig = in_teams(&NINE, 3);
    continue_with(&mut rig, 9, 3);
    rig.order(Decision::FormTeams(weighing(&NINE)));
    let mut add_two = |named: &[usize]| {
        rig.revise(&NINE, |charter, revision| {
            charter.members.sites = Some((0..5).map(name).collect());
            revision.exposes = Exposed::Sites(names(named).into_iter().collect());
        })
    };
    assert!(matches!(add_two(&[3, 4]), Outcome::Rejected(Rejection::UnsafeRevision(_))));
    assert_eq!(add_two(&[3, 4, 5]), Outcome::Done);
    assert_eq!((exposed(&rig), flaw_in_the_log(&mut rig)), (vec![3, 4, 5], None));
}

/// The lost study's sum of sites 3, 4 and 5, less the sums that count 3 and 4 with other mates, tells of site 5.
#[test]
fn a_revision_that_takes_sites_from_a_team_of_a_lost_study_exposes_their_mate() {
    let mut rig = study_with_teams(9, 3, |charter| charter.members.sites = Some((0..3).map(name).collect()));
    rig.order(Decision::FormTeams(weighing(&NINE)));
    let backup = Backup::of(&rig.ledger);
    continue_with(&mut rig, 3, 6);
    rig.order(Decision::FormTeams(weighing(&NINE)));
    assert_eq!(rig.teams(), [[0, 1, 2], [3, 4, 5]]);
    restore(&mut rig, &backup);
    waive(&mut rig);
    rig.revise(&NINE, |charter, _| charter.members.sites = Some((0..5).map(name).collect()));
    assert_eq!(rig.teams().concat().len(), 5);
    assert!(exposed(&rig).contains(&5), "site 5 is not named");
}

/// The first study lists so many sites, and has a team of three. A later one has given a team to sites 3, 4 and 5.
fn back_in_the_first_study(listed: usize) -> Rig {
    let mut rig = study_with_teams(9, 3, |it| it.members.sites = Some((0..listed).map(name).collect()));
    rig.order(Decision::FormTeams(weighing(&NINE[..3])));
    let (study, settings) = rig.ledger.study().map(|it| (it.name().clone(), it.settings().clone())).unwrap();
    continue_with(&mut rig, 3, 6);
    rig.order(Decision::FormTeams(weighing(&NINE)));
    assert_eq!(rig.teams(), [[0, 1, 2], [3, 4, 5]]);
    rig.steer(Steering::Stop);
    let act = Steering::Amend(Settings { rounds: 500, ..settings });
    assert_eq!(rig.operate(Operation::Steer { study, act }), Outcome::Done);
    assert_eq!(rig.teams(), [[0, 1, 2]]);
    rig
}

#[test]
fn so_does_one_that_takes_them_from_a_team_of_a_later_study() {
    let mut rig = back_in_the_first_study(3);
    rig.revise(&NINE, |charter, _| charter.members.sites = Some((0..5).map(name).collect()));
    assert_eq!((exposed(&rig), flaw_in_the_log(&mut rig)), (vec![3, 4, 5], None));
}

#[test]
fn latecomers_keep_the_team_and_the_weights_that_a_later_study_gave_them() {
    let mut rig = back_in_the_first_study(9);
    rig.order(Decision::FormTeams(weighing(&OTHERWISE)));
    assert_eq!(rig.teams(), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
    assert_eq!(rig.ledger.study().unwrap().teams().weight_of(&name(3)), Some(NINE[3]));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_part_of_that_team_waits_for_a_revision_that_names_it_whole() {
    let mut rig = back_in_the_first_study(5);
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&NINE))), Outcome::NoOp);
    assert_eq!(noted(&rig, TeamCause::NeedsRevision), Some((vec![3, 4], false)));
    rig.revise(&NINE, |_, revision| revision.renews_teams = true);
    assert_eq!((exposed(&rig), rig.teams().concat().len()), (vec![3, 4, 5], 5));
}
