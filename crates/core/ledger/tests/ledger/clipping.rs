//! Every sum on one model is clipped as the first was, since two bounds would show the update of a clipped site.

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Decision;
use wardround_plan::{Clipping, Forecast};
use wardround_protocol::{Event, Stage};

use crate::rig::*;

const OUTLIER: usize = 3;

#[test]
fn a_step_that_is_repeated_after_a_scoring_round_is_clipped_as_it_was() {
    let mut rig = long_study(5, 5, |charter| charter.scores_last = true);
    let first_time = clip_the_outlier(&mut rig);
    rig.updates.clear();
    rig.update = 3e-4;
    set_rounds(&mut rig, 4);
    assert!(saves(&mut rig, &[60; 5], 0..5) && saves(&mut rig, &[60; 5], 0..5));
    deal(&mut rig, &[60; 5]);
    rig.seal_with(0..5);
    rig.play_until(Stage::Unmask);
    rig.send_releases(0..5).order(Decision::Score(None, None));
    set_rounds(&mut rig, 9);
    restore(&mut rig, 1);
    assert_eq!(clipping_of_next_round(&mut rig).bound, first_time.bound);
}

#[test]
fn no_leader_can_have_a_repeated_step_clipped_otherwise() {
    let mut rig = long_study(8, 5, |_| {});
    let first_time = clip_the_outlier(&mut rig);
    restore(&mut rig, 1);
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
fn a_step_of_zeros_on_only_one_pass_does_not_free_the_bound() {
    for zeros_come_first in [true, false] {
        let mut rig = long_study(5, 5, |_| {});
        let save_zeros = |rig: &mut Rig| {
            rig.updates.extend((0..5).map(|site| (site, 0.0)));
            assert!(saves(rig, &[60; 5], 0..5));
            rig.updates.clear();
        };
        rig.update = 1e-4;
        assert!(saves(&mut rig, &[60; 5], 0..5));
        if zeros_come_first {
            save_zeros(&mut rig);
        }
        rig.updates.insert(OUTLIER, 0.5);
        assert!(!saves(&mut rig, &[60; 5], 0..5), "this round only tightens the bound");
        let first_time = clipping_of_next_round(&mut rig);
        rig.seal_with(0..5);
        assert!(matches!(rig.conclude(), Decision::Save(new) if new.clipped_sites == 1));
        restore(&mut rig, 1);
        if !zeros_come_first {
            save_zeros(&mut rig);
        }
        assert_eq!(clipping_of_next_round(&mut rig), Clipping { is_fixed: true, ..first_time });
        assert!(rig.events.iter().any(|event| matches!(event, Event::Opened { is_zero: true, .. })));
        assert_eq!(flaw_in_the_log(&mut rig), None);
    }
}

/// Saves two versions among five sites. Returns the clipping of the second, which clips one of them.
fn clip_the_outlier(rig: &mut Rig) -> Clipping {
    clip_the_outlier_and(rig, |rig| assert!(saves(rig, &[60; 5], 0..5)))
}

fn clip_the_outlier_and(rig: &mut Rig, second_round: impl FnOnce(&mut Rig)) -> Clipping {
    rig.update = 1e-4;
    assert!(saves(rig, &[60; 5], 0..5));
    rig.updates.insert(OUTLIER, 0.5);
    assert!(!saves(rig, &[60; 5], 0..5), "this round only tightens the bound");
    let clipping = rig.ledger.study().unwrap().forecast().plan.clipping;
    assert!(clipping.bound.is_some());
    second_round(rig);
    clipping
}

fn clipping_of_next_round(rig: &mut Rig) -> Clipping {
    rig.play_until(Stage::Upload);
    rig.placement(0).context.plan.clipping
}
