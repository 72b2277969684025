//! The best version, patience, and the round that scores the last version.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome, Rejection, Study};
use wardround_model::{Metrics, Provenance};
use wardround_protocol::{BestRule, Charter, Event, Mode, Operation, Settings, Stage, Steering, Target};

use crate::deletion::{begin_backup, kept, retain};
use crate::rig::*;

#[test]
fn only_a_figure_from_every_site_counts_and_only_a_clear_gain_renews_the_patience() {
    let mut rig = with_patience(100);
    let mut partial = loss(0.0);
    partial.provenance.as_mut().unwrap().counted_sites += 1;
    for metrics in [Some(loss(5.0)), Some(loss(4.95)), None, Some(partial)] {
        save(&mut rig, metrics);
    }
    assert_eq!((best(&rig), study(&rig).is_scoring()), (1, false));
    save(&mut rig, Some(loss(4.95)));
    assert!(rig.events.contains(&Event::PatienceRanOut { version: 5 }));
    assert_eq!((best(&rig), study(&rig).is_scoring()), (1, true));
    score(&mut rig, 1.0);
    assert_eq!(best(&rig), 5);
    assert!(rig.events.contains(&Event::StudyFinished { version: 5 }));
}

#[test]
fn a_scoring_round_saves_nothing_and_no_other_round_ends_without_saving() {
    let mut rig = with_patience(1);
    open_sum(&mut rig);
    assert_eq!(rig.decide(Decision::Score(None)), Outcome::NoOp);
    save(&mut rig, None);
    rig.play_until(Stage::Reports);
    assert_eq!((rig.decide(Decision::Score(None)), rig.format().size().parameters), (Outcome::NoOp, 0));
    open_sum(&mut rig);
    assert_eq!(rig.decide(Decision::Save(rig.numbered_version())), Outcome::NoOp);
    let restoration = Steering::Restore(rig.restoration(0));
    assert_eq!(rig.steer(restoration), Outcome::Rejected(Rejection::Finished));
    rig.order(Decision::Score(None));
    assert_eq!((rig.decide(Decision::Score(None)), rig.version()), (Outcome::NoOp, 1));
}

#[test]
fn a_scored_model_is_free_for_another_study_and_its_own_goes_on_with_the_plan_that_it_had() {
    let mut rig = with_patience(1);
    save(&mut rig, None);
    let learned = study(&rig).forecast().clone();
    score(&mut rig, 1.0);
    assert!(!study(&rig).trains_on(study(&rig).newest().hash));
    amend(&mut rig, |settings| settings.rounds = 2);
    rig.play_until(Stage::Keys);
    assert!(*study(&rig).forecast() == learned && learned != Default::default());
}

#[test]
fn going_back_gives_up_the_later_best_and_renews_the_patience() {
    let mut rig = with_patience(100);
    [5.0, 4.0, 6.0, 1.0, 6.0].into_iter().for_each(|it| save(&mut rig, Some(loss(it))));
    assert_eq!(best(&rig), 3);
    save(&mut rig, Some(loss(6.0)));
    assert!(study(&rig).has_patience_run_out());
    restore(&mut rig, 2);
    assert_eq!((best(&rig), study(&rig).has_patience_run_out()), (1, false));
}

#[test]
fn going_back_over_the_best_makes_the_best_of_the_kept_versions_the_best() {
    let mut rig = under_rule(Rig::signed, None, 100);
    retain(&mut rig, |it| (it.last, it.every) = (4, Some(4)));
    [2.0, 1.0, 0.3, 0.35, 0.33, 0.36, 0.34, 0.31, 0.6, 0.29]
        .into_iter()
        .for_each(|it| save(&mut rig, Some(loss(it))));
    assert_eq!((best(&rig), kept(&rig)), (9, vec![0, 4, 7, 8, 9, 10]));
    restore(&mut rig, 8);
    assert_eq!(best(&rig), 7);
}

