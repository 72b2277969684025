//! The gate for every sum that is opened: a site's term depends on its weight, its clipping and whether it moved.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Backup, Command, Decision, Outcome};
use wardround_plan::{Clipping, Forecast};
use wardround_protocol::release::formats;
use wardround_protocol::{
    AbortReason, ChangedTerms, Charter, Event, Operation, RetryWait, Risk, Settings, SiteMessage, Stage,
    Steering,
};

use crate::retries::{names, restore, seals, wait, waiver_after_backup};
use crate::rig::*;

const EQUAL: [u32; 7] = [60; 7];
const OUTLIER: usize = 3;

#[test]
fn the_waiver_for_the_same_sites_does_not_cover_a_site_whose_samples_have_changed() {
    for risks in [vec![], vec![Risk::DominantSite]] {
        let mut rig = long_study(5, 5, |charter| charter.accepted_risks = risks.into_iter().collect());
        assert!(saves(&mut rig, &[30; 5], 0..5));
        go_back_with_the_same_sites(&mut rig, 0);
        assert!(!saves(&mut rig, &[30, 30, 30, 30, 40], 0..5));
        assert_eq!(asked_for(&rig, 0..5), (names(&[4]), Some(ChangedTerms::Weights)));
        rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
        assert!(saves(&mut rig, &[30, 30, 30, 30, 40], 0..5));
    }
}

#[test]
fn a_study_goes_on_by_itself_once_a_site_announces_its_earlier_samples_again() {
    let mut rig = long_study(5, 5, |_| {});
    assert!(saves(&mut rig, &[30; 5], 0..5));
    go_back_with_the_same_sites(&mut rig, 0);
    assert!(!saves(&mut rig, &[30, 30, 30, 30, 40], 0..5));
    let mut leader = Leader::new(0..5);
    leader.weights = [30, 30, 30, 30, 40].map(Some).into();
    assert!(leader.never_decides(&rig));
    let mut leader = Leader::new(0..5);
    leader.weights = vec![Some(30); 5];
    assert!(matches!(leader.next(&rig).1, Decision::Invite(_)));
    assert!(saves(&mut rig, &[30; 5], 0..5));
}

#[test]
fn a_site_with_a_new_key_would_blur_otherwise_so_the_same_sites_need_a_waiver_for_it() {
    for blur in [vec![], vec!["*".to_owned()]] {
        let mut rig = long_study(5, 5, |charter| charter.blur.clone_from(&blur));
        lose_a_sum(&mut rig, &[60; 5], 0..5);
        rig.operate(Operation::Enrol(vec![membership(4, &key(100))]));
        assert_eq!(wait(&rig, 0..5).is_some(), !blur.is_empty());
        if !blur.is_empty() {
            assert_eq!(asked_for(&rig, 0..5).0, names(&[4]));
            assert!(Leader::new(0..5).never_decides(&rig));
            rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
        }
        assert!(matches!(Leader::new(0..5).next(&rig).1, Decision::Invite(_)));
    }
}

#[test]
fn each_repeated_step_is_compared_with_the_weights_of_its_own_first_time() {
    let (before, after) = ([30; 5], [30, 30, 30, 30, 40]);
    let mut rig = long_study(5, 5, |_| {});
    assert!(saves(&mut rig, &before, 0..5) && saves(&mut rig, &after, 0..5));
    go_back_with_the_same_sites(&mut rig, 0);
    assert!(!saves(&mut rig, &after, 0..5) && saves(&mut rig, &before, 0..5));
    assert!(!saves(&mut rig, &before, 0..5) && saves(&mut rig, &after, 0..5));
}

#[test]
fn a_site_whose_samples_have_grown_may_not_dominate_the_difference_of_two_sums() {
    for (now, is_safe) in [(20, true), (25, true), (60, false)] {
        let mut rig = long_study(7, 4, |_| {});
        assert!(saves(&mut rig, &[20, 40, 40, 40, 1, 1, 1], 0..7));
        restore(&mut rig, 0);
        assert_eq!(saves(&mut rig, &[now, 40, 40, 40, 1, 1, 1], 0..4), is_safe, "{now}");
    }
}

