//! The seeds whose study ends with a scoring round.

use wardround_dst::Plan;

use crate::{runner, threads};

#[test]
fn studies_that_score_their_last_version_keep_every_promise() {
    let summary = runner(None).sweep((0..).filter(|&seed| Plan::scores_last(seed)).take(20), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("round: scored") > 0, "{summary}");
}

#[test]
fn studies_that_vote_on_their_best_version_keep_every_promise() {
    let summary = runner(None).sweep((0..).filter(|&seed| Plan::votes(seed)).take(6), threads());
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.coverage.seeds_reaching("round: voted") > 0, "{summary}");
}