#[test]
fn backups_hold_no_versions_after_the_best_once_they_have_ended() {
    let mut rig = under_rule(Rig::signed, None, 100);
    retain(&mut rig, |_| {});
    for version in 0..6 {
        let backup = begin_backup(&mut rig);
        save(&mut rig, Some(loss(version.into())));
        rig.operate(Operation::EndBackup(backup));
    }
    assert_eq!(kept(&rig), [0, 5, 6]);
}

#[test]
fn an_amendment_renews_the_patience_before_and_during_the_scoring_round() {
    for has_begun in [false, true] {
        let mut rig = under_rule(Rig::signed, Some(2), 100);
        (0..3).for_each(|_| save(&mut rig, Some(loss(1.0))));
        if has_begun {
            rig.play_until(Stage::Keys);
        }
        amend(&mut rig, |settings| settings.rounds = 99);

        if has_begun {
            score(&mut rig, 1.0);
        }
        assert!(!study(&rig).is_finished() && !study(&rig).is_scoring());
        (0..3).for_each(|_| save(&mut rig, Some(loss(1.0))));
        assert!(rig.events.contains(&Event::PatienceRanOut { version: 6 }));
    }
}

#[test]
fn going_back_starts_a_study_again_that_its_patience_has_ended() {
    let mut rig = with_patience(100);
    (0..3).for_each(|_| save(&mut rig, Some(loss(1.0))));
    score(&mut rig, 1.0);
    assert!(study(&rig).is_finished());
    restore(&mut rig, 1);
    assert!(!study(&rig).is_finished() && !study(&rig).has_patience_run_out());
}

#[test]
fn a_round_that_lacks_a_site_neither_chooses_the_best_version_nor_uses_up_the_patience() {
    let save_with = |rig: &mut Rig, sites, figure| {
        rig.seal_with(0..sites);
        open_sum(rig);
        rig.order(Decision::Save(edited(rig.numbered_version(), |it| it.metrics = Some(loss(figure)))));
    };
    let mut rig = with_patience(100);
    for (sites, figure) in [(5, 5.0), (4, 1.0), (5, 4.0), (5, 3.0), (4, 0.9)] {
        save_with(&mut rig, sites, figure);
    }
    assert_eq!((best(&rig), study(&rig).has_patience_run_out()), (3, false));
    save_with(&mut rig, 4, 0.95);
    assert_eq!((best(&rig), study(&rig).has_patience_run_out()), (3, false));
    // The same four sites now show progress.
    save_with(&mut rig, 4, 0.6);
    assert_eq!(best(&rig), 6);
}

#[test]
fn a_long_absence_of_one_site_does_not_choose_the_best_version() {
    let rig = after_figures(None, &[(5, 5.0), (4, 1.0), (4, 1.0), (4, 1.0), (4, 1.0), (5, 2.0)]);
    assert_eq!(study(&rig).best().map(|it| (it.version, it.value)), Some((5, 2.0)));
    let overfitting =
        [(5, 5.0), (5, 4.0), (5, 4.1), (4, 1.2), (4, 1.3), (4, 1.4), (4, 1.5), (4, 1.6), (5, 4.7)];
    assert_eq!(best(&after_figures(None, &overfitting)), 1);
}

#[test]
fn a_version_that_is_worse_on_the_same_sites_does_not_win_after_an_absence() {
    for step in [0.02, -0.001] {
        let away = [0.0, 1.0, 2.0, 3.0].map(|rounds| (4, 0.43 + rounds * step));
        let rig = after_figures(None, &[&[(5, 0.6), (5, 0.51)][..], &away, &[(5, 0.61)]].concat());
        assert_eq!(best(&rig), if step > 0.0 { 1 } else { 5 });
    }
}

#[test]
fn the_sites_of_a_steep_first_round_get_no_gain_when_they_recur() {
    let rig = after_figures(
        None,
        &[(4, 2.3), (5, 1.0), (5, 0.5), (5, 0.6), (4, 0.65), (4, 0.7), (4, 0.75), (4, 0.8)],
    );
    assert_eq!(best(&rig), 2);
}

