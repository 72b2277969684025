//! Bugs that are still open. Each test asserts the promise, and `journal/bugs/NAME.md` has the cause.

use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_ledger::Outcome;
use wardround_protocol::{Settings, Stage, Steering};
use wardround_secagg::Pass;

use crate::late_sites::{lacks_one_upload, timed};
use crate::rig::*;

/// After a rejection all sites train again. The two sums then differ by one patient's record.
#[test]
#[should_panic(expected = "known issue: retry-shows-records")]
fn an_aborted_sum_is_not_opened_again_once_a_record_has_been_replaced() {
    let mut rig = Rig::new();
    rig.play_until(Stage::Unmask);
    rig.order(wardround_ledger::Decision::Abort(wardround_protocol::AbortReason::RejectedByValidation));
    rig.update /= 2.0;
    rig.train_again(0);
    let is_sealed = seals(&mut rig, 0..QUORUM);
    assert!(!is_sealed, "known issue: retry-shows-records: the same sites were sealed again");
}

/// Every node keeps the whole ledger in memory, so a snapshot's length is a measure that no allocator blurs.
#[test]
#[should_panic(expected = "known issue: memory-grows")]
fn the_ledger_is_no_larger_for_having_saved_more_versions() {
    let mut rig = Rig::new();
    let settings = Settings { rounds: 100, ..rig.ledger.study().unwrap().settings().clone() };
    assert_eq!(rig.steer(Steering::Amend(settings)), Outcome::Done);
    let [before, after] = [20, 40].map(|version| {
        for _ in 0..20 {
            rig.play_until(Stage::Unmask);
            rig.play_until(Stage::Ended);
        }
        assert_eq!(rig.version(), version);
        rig.snapshot().len()
    });
    // Counters take more digits as they grow, and so does the audit log's frontier.
    assert!(after < before + 400, "known issue: memory-grows: from {before} to {after} bytes in 20 versions");
}

#[test]
#[should_panic(expected = "known issue: more-than-ten-boxes")]
fn a_hung_trainer_holds_a_round_that_lacks_its_quorum_for_ten_boxes_at_most_however_short_they_are() {
    let time_box = Duration::from_secs(1);
    let rig = lacks_one_upload(timed(Rig::new(), time_box));
    let decided = Leader::new(0..INVITED).within(11 * time_box, &rig);
    assert!(decided.is_some(), "known issue: more-than-ten-boxes: the round is open after eleven boxes");
}

/// The first attempt ends once its size reports are open, as it always does with `clip_norm = "median"`. Then one site drops out.
#[test]
#[should_panic(expected = "known issue: size-classes")]
fn two_opened_sums_of_size_reports_do_not_differ_by_one_site() {
    let mut rig = Rig::sized(10, 5);
    rig.seal_with(0..10);
    let repeat = rig.send_confirmations(0..10).repeat_after(Pass::Reports);
    rig.order(repeat);
    let is_sealed = seals(&mut rig, 0..9);
    assert!(!is_sealed, "known issue: size-classes: the two differ only in {}", name(9));
}

#[test]
#[should_panic(expected = "known issue: heavy-site-shows")]
fn no_saved_step_is_nearly_the_heaviest_sites_update() {
    const WEIGHTS: [u32; 7] = [80, 2, 2, 2, 2, 2, 2];
    let mut rig = Rig::new();
    assert!(saves(&mut rig, &WEIGHTS, 0..7));
    let weights = WEIGHTS.map(f64::from);
    let cosine = weights[0] / weights.iter().map(|it| it * it).sum::<f64>().sqrt();
    assert!(
        cosine < 0.99,
        "known issue: heavy-site-shows: the step has a cosine of {cosine} with one update"
    );
}

#[test]
#[should_panic(expected = "known issue: grown-updates-wait")]
fn a_study_goes_on_by_itself_if_all_updates_grow_after_a_lost_sum_that_clipped_a_site() {
    let mut rig = long_study(5, 5, |_| {});
    rig.update = 1e-4;
    assert!(saves(&mut rig, &[60; 5], 0..5));
    rig.updates.insert(3, 0.5);
    assert!(!saves(&mut rig, &[60; 5], 0..5), "this round only tightens the bound");
    lose_a_sum(&mut rig, &[60; 5], 0..5);
    rig.update = 0.1;
    let is_saved = (0..6).any(|_| saves(&mut rig, &[60; 5], 0..5));
    assert!(is_saved, "known issue: grown-updates-wait: six rounds were repeated");
}