#[test]
fn sites_that_may_have_been_idle_are_not_among_the_three_by_which_two_sums_differ() {
    for (kept, is_safe) in [(9, false), (8, false), (7, true)] {
        let mut rig = long_study(12, 4, |_| {});
        rig.updates.extend([(10, 0.0), (11, 0.0)]);
        assert!(saves(&mut rig, &[60; 12], 0..12));
        restore(&mut rig, 0);
        assert_eq!(saves(&mut rig, &[60; 12], 0..kept), is_safe, "{kept}");
    }
}

#[test]
fn the_same_sites_may_send_again_beside_an_idle_site_but_not_if_one_has_stopped_or_begun_to_move() {
    for (first, then) in [(0.0, 0.0), (0.0, 0.25), (0.25, 0.0)] {
        let mut rig = long_study(7, 7, |_| {});
        rig.updates.insert(0, first);
        lose_a_sum(&mut rig, &EQUAL, 0..7);
        rig.updates.insert(0, then);
        assert_eq!(saves(&mut rig, &EQUAL, 0..7), first == then);
        if first != then {
            assert_eq!(asked_for(&rig, 0..7).1, Some(ChangedTerms::IdleSites));
            // Only another round can show that the site does as it did the first time.
            assert!(matches!(Leader::new(0..7).next(&rig).1, Decision::Invite(_)));
            rig.updates.insert(0, first);
            assert!(saves(&mut rig, &EQUAL, 0..7));
        }
    }
}

#[test]
fn after_a_site_has_begun_to_move_the_leader_does_without_enough_others_to_hide_it() {
    let mut rig = long_study(12, 4, |_| {});
    rig.updates.insert(0, 0.0);
    lose_a_sum(&mut rig, &[60; 12], 0..12);
    rig.updates.clear();
    assert!(!saves(&mut rig, &[60; 12], 0..12));
    deal(&mut rig, &[60; 12]);
    (0..12).for_each(|site| _ = rig.accept([site]));
    let (_, decision) = Leader::new(0..12).next(&rig);
    assert_eq!(decision, Decision::LeaveOut(names(&[8, 9, 10, 11])));
    rig.order(decision);
    rig.seal();
    assert!(matches!(rig.conclude(), Decision::Save(_)));
    assert!(rig.events.contains(&Event::Opened { round: 3, idle_sites: vec![1, 0], clipped_evenly: false }));
}

/// Each sum has one idle site, but the one of the first is no longer counted.
#[test]
fn an_idle_site_that_leaves_under_a_waiver_does_not_excuse_another_that_stops_moving() {
    let mut rig = long_study(5, 4, |_| {});
    rig.updates = [(4, 0.0)].into();
    lose_a_sum(&mut rig, &[60; 5], 0..5);
    rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
    rig.updates = [(0, 0.0)].into();
    assert!(!saves(&mut rig, &[60; 5], 0..4));
}

#[test]
fn a_lost_sum_that_the_study_comes_back_to_is_not_taken_to_have_the_same_idle_sites() {
    let mut rig = long_study(5, 5, |_| {});
    assert!(saves(&mut rig, &[60; 5], 0..5));
    rig.updates = [(0, 0.0)].into();
    lose_a_sum(&mut rig, &[60; 5], 0..5);
    restore(&mut rig, 0);
    go_back_with_the_same_sites(&mut rig, 1);
    rig.updates = [(1, 0.0)].into();
    assert!(!saves(&mut rig, &[60; 5], 0..5));
}