#[test]
fn the_sites_of_a_steep_first_round_get_no_gain_after_going_back() {
    let mut rig = after_figures(None, &[(4, 2.3), (7, 1.0), (7, 0.5), (7, 0.6), (7, 0.7)]);
    restore(&mut rig, 3);
    report(&mut rig, &[(4, 0.65), (4, 0.7)]);
    assert_eq!(best(&rig), 2);
}

#[test]
fn going_back_to_before_a_site_joined_takes_its_jump_back() {
    for with_newcomers in [5.0, 0.1] {
        let mut rig = after_figures(None, &[(4, 0.9), (7, with_newcomers), (7, with_newcomers)]);
        restore(&mut rig, 0);
        report(&mut rig, &[(4, 0.95), (4, 0.901)]);
        assert_eq!(best(&rig), 0);
        report(&mut rig, &[(4, 0.899)]);
        assert_eq!(best(&rig), 6);
    }
}

#[test]
fn a_spike_just_before_the_sites_change_does_not_hold_the_best_version_back() {
    for (before, after) in [(4, 5), (5, 4)] {
        let start = [(5, 1.0), (5, 0.9), (before, 0.8), (before, 0.7), (before, 1.5)];
        assert_eq!(best(&after_figures(None, &[&start[..], &[(after, 0.6), (after, 0.55)]].concat())), 6);
    }
}

#[test]
fn a_gain_that_no_newcomer_could_explain_ends_a_long_spike() {
    let spike = [(4, 0.69), (4, 1.4), (4, 1.5), (4, 1.4), (4, 1.5), (5, 0.55), (5, 0.5)];
    assert_eq!(best(&after_figures(None, &spike)), 6);
}

#[test]
fn a_doubtful_link_neither_ends_the_study_nor_deletes_the_version_with_the_best_figure() {
    let mut rig = with_patience(100);
    assert_eq!(retain(&mut rig, |it| it.last = 2), Outcome::Done);
    report(&mut rig, &[(5, 3.0), (5, 2.0), (5, 2.9), (4, 1.0), (4, 0.8), (4, 0.6)]);
    assert!(best(&rig) == 1 && !study(&rig).has_patience_run_out());
    report(&mut rig, &[(4, 0.7)]);
    assert_eq!(kept(&rig), [1, 5, 6, 7]);
}

#[test]
fn a_study_goes_on_while_it_improves_at_the_sites_that_are_left() {
    let rounds = [(5, 2.0), (5, 1.6), (4, 4.0), (4, 3.8), (4, 3.6), (4, 3.4)];
    let mut rig = after_figures(Some(2), &rounds);
    assert!(!study(&rig).has_patience_run_out());
    report(&mut rig, &[(4, 3.5), (4, 3.6)]);
    assert!(study(&rig).has_patience_run_out());
}

#[test]
fn a_lasting_setback_is_not_taken_for_a_spike() {
    let leaver = [(5, 0.6), (5, 0.52), (5, 0.7), (5, 0.7), (4, 0.537), (4, 0.527)];
    assert_eq!(best(&after_figures(None, &leaver)), 1);
    let returner = [(5, 0.6), (5, 0.55), (4, 0.5), (4, 0.401), (4, 0.421), (4, 0.441), (5, 0.404)];
    assert_eq!(best(&after_figures(None, &returner)), 3);
}

#[test]
fn a_gain_that_no_newcomer_could_explain_wins_at_once() {
    assert_eq!(best(&after_figures(None, &[(4, 0.69), (4, 0.75), (5, 0.3), (5, 0.31)])), 2);
}

#[test]
fn a_gain_proves_nothing_if_a_site_has_left_as_others_joined() {
    let mut rig = after_figures(None, &[(4, 0.549), (4, 0.577), (4, 0.604)]);
    [0.2, 0.21].into_iter().for_each(|figure| report_from(&mut rig, 1..6, figure));
    assert_eq!(best(&rig), 0);
}

