//! Storms in which the operator amends, stops, goes back, backs up, archives, deletes and renews.

use wardround_dst::Plan;

use crate::{runner, threads};

const FIRST: u64 = Plan::FIRST_OPERATED_SEED;

#[test]
fn every_promise_holds_whatever_the_operator_does_during_a_storm() {
    let summary = runner(None).sweep(FIRST..FIRST + 40, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.seeds_reaching("operator: restored the cluster"), 20);
    for path in [
        "model: deleted",
        "operator: a backup restored",
        "operator: amended",
        "operator: archived",
        "operator: stopped the study",
        "operator: went back to a later version than the first",
    ] {
        assert!(summary.coverage.seeds_reaching(path) >= 5, "few seeds reached {path}:\n{summary}");
    }
}

#[test]
fn an_operated_seed_replays_exactly() {
    assert!(runner(None).run(FIRST, false) == runner(None).run(FIRST, false));
}
