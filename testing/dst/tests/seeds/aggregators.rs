//! Aggregators take uploads, and nothing rests on their word or their disks.

use wardround_dst::{Plan, Runner, Script, Summary};
use wardround_planted::Bug;

use crate::{runner, threads};

const SEEDS: u64 = 8;
const FALSE_SUM: &str = "aggregator: barred for a false sum";
const NOTHING_SHOWN: &str = "aggregator: barred for showing nothing";
const INQUEST: &str = "round: inquest opened";
const LOSSES: [&str; 5] = [
    "round: batch voided",
    "aborted: BatchLost",
    "aborted: TooFewUploads",
    "aborted: Garbage",
    "repeated: Wrapped",
];

#[test]
fn an_aggregator_that_changes_a_value_is_named_and_no_site_is_even_asked() {
    let summary = sweep(Script::LyingAggregator, SEEDS);
    assert_paths(&summary, &[FALSE_SUM], &[NOTHING_SHOWN, INQUEST]);
    assert!(summary.coverage.seeds_reaching("aggregator: added several uploads") > 0, "{summary}");
}

#[test]
fn an_aggregators_false_metrics_join_no_batch_and_cost_no_round() {
    let summary = sweep(Script::FalseMetricsOfAnAggregator, SEEDS);
    assert_paths(&summary, &["aggregator: lied"], &["aggregator: a false sum joined a batch"]);
    assert_paths(&summary, &[], &LOSSES);
}

#[test]
fn an_aggregator_that_dies_with_a_sum_costs_no_round_that_needs_every_site() {
    assert_paths(&sweep(Script::DyingAggregator, SEEDS), &["aggregator: died with a sum"], &LOSSES);
}

#[test]
fn an_accepted_upload_outlasts_the_disks_of_its_aggregator_and_of_a_replica() {
    assert_paths(&sweep(Script::EmptyAggregator, SEEDS), &["aggregator: wiped with its replica"], &LOSSES);
}

#[test]
fn honest_aggregators_are_cleared_and_the_site_that_spoiled_the_sum_is_convicted() {
    let taken = ["aggregator: its sum joined a batch", "convicted: false_answer"];
    let summary = sweep(Script::CheatAmongAggregators, SEEDS);
    assert_paths(&summary, &taken, &[FALSE_SUM, NOTHING_SHOWN]);
    assert!(summary.coverage.seeds_reaching("aggregator: added a cheat's upload") > 0, "{summary}");
}

/// Its site has the same first node as the cheat above.
#[test]
fn a_false_proof_that_an_aggregator_finds_convicts_its_site_at_a_replica() {
    assert_paths(&sweep(Script::FalseProofAmongAggregators, SEEDS), &["convicted: false_proof"], &LOSSES);
}

#[test]
fn a_false_proof_that_an_aggregator_passes_on_is_not_counted_and_costs_no_round() {
    let script = Some(Script::FalseProofAmongAggregators);
    let summary = Runner { script, ..runner(Some(Bug::ProofNotVerified)) }.sweep(0..SEEDS, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_paths(&summary, &["convicted: false_proof"], &LOSSES);
}

#[test]
fn an_empty_aggregator_is_not_called_a_liar_and_hides_a_cheat_only_once() {
    let taken = [NOTHING_SHOWN, "convicted: false_answer"];
    assert_paths(&sweep(Script::CheatBesideAnEmptyAggregator, SEEDS), &taken, &[FALSE_SUM]);
}

#[test]
fn every_promise_holds_with_aggregators_amid_random_storms() {
    let summary = sweep(Script::AggregatorsInAStorm, 30);
    assert!(summary.coverage.seeds_reaching("aggregator: its sum joined a batch") >= 20, "{summary}");
    assert!(summary.coverage.seeds_reaching(FALSE_SUM) > 0, "{summary}");
}

#[test]
fn aggregators_take_the_uploads_of_several_teams_amid_random_storms() {
    let runner = Runner { script: Some(Script::AggregatorsInAStorm), ..runner(None) };
    let has_several_teams =
        |&seed: &u64| Plan::draw(seed).sites >= 6 && !Plan::has_noise(seed) && !Plan::has_sums(seed);
    let seeds = (Plan::FIRST_SEED_WITH_TEAMS..).filter(has_several_teams).take(SEEDS as usize);
    let summary = runner.sweep(seeds, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    for path in ["upload: parked", "aggregator: added several uploads", "aggregator: its sum joined a batch"]
    {
        assert!(summary.coverage.seeds_reaching(path) >= SEEDS / 2, "{path}:\n{summary}");
    }
}

/// Only one side of such an upload is opened, so an aggregator could spoil the other unseen.
#[test]
fn an_aggregator_takes_no_noised_upload() {
    let runner = Runner { script: Some(Script::AggregatorsInAStorm), ..runner(None) };
    let summary = runner.sweep((0..).filter(|&seed| Plan::has_noise(seed)).take(4), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_paths(&summary, &[], &["aggregator: its sum joined a batch"]);
}

#[test]
#[should_panic(expected = "known issue: aggregator-spoils-a-round")]
fn an_aggregator_that_changes_a_value_costs_no_round() {
    let summary = sweep(Script::LyingAggregator, 1);
    let lost = ["aborted: Garbage", "repeated: Wrapped"].map(|path| summary.coverage.seeds_reaching(path));
    assert!(lost == [0, 0], "known issue: aggregator-spoils-a-round: every site trained again");
}

#[test]
#[should_panic(expected = "known issue: aggregator-spoils-a-round")]
fn an_honest_aggregator_that_restarts_in_a_spoiled_round_is_not_barred() {
    let barred = sweep(Script::CheatBesideAnEmptyAggregator, 1).coverage.seeds_reaching(NOTHING_SHOWN);
    assert!(barred == 0, "known issue: aggregator-spoils-a-round: it was barred for showing nothing");
}

/// Every seed must keep every promise, which includes finishing the study with true steps.
#[track_caller]
fn sweep(script: Script, seeds: u64) -> Summary {
    let summary = Runner { script: Some(script), ..runner(None) }.sweep(0..seeds, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    summary
}

#[track_caller]
fn assert_paths(summary: &Summary, in_every_seed: &[&str], in_none: &[&str]) {
    for (paths, seeds) in [(in_every_seed, SEEDS), (in_none, 0)] {
        for path in paths {
            assert_eq!(summary.coverage.seeds_reaching(path), seeds, "{path}:\n{summary}");
        }
    }
}
