//! The seeds whose study counts whole teams, as it does by default.

use wardround_dst::Plan;

use crate::{runner, threads};

#[test]
fn studies_with_teams_keep_every_promise() {
    let first = Plan::FIRST_SEED_WITH_TEAMS;
    let summary = runner(None).sweep(first..first + 60, threads());
    assert!(summary.failures.is_empty(), "{summary}");
    for path in [
        "upload: parked",
        "accumulator: made",
        "round: sites left out",
        "refused: LeftOut",
        "aborted: SomeIdle",
        "withdrew: Idle",
    ] {
        assert!(summary.coverage.seeds_reaching(path) > 0, "no seed reached {path}:\n{summary}");
    }
}
