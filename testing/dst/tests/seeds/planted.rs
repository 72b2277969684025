//! Proof that the checkers can fail: each planted bug breaks the promise that it should.

use wardround_dst::{Promise, Runner, Script};
use wardround_planted::Bug;

use crate::{runner, threads};

/// The last digits of the seeds that have these storms. Trying only those saves time.
const AMBUSHES: &[u64] = &[3, 7];
const INTRUDERS: &[u64] = &[5];

#[test]
fn a_skipped_entry_breaks_agreement() {
    assert_caught(Bug::SkippedEntry, Promise::Agreement);
}

#[test]
fn a_mean_added_to_an_old_version_is_a_wrong_model() {
    assert_caught(Bug::StaleBase, Promise::Mean);
}

#[test]
fn an_upload_added_twice_makes_honest_sites_look_hostile() {
    assert_caught(Bug::AddedTwice, Promise::Honesty);
}

#[test]
fn a_receipt_ahead_of_the_log_breaks_counting() {
    assert_caught(Bug::EarlyReceipt, Promise::Counting);
}

#[test]
fn a_batch_that_is_not_kept_is_missed() {
    assert_caught(Bug::BatchNotKept, Promise::BatchesKept);
}

#[test]
fn a_batch_that_is_not_written_before_the_seal_is_missed() {
    assert_caught(Bug::BatchNotWritten, Promise::SealKept);
}

#[test]
fn encrypted_shares_that_are_not_written_are_missed() {
    assert_caught(Bug::SharesNotWritten, Promise::SharesKept);
}

#[test]
fn a_file_that_is_not_written_is_missed() {
    assert_caught(Bug::FileNotWritten, Promise::FilesKept);
}

#[test]
fn a_lost_audit_line_fails_verification_and_breaks_the_chain() {
    assert_caught(Bug::LostAuditLine, Promise::Audit);
    assert_caught(Bug::LostAuditLine, Promise::Chain);
}

#[test]
fn a_write_ahead_that_is_not_stored_masks_two_updates_alike() {
    assert_caught(Bug::UnsyncedWriteAhead, Promise::WriteAheadRecord);
}

#[test]
fn giving_both_shares_breaks_a_write_ahead_and_bares_a_site() {
    assert_caught(Bug::BothShares, Promise::WriteAheadRecord);
    assert_caught(Bug::BothShares, Promise::Privacy);
}

#[test]
fn giving_an_absent_sites_report_seed_breaks_a_write_ahead_and_bares_its_reports() {
    assert_caught(Bug::AllReportSeeds, Promise::WriteAheadRecord);
    assert_caught(Bug::AllReportSeeds, Promise::Privacy);
}

#[test]
fn self_seeds_that_come_before_the_log_has_opened_the_sum_break_privacy() {
    assert_caught(Bug::EarlySelfSeeds, Promise::Privacy);
}

#[test]
fn secrets_that_serve_a_second_round_break_privacy() {
    assert_caught(Bug::StaleSecrets, Promise::Privacy);
}

#[test]
fn a_site_that_does_not_send_again_stalls_the_study() {
    assert_script_breaks(Script::SlowResend, Bug::NoResend, &[Promise::Progress]);
}

#[test]
fn a_log_that_is_not_synced_forks_after_a_power_cut() {
    assert_caught(Bug::LogNotSynced, Promise::Agreement);
}

#[test]
fn a_node_that_skips_the_recovery_gate_forks_the_log() {
    assert_caught(Bug::NoGate, Promise::Agreement);
}

#[test]
fn a_growth_that_does_not_wait_for_every_replica_forks_the_log() {
    assert_script_forks_the_log(Script::GrowthPastALaggard, Bug::GrowthNotHeld);
}

#[test]
fn a_growth_that_overlooks_a_removed_node_forks_the_log() {
    assert_script_forks_the_log(Script::GrowthAfterAReplacement, Bug::FormerReplicasForgotten);
}

#[test]
fn the_rule_for_growth_keeps_every_promise_without_the_milestones() {
    for script in [Script::GrowthPastALaggard, Script::GrowthAfterAReplacement] {
        let runner = Runner { script: Some(script), ..runner(Some(Bug::NoMilestones)) };
        let failures = runner.sweep(0..4, threads()).failures;
        assert!(failures.is_empty(), "{script:?}: {failures:?}");
    }
}