/// Both passes move twice, so each moving step is from the same model as one of the other pass.
#[test]
fn steps_of_zeros_on_either_pass_need_no_waiver_with_names_and_leave_every_site_protected() {
    let passes = [&[0.25, 0.25][..], &[0.0, 0.25, 0.25], &[0.25, 0.0, 0.0, 0.25]];
    for weights in
        [&[90, 60, 40][..], &[90, 60, 45, 40, 30], &[90, 60, 45, 40, 30, 25, 20, 20, 15, 12, 10, 10]]
    {
        for (first, second) in passes.iter().flat_map(|first| passes.map(|second| (*first, second))) {
            let sites = weights.len();
            let mut rig = long_study(sites, (sites - 1).max(3), |_| {});
            let steps = |rig: &mut Rig, counted| (0..3).any(|_| saves(rig, weights, 0..counted));
            for &update in first {
                rig.update = update;
                assert!(steps(&mut rig, sites));
            }
            go_back_with_the_same_sites(&mut rig, 0);
            for &update in second {
                rig.update = update;
                assert!(sites == 3 || update == 0.0 || !steps(&mut rig, sites - 1), "{first:?}, {second:?}");
                assert!(steps(&mut rig, sites), "{sites}, {first:?}, {second:?}");
            }
            assert_eq!(flaw_in_the_log(&mut rig), None);
        }
    }
}

/// Its sites would blur the next steps otherwise than those from the same models before.
#[test]
fn in_a_study_that_blurs_a_repeated_step_is_zero_exactly_if_it_was_the_first_time() {
    for (first, then) in [(0.0, 0.0), (0.25, 0.0), (0.0, 0.25)] {
        let mut rig = long_study(7, 6, |charter| charter.blur = vec!["*".to_owned()]);
        rig.update = first;
        assert!(saves(&mut rig, &EQUAL, 0..7));
        go_back_with_the_same_sites(&mut rig, 0);
        rig.update = then;
        assert_eq!(saves(&mut rig, &EQUAL, 0..7), first == then);
        if first != then {
            let all = Vec::from_iter(0..7);
            assert_eq!(asked_for(&rig, 0..7), (names(&all), Some(ChangedTerms::IdleSites)));
            rig.steer(Steering::AllowRetry(rig.waiver(&all)));
            assert!(saves(&mut rig, &EQUAL, 0..7));
        }
    }
}

#[test]
fn status_names_the_waiver_if_an_idle_site_keeps_every_retry_from_reaching_the_gate() {
    for weights in [&[60; 3][..], &[80, 2, 2, 2, 2, 2, 2]] {
        let (sites, all) = (weights.len(), Vec::from_iter(0..weights.len()));
        let mut rig = long_study(sites, sites, |_| {});
        lose_a_sum(&mut rig, weights, 0..sites);
        rig.updates.insert(1, 0.0);
        assert!(!saves(&mut rig, weights, 0..sites));
        assert_eq!(asked_for(&rig, 0..sites as u32), (names(&all), Some(ChangedTerms::IdleSites)));
        assert!(matches!(Leader::new(0..sites).next(&rig).1, Decision::Invite(_)));
        rig.updates.clear();
        assert!(saves(&mut rig, weights, 0..sites));
    }
}

#[test]
fn a_waiver_for_the_way_back_ends_before_a_model_that_was_only_scored() {
    let mut rig = long_study(5, 4, |charter| charter.scores_last = true);
    set_rounds(&mut rig, 1);
    assert!(saves(&mut rig, &[60; 5], 0..5));
    deal(&mut rig, &[60; 5]);
    rig.seal_with(0..5);
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..5).order(Decision::Score(None));
    set_rounds(&mut rig, 9);
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2, 3, 4])));
    assert!(saves(&mut rig, &[60; 5], 0..5));
    lose_a_sum(&mut rig, &[60; 5], 0..5);
    assert!(!saves(&mut rig, &[60; 5], 0..4) && saves(&mut rig, &[60; 5], 0..5));
}

#[test]
fn a_study_that_goes_on_after_its_scoring_round_need_not_have_that_rounds_sites_or_weights() {
    for (weights, counted) in [([60, 60, 60, 60, 61], 5), ([60; 5], 4), ([100, 2, 2, 2, 2], 5)] {
        let mut rig = Rig::signed(5, 4, |charter: &mut Charter| charter.scores_last = true);
        set_rounds(&mut rig, 1);
        assert!(saves(&mut rig, &[60; 5], 0..5));
        deal(&mut rig, &[60; 5]);
        rig.seal_with(0..5);
        rig.play_until(Stage::Unmask);
        rig.send_releases(0..5).order(Decision::Score(None));

        set_rounds(&mut rig, 9);
        assert_eq!(wait(&rig, 0..counted as u32), None);
        assert!(saves(&mut rig, &weights, 0..counted));
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}

#[test]
fn status_names_the_newcomer_that_a_retry_needs_once_too_few_of_the_waived_sites_move() {
    let mut rig = long_study(5, 4, |_| {});
    lose_a_sum(&mut rig, &[60; 5], 0..4);
    rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2, 3])));
    rig.updates = [(0, 0.0), (1, 0.0)].into();
    assert!(!saves(&mut rig, &[60; 5], 0..4));
    assert_eq!(asked_for(&rig, 0..5).0, names(&[4]));
    rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
    assert!(saves(&mut rig, &[60; 5], 0..5));
}

