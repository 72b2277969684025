//! All that the simulated machines share: time, chance, the network, the log, and the record of what happened.

pub mod faults;
pub mod log;
pub mod network;
pub mod nodes;
pub mod sites;
pub mod studies;
mod wiretap;

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_identity::Time;
use wardround_ledger::NodeId;
use wardround_protocol::Operation;

use self::faults::{AggregatorFaults, Ambushes, Flips, NodeChanges};
use self::log::Log;
use self::network::Network;
use self::nodes::Node;
use self::sites::Site;
use self::studies::OtherStudy;
use crate::cast::Cast;
use crate::history::History;
pub use crate::party::{Ailments, Party};
use crate::platform::system;
use crate::time::EPOCH;
pub use crate::time::{Ms, STEP, TICK};
use crate::{Coverage, Plan, Promise, Violation};

pub struct Env {
    pub now: Ms,
    pub rng: StdRng,
    pub plan: Plan,
    pub cast: Cast,
    pub other_study: Option<OtherStudy>,
    /// The machine whose code is running.
    pub running: Party,
    pub phase: Phase,
    /// Every node that was ever started, also those that have been removed.
    pub nodes: BTreeMap<NodeId, Node>,
    /// By enrolment number.
    pub sites: Vec<Site>,
    pub ailments: BTreeMap<Party, Ailments>,
    pub ambushes: Ambushes,
    pub flips: Flips,
    pub aggregator_faults: AggregatorFaults,
    pub node_changes: NodeChanges,
    /// A script's order to delete old versions, and the history of the log in which it was last given.
    pub keep_rule: Option<(Operation, u64)>,
    /// Until then, trouble among the nodes excuses the lack of a verdict.
    pub nodes_unwell_until: Ms,
    pub intruder_is_at_work: bool,
    pub operator_is_at_work: bool,
    pub network: Network,
    pub log: Log,
    pub history: History,
    pub coverage: Coverage,
    pub story: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Phase {
    /// The cluster forms, and the operator starts the study.
    SettingUp,
    Storm {
        until: Ms,
    },
    /// Packets and blocking work that the storm held up may still be late until `settled_at`.
    Calm {
        settled_at: Ms,
    },
}

thread_local! {
    /// It is leaked, so that nothing of a finished run is dropped while its thread ends.
    static ENV: OnceCell<&'static RefCell<Env>> = const { OnceCell::new() };
}

/// Works on this thread's run. The real programs call back into it, so never run or drop a machine inside.
pub fn with<T>(work: impl FnOnce(&mut Env) -> T) -> T {
    ENV.with(|env| work(&mut env.get().expect("a run has started").borrow_mut()))
}

pub fn start(plan: Plan, folder: &Path) {
    let mut rng = StdRng::seed_from_u64(plan.seed);
    let cast = Cast::draw(&plan, folder, &mut rng);
    let study = cast.charter.body.name.clone();
    let env = Env {
        now: 0,
        other_study: plan.has_two_studies.then(|| OtherStudy::new(cast.second_study())),
        cast,
        rng,
        running: Party::Operator,
        phase: Phase::SettingUp,
        nodes: plan.founders().map(|id| (id, Node::default())).collect(),
        sites: (0..plan.sites).map(|_| Site::default()).collect(),
        intruder_is_at_work: plan.has_intruder,
        operator_is_at_work: plan.is_operated,
        plan,
        ailments: BTreeMap::new(),
        ambushes: Ambushes::default(),
        flips: Flips::default(),
        aggregator_faults: AggregatorFaults::default(),
        node_changes: NodeChanges::default(),
        keep_rule: None,
        nodes_unwell_until: 0,
        network: Network::default(),
        log: Log::of(&study),
        history: History::of(&study),
        coverage: Coverage::default(),
        story: Vec::new(),
    };
    ENV.with(|cell| assert!(cell.set(Box::leak(RefCell::new(env).into())).is_ok(), "a thread has one run"));
}

impl Env {
    pub fn is_stormy(&self) -> bool {
        matches!(self.phase, Phase::Storm { .. })
    }

    pub fn has_settled(&self) -> bool {
        matches!(self.phase, Phase::Calm { settled_at } if settled_at <= self.now)
    }

    /// Whether all nodes have been well since then.
    pub fn has_been_quiet_since(&self, moment: Ms) -> bool {
        self.nodes_unwell_until < moment
    }

    pub fn some_site(&mut self) -> usize {
        self.rng.random_range(0..self.sites.len())
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random_bool(probability.min(1.0))
    }

    pub fn draw(&mut self, range: Range<u64>) -> u64 {
        self.rng.random_range(range)
    }

    pub fn after(&mut self, span: Range<Ms>) -> Ms {
        self.now + self.draw(span)
    }

    pub fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("a node stays known after its removal")
    }

    pub fn ailments_of(&self, party: Party) -> Ailments {
        self.ailments.get(&party).copied().unwrap_or_default()
    }

    pub fn ailments_mut(&mut self, party: Party) -> &mut Ailments {
        self.ailments.entry(party).or_default()
    }

    pub fn true_time(&self) -> Time {
        Time(EPOCH.0 + self.now)
    }

    /// Makes this party the one that is running, with its own wall clock.
    pub fn switch_to(&mut self, party: Party) {
        self.running = party;
        if self.plan.script == Some(crate::Script::FalseProofAmongAggregators) {
            let is_aggregator = matches!(party, Party::Node(node) if self.log.aggregators.contains(&node));
            wardround_planted::set_dormant(!is_aggregator);
        }
        let wall_clock = self.true_time().0.saturating_add_signed(self.ailments_of(party).clock_error_ms);
        system::set_clocks(self.now, Time(wall_clock));
    }

    /// Ends the run after this step.
    pub fn violate(&mut self, promise: Promise, detail: String) {
        self.history.violations.push(Violation { promise, detail });
    }

    pub fn tell(&mut self, line: impl FnOnce() -> String) {
        if self.plan.narrate {
            self.story.push(format!("{:>8.2} s  {}", self.now as f64 / 1e3, line()));
        }
    }
}
