//! Shows that the model checker can fail: each bug that is planted in the real gate breaks the property that it should.

use std::process::Command;

use stateright::{Checker, HasDiscoveries};
use wardround_planted::Bug;

use super::properties::{NO_ENTRY_LOST, ONE_LEADER, WAITS_AS_LISTED};
use super::search::Search;
use super::{
    FIVE, FIVE_WITH_LEADER, FOUR_WITH_A_VOID_WITNESS, MAX_STEPS, THREE, THREE_BESIDE_A_LOST_DISK,
    THREE_WITH_LEADER, run,
};

/// A bug stays planted until its process ends, so the test runs itself once for each trial, with this variable set.
const TRIAL_VARIABLE: &str = "WARDROUND_GATE_TRIAL";

const TRIALS: &[(Bug, &str, Search)] = &[
    (Bug::OneAnswerTooFew, NO_ENTRY_LOST, Search { elections: 2, restarts: 1, ..THREE }),
    (Bug::VoteBelowFloor, NO_ENTRY_LOST, Search { elections: 2, restarts: 1, ..THREE }),
    (Bug::StandBelowFloor, NO_ENTRY_LOST, Search { elections: 2, restarts: 1, ..THREE }),
    (Bug::TermNotEntered, ONE_LEADER, Search { elections: 2, restarts: 1, ..THREE }),
    (Bug::FloorNeverFalls, WAITS_AS_LISTED, Search { restarts: 3, ..THREE_WITH_LEADER }),
    (Bug::EveryAnswerNeeded, WAITS_AS_LISTED, Search { restarts: 1, ..FIVE_WITH_LEADER }),
    (Bug::RestartedVoterCounted, NO_ENTRY_LOST, Search { restarts: 1, ..FIVE_WITH_LEADER }),
    (Bug::RestartedVoterCounted, ONE_LEADER, Search { elections: 2, restarts: 1, ends_runs: false, ..FIVE }),
    (Bug::StaleReplyAccepted, NO_ENTRY_LOST, Search { restarts: 1, delays: 1, ..FIVE_WITH_LEADER }),
    (Bug::RecoveringPeersCount, NO_ENTRY_LOST, Search { restarts: 2, ends_runs: false, ..FIVE_WITH_LEADER }),
    (Bug::LostLogCounts, WAITS_AS_LISTED, Search { restarts: 2, ..THREE_WITH_LEADER }),
    (Bug::NoMilestones, NO_ENTRY_LOST, Search { restarts: 2, ..THREE_WITH_LEADER }.with_milestones()),
    (Bug::WitnessOfAnyDisk, NO_ENTRY_LOST, Search { restarts: 1, ..THREE_WITH_LEADER }.with_claims()),
    (Bug::FarewellOfAnyDisk, NO_ENTRY_LOST, Search { restarts: 1, ..THREE_WITH_LEADER }.with_claims()),
    (Bug::VoidClaimAccepted, NO_ENTRY_LOST, Search { restarts: 2, ..THREE_WITH_LEADER }.with_claims()),
    (Bug::FarewellsHolderNotHeard, NO_ENTRY_LOST, Search { restarts: 2, ..THREE_WITH_LEADER }.with_claims()),
    (Bug::WitnessNeedsACaughtUpMajority, WAITS_AS_LISTED, THREE_BESIDE_A_LOST_DISK),
    (Bug::WitnessNeedsAnyMajority, NO_ENTRY_LOST, FOUR_WITH_A_VOID_WITNESS),
    (Bug::UnconfirmedWitnessCounts, NO_ENTRY_LOST, FOUR_WITH_A_VOID_WITNESS),
];

#[test]
fn each_planted_bug_is_caught() {
    if let Ok(trial) = std::env::var(TRIAL_VARIABLE) {
        return catch(trial.parse().unwrap());
    }
    for (trial, (bug, property, _)) in TRIALS.iter().enumerate() {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["each_planted_bug_is_caught", "--nocapture"])
            .env(TRIAL_VARIABLE, trial.to_string())
            .output()
            .unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        let Some(start) = printed.find("caught  ").filter(|_| output.status.success()) else {
            panic!("{bug:?} never broke \"{property}\": {}", String::from_utf8_lossy(&output.stderr));
        };
        println!("{}", printed[start..].lines().next().unwrap());
    }
}

fn catch(trial: usize) {
    let (bug, property, search) = TRIALS[trial];
    wardround_planted::plant(bug).expect("no fail point has been reached yet");
    let checker = run(search, MAX_STEPS, HasDiscoveries::AnyOf([property].into()));
    let steps = checker.discovery(property).expect("the search finds a counterexample").into_actions();
    println!("caught  {bug:?}: \"{property}\" is false after {} steps: {steps:?}", steps.len());
}
