//! Storms in which the operator amends, stops, goes back, backs up, archives, deletes and renews.

use wardround_dst::Plan;

use crate::{runner, threads};

const FIRST: u64 = Plan::FIRST_OPERATED_SEED;

/// Five replicas on slow links. `journal/bugs/rare-stalls-of-replicas.md` describes the stall that it had.
const ONCE_STALLED: u64 = FIRST + 4;

#[test]
fn every_promise_holds_whatever_the_operator_does_during_a_storm() {
    let summary = runner(None).sweep(FIRST..FIRST + 40, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert_eq!(summary.coverage.seeds_reaching("operator: restored the cluster"), 20);
    for path in [
        "model: deleted",
        "operator: a backup restored",
        "operator: a revision in force",
        "operator: amended",
        "operator: archived",
        "operator: stopped the study",
        "operator: went back to a later version than the first",
    ] {
        assert!(summary.coverage.seeds_reaching(path) >= 5, "few seeds reached {path}:\n{summary}");
    }
}

#[test]
fn signed_code_stays_on_a_majority_and_in_every_backup() {
    let summary = runner(None).sweep(Plan::SEEDS_WITH_CODE.step_by(3).take(6), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("operator: backed up the code") > 0, "{summary}");
}

#[test]
fn a_leads_study_keeps_the_promises_while_she_and_the_operator_act() {
    let summary = runner(None).sweep((Plan::FIRST_SEED_WITH_A_LEAD + 100..).step_by(3).take(8), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("lead: revised") > 0, "{summary}");
}

#[test]
fn five_replicas_on_slow_links_go_on_after_a_storm() {
    let violations = runner(None).run(ONCE_STALLED, false).violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn an_operated_seed_replays_exactly() {
    assert!(runner(None).run(FIRST, false) == runner(None).run(FIRST, false));
}

#[test]
fn every_promise_holds_where_steps_of_zeros_meet_going_back() {
    let first = Plan::FIRST_SEED_WITH_ZEROS;
    let summary = runner(None).sweep(first..first + 20, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("round: saved a step of zeros") >= 5, "{summary}");
}