/// Any two of the sums differ by enough. But the first less the other two leaves the last three sites.
#[test]
fn three_sums_may_not_combine_into_one_that_a_site_dominates() {
    for (last, is_safe) in [(8, true), (9, false)] {
        let (mut rig, weights) = (long_study(11, 4, |_| {}), [9, 9, 9, 9, 9, 9, 9, 9, 1, 1, last]);
        lose_a_sum(&mut rig, &weights, 0..4);
        lose_a_sum(&mut rig, &weights, 4..8);
        assert_eq!(saves(&mut rig, &weights, 0..11), is_safe);
    }
}

#[test]
fn a_step_that_is_repeated_after_a_scoring_round_is_clipped_as_it_was() {
    let mut rig = long_study(5, 5, |charter| charter.scores_last = true);
    let first_time = clip_the_outlier(&mut rig);
    rig.updates.clear();
    rig.update = 1e-3;
    set_rounds(&mut rig, 4);
    assert!(saves(&mut rig, &[60; 5], 0..5) && saves(&mut rig, &[60; 5], 0..5));
    deal(&mut rig, &[60; 5]);
    rig.seal_with(0..5);
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..5).order(Decision::Score(None));
    set_rounds(&mut rig, 9);
    go_back_with_the_same_sites(&mut rig, 1);
    assert_eq!(clipping_of_next_round(&mut rig).bound, first_time.bound);
}

#[test]
fn no_leader_can_have_a_repeated_step_clipped_otherwise() {
    let mut rig = long_study(8, 5, |_| {});
    let first_time = clip_the_outlier(&mut rig);
    go_back_with_the_same_sites(&mut rig, 1);
    deal(&mut rig, &[60; 8]);
    rig.seal_with(0..8);
    rig.play_until(Stage::Reports);
    let repeat = rig.send_mask_keys(0..8).repeat_after(wardround_secagg::Pass::Reports);
    rig.order(repeat);
    assert_eq!(*rig.ledger.study().unwrap().forecast(), Forecast::default());
    assert_eq!(clipping_of_next_round(&mut rig).bound, first_time.bound);
}

#[test]
fn undoing_a_restore_keeps_the_bound_on_outliers() {
    let mut rig = Rig::sized(5, 5);
    set_rounds(&mut rig, 99);
    let bound = clip_the_outlier(&mut rig).bound;
    restore(&mut rig, 1);

    restore(&mut rig, 2);
    assert_eq!(clipping_of_next_round(&mut rig).bound, bound);
}

