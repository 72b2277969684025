//! The best version, patience, and the round that scores the last version.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::{Decision, Outcome, Rejection, Study};
use wardround_model::{Metrics, Provenance};
use wardround_protocol::{AbortReason, BestRule, Event, Mode, RetryWait, Settings, Stage, Steering, Target};

use crate::retries::{restore, wait};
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
fn a_scoring_round_is_repeated_only_as_the_retry_rule_allows() {
    let mut rig = with_patience(1);
    save(&mut rig, None);
    rig.seal_with(0..=QUORUM);
    rig.play_until(Stage::Unmask);
    rig.order(Decision::Abort(AbortReason::TooFewShares));
    let waits = wait(&rig, 0..QUORUM as u32);
    assert!(matches!(waits, Some(RetryWait::Sites { missing, .. }) if missing == [name(QUORUM)]));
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
fn a_target_that_the_last_round_reaches_does_not_hold_up_the_scoring() {
    let mut rig = with_patience(1);
    amend(&mut rig, |settings| settings.target = Target { loss_millionths: Some(1), ..Target::default() });
    save(&mut rig, Some(loss(0.0)));
    score(&mut rig, 1.0);
    let end = [Event::TargetReached { version: 0 }, Event::StudyFinished { version: 1 }];
    assert!(end.iter().all(|event| rig.events.contains(event)));
}

fn with_patience(rounds: u64) -> Rig {
    let rule =
        BestRule { metric: "loss".into(), site: None, mode: Mode::Min, patience: Some(2), min_delta: 0.1 };
    let mut rig =
        Rig::signed(INVITED, QUORUM, |charter| (charter.best, charter.scores_last) = (Some(rule), true));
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

fn loss(loss: f64) -> Metrics {
    let provenance =
        Provenance { counted_sites: 4, sites: [("loss".into(), 4)].into(), ..Provenance::default() };
    Metrics { loss: Some(loss), provenance: Some(provenance), ..Metrics::default() }
}
