//! The best version, patience, and the round that scores the last version.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome, Rejection, Study};
use wardround_model::{Metrics, Provenance, Vote};
use wardround_protocol::{BestRule, Charter, Event, Mode, Operation, Settings, Stage, Steering, Target};

use crate::deletion::{begin_backup, kept, retain};
use crate::rig::*;

#[test]
fn only_votes_choose_the_best_version_and_use_up_the_patience() {
    let mut rig = with_patience(100);
    let [won, lost] = [Vote::Won, Vote::Lost].map(Some);
    for (figure, vote) in [(Some(5.0), won), (None, won), (Some(0.0), lost), (Some(0.0), None), (None, None)]
    {
        save_with(&mut rig, figure.map(loss), vote);
    }
    assert_eq!(study(&rig).best().map(|it| (it.version, it.value)), Some((1, None)));
    assert_eq!((study(&rig).undecided_votes(), study(&rig).is_scoring()), (2, false));
    save_with(&mut rig, Some(loss(0.0)), lost);
    assert!(rig.events.contains(&Event::Voted { version: 5, against: Some(1), result: Vote::Lost }));
    assert!(rig.events.contains(&Event::PatienceRanOut { version: 6 }));
    rig.play_until(Stage::Keys);
    assert_eq!(rig.ledger.round().unwrap().invitation().best, study(&rig).version(1));
    score(&mut rig, 1.0);
    assert!(best(&rig) == 6 && rig.events.contains(&Event::StudyFinished { version: 6 }));
}

#[test]
fn the_proven_ballots_decide_and_fewer_than_three_voters_decide_nothing() {
    let [full, half, tie, against, abstains] = [[2, 2], [1, 2], [0, 2], [-2, 2], [0, -2]];
    for (ballots, vote) in [
        ([half, half, half, against], Some(Vote::Won)),
        ([half, half, abstains, against], Some(Vote::Lost)),
        ([half, tie, tie, abstains], Some(Vote::Won)),
        ([full, full, abstains, abstains], None),
    ] {
        let mut rig = with_patience(100);
        rig.ballots = ballots.into();
        rig.seal_with(0..4);
        open_sum(&mut rig);
        assert_eq!(rig.new_version(&[0, 1]).vote, vote, "{ballots:?}");
    }
}

#[test]
fn a_site_that_masks_more_votes_than_it_has_proven_starts_an_inquest() {
    let mut rig = with_patience(100);
    rig.play_until(Stage::Upload);
    let first = first_of_the_ballot(&rig);
    let stuffed = rig.send_upload(0, |integers| integers[first] = 100);
    let batch = rig.batch_of(vec![stuffed]);
    rig.judge(&batch);
    rig.seal_with(1..4);
    open_sum(&mut rig);
    let Err(Decision::Investigate(inquiry)) = rig.unmask(&rig.masked_sum()) else { panic!("it was counted") };
    assert_eq!(Some(inquiry.row as usize), rig.format().ballot_row());
}

#[test]
fn no_site_can_prove_more_than_one_vote_and_none_that_the_rule_leaves_out_can_prove_any() {
    for only in [None, Some(name(0))] {
        let rule = BestRule {
            metric: "loss".into(),
            site: only.clone(),
            mode: Mode::Min,
            patience: None,
            min_delta: 0.0,
        };
        let mut rig =
            Rig::signed(INVITED, QUORUM, |it| (it.best, it.shown_sites) = (Some(rule), [name(0)].into()));
        rig.play_until(Stage::Upload);
        for site in [0, 1] {
            let may_vote = (site == 0) == only.is_some();
            for ballot in [[0, 0], [1, 0], [-2, 2], [3, 0], [0, -3]] {
                let (mut integers, _) = rig.encode(site);
                integers[first_of_the_ballot(&rig)..][..2].copy_from_slice(&ballot);
                let most = if may_vote { 2 } else { 0 };
                let is_taken = rig
                    .prove(site, &integers)
                    .is_ok_and(|it| rig.verify(site, &rig.trailer(site, it)).is_ok());
                assert_eq!(
                    is_taken,
                    ballot.iter().all(|it| it.abs() <= most),
                    "{only:?}, {site}, {ballot:?}"
                );
            }
        }
    }
}