#[test]
fn the_rule_for_removed_nodes_keeps_every_promise_without_the_milestones() {
    let runner = Runner { script: Some(Script::RemovedFounders), ..runner(Some(Bug::NoMilestones)) };
    let failures = runner.sweep(0..4, threads()).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

#[test]
fn removed_nodes_that_vote_again_fork_the_log() {
    assert_script_forks_the_log(Script::RemovedFounders, Bug::RemovedNodeVotes);
}

#[test]
fn a_refusal_without_an_audit_line_is_missed() {
    assert_caught(Bug::RefusalNotLogged, Promise::Verdicts);
}

#[test]
fn a_late_upload_that_is_never_refused_is_missed() {
    assert_caught(Bug::LateUploadNotRefused, Promise::Verdicts);
}

#[test]
fn requests_that_no_line_counts_are_missed() {
    assert_caught_among(INTRUDERS, Bug::FloodUndercounted, Promise::Verdicts);
}

#[test]
fn a_forged_upload_that_is_not_refused_is_missed() {
    assert_caught_among(INTRUDERS, Bug::UploadSignatureNotChecked, Promise::Verdicts);
}

#[test]
fn damaged_bytes_that_are_not_refused_are_missed() {
    assert_caught(Bug::UploadHashNotChecked, Promise::Verdicts);
}

#[test]
fn an_ambush_shows_that_the_log_counts_a_promise_from_an_old_boot() {
    assert_caught_among(AMBUSHES, Bug::OldBootCounted, Promise::EnoughCopies);
}

#[test]
fn an_ambush_shows_that_the_log_takes_a_nodes_word_for_a_batch() {
    assert_caught_among(AMBUSHES, Bug::BatchNotJudgedAgain, Promise::Verdicts);
}

#[test]
fn a_refusal_inside_a_batch_that_the_site_is_not_told_of_is_missed() {
    assert_script_breaks(Script::RevokedInABatch, Bug::BatchRefusalNotTold, &[Promise::Verdicts]);
}

#[test]
fn an_upload_accepted_twice_breaks_counting() {
    assert_caught(Bug::DuplicateCounted, Promise::Counting);
}

#[test]
fn a_batch_without_copies_is_missed() {
    assert_caught(Bug::BatchWithoutCopies, Promise::EnoughCopies);
}

#[test]
fn a_seal_below_the_quorum_fails_verification() {
    assert_caught(Bug::SealedBelowQuorum, Promise::Audit);
}

/// The simulation learns of an accusation from the agent's log, so this fails if it stops listening there.
#[test]
fn a_site_that_refuses_a_seal_below_the_quorum_is_heard() {
    let summary = runner(Some(Bug::SealedBelowQuorum)).sweep(0..16, threads());
    let mut of_honesty = summary.failures.values().flatten().filter(|it| it.promise == Promise::Honesty);
    assert!(of_honesty.any(|it| it.detail.contains("the coordinator broke the protocol")), "{summary}");
}

#[test]
fn a_version_on_one_disk_is_missed() {
    assert_caught(Bug::OneCopy, Promise::FilesKept);
}

#[test]
fn a_model_that_is_not_synced_is_missed() {
    assert_caught(Bug::ModelNotSynced, Promise::FilesKept);
}

#[test]
fn a_model_served_before_it_is_saved_breaks_the_chain() {
    assert_caught(Bug::ModelServedBeforeSaved, Promise::Chain);
}

#[test]
fn an_upload_without_masks_makes_honest_sites_look_hostile() {
    assert_caught(Bug::UploadNotMasked, Promise::Honesty);
}

#[test]
fn a_proof_that_is_not_verified_lets_a_boost_into_the_model() {
    assert_script_breaks(Script::FalseProof, Bug::ProofNotVerified, &[Promise::Cheats, Promise::Mean]);
}

#[test]
fn a_sum_that_is_not_checked_lets_each_cheat_through() {
    assert_script_breaks(Script::Boost, Bug::SumNotChecked, &[Promise::Cheats, Promise::Mean]);
    assert_script_breaks(Script::Spike, Bug::SumNotChecked, &[Promise::Cheats, Promise::Mean]);
    assert_script_breaks(Script::FalseReport, Bug::SumNotChecked, &[Promise::Cheats]);
}

fn assert_script_forks_the_log(script: Script, bug: Bug) {
    assert_script_breaks(script, bug, &[Promise::Agreement]);
}

/// These are the seeds that `scripted` runs without the bug.
fn assert_script_breaks(script: Script, bug: Bug, promises: &[Promise]) {
    let summary = Runner { script: Some(script), ..runner(Some(bug)) }.sweep(0..4, threads());
    for promise in promises {
        let mut violations = summary.failures.values().flatten();
        assert!(violations.any(|it| it.promise == *promise), "{bug:?} never broke {promise:?}:\n{summary}");
    }
}

fn assert_caught(bug: Bug, promise: Promise) {
    assert_caught_among(&[0, 1, 2, 3, 4, 5, 6, 7, 8, 9], bug, promise);
}

fn assert_caught_among(last_digits: &[u64], bug: Bug, promise: Promise) {
    assert_caught_by((0..1_000).filter(|seed| last_digits.contains(&(seed % 10))).collect(), bug, promise);
}

/// Stops soon after the first seed that shows it, which is usually among the first few.
pub fn assert_caught_by(seeds: Vec<u64>, bug: Bug, promise: Promise) {
    let (runner, threads) = (runner(Some(bug)), threads());
    let mut failures =
        seeds.chunks(threads).flat_map(|some| runner.sweep(some.iter().copied(), threads).failures);
    let found = failures.find_map(|(seed, violations)| {
        violations.into_iter().find(|violation| violation.promise == promise).map(|it| (seed, it))
    });
    let (seed, violation) = found.unwrap_or_else(|| panic!("{bug:?} never broke {promise:?}"));
    println!("caught  {bug:?} by seed {seed}: {violation}");
}