#[test]
fn a_gain_over_a_setback_is_no_gain_over_the_best_version() {
    assert_eq!(best(&after_figures(None, &[(4, 0.5), (4, 0.9), (5, 0.45), (5, 0.46)])), 0);
}

#[test]
fn a_newcomer_can_explain_any_gain_in_the_auroc() {
    let rule =
        BestRule { metric: "auroc".into(), site: None, mode: Mode::Max, patience: None, min_delta: 0.0 };
    let mut rig = Rig::signed(INVITED, QUORUM, |it| it.best = Some(rule));
    amend(&mut rig, |settings| settings.rounds = 9);
    for (sites, auroc) in [(4, 763_000), (4, 746_000), (4, 727_000), (5, 855_000), (5, 850_000)] {
        let mut metrics =
            Metrics { records: 2000 * sites as u64, auroc_millionths: Some(auroc), ..loss(0.5) };
        metrics.provenance.as_mut().unwrap().sites.insert("auroc".into(), 4);
        rig.seal_with(0..sites);
        open_sum(&mut rig);
        rig.order(Decision::Save(edited(rig.numbered_version(), |it| it.metrics = Some(metrics))));
    }
    assert_eq!(best(&rig), 0);
}

#[test]
fn a_site_that_returns_wins_the_tie_only_while_the_model_improves() {
    for (last, expected) in [(737, 2), (790, 4)] {
        let rig = with_a_small_unit(&[(5, 520), (4, 713), (4, 782), (4, last), (5, 900)]);
        assert_eq!(best(&rig), expected);
    }
}

#[test]
fn a_proven_gain_wins_whatever_the_newcomers_are_called() {
    for first in [0, 2, 7] {
        let rule = study(&with_patience(9)).charter.body.best.clone();
        let mut rig = Rig::signed(15, 8, |it| it.best = rule);
        amend(&mut rig, |settings| settings.rounds = 9);
        for (sites, figure) in [(first..first + 8, 1.0), (first..first + 8, 0.8), (0..15, 0.2)] {
            let metrics = Metrics { records: 100 * sites.len() as u64, ..loss(figure) };
            rig.seal_with(sites);
            rig.play_until(Stage::Unmask);
            let new = rig.send_releases(0..15).numbered_version();
            rig.order(Decision::Save(edited(new, |it| it.metrics = Some(metrics))));
        }
        assert_eq!(best(&rig), 2, "{first}");
    }
}

#[test]
fn single_dips_do_not_add_up_while_the_sites_that_are_left_improve() {
    let rounds = [(5, 2.0), (5, 1.6), (4, 5.0), (4, 5.1), (4, 4.8), (4, 4.9), (4, 4.6), (4, 4.7)];
    let mut rig = after_figures(Some(2), &[]);
    for round in rounds {
        report(&mut rig, &[round]);
        assert!(!study(&rig).has_patience_run_out());
    }
    report(&mut rig, &[(4, 4.55)]);
    assert!(study(&rig).has_patience_run_out());
}

#[test]
fn a_leaver_does_not_hold_back_an_auroc_or_a_percentage() {
    for (metric, figures) in [("auroc", [0.8, 0.81, 0.69, 0.7]), ("loss", [80.0, 81.0, 75.0, 76.0])] {
        let rule =
            BestRule { metric: metric.into(), site: None, mode: Mode::Max, patience: None, min_delta: 0.0 };
        let mut rig = Rig::signed(INVITED, QUORUM, |it| it.best = Some(rule));
        amend(&mut rig, |settings| settings.rounds = 9);
        for ((sites, records), figure) in [(5, 600), (5, 600), (4, 400), (4, 400)].into_iter().zip(figures) {
            let mut metrics =
                Metrics { records, auroc_millionths: Some((figure * 1e6) as u32), ..loss(figure) };
            metrics.provenance.as_mut().unwrap().sites.insert("auroc".into(), 4);
            rig.seal_with(0..sites);
            open_sum(&mut rig);
            rig.order(Decision::Save(edited(rig.numbered_version(), |it| it.metrics = Some(metrics))));
        }
        assert_eq!(best(&rig), 3, "{metric}");
    }
}

