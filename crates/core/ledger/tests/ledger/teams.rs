//! Every sum that a study opens is over whole teams, whatever its leader says, and the study waits no longer than that needs.

use std::ops::Range;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Backup, Command, Decision, Outcome, Rejection};
use wardround_protocol::{
    AbortReason, Charter, Event, Operation, Refusal, Risk, RoundLimits, Settings, SiteMessage, Stage,
    Steering, TeamCause,
};

use crate::rig::*;

/// Its teams are 0 to 2, 3 to 5, 6 to 8 and 9 to 11.
const TWELVE: [u32; 12] = [9000, 5200, 3100, 2400, 1500, 1100, 800, 640, 500, 330, 210, 120];

/// A leader that has heard of these weights.
fn leader(online: Range<usize>, weights: &[u32]) -> Leader {
    let mut leader = Leader::new(online);
    leader.weights = weights.iter().copied().map(Some).collect();
    leader
}

fn with_sums(charter: &mut Charter) {
    charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
}

/// Each note of the status: its cause, its sites, and whether it holds the study.
fn notes(rig: &Rig, leader: &Leader) -> Vec<(TeamCause, Vec<usize>, bool)> {
    let online = |site| leader.online.contains(&(site as usize));
    let status =
        rig.ledger.study().unwrap().team_status(rig.ledger.roster(), rig.now, online, &leader.weights);
    let notes = status.unwrap().notes.into_iter();
    notes.map(|note| (note.cause, note.sites.iter().map(number).collect(), note.holds_study)).collect()
}

/// Plays an attempt with a real leader. All sites deal, and the `absent` ones then vanish. Returns the counted sites, or why
/// it was aborted. Without proofs it ends at the seal.
fn attempt(rig: &mut Rig, sites: usize, absent: &[usize]) -> Result<Vec<usize>, AbortReason> {
    let mut leader = Leader::new(0..sites);
    rig.order(leader.next(rig).1);
    let invited = rig.invited_sites();
    invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
    invited.iter().for_each(|&site| _ = rig.send_deals(site..site + 1));
    let is_idle = |rig: &Rig, site| *rig.updates.get(&site).unwrap_or(&rig.update) == 0.0;
    let (idle, present): (Vec<_>, Vec<_>) = (invited.iter().filter(|site| !absent.contains(site)))
        .partition(|&&site| is_idle(rig, site) && rig.must_move(site));
    idle.into_iter().for_each(|site| rig.withdraw_as_idle(site));
    while rig.ledger.cursor().stage == Stage::Upload {
        let welcome = Vec::from_iter(present.iter().copied().filter(|&site| rig.welcomes(site)));
        if !welcome.is_empty() {
            rig.accept(welcome);
        }
        if rig.ledger.round().unwrap().awaits_seal() {
            rig.seal();
        } else {
            rig.order(leader.next(rig).1);
        }
    }
    let counted =
        Vec::from_iter(rig.ledger.round().iter().flat_map(|it| it.progress().accepted).map(|it| number(&it)));
    if !counted.is_empty() && rig.proves {
        rig.conclude();
    }
    rig.ledger.study().unwrap().aborts().map_or(Ok(counted), |aborts| Err(aborts.last_reason))
}

/// The sites of the next version, and how many attempts it took.
fn next_version(rig: &mut Rig, sites: usize) -> Option<(Vec<usize>, usize)> {
    (1..=6).find_map(|attempts| Some((attempt(rig, sites, &[]).ok()?, attempts)))
}

#[test]
fn teams_form_as_soon_as_all_sites_have_declared_and_no_round_starts_before() {
    let mut rig = study_with_teams(12, 6, |_| {});
    assert_eq!(rig.decide(Decision::Invite((0..12).map(name).collect())), Outcome::NoOp);
    let (waited_ms, decision) = leader(0..12, &TWELVE).next(&rig);
    rig.order(decision);
    assert_eq!(
        (waited_ms, rig.teams()),
        (0, vec![vec![0, 1, 2], vec![3, 4, 5], vec![6, 7, 8], vec![9, 10, 11]])
    );
    assert!(matches!(rig.last_event(), Event::TeamsFormed { teams, from_study: None } if teams.len() == 4));
}

