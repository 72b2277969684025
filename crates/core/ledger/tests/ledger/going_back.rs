//! Going back, where it meets named sums, revocations and deletions.

use std::ops::Range;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_model::Metrics;
use wardround_protocol::{AbortReason, BestRule, Mode, Operation, RetryWait, Settings, Steering};

use crate::choosing::loss;
use crate::deletion::retain;
use crate::gate::{flaw_in_the_log, long_study};
use crate::retries::{restore, seals, wait};
use crate::rig::*;

#[test]
fn a_study_of_sums_that_repeats_the_step_at_which_a_site_left_needs_a_waiver_for_that_site_alone() {
    let mut rig = long_study(5, 4, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    save(&mut rig, 0..5, None);
    rig.operate(Operation::Revoke(name(4)));
    for _pass in 0..2 {
        let Some(RetryWait::Sites { exposed, .. }) = wait(&rig, 0..4) else { panic!("it does not wait") };
        assert_eq!(exposed, [name(4)]);
        rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
        save(&mut rig, 0..4, None);
        restore(&mut rig, 1);
        rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    }
}

#[test]
fn a_study_of_sums_that_undoes_its_way_back_keeps_the_sites_of_the_version_that_it_returns_to() {
    let mut rig = after_undoing_steps_with_one_more_site(1);
    rig.order(Decision::Invite((0..5).map(name).collect()));
    rig.send_keys(0..5).order(Decision::FormCommittee);
    rig.send_deals(0..5).order(Decision::FormCohort);
    assert!(!seals(&mut rig, 0..5), "site 4 joins a step that no waiver covers");
    rig.order(Decision::Abort(AbortReason::RetryRule));
    save(&mut rig, 0..4, None);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

#[test]
fn if_the_undone_way_had_gone_further_it_needs_a_waiver_for_just_the_site_that_had_joined() {
    let mut rig = after_undoing_steps_with_one_more_site(2);
    rig.steer(Steering::AllowRetry(rig.waiver(&[])));
    let Some(RetryWait::Sites { exposed, .. }) = wait(&rig, 0..5) else { panic!("it does not wait") };
    assert_eq!(exposed, [name(4)]);
    rig.steer(Steering::AllowRetry(rig.waiver(&[4])));
    save(&mut rig, 0..5, None);
    assert_eq!(flaw_in_the_log(&mut rig), None);
}

/// Four sites make version 1, five take so many `steps` from the first model, and the study returns to version 1.
fn after_undoing_steps_with_one_more_site(steps: usize) -> Rig {
    let mut rig = long_study(5, 4, |charter| {
        charter.sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
    });
    save(&mut rig, 0..4, None);
    restore(&mut rig, 0);
    rig.steer(Steering::AllowRetry(rig.waiver(&[0, 1, 2, 3, 4])));
    (0..steps).for_each(|_| save(&mut rig, 0..5, None));
    restore(&mut rig, 1);
    rig
}

#[test]
fn a_study_of_sums_makes_up_for_undone_versions_as_far_as_its_charter_allows() {
    for has_sums in [true, false] {
        let mut rig = long_study(4, 4, |charter| {
            let sums = serde_json::from_str(r#"{"patients": {"limit": 1000.0, "shape": []}}"#).unwrap();
            charter.sums = if has_sums { sums } else { Default::default() };
        });
        let study = rig.ledger.study().unwrap();
        let (rounds, settings) = (study.charter.body.max_rounds - 6, study.settings().clone());
        rig.steer(Steering::Amend(Settings { rounds, ..settings }));
        // Versions 3, 6 and 9 are the copies. The second builds on the first, and the third gives up both.
        for (from_version, extra) in [(1, 2), (4, 4), (2, 6)] {
            (0..2).for_each(|_| save(&mut rig, 0..4, None));
            restore(&mut rig, from_version);
            rig.steer(Steering::AllowRetry(rig.waiver(&[])));
            assert_eq!(rig.ledger.study().unwrap().last_version(), rounds + if has_sums { extra } else { 0 });
        }
    }
}

#[test]
fn going_back_in_two_steps_finds_the_same_best_version_as_in_one() {
    let rule =
        BestRule { metric: "loss".into(), site: None, mode: Mode::Min, patience: None, min_delta: 0.0 };
    let mut rig = long_study(4, 4, |charter| (charter.best, charter.scores_last) = (Some(rule), true));
    retain(&mut rig, |it| (it.last, it.every) = (4, Some(4)));
    for figure in [2.0, 1.0, 0.3, 0.35, 0.33, 0.36, 0.34, 0.31, 0.6, 0.29] {
        save(&mut rig, 0..4, Some(loss(figure)));
    }
    restore(&mut rig, 9);
    restore(&mut rig, 8);
    assert_eq!(rig.ledger.study().unwrap().best().unwrap().version, 7);
}

/// Saves a version with these sites alone.
fn save(rig: &mut Rig, sites: Range<usize>, metrics: Option<Metrics>) {
    rig.proves = false;
    rig.order(Decision::Invite(sites.clone().map(name).collect()));
    rig.send_keys(sites.clone()).order(Decision::FormCommittee);
    rig.send_deals(sites.clone()).order(Decision::FormCohort);
    rig.seal_with(sites.clone());
    rig.send_confirmations(sites.clone()).send_mask_keys(sites.clone()).open();
    let new = rig.send_releases(sites).numbered_version();
    rig.order(Decision::Save(edited(new, |new| new.metrics = metrics)));
}
