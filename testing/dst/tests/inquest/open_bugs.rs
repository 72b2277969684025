//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use std::time::Duration;

use crate::alliance::{Alliance, NOW};
use crate::cheats::ALL_NEIGHBOURS;
use crate::excuses::{SILENT, excuses, make_it_needed};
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