#[test]
fn with_named_sums_the_first_step_is_repeated_only_by_its_own_sites() {
    let mut rig = long_study(8, 5, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    rig.proves = false;
    let saves_numbered = |rig: &mut Rig| {
        assert!(seals(rig, 0..8));
        rig.play_until(Stage::Unmask);
        let version = rig.send_releases(0..8).numbered_version();
        rig.order(Decision::Save(version));
    };
    saves_numbered(&mut rig);
    restore(&mut rig, 0);
    assert!(Leader::new(0..8).never_decides(&rig));
    assert!(wait(&rig, 0..8).unwrap().to_string().contains("--same-sites"));
    assert!(!seals(&mut rig, 0..5));
    rig.order(Decision::Abort(AbortReason::RetryRule));
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    saves_numbered(&mut rig);
}

#[test]
fn a_study_that_is_started_again_after_a_backup_is_restored_waits_for_the_roots_waiver() {
    let mut rig = Rig::without_study(INVITED, QUORUM);
    rig.ledger = Backup::of(&rig.ledger).restore(&rig.authority).0;
    rig.now = rig.now + std::time::Duration::from_secs(1);
    rig.apply(Command::Found {
        format: formats().newest,
        replicas: [0, 1, 2].into(),
        aggregators: [].into(),
    });
    for boot_id in boot_ids(&[0, 1, 2]) {
        rig.apply(Command::Join { boot_id, replaces: rig.ledger.boot_id_of(boot_id.node) });
    }
    assert_eq!(rig.apply(rig.start_study(&[0, 1])), Outcome::Done);
    assert_eq!(rig.decide(Decision::Invite((0..INVITED).map(name).collect())), Outcome::NoOp);
    rig.steer(Steering::AllowRetry(waiver_after_backup(&rig)));
    assert!(rig.version() > 1_000_000 && seals(&mut rig, 0..QUORUM));
}

pub fn long_study(sites: usize, quorum: usize, edit: impl FnOnce(&mut Charter)) -> Rig {
    let mut rig = Rig::signed(sites, quorum, edit);
    set_rounds(&mut rig, 999);
    rig
}

/// What `audit verify` finds wrong with the log so far.
pub fn flaw_in_the_log(rig: &mut Rig) -> Option<String> {
    rig.apply(Command::Checkpoint);
    let export = String::from_iter(rig.lines.iter().map(|line| format!("{}\n", line.trim_end())));
    let flaw = wardround_audit::verify(export.as_bytes(), &root().public(), &Default::default()).err();
    flaw.map(|flaw| format!("{flaw:?}"))
}

pub fn set_rounds(rig: &mut Rig, rounds: u64) {
    let settings = Settings { rounds, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
}

/// The first sites form a cohort with these weights.
pub fn deal(rig: &mut Rig, weights: &[u32]) {
    rig.play_until(Stage::Deal);
    for (site, &weight) in weights.iter().enumerate() {
        let deal = rig.deal(site, |dealing| dealing.weight = weight);
        assert_eq!(rig.send(site, SiteMessage::Deal(deal)), Outcome::Done);
    }
    rig.order(Decision::FormCohort);
}

/// Plays a round in which a leader tries to count these sites, and says whether it has saved a version.
pub fn saves(rig: &mut Rig, weights: &[u32], counted: Range<usize>) -> bool {
    deal(rig, weights);
    if !seals(rig, counted) {
        rig.order(Decision::Abort(AbortReason::RetryRule));
        return false;
    }
    matches!(rig.conclude(), Decision::Save(_))
}

pub fn lose_a_sum(rig: &mut Rig, weights: &[u32], counted: Range<usize>) {
    deal(rig, weights);
    rig.seal_with(counted);
    assert!(rig.review().is_ok());
    rig.order(Decision::Abort(AbortReason::TooFewShares));
}

fn go_back_with_the_same_sites(rig: &mut Rig, version: u64) {
    restore(rig, version);
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
}

/// The sites that `status` asks the root to name, and why.
fn asked_for(rig: &Rig, online: Range<u32>) -> (Vec<wardround_identity::Name>, Option<ChangedTerms>) {
    let Some(RetryWait::Sites { exposed, changed_terms, .. }) = wait(rig, online) else { panic!("no wait") };
    (exposed, changed_terms)
}

/// Saves two versions among five sites. Returns the clipping of the second, which clips one of them.
fn clip_the_outlier(rig: &mut Rig) -> Clipping {
    clip_the_outlier_and(rig, |rig| assert!(saves(rig, &[60; 5], 0..5)))
}

fn clip_the_outlier_and(rig: &mut Rig, second_round: impl FnOnce(&mut Rig)) -> Clipping {
    rig.update = 1e-4;
    assert!(saves(rig, &[60; 5], 0..5));
    rig.updates.insert(OUTLIER, 0.5);
    let clipping = rig.ledger.study().unwrap().forecast().plan.clipping;
    assert!(clipping.bound.is_some());
    second_round(rig);
    clipping
}

fn clipping_of_next_round(rig: &mut Rig) -> Clipping {
    rig.play_until(Stage::Upload);
    rig.placement(0).context.plan.clipping
}
