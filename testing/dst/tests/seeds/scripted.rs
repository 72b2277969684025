//! Rare paths of the real nodes and agents, each reached by a script in every one of a few seeds.

use wardround_dst::{Runner, Script};

use crate::{runner, threads};

const SEEDS: u64 = 4;

#[test]
fn a_wiped_site_that_owes_a_harmless_inquest_does_not_stall_a_study_that_needs_it() {
    assert_finishes_by(Script::WipedDebtor, "inquest: a silent site was excused");
}

#[test]
fn a_sealed_round_whose_batch_is_on_no_disk_is_aborted_and_the_study_goes_on() {
    assert_finishes_by(Script::LostSealedBatch, "aborted: BatchLost");
}

#[test]
fn a_revoked_site_of_an_opened_sum_is_exempted_at_the_deadline_and_the_study_goes_on() {
    assert_finishes_by(Script::RevokedAfterOpening, "study: retry deadline passed");
}

/// Every seed must keep every promise, which includes finishing the study, and must take this path.
#[track_caller]
fn assert_finishes_by(script: Script, path: &str) {
    let summary = Runner { script: Some(script), ..runner(None) }.sweep(0..SEEDS, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.seeds_reaching(path), SEEDS, "{path}:\n{summary}");
}