#[test]
fn a_sample_that_recurs_by_chance_does_not_hold_the_best_version_back() {
    let mut rig = after_figures(None, &[]);
    for (first, figure) in [(0, 0.9), (0, 0.8), (1, 0.7), (2, 0.6), (3, 0.5)] {
        report_from(&mut rig, first..first + 4, figure);
    }
    assert_eq!(best(&rig), 4);
}

#[test]
fn a_site_that_is_dropped_while_the_study_goes_back_does_not_choose_the_best_version() {
    let mut rig = after_figures(None, &[(7, 3.0), (7, 2.9), (7, 2.95), (7, 3.0)]);
    restore(&mut rig, 2);
    report(&mut rig, &[(4, 2.55), (4, 2.6), (4, 2.65), (4, 2.7), (4, 2.75)]);
    assert_eq!(best(&rig), 1);
}

#[test]
fn undoing_a_way_back_makes_the_same_version_the_best_again() {
    let mut rig = after_figures(None, &[]);
    retain(&mut rig, |it| (it.last, it.versions) = (2, [1].into()));
    report(&mut rig, &[0.9, 0.8, 0.6, 0.3, 0.1, 0.4, 0.5].map(|it| (4, it)));
    restore(&mut rig, 1);
    rig.play_until(Stage::Keys);
    retain(&mut rig, |it| (it.last, it.versions) = (2, [0, 1].into()));
    assert!(best(&rig) == 1 && kept(&rig).contains(&4));
    restore(&mut rig, 7);
    report(&mut rig, &[(4, 0.55)]);
    assert_eq!(best(&rig), 4);
    restore(&mut rig, 1);
    report(&mut rig, &[(7, 0.9)]);
    assert!(best(&rig) == 1 && !kept(&rig).contains(&4));
}

#[test]
fn undoing_a_way_back_still_finds_the_version_with_the_best_figure_as_it_is() {
    let mut rig = after_figures(None, &[]);
    retain(&mut rig, |it| (it.last, it.versions) = (2, [2].into()));
    report(&mut rig, &[(5, 3.0), (5, 2.0), (5, 2.9), (4, 1.0), (4, 0.8), (4, 0.6), (4, 0.7), (4, 0.7)]);
    assert_eq!((best(&rig), kept(&rig)), (1, vec![1, 2, 5, 7, 8]));
    restore(&mut rig, 2);
    restore(&mut rig, 8);
    report(&mut rig, &[(4, 0.7)]);
    assert!(kept(&rig).contains(&5), "{:?}", kept(&rig));
    restore(&mut rig, 2);
    report(&mut rig, &[(5, 2.9)]);
    assert!(!kept(&rig).contains(&5));
}

#[test]
fn once_the_best_is_lost_no_version_beats_an_earlier_one_that_its_own_sites_prefer() {
    let mut rig = after_figures(None, &[]);
    retain(&mut rig, |it| (it.last, it.versions) = (2, [0, 2, 3].into()));
    save(&mut rig, None);
    report(&mut rig, &[(4, 0.1), (7, 0.5)]);
    restore(&mut rig, 0);
    report(&mut rig, &[(7, 0.9)]);
    restore(&mut rig, 3);
    report(&mut rig, &[(7, 0.6)]);
    assert_eq!((best(&rig), kept(&rig).contains(&1)), (2, false));
}

#[test]
fn a_stop_after_going_back_spares_the_former_best_until_the_root_deletes_it() {
    let mut rig = after_figures(None, &[]);
    retain(&mut rig, |it| (it.last, it.versions) = (2, [1].into()));
    report(&mut rig, &[0.9, 0.8, 0.6, 0.3, 0.1, 0.4, 0.5].map(|it| (4, it)));
    restore(&mut rig, 1);
    rig.steer(Steering::Stop);
    assert_eq!(kept(&rig), [1, 4, 6, 7, 8]);
    retain(&mut rig, |it| (it.last, it.finished_at, it.signed_at.0) = (2, Some(8), it.signed_at.0 + 1));
    assert_eq!(kept(&rig), [1, 7, 8]);
}

