//! Checks the recovery gate in every order of events on small clusters, with the Stateright model checker.
//!
//! Raft, the disks and the network are modelled in [`steps`]. The gate's decisions are made by the product's own code,
//! which [`real`] calls. The README here gives the bounds, and says what the model leaves out.

mod claims;
mod planted;
mod plot;
mod properties;
mod real;
mod search;
mod state;
mod steps;
mod symmetry;

use stateright::{Checker, HasDiscoveries, Model, Property};

use self::plot::Mishap::{Crash, LostData, Move, MoveBack, PowerLoss, Wipe};
use self::search::Search;
use self::state::Cluster;
use self::steps::Step;

/// The most steps that a search in `make test` may try. Reaching it fails the test, since the search is then not
/// exhaustive. It keeps a mistake from using up the machine's memory.
const MAX_STEPS: usize = 60_000_000;
const MAX_STEPS_IN_DEEP_SEARCH: usize = 400_000_000;
const THREADS: usize = 2;

const THREE: Search = Search::without_leader(3);
const THREE_WITH_LEADER: Search = Search::with_leader(3);
const FOUR_WITH_LEADER: Search = Search::with_leader(4);
const FIVE: Search = Search::without_leader(5);
const FIVE_WITH_LEADER: Search = Search::with_leader(5);
const THREE_BESIDE_A_LOST_DISK: Search = THREE_WITH_LEADER.with_plot(&[&[PowerLoss], &[Wipe], &[Crash]]);
const FOUR_WITH_A_VOID_WITNESS: Search =
    FOUR_WITH_LEADER.with_claims().with_plot(&[&[Move], &[MoveBack, LostData]]);

impl Model for Search {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![self.first_state()]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        self.steps_in(cluster, steps);
    }

    fn next_state(&self, cluster: &Cluster, step: Step) -> Option<Cluster> {
        let mut next = *cluster;
        next.take(step);
        (next != *cluster).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        properties::all(self)
    }
}

#[test]
fn milestones_let_no_voter_lead_without_a_committed_entry_however_many_disks_are_old_or_empty() {
    check_all(MAX_STEPS, &[Search { restarts: 3, ..THREE_WITH_LEADER }.with_milestones()]);
}

#[test]
fn the_gate_holds_for_three_voters() {
    check_all(
        MAX_STEPS,
        &[
            Search { elections: 3, restarts: 1, ..THREE },
            Search { elections: 2, restarts: 2, ..THREE },
            Search { elections: 2, restarts: 1, delays: 1, ..THREE },
            Search { restarts: 2, delays: 1, ..THREE_WITH_LEADER },
            Search { restarts: 3, ..THREE_WITH_LEADER },
        ],
    );
}

#[test]
fn the_gate_holds_for_five_voters() {
    check_all(
        MAX_STEPS,
        &[
            Search { elections: 1, restarts: 1, ..FIVE },
            Search { restarts: 1, delays: 1, ..FIVE_WITH_LEADER },
            Search { restarts: 2, ..FIVE_WITH_LEADER },
        ],
    );
}

#[test]
fn the_gate_holds_with_witnesses_and_farewells() {
    check_all(
        MAX_STEPS,
        &[
            Search { elections: 2, restarts: 1, ..THREE }.with_claims(),
            Search { restarts: 2, ..THREE_WITH_LEADER }.with_claims(),
            Search { restarts: 1, ..FIVE_WITH_LEADER }.with_claims(),
        ],
    );
}

#[test]
fn a_voter_with_a_witness_goes_on_beside_a_lost_disk_and_a_loss_of_power() {
    check_all(
        MAX_STEPS,
        &[
            THREE_BESIDE_A_LOST_DISK,
            THREE_WITH_LEADER.with_plot(&[&[Crash], &[PowerLoss], &[Wipe]]),
            FOUR_WITH_LEADER.with_plot(&[&[PowerLoss, Wipe, Crash]]),
        ],
    );
}

#[test]
fn a_witness_that_was_left_on_another_machine_loses_no_entry_beside_recovering_voters() {
    check_all(
        MAX_STEPS,
        &[
            THREE_WITH_LEADER.with_claims().with_plot(&[&[Move], &[MoveBack, PowerLoss, PowerLoss]]),
            FOUR_WITH_A_VOID_WITNESS,
        ],
    );
}

#[test]
#[ignore = "takes several minutes"]
fn a_witness_that_was_left_on_another_machine_loses_no_entry_in_longer_runs() {
    let (four, five) = (FOUR_WITH_LEADER.with_claims(), FIVE_WITH_LEADER.with_claims());
    check_all(
        MAX_STEPS_IN_DEEP_SEARCH,
        &[
            four.with_plot(&[&[Move], &[MoveBack, LostData, PowerLoss]]),
            four.with_plot(&[&[Move], &[MoveBack, LostData, Crash]]),
            five.with_plot(&[&[Move], &[MoveBack, Wipe]]),
        ],
    );
}

#[test]
#[ignore = "takes several minutes"]
fn the_gate_holds_for_three_voters_in_longer_runs() {
    check_all(
        MAX_STEPS_IN_DEEP_SEARCH,
        &[
            Search { elections: 1, restarts: 2, delays: 1, ..THREE_WITH_LEADER },
            Search { elections: 1, restarts: 3, ..THREE_WITH_LEADER },
        ],
    );
}

#[test]
#[ignore = "takes several minutes"]
fn the_gate_holds_for_five_voters_in_longer_runs() {
    check_all(
        MAX_STEPS_IN_DEEP_SEARCH,
        &[
            Search { elections: 1, restarts: 1, ..FIVE_WITH_LEADER },
            Search { elections: 2, restarts: 1, ends_runs: false, ..FIVE },
        ],
    );
}

fn check_all(max_steps: usize, searches: &[Search]) {
    for &search in searches {
        let checker = run(search, max_steps, HasDiscoveries::AnyFailures);
        println!("{search:?}: {} states, {} steps", checker.unique_state_count(), checker.state_count());
        for name in [properties::NO_ENTRY_LOST, properties::ONE_LEADER, properties::WAITS_AS_LISTED] {
            if let Some(path) = checker.discovery(name) {
                panic!("\"{name}\" is false after these steps: {:#?}", path.into_actions());
            }
        }
        assert!(checker.state_count() < max_steps, "the search was cut short, so it proves nothing");
        checker.assert_properties();
    }
}

/// The search is breadth first, so that a counterexample is short.
fn run(search: Search, max_steps: usize, finish_when: HasDiscoveries) -> impl Checker<Search> {
    search
        .checker()
        .threads(THREADS)
        .target_state_count(max_steps)
        .finish_when(finish_when)
        .spawn_bfs()
        .join()
}
