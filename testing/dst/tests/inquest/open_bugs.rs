//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_protocol::{Event, Steering};
use wardround_site::machine::Input;

use crate::alliance::{Alliance, NOW};
use crate::cheats::ALL_NEIGHBOURS;
use crate::excuses::{SILENT, excuses, make_it_needed};
use crate::hospital::STEP;
use crate::plot::{Defence, Garbage, Plot};
use crate::small_with;

/// Four of twenty sites collude. One sends random words, and they share the blame out. With three sites
/// to spare, the search for a spoiler would part them.
#[test]
#[should_panic(expected = "known issue: colluders-stop-noised-study")]
fn colluders_who_pool_their_bounds_in_a_study_with_noise_are_convicted() {
    let privacy = "[privacy]\nunit = 'patient'\nepsilon = 3\ndelta = 1e-6\nclip = 1.0";
    let terms = "invite = 20\nquorum = 18\ncolluders = 4\nmax_samples = 20000";
    let mut alliance = Alliance::new(20, &format!("{terms}\n{ALL_NEIGHBOURS}\n{privacy}"));
    alliance.counts_all = true;
    alliance.save(1);
    alliance.plot = Plot::new(0..4, Garbage::PairedNoise, Defence::Pool);
    alliance.plot.trusts_honest_proofs = true;
    alliance.run_for(Duration::from_secs(60));
    assert!(alliance.rounds_lost() > 0);
    let is_ended = !alliance.convicted().is_empty();
    assert!(is_ended, "known issue: colluders-stop-noised-study: the study waits, and nobody is convicted");
}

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

const BOOSTER: usize = 3;

/// Two large hospitals leave room in the sum for a small one that sends ten times its bound. Version 1 is sound.
fn with_a_booster() -> Alliance {
    let mut alliance = Alliance::new(20, "invite = 20\nquorum = 16\nspot_check_rate = 0");
    alliance.hospitals[..2].iter_mut().for_each(|giant| _ = giant.step(Input::Samples(5000)));
    alliance.counts_all = true;
    alliance.save(1);
    alliance.plot = Plot::new([BOOSTER], Garbage::AdmittedBoost, Defence::Bluff);
    alliance
}

fn weights(alliance: &Alliance) -> Vec<f64> {
    let (_, bytes) = alliance.model.tensors().next().unwrap();
    bytes.as_chunks().0.iter().map(|&weight| f32::from_le_bytes(weight).into()).collect()
}

/// Saves a version, and counts the weights that moved by less or more than any honest site moves them.
fn save_and_count_spoiled_weights(alliance: &mut Alliance) -> usize {
    let before = weights(alliance);
    alliance.save(1);
    let steps = weights(alliance).into_iter().zip(before).map(|(new, old)| (new - old) / f64::from(STEP));
    steps.filter(|step| !(0.45..1.55).contains(step)).count()
}

#[test]
#[should_panic(expected = "known issue: spoiled-version-built-on")]
fn a_version_with_the_update_that_convicts_its_sender_is_not_built_on() {
    let mut alliance = with_a_booster();
    alliance.steer(Steering::SpotCheck);
    let spoiled = save_and_count_spoiled_weights(&mut alliance);
    alliance.run_until(|alliance| alliance.convicted() == [BOOSTER]);
    // A round that was under way at the conviction may still end.
    let allowed = alliance.version() + 1;
    alliance.run_for(Duration::from_secs(10));
    let has_paused = spoiled == 0 || alliance.version() <= allowed;
    assert!(has_paused, "known issue: spoiled-version-built-on: it has {spoiled} wrong weights");
}

#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn an_update_of_ten_times_the_bound_is_not_saved_unseen() {
    let mut alliance = with_a_booster();
    let spoiled = save_and_count_spoiled_weights(&mut alliance);
    let is_seen = alliance.count(|event| matches!(event, Event::InquestOpened { .. })) > 0;
    assert!(spoiled == 0 || is_seen, "known issue: hidden-boost: {spoiled} weights are wrong");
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
#[should_panic(expected = "known issue: false-projections")]
fn false_projections_in_a_batch_do_not_bench_an_honest_site() {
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
    assert!(benched.is_empty(), "known issue: false-projections: {benched:?} must sit out");
}