#[test]
fn teams_wait_for_a_listed_site_up_to_max_wait_and_for_an_unlisted_one_a_time_box() {
    let limits = Some(RoundLimits { max_wait_s: Some(50), ..Default::default() });
    let listed = study_with_teams(12, 6, |charter| charter.round_limits = limits);
    assert_eq!(leader(0..11, &TWELVE).next(&listed).0, 50_000);
    assert_eq!(notes(&listed, &leader(0..11, &TWELVE)), [(TeamCause::Awaited, vec![11], true)]);
    assert!(leader(0..5, &TWELVE).never_decides(&listed));

    let mut unlisted = study_with_teams(12, 6, |charter| charter.members.sites = None);
    let settings =
        Settings { expected_training_ms: 20_000, ..unlisted.ledger.study().unwrap().settings().clone() };
    unlisted.steer(Steering::Amend(settings));
    assert_eq!(leader(0..11, &TWELVE).next(&unlisted).0, 20_000);
}

#[test]
fn a_new_leader_goes_on_with_the_wait_for_the_first_teams() {
    let rig = study_with_teams(12, 6, |_| {});
    let mut first = leader(0..11, &TWELVE);
    assert_eq!(first.within(Duration::from_secs(60), &rig), None);
    let mut second = first.succeeded_after(Duration::from_secs(1));
    second.weights = first.weights;
    assert!((29_000..31_000).contains(&second.next(&rig).0));
}

#[test]
fn named_sums_wait_for_every_site_until_the_operator_says_otherwise() {
    let (mut rig, mut four) = (study_with_teams(5, 3, with_sums), leader(0..4, &[100; 5]));
    assert!(four.never_decides(&rig));
    assert_eq!(notes(&rig, &four), [(TeamCause::AwaitedForSums, vec![4], true)]);
    assert_eq!(rig.steer(Steering::FormTeams), Outcome::Done);
    rig.order(four.next(&rig).1);
    assert_eq!(rig.teams(), [[0, 1, 2, 3]]);
    assert_eq!(notes(&rig, &leader(0..5, &[100; 5])), [(TeamCause::NeedsRevision, vec![4], false)]);
    assert_eq!(flaw_in_the_log(&mut rig), None);
    assert_eq!(Rig::new().steer(Steering::FormTeams), Outcome::Rejected(Rejection::NoTeams));
}

#[test]
fn latecomers_wait_for_a_third_and_then_form_a_team_of_their_own() {
    let mut rig = study_with_teams(9, 6, |_| {});
    rig.order(Decision::FormTeams(weighing(&[100; 6])));
    let mut eight = leader(0..8, &[100; 9]);
    assert_eq!(eight.next(&rig).1, Decision::Invite((0..6).map(name).collect()));
    assert_eq!(
        notes(&rig, &eight),
        [(TeamCause::Late, vec![6, 7], false), (TeamCause::Absent, vec![8], false)]
    );
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&[100; 8]))), Outcome::NoOp);
    rig.order(leader(0..9, &[100; 9]).next(&rig).1);
    assert_eq!(rig.teams(), [[0, 1, 2], [3, 4, 5], [6, 7, 8]]);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn lopsided_weights_form_no_team_and_name_the_cap_before_any_training() {
    let (weights, mut rig) = ([3000, 600, 150], study_with_teams(3, 3, |_| {}));
    let mut leader = leader(0..3, &weights);
    assert!(leader.never_decides(&rig));
    assert_eq!(rig.decide(Decision::FormTeams(weighing(&weights))), Outcome::NoOp);
    let wait = rig.ledger.study().unwrap().cap_wait(rig.ledger.roster(), rig.now, |_| true, &leader.weights);
    assert_eq!(wait.map(|wait| (wait.heaviest, wait.needed_cap)), Some((Some(name(0)), Some(1349))));
    let mut rig = study_with_teams(3, 3, |charter| _ = charter.accepted_risks.insert(Risk::DominantSite));
    rig.order(Decision::FormTeams(weighing(&weights)));
}

