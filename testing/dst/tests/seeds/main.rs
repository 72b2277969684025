//! A share of the seeds, and proof that the checkers can fail.

#![cfg(target_os = "linux")]

mod aggregators;
mod noise;
mod operated;
mod planted;
mod scoring;
mod scripted;
mod sums;
mod teams;

use std::num::NonZero;
use std::process::{Child, Command, Stdio};
use std::thread::available_parallelism;
use std::time::Duration;

use wardround_dst::Runner;
use wardround_planted::Bug;

/// It no longer reaches the inquest at which it stalled. `scripted.rs` does.
#[test]
fn seed_2756_which_once_stalled_keeps_every_promise() {
    let summary = runner(None).sweep(2756..2757, 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn seeds_that_once_stalled_beside_a_lost_disk_keep_every_promise() {
    let summary = runner(None).sweep([9_105_206, 9_303_351].into_iter(), 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

/// It no longer reaches the slow upload at which it failed. `scripted.rs` does.
#[test]
fn seed_601473_keeps_every_promise() {
    let summary = runner(None).sweep(601_473..601_474, 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn seed_9528729_goes_on_beside_a_leader_that_is_partly_cut_off() {
    let summary = runner(None).sweep(9_528_729..9_528_730, 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn seed_9728115_refuses_an_overtaken_upload_of_a_site_that_was_revoked_meanwhile() {
    let summary = runner(None).sweep(9_728_115..9_728_116, 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

/// In the first two, the root lets a study of sums go on without a site. In the third, a round is sealed while a node makes
/// room for an upload that came without an offer.
#[test]
fn long_seeds_that_once_failed_keep_every_promise() {
    let summary = runner(None).sweep([1_000_000_068, 1_000_000_393, 1_000_000_109].into_iter(), 1);
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn the_first_seeds_keep_every_promise_and_reach_the_rare_paths() {
    let summary = runner(None).sweep(0..300, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    let rare = [
        "aborted: Recalibrate",
        "aborted: TooFewConfirmations",
        "intruder: a flood was counted exactly",
        "log: a storing node had restarted",
        "log: deposed leader ignored",
        "node: snapshot installed",
        "node: stored a batch for a slow storing node",
        "node: upload put in another batch",
        "nodes: AddAggregator",
        "nodes: AddReplica",
        "nodes: Remove",
        "nodes: Replace",
        "nodes: RevokeAndAdd",
        "quick: a model came with its invitation",
        "quick: a sum went in the log",
        "quick: an upload went without an offer",
        "quick: shares went in the log",
        "refused: BadSignature",
        "refused: CertificateExpired",
        "refused: Duplicate",
        "refused: Forbidden",
        "refused: HashMismatch",
        "refused: Late",
        "refused: Malformed",
        "refused: MembershipEnded",
        "refused: NotEnrolled",
        "refused: NotInCohort",
        "refused: NotInvited",
        "refused: Revoked",
        "refused: TooSlow",
        "refused: UnknownCredential",
        "refused: Withdrawn",
        "refused: WrongContext",
        "refused: WrongRound",
        "refused: WrongSender",
        "refused: WrongSize",
        "round: batch voided",
        "round: ended by its size reports",
        "round: saved after every storing node of a sealed batch restarted",
        "round: sites left out",
        "round: sparse ring",
        "study: finished beside another",
        "withdrew: KeysLost",
    ];
    for path in rare {
        assert!(summary.coverage.seeds_reaching(path) > 0, "no seed reached {path}:\n{summary}");
    }
}

/// Four in ten of the first seeds have a special storm in place of the random one. These make it 300 random storms.
#[test]
fn further_seeds_with_random_storms_keep_every_promise() {
    let seeds = (300..500).filter(|seed| ![3, 5, 7, 9].contains(&(seed % 10)));
    let summary = runner(None).sweep(seeds, threads());
    assert!(summary.failures.is_empty(), "{summary}");
}

#[test]
fn a_seed_replays_exactly_and_no_two_seeds_are_alike() {
    let run = |seed, narrate| runner(None).run(seed, narrate);
    let runs = [0, 1, 2].map(|seed| run(seed, true));
    assert!(runs == [0, 1, 2].map(|seed| run(seed, true)));
    assert_ne!(runs[0].fingerprint, runs[1].fingerprint);
    // A sweep tells no story, and a replay does.
    assert_eq!(runs.map(|run| run.fingerprint), [0, 1, 2].map(|seed| run(seed, false).fingerprint));
}

#[test]
fn a_seed_runs_alike_alone_and_beside_others() {
    let folder = tempfile::tempdir().unwrap();
    let start = || {
        let mut command = Command::new(runner(None).program);
        command.args(["--json", "--replay", "3"]).env("TMPDIR", folder.path());
        command.stdout(Stdio::piped()).spawn().unwrap()
    };
    let output = |child: Child| child.wait_with_output().unwrap().stdout;
    let alone = output(start());
    assert!(!alone.is_empty() && [(); 8].map(|()| start()).map(output).iter().all(|run| *run == alone));
}

#[test]
fn a_failure_found_in_a_sweep_replays_exactly() {
    let runner = runner(Some(Bug::SkippedEntry));
    let failures = runner.sweep(0..4, 2).failures;
    assert!(!failures.is_empty());
    for (seed, violations) in failures {
        assert_eq!(runner.run(seed, true).violations, violations);
    }
}

/// No seed ends within the time that this sweep allows.
#[test]
fn a_sweep_ends_and_names_a_seed_that_hangs() {
    let summary = Runner { longest_run: Duration::ZERO, ..runner(None) }.sweep(7..8, 1);
    assert!(summary.to_string().contains("--replay 7: Progress is broken: the seed hangs"), "{summary}");
}

fn runner(bug: Option<Bug>) -> Runner {
    Runner { bug, ..Runner::new(env!("CARGO_BIN_EXE_wardround-dst").into()) }
}

fn threads() -> usize {
    available_parallelism().map_or(1, NonZero::get).min(8)
}