#[test]
fn a_model_that_repeated_steps_make_again_is_kept_apart_from_its_scoring_round() {
    for (sites, is_shown) in [(5, false), (6, true)] {
        let mut rig = under_rule(Rig::signed, None, 1);
        report(&mut rig, &[(6, 0.9)]);
        rig.seal_with(0..6);
        score(&mut rig, 0.8);
        amend(&mut rig, |settings| settings.rounds = 9);
        restore(&mut rig, 0);
        report(&mut rig, &[(6, 0.9), (sites, 0.8)]);
        assert_eq!(study(&rig).metrics().unwrap().loss.is_some(), is_shown);
    }
}

#[test]
fn the_untrained_model_does_not_win_because_the_first_two_rounds_lack_different_sites() {
    let mut rig = with_patience(100);
    for (sites, figure) in [(0..4, 1.0), (1..5, 5.0), (0..5, 4.0), (0..5, 3.5), (0..5, 3.0)] {
        assert!(!study(&rig).has_patience_run_out());
        report_from(&mut rig, sites, figure);
    }
    assert_eq!(best(&rig), 4);
}

#[test]
fn a_site_that_joins_late_neither_chooses_the_best_version_nor_uses_up_the_patience() {
    let rig = after_figures(Some(2), &[(4, 2.0), (4, 1.5), (5, 4.0), (5, 3.5), (5, 3.0), (5, 3.1)]);
    assert_eq!(study(&rig).best().map(|it| (it.version, it.value)), Some((4, 3.0)));
    assert!(!study(&rig).has_patience_run_out());
    assert_eq!(best(&after_figures(None, &[(4, 2.0), (4, 1.5), (4, 1.6), (5, 1.0), (5, 1.1)])), 1);
}

#[test]
fn a_spoiled_version_on_which_a_site_fails_is_not_the_best() {
    let spoiled =
        [(5, 2.0), (5, 1.0), (4, 50.0), (4, 48.0), (4, 46.0), (4, 44.0), (4, 42.0), (5, 40.0), (5, 38.0)];
    assert_eq!(best(&after_figures(None, &spoiled)), 1);
}

#[test]
fn the_best_version_does_not_stay_behind_when_the_easiest_site_leaves_for_good() {
    let rig = after_figures(None, &[(5, 2.0), (5, 1.9), (4, 2.8), (4, 2.7), (4, 2.6), (4, 2.5), (4, 2.4)]);
    assert_eq!(best(&rig), 6);
}

#[test]
#[should_panic(expected = "known issue: best-of-other-sites")]
fn an_easy_sample_of_sites_does_not_choose_the_best_version() {
    let mut rig = after_figures(None, &[]);
    // Site `n` has a loss of `n + 1`, which falls by 0.1 with each version.
    for (first, figure) in [2.5, 3.4, 4.3, 5.2].into_iter().enumerate() {
        report_from(&mut rig, first..first + 4, figure);
    }
    assert!(best(&rig) == 3, "known issue: best-of-other-sites: version {} is the best", best(&rig));
}

#[test]
#[should_panic(expected = "known issue: best-of-other-sites")]
fn a_small_unit_that_leaves_with_most_of_the_cases_does_not_hold_the_best_version_back() {
    // Each version gains 0.01 on any set of sites.
    let rig = with_a_small_unit(&[(5, 860), (5, 870), (4, 750), (4, 760), (4, 770), (4, 780)]);
    assert!(best(&rig) == 5, "known issue: best-of-other-sites: version {} is the best", best(&rig));
}

#[test]
fn a_target_that_the_last_round_reaches_does_not_hold_up_the_scoring() {
    let mut rig = with_patience(1);
    amend(&mut rig, |settings| settings.target = Target { loss_millionths: Some(1), ..Target::default() });
    save(&mut rig, Some(loss(0.0)));
    score(&mut rig, 1.0);
    let end = [Event::TargetReached { version: 0 }, Event::StudyFinished { version: 1 }];
    assert!(end.iter().all(|event| rig.events.contains(event)));
}

