//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Event, Steering};

use crate::alliance::{Alliance, NOW};
use crate::excuses::{SILENT, excuses, make_it_needed};
use crate::plot::{Defence, Garbage, Plot};
use crate::small_with;
use crate::spoiled::{
    save_and_count_spoiled_weights, weights, with_a_booster, with_a_booster_and_spot_checks,
};

/// A site that has lost its state cannot answer, so to the ledger it looks like this silent one.
#[test]
#[should_panic(expected = "known issue: suspect-without-state")]
fn a_suspect_that_the_quorum_needs_is_excused_once_the_deadline_for_its_answer_has_passed() {
    let mut alliance = small_with("answer_deadline_s = 120", [SILENT], Garbage::Noise, Defence::Silence);
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    alliance.plot.garbage = Garbage::None;
    make_it_needed(&mut alliance);
    for deadlines in 1..=3 {
        alliance.run_for(Duration::from_secs(30));
        alliance.now = NOW + deadlines * Duration::from_secs(121);
    }
    assert!(excuses(&alliance) > 0, "known issue: suspect-without-state: the study waits for an operator");
}

#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn an_update_of_ten_times_the_bound_is_not_saved_unseen() {
    let mut alliance = with_a_booster();
    let spoiled = save_and_count_spoiled_weights(&mut alliance);
    let is_seen = alliance.count(|event| matches!(event, Event::InquestOpened { .. })) > 0;
    assert!(spoiled == 0 || is_seen, "known issue: hidden-boost: {spoiled} weights are wrong");
}

/// An inquest after every version does not end the bug. This runs until the one into the boosted version can do no more.
pub fn assert_marked_with_every_round_checked(garbage: Garbage, defence: Defence) {
    let mut alliance = with_a_booster_and_spot_checks(1);
    (alliance.plot.garbage, alliance.plot.defence, alliance.plot.trusts_honest_proofs) =
        (garbage, defence, true);
    let spoiled = save_and_count_spoiled_weights(&mut alliance);
    let is_the_end = |event: &Event| {
        matches!(event, Event::InquestClosed { round: 2 } | Event::Suspended { round: 2, .. })
    };
    alliance.run_until(|alliance| alliance.count(is_the_end) > 0);
    let is_marked = alliance.ledger.study().unwrap().spoiled().is_some();
    assert!(spoiled == 0 || is_marked, "known issue: hidden-boost: {spoiled} weights are wrong");
}

#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn with_every_round_checked_the_version_of_a_booster_that_keeps_silent_is_marked() {
    assert_marked_with_every_round_checked(Garbage::AdmittedBoost, Defence::Silence);
}

/// The poison is half as large as the site's noise in each value, and points the same way in every round.
#[test]
#[should_panic(expected = "known issue: poison-in-noise")]
fn a_site_that_passes_an_inquest_moves_a_noised_sum_by_no_more_than_a_few_clips() {
    const SITES: u32 = 8;
    let privacy = "[privacy]\nunit = 'hospital'\nepsilon = 8\ndelta = 1e-6\nclip = 0.01\nuploads = 10";
    let mut alliance = Alliance::new(SITES as usize, &format!("invite = 8\nquorum = 5\n{privacy}"));
    let terms = alliance.ledger.study().unwrap().charter.body.privacy.unwrap();
    alliance.counts_all = true;
    alliance.plot = Plot::new([0], Garbage::Bias(terms.noise_steps / 2), Defence::Bluff);
    alliance.plot.trusts_honest_proofs = true;
    alliance.steer(Steering::SpotCheck);
    alliance.save(1);
    let step = weights(&alliance);
    alliance.run_until(|alliance| alliance.count(|event| matches!(event, Event::InquestClosed { .. })) > 0);

    let signs = [1.0, -1.0].into_iter().flat_map(|sign| [sign; 128]).cycle();
    let along: f64 =
        step.iter().zip(signs).take(step.len() / 256 * 256).map(|(step, sign)| step * sign).sum();
    let clips = along / (step.len() as f64).sqrt() * f64::from(SITES) / terms.clip;
    // The poison comes to 13 deviations of the sum's noise, so chance does not decide this.
    let is_harmless = clips < 3.0 + 6.0 * terms.noise_in_clips(SITES);
    let is_caught = !alliance.convicted().is_empty();
    assert!(is_harmless || is_caught, "known issue: poison-in-noise: it moved the sum by {clips:.0} clips");
}

/// With `clip_norm = "median"` the first attempt ends once its size histograms are open. Then one site drops out.
#[test]
#[should_panic(expected = "known issue: size-classes")]
fn two_opened_sums_of_size_histograms_do_not_differ_by_one_site() {
    let mut alliance = Alliance::new(10, "invite = 10\nquorum = 5\nclip_norm = 'median'");
    alliance.counts_all = true;
    alliance.run_until(|alliance| alliance.rounds_lost() == 1);
    alliance.hospitals[9].away_through = u64::MAX;
    alliance.save(1);
    let sealed = Vec::from_iter(alliance.events.iter().filter_map(|event| match event {
        Event::Sealed { sites, .. } => Some(BTreeSet::from_iter(sites)),
        _ => None,
    }));
    let apart = Vec::from_iter(sealed[0].symmetric_difference(sealed.last().unwrap()));
    assert!(!(1..3).contains(&apart.len()), "known issue: size-classes: the two differ only in {apart:?}");
}

/// Every site is honest and the sum is right. Only the projections of one site's uploads are false.
#[test]
#[should_panic(expected = "known issue: lying-replica")]
fn false_projections_in_a_replicas_batch_do_not_bench_an_honest_site() {
    let mut alliance = Alliance::new(10, "invite = 10\nquorum = 5\nspot_check_rate = 0");
    alliance.counts_all = true;
    alliance.save(1);
    alliance.hospitals[3].is_misprojected = true;
    alliance.steer(Steering::SpotCheck);
    alliance.save(1);
    let is_a_verdict = |event: &Event| matches!(event, Event::Suspended { .. } | Event::InquestClosed { .. });
    alliance.run_until(|alliance| alliance.count(is_a_verdict) > 0);
    alliance.save(3);
    assert_eq!(alliance.convicted(), [0; 0]);
    let benched = alliance.suspended();
    assert!(benched.is_empty(), "known issue: lying-replica: {benched:?} must sit out");
}