#[test]
fn a_weight_is_fixed_when_its_team_forms() {
    let mut rig = in_teams(&[100, 90, 80], 3);
    let mut leader = leader(0..3, &[100, 5_000, 80]);
    assert_eq!(notes(&rig, &leader), [(TeamCause::NewSamples, vec![1], false)]);
    rig.order(leader.next(&rig).1);
    rig.play_until(Stage::Deal);
    let deal = rig.deal(1, |dealing| dealing.weight = 5_000);
    assert!(matches!(
        rig.send(1, SiteMessage::Deal(deal)),
        Outcome::Refused { reason: Refusal::Malformed, .. }
    ));
}

#[test]
fn an_invitation_is_rounded_up_to_whole_teams_and_the_ledger_strikes_a_broken_one() {
    let mut rig = in_teams(&TWELVE, 6);
    rig.steer(Steering::Amend(Settings { invite: 7, ..rig.ledger.study().unwrap().settings().clone() }));
    assert!(matches!(Leader::new(0..12).next(&rig).1, Decision::Invite(sites) if sites.len() == 9));
    assert_eq!(rig.decide(Decision::Invite((1..8).map(name).collect())), Outcome::NoOp);
    rig.order(Decision::Invite((1..11).map(name).collect()));
    assert_eq!(rig.invited_sites(), Vec::from_iter(3..9));
}

#[test]
fn no_replica_seals_a_site_without_its_mates() {
    for counted in [0..7, 1..12, 0..11] {
        assert!(!seals(&mut in_teams(&TWELVE, 6), counted.clone()), "{counted:?}");
    }
    assert!(!seals(&mut in_teams(&[100; 5], 3), 0..4));
    assert!(seals(&mut in_teams(&TWELVE, 6), 3..9));
}