fn with_patience(rounds: u64) -> Rig {
    under_rule(Rig::signed, Some(2), rounds)
}

/// Each round counts so many sites, which report this loss.
fn after_figures(patience: Option<u32>, rounds: &[(usize, f64)]) -> Rig {
    let mut rig = under_rule(Rig::signed, patience, 100);
    report(&mut rig, rounds);
    rig
}

/// Each round counts so many sites, with this AUROC in thousandths. The fifth has few records, but lifts it by over 0.1.
fn with_a_small_unit(rounds: &[(usize, u32)]) -> Rig {
    let rule =
        BestRule { metric: "auroc".into(), site: None, mode: Mode::Max, patience: None, min_delta: 0.0 };
    let mut rig = Rig::signed(INVITED, QUORUM, |it| it.best = Some(rule));
    amend(&mut rig, |settings| settings.rounds = 99);
    for &(sites, auroc) in rounds {
        let records = if sites == 5 { 8400 } else { 8000 };
        let mut metrics = Metrics { records, auroc_millionths: Some(1000 * auroc), ..loss(0.5) };
        metrics.provenance.as_mut().unwrap().sites.insert("auroc".into(), 4);
        rig.seal_with(0..sites);
        open_sum(&mut rig);
        rig.order(Decision::Save(edited(rig.numbered_version(), |it| it.metrics = Some(metrics))));
    }
    rig
}

fn report(rig: &mut Rig, rounds: &[(usize, f64)]) {
    rounds.iter().for_each(|&(sites, figure)| report_from(rig, 0..sites, figure));
}

/// The first four sites have 100 records each, and the others 300.
fn report_from(rig: &mut Rig, sites: Range<usize>, figure: f64) {
    let records = sites.clone().map(|site| if site < 4 { 100 } else { 300 }).sum();
    rig.seal_with(sites);
    open_sum(rig);
    let mut metrics = Metrics { records, ..loss(figure) };
    metrics.provenance.as_mut().unwrap().evaluated_version = rig.version();
    rig.order(Decision::Save(edited(rig.numbered_version(), |it| it.metrics = Some(metrics))));
}

type Edit = Box<dyn FnOnce(&mut Charter)>;

fn under_rule(start: fn(usize, usize, Edit) -> Rig, patience: Option<u32>, rounds: u64) -> Rig {
    let min_delta = if patience.is_some() { 0.1 } else { 0.0 };
    let rule = BestRule { metric: "loss".into(), site: None, mode: Mode::Min, patience, min_delta };
    let mut rig = start(INVITED, QUORUM, Box::new(|it| (it.best, it.scores_last) = (Some(rule), true)));
    amend(&mut rig, |settings| settings.rounds = rounds);
    rig
}

fn amend(rig: &mut Rig, change: impl FnOnce(&mut Settings)) {
    let mut settings = study(rig).settings().clone();
    change(&mut settings);
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
}

fn open_sum(rig: &mut Rig) {
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..THRESHOLD);
}

fn save(rig: &mut Rig, metrics: Option<Metrics>) {
    open_sum(rig);
    rig.order(Decision::Save(edited(rig.new_version(&[0, 1]), |it| it.metrics = metrics)));
}

fn score(rig: &mut Rig, value: f64) {
    open_sum(rig);
    rig.order(Decision::Score(Some(loss(value))));
}

fn study(rig: &Rig) -> &Study {
    rig.ledger.study().unwrap()
}

fn best(rig: &Rig) -> u64 {
    study(rig).best().unwrap().version
}

pub fn loss(loss: f64) -> Metrics {
    let provenance =
        Provenance { counted_sites: 4, sites: [("loss".into(), 4)].into(), ..Provenance::default() };
    Metrics { loss: Some(loss), provenance: Some(provenance), ..Metrics::default() }
}