#[test]
fn after_going_back_to_a_time_whose_best_is_deleted_the_next_vote_names_one() {
    for steps in [&[8][..], &[9, 8]] {
        let mut rig = under_rule(Rig::signed, None, 100);
        retain(&mut rig, |it| (it.last, it.every) = (4, Some(4)));
        [2.0, 1.0, 0.3, 0.35, 0.33, 0.36, 0.34, 0.31, 0.6, 0.29]
            .into_iter()
            .for_each(|it| save(&mut rig, Some(loss(it))));
        assert_eq!((best(&rig), kept(&rig)), (9, vec![0, 4, 7, 8, 9, 10]));
        steps.iter().for_each(|&version| restore(&mut rig, version));
        assert_eq!(study(&rig).best(), None, "the untrained model is the only former best that is left");
        let version = rig.version();
        save(&mut rig, Some(loss(0.6)));
        assert!(rig.events.contains(&Event::Voted { version, against: Some(0), result: Vote::Won }));
        assert_eq!(best(&rig), version);
    }
}

#[test]
fn a_scoring_round_can_reach_the_target_and_going_back_over_a_version_forgets_that_it_did() {
    let under_target = |rounds| {
        let mut rig = with_patience(rounds);
        amend(&mut rig, |settings| {
            settings.target = Target { loss_millionths: Some(1), ..Target::default() }
        });
        save(&mut rig, Some(loss(1.0)));
        rig
    };
    let mut rig = under_target(1);
    score(&mut rig, 0.0);
    assert_eq!((study(&rig).target_reached_by(), study(&rig).is_finished()), (Some(1), true));
    for (version, named) in [(0, None), (1, Some(1))] {
        let mut rig = under_target(100);
        save(&mut rig, Some(loss(0.0)));
        restore(&mut rig, version);
        assert_eq!((study(&rig).target_reached_by(), study(&rig).paused()), (named, named.is_some()));
    }
}

#[test]
fn a_scoring_round_saves_nothing_and_no_other_round_ends_without_saving() {
    let mut rig = with_patience(1);
    open_sum(&mut rig);
    assert_eq!(rig.decide(Decision::Score(None, None)), Outcome::NoOp);
    save(&mut rig, None);
    rig.play_until(Stage::Reports);
    assert_eq!((rig.decide(Decision::Score(None, None)), rig.format().size().parameters), (Outcome::NoOp, 0));
    open_sum(&mut rig);
    assert_eq!(rig.decide(Decision::Save(rig.numbered_version())), Outcome::NoOp);
    let restoration = Steering::Restore(rig.restoration(0));
    assert_eq!(rig.steer(restoration), Outcome::Rejected(Rejection::Finished));
    rig.order(Decision::Score(None, None));
    assert_eq!((rig.decide(Decision::Score(None, None)), rig.version()), (Outcome::NoOp, 1));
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
    let vote = Some(vote_on(rig, figure));
    rig.order(Decision::Save(edited(rig.numbered_version(), |it| {
        (it.metrics, it.vote) = (Some(metrics), vote)
    })));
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
    let vote = metrics.as_ref().map(|it| vote_on(rig, it.loss.unwrap()));
    save_with(rig, metrics, vote);
}

fn save_with(rig: &mut Rig, metrics: Option<Metrics>, vote: Option<Vote>) {
    open_sum(rig);
    rig.order(Decision::Save(edited(rig.new_version(&[0, 1]), |it| (it.metrics, it.vote) = (metrics, vote))));
}

fn score(rig: &mut Rig, value: f64) {
    open_sum(rig);
    rig.order(Decision::Score(Some(loss(value)), Some(vote_on(rig, value))));
}

/// The vote of sites that all have this loss.
fn vote_on(rig: &Rig, loss: f64) -> Vote {
    let best = study(rig).best().and_then(|it| it.value);
    if best.is_none_or(|best| loss < best) { Vote::Won } else { Vote::Lost }
}

fn first_of_the_ballot(rig: &Rig) -> usize {
    let format = rig.format();
    format.layout().row(format.ballot_row().unwrap()).first_value as usize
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
