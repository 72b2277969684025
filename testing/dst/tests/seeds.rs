//! A share of the seeds, and proof that the checkers can fail.

use std::num::NonZero;
use std::thread::available_parallelism;

use wardround_dst::{Bug, Plan, Promise, simulate, sweep};

#[test]
fn a_wiped_site_that_owes_a_harmless_inquest_does_not_stall_a_study_that_needs_it() {
    let summary = sweep(2756..2757, None, 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let summary = sweep(0..300, None, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let rare = [
        "aborted: Recalibrate",
        "aborted: RetryRule",
        "aborted: TooFewConfirmations",
        "log: deposed leader ignored",
        "node: snapshot installed",
        "node: stored a batch for a slow keeper",
        "node: upload put in another batch",
        "round: batch voided",
        "round: ended by its votes",
        "round: saved after every keeper of a sealed batch restarted",
        "round: sites left out",
        "round: sparse ring",
        "withdrew: KeysLost",
        "withdrew: UpdateLost",
    ];
    for path in rare {
        assert!(summary.coverage.seeds_reaching(path) > 0, "no seed reached {path}:\n{summary}");
    }
}

#[test]
fn a_seed_replays_exactly_and_no_two_seeds_are_alike() {
    let run = |seed| simulate(Plan { narrate: true, ..Plan::draw(seed) });
    let runs = [0, 1, 2].map(run);
    assert!(runs == [0, 1, 2].map(run));
    assert_ne!(runs[0].fingerprint, runs[1].fingerprint);
}

#[test]
fn a_failure_found_in_a_sweep_replays_exactly() {
    let bug = Some(Bug::SkippedEntry);
    let failures = sweep(0..4, bug, 2).failures;
    assert!(!failures.is_empty());
    for (seed, violations) in failures {
        assert_eq!(simulate(Plan { bug, narrate: true, ..Plan::draw(seed) }).violations, violations);
    }
}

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
fn a_file_that_is_not_written_is_missed() {
    assert_caught(Bug::FileNotWritten, Promise::FilesKept);
}

#[test]
fn a_lost_audit_line_fails_verification_and_breaks_the_chain() {
    assert_caught(Bug::LostAuditLine, Promise::Audit);
    assert_caught(Bug::LostAuditLine, Promise::Chain);
}

#[test]
fn a_pledge_that_is_not_stored_masks_two_updates_alike() {
    assert_caught(Bug::UnsyncedPledge, Promise::Pledges);
}

#[test]
fn giving_both_shares_breaks_a_pledge_and_bares_a_site() {
    assert_caught(Bug::BothShares, Promise::Pledges);
    assert_caught(Bug::BothShares, Promise::Privacy);
}

#[test]
fn giving_an_absent_sites_vote_seed_breaks_a_pledge_and_bares_its_votes() {
    assert_caught(Bug::AllVoteSeeds, Promise::Pledges);
    assert_caught(Bug::AllVoteSeeds, Promise::Privacy);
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
    assert_caught(Bug::NoResend, Promise::Progress);
}

/// Stops soon after the first seed that shows it, which is usually among the first few dozen.
fn assert_caught(bug: Bug, promise: Promise) {
    let sweeps = (0..1_000).step_by(20).map(|first| sweep(first..first + 20, Some(bug), threads()));
    let mut violations = sweeps.flat_map(|summary| summary.failures.into_values().flatten());
    assert!(violations.any(|violation| violation.promise == promise), "{bug:?} never broke {promise:?}");
}

fn threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).min(8)
}