#[test]
fn a_dropout_takes_its_mates_out_and_the_others_send_their_uploads_again() {
    let mut rig = in_teams(&TWELVE, 6);
    assert_eq!(attempt(&mut rig, 12, &[4]), Ok(vec![0, 1, 2, 6, 7, 8, 9, 10, 11]));
    assert!(rig.events.contains(&Event::LeftOut { round: 1, sites: names(&[3, 4, 5]) }));
    assert_eq!(attempt(&mut rig, 12, &[0, 4, 8]), Err(AbortReason::TooFewUploads));
    assert_eq!(attempt(&mut rig, 12, &[]), Ok(Vec::from_iter(0..12)));
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn an_upload_whose_mate_has_withdrawn_is_refused_as_left_out() {
    let mut rig = in_teams(&TWELVE, 6);
    rig.play_until(Stage::Upload);
    rig.send_withdrawals(4..5);
    assert_eq!(rig.ledger.admit(&rig.upload(3, |_| {}), rig.now), Err(Refusal::LeftOut));
    rig.accept((0..3).chain(6..12));
    assert_eq!(Leader::new(0..12).next(&rig), (0, Decision::Close));
}

#[test]
fn the_mates_of_a_site_that_has_not_dealt_stay_out_of_the_cohort() {
    let mut rig = in_teams(&TWELVE, 6);
    rig.play_until(Stage::Deal);
    rig.send_deals(1..8);
    assert_eq!(rig.decide(Decision::FormCohort), Outcome::NoOp);
    rig.send_deals(8..11).order(Decision::FormCohort);
    assert_eq!(rig.ledger.round().unwrap().progress().dealt, names(&[3, 4, 5, 6, 7, 8]));
}

#[test]
fn the_closing_rule_values_a_missing_site_by_its_whole_team() {
    let waited_ms = |weights: &[u32]| {
        let mut rig = in_teams(weights, 3);
        let settings =
            Settings { inclusion_hundredths: 100, ..rig.ledger.study().unwrap().settings().clone() };
        rig.steer(Steering::Amend(settings));
        rig.play_until(Stage::Upload);
        rig.accept((0..2).chain(3..12));
        Leader::new(0..12).next(&rig).0
    };
    // The third site has a twentieth of the records, and its team two thirds.
    assert_eq!(waited_ms(&[9000, 5200, 1100, 1000, 1000, 1000, 800, 800, 800, 700, 700, 700]), 10_000);
    assert!(waited_ms(&[100; 12]) < 2_000);
}

#[test]
fn a_round_waits_for_no_site_whose_mate_is_offline() {
    let mut rig = in_teams(&[100; 12], 6);
    rig.steer(Steering::Amend(Settings {
        inclusion_hundredths: 100,
        ..rig.ledger.study().unwrap().settings().clone()
    }));
    rig.play_until(Stage::Upload);
    rig.accept(0..9);
    assert_eq!(Leader::new(0..11).next(&rig), (0, Decision::Close));
}

#[test]
fn one_team_keeps_its_round_open_for_an_absent_site_and_goes_on_by_itself() {
    for weights in [&TWELVE[1..4], &TWELVE[1..6]] {
        let (sites, mut rig) = (
            weights.len(),
            study_with_teams(weights.len(), 3, |it| it.round_limits = Some(Default::default())),
        );
        rig.order(Decision::FormTeams(weighing(weights)));
        let wait = |rig: &Rig| {
            let wait = rig
                .ledger
                .study()
                .unwrap()
                .site_wait(rig.ledger.roster(), rig.now, |it| it < sites as u32 - 1);
            wait.map(|wait| (wait.needed, wait.sites))
        };
        assert!(Leader::new(0..sites - 1).never_decides(&rig));
        assert_eq!(wait(&rig), Some((1, names(&[sites - 1]))));
        rig.play_until(Stage::Upload);
        rig.accept(0..sites - 1);
        assert!(Leader::new(0..sites - 1).never_decides(&rig));
        assert_eq!(wait(&rig), Some((1, names(&[sites - 1]))));
        rig.accept([sites - 1]);
        rig.seal();
        assert!(matches!(rig.conclude(), Decision::Save(_)));
    }
}

#[test]
fn a_revoked_site_takes_its_team_out_and_the_status_names_the_revision() {
    let mut rig = in_teams(&TWELVE, 9);
    rig.play_until(Stage::Upload);
    rig.accept(0..11);
    rig.operate(Operation::Revoke(name(4)));
    assert!(rig.events.contains(&Event::LeftOut { round: 1, sites: names(&[3, 4, 5]) }));
    rig.steer(Steering::AbortRound { round: 1 });
    assert_eq!(attempt(&mut rig, 12, &[]), Ok(vec![0, 1, 2, 6, 7, 8, 9, 10, 11]));
    assert_eq!(notes(&rig, &leader(0..12, &TWELVE)), [(TeamCause::Gone, vec![4], false)]);
    rig.operate(Operation::Revoke(name(0)));
    assert!(Leader::new(0..12).never_decides(&rig));
    assert_eq!(notes(&rig, &leader(0..12, &TWELVE)), [(TeamCause::Gone, vec![0, 4], true)]);
}

#[test]
fn a_site_that_keeps_failing_is_done_without_together_with_its_team() {
    let mut rig = in_teams(&TWELVE, 9);
    rig.steer(Steering::Amend(Settings { invite: 9, ..rig.ledger.study().unwrap().settings().clone() }));
    for _ in 0..3 {
        let counted = (0..2).find_map(|_| attempt(&mut rig, 12, &[0]).ok());
        assert_eq!(counted, Some(Vec::from_iter(3..12)));
    }
}

#[test]
fn a_rejected_sum_benches_whole_teams_until_the_spoilers_is_found() {
    let mut rig = in_teams(&[100; 12], 6);
    let mut rejected = 0;
    while rig.version() == 0 {
        rig.order(Leader::new(0..12).next(&rig).1);
        let invited = rig.invited_sites();
        invited.iter().for_each(|&site| _ = rig.send_keys(site..site + 1));
        invited.iter().for_each(|&site| _ = rig.send_deals(site..site + 1));
        rig.seal_with(invited.clone());
        rig.review().unwrap();
        if invited.contains(&7) {
            rig.holders().into_iter().for_each(|site| _ = rig.send_releases(site..site + 1));
            rig.order(Decision::Abort(AbortReason::RejectedByValidation));
            rejected += 1;
            assert!(rejected <= 3, "{invited:?}");
        } else {
            rig.save_opened_sum();
        }
    }
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn a_step_in_which_all_are_idle_is_saved_even_after_idle_sites_were_told_to_withdraw() {
    for (sites, quorum) in [(3, 3), (5, 3), (12, 6)] {
        let mut rig = in_teams(&vec![100; sites], quorum);
        rig.update = 0.0;
        assert_eq!(next_version(&mut rig, sites), Some((Vec::from_iter(0..sites), 1)));
        (rig.update, rig.updates) = (0.25, [(0, 0.0)].into());
        assert_eq!(next_version(&mut rig, sites).is_some(), sites > 3);
        rig.update = 0.0;
        assert_eq!(next_version(&mut rig, sites).map(|(counted, _)| counted.len()), Some(sites));
    }
}

#[test]
fn an_idle_site_takes_its_team_out_and_costs_one_attempt_in_all() {
    let mut rig = in_teams(&[100; 12], 6);
    assert_eq!(attempt(&mut rig, 12, &[]), Ok(Vec::from_iter(0..12)));
    rig.updates = [(4, 0.0)].into();
    assert_eq!(attempt(&mut rig, 12, &[]), Err(AbortReason::SomeIdle));
    for _ in 0..2 {
        assert_eq!(attempt(&mut rig, 12, &[]), Ok(vec![0, 1, 2, 6, 7, 8, 9, 10, 11]));
    }
    assert_eq!(notes(&rig, &leader(0..12, &[100; 12])), [(TeamCause::Idle, vec![4], false)]);
    rig.updates.clear();
    assert_eq!(attempt(&mut rig, 12, &[]), Ok(Vec::from_iter(0..12)));
    assert_eq!((notes(&rig, &leader(0..12, &[100; 12])), flaw_in_the_log(&mut rig)), (vec![], None));
}

#[test]
fn one_team_counts_a_site_that_has_always_been_idle_and_waits_for_one_that_newly_is() {
    // Without names, the idle site could be the second heaviest, and the rest would then be lopsided.
    let (weights, all) = ([100, 100, 100, 10, 1], Vec::from_iter(0..5));
    let mut rig = in_teams(&weights, 3);
    rig.updates = [(3, 0.0), (4, 0.0)].into();
    assert_eq!(next_version(&mut rig, 5), Some((all.clone(), 3)));
    assert_eq!(next_version(&mut rig, 5), Some((all.clone(), 1)));
    assert_eq!(notes(&rig, &leader(0..5, &weights)), [(TeamCause::Resting, vec![3, 4], false)]);

    // One wakes as another falls idle, which leaves the number of idle sites the same.
    rig.updates = [(2, 0.0), (4, 0.0)].into();
    assert_eq!(next_version(&mut rig, 5), None);
    assert!(notes(&rig, &leader(0..5, &weights)).contains(&(TeamCause::Idle, vec![2], true)));
    rig.updates = [(3, 0.0), (4, 0.0)].into();
    assert_eq!(next_version(&mut rig, 5).map(|(counted, _)| counted), Some(all));
}

#[test]
fn a_revision_lets_no_site_rest_that_has_moved_or_whose_mates_no_longer_hide_each_other() {
    let without_the_last = |rig: &mut Rig, sites: usize| {
        rig.revise(&vec![100; sites - 1], |it, _| {
            _ = it.members.sites.as_mut().unwrap().remove(&name(sites - 1))
        });
        assert_eq!(rig.teams(), [Vec::from_iter(0..sites - 1)]);
        rig.updates = [(0, 0.0)].into();
        next_version(rig, sites - 1)
    };
    let mut has_moved = in_teams(&[100; 5], 3);
    assert!(next_version(&mut has_moved, 5).is_some());
    assert_eq!(without_the_last(&mut has_moved, 5), None);

    for sites in [4, 5] {
        let mut has_rested = in_teams(&vec![100; sites], 3);
        has_rested.updates = [(0, 0.0)].into();
        assert!(next_version(&mut has_rested, sites).is_some());
        assert_eq!(without_the_last(&mut has_rested, sites).is_some(), sites == 5);
    }
}

#[test]
fn an_aborted_sum_is_not_opened_again_once_another_site_is_the_idle_one() {
    let mut rig = in_teams(&[60; 5], 5);
    rig.updates = [(0, 0.0)].into();
    assert_eq!(attempt(&mut rig, 5, &[]), Err(AbortReason::SomeIdle));
    assert_eq!(attempt(&mut rig, 5, &[]), Err(AbortReason::TooFewUploads));
    open_and_abort(&mut rig, 0..5);
    rig.updates = [(1, 0.0)].into();
    assert_eq!(next_version(&mut rig, 5), None);
}

#[test]
fn no_site_rests_unless_three_that_are_not_lopsided_move() {
    let mut rig = in_teams(&[100, 100, 100, 10], 3);
    rig.updates = [(1, 0.0)].into();
    assert_eq!(next_version(&mut rig, 4), None);
}

#[test]
fn a_site_that_sends_zeros_against_its_invitation_cannot_stop_the_study() {
    let mut rig = in_teams(&[100; 6], 3);
    rig.updates = [(4, 0.0)].into();
    assert_eq!(attempt(&mut rig, 6, &[]), Err(AbortReason::SomeIdle));
    rig.seal_with(0..6);
    assert!(matches!(rig.conclude(), Decision::Save(_)));
}

#[test]
fn three_hundred_unequal_sites_are_counted_in_whole_teams_when_a_tenth_drop_out() {
    let weights = Vec::from_iter((0..300).map(|site| 20_000 / (1 + site * 7 % 300)));
    let (mut rig, absent) = (in_teams(&weights, 180), Vec::from_iter((0..300).step_by(10)));
    rig.proves = false;
    let mut expected = rig.teams();
    expected.retain(|team| team.iter().all(|site| !absent.contains(site)));
    let mut counted = attempt(&mut rig, 300, &absent).unwrap();
    let mut expected = expected.concat();
    counted.sort();
    expected.sort();
    assert_eq!(counted, expected);
}

#[test]
fn going_back_and_a_restored_cluster_keep_the_teams_whatever_the_sites_declare() {
    let mut rig = in_teams(&TWELVE, 6);
    let teams = rig.teams();
    attempt(&mut rig, 12, &[]).unwrap();
    restore(&mut rig, 0);
    assert_eq!(attempt(&mut rig, 12, &[11]), Ok(Vec::from_iter(0..9)));

    let backup = Backup::of(&rig.ledger);
    let format = backup.format();
    rig.ledger = backup.restore(&rig.authority).0;
    rig.apply(Command::Found { format, replicas: [0, 1, 2].into(), aggregators: [].into() });
    for boot_id in boot_ids(&[0, 1, 2]) {
        rig.apply(Command::Join { boot_id, replaces: None });
    }
    rig.steer(Steering::WaiveRestore(waiver_after_backup(&rig)));
    let other_weights = Vec::from_iter(TWELVE.iter().cycle().skip(1).take(12).copied());
    assert!(matches!(leader(0..12, &other_weights).next(&rig).1, Decision::Invite(_)));
    assert_eq!(rig.teams(), teams);
}

#[test]
fn a_study_that_continues_another_takes_its_teams() {
    let continued = |edit: &dyn Fn(&mut Charter)| {
        let mut rig = in_teams(&TWELVE, 6);
        attempt(&mut rig, 12, &[]).unwrap();
        rig.steer(Steering::Stop);
        let (earlier, mut start) = (rig.ledger.study().unwrap(), rig.start_study(&[0, 1]));
        let first_model: Digest = earlier.newest().hash;
        let mut terms =
            Charter { name: "next".parse().unwrap(), first_model, ..earlier.charter.body.clone() };
        edit(&mut terms);
        let Command::StartStudy { charter, .. } = &mut start else { unreachable!() };
        *charter = root().sign(terms);
        if let Outcome::Rejected(rejection) = rig.apply(start) {
            return Err(rejection);
        }
        rig.order(
            leader(0..12, &Vec::from_iter(TWELVE.iter().cycle().skip(1).take(12).copied())).next(&rig).1,
        );
        assert_eq!(flaw_in_the_log(&mut rig), None);
        Ok(rig.teams())
    };
    let old = in_teams(&TWELVE, 6).teams();
    assert_eq!(continued(&|_| {}), Ok(old.clone()));
    assert_eq!(continued(&|it| _ = it.members.sites.as_mut().unwrap().remove(&name(2))), Ok(old.clone()));
    assert_eq!(continued(&with_sums), Ok(vec![Vec::from_iter(0..12)]));
    assert!(matches!(continued(&|it| it.max_weight = 5_000), Err(Rejection::UnfitTeams { .. })));
    assert_ne!(continued(&|it| _ = it.accepted_risks.insert(Risk::SameModel)), Ok(old));
}
