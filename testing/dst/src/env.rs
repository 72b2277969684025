//! All that the simulated machines share: time, chance, the network, the log, and the record of what happened.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_identity::Time;
use wardround_ledger::NodeId;

use crate::cast::{Cast, EPOCH};
use crate::faults::{Ambushes, Flips, NodeChanges};
use crate::history::History;
use crate::log::Log;
use crate::node::Node;
use crate::platform::network::Network;
use crate::platform::system;
use crate::site::Site;
use crate::studies::OtherStudy;
use crate::{Coverage, Plan, Promise, Violation};

/// Virtual milliseconds, since the run began or as a span.
pub type Ms = u64;

/// Each machine in turn runs for this long, and then packets are delivered. No packet is faster.
pub const STEP: Ms = 10;
/// Faults are drawn this often.
pub const TICK: Ms = 50;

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
    pub node_changes: NodeChanges,
    /// Until then, trouble among the nodes excuses the lack of a verdict.
    pub nodes_unwell_until: Ms,
    pub intruder_is_at_work: bool,
    pub network: Network,
    pub log: Log,
    pub history: History,
    pub coverage: Coverage,
    pub story: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Party {
    Node(NodeId),
    Site(usize),
    Operator,
    Intruder,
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

/// Until when each of a machine's troubles lasts.
#[derive(Clone, Copy, Default)]
pub struct Ailments {
    pub down: Ms,
    /// It does nothing, and its packets wait for it.
    pub frozen: Ms,
    /// A node is cut off from the other nodes but not from sites, and a site from everything.
    pub cut_off: Ms,
    /// Only a node's Raft messages are held up.
    pub cut_off_from_raft: Ms,
    /// A node's Raft messages and reports get through, but its other calls with peers are held up.
    pub cut_off_from_transfers: Ms,
    /// Only a node's fetches of models fail.
    pub cut_off_from_models: Ms,
    /// Half of a node's blocking work hangs, such as applying an entry or writing a file.
    pub lagging: Ms,
    /// All of a node's blocking work hangs. The simulation cannot tell work on the disk from other blocking work.
    pub disk_hung: Ms,
    /// A node's blocking work takes a hundred times as long.
    pub slow: Ms,
    /// One of the network's cuts keeps some peer from reaching the node, or from being reached by it.
    pub half_reachable: Ms,
    /// What it says may still rest on a reading of a wrong clock.
    pub misled_by_clock: Ms,
    pub clock_error_ms: i64,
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
        other_study: plan.has_two_studies.then(|| cast.second_study()),
        cast,
        rng,
        running: Party::Operator,
        phase: Phase::SettingUp,
        nodes: (1..=plan.nodes).map(|id| (id, Node::default())).collect(),
        sites: (0..plan.sites).map(|_| Site::default()).collect(),
        intruder_is_at_work: plan.has_intruder,
        plan,
        ailments: BTreeMap::new(),
        ambushes: Ambushes::default(),
        flips: Flips::default(),
        node_changes: NodeChanges::default(),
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

impl Ailments {
    /// Until when other machines cannot count on this one.
    pub fn absent(&self) -> Ms {
        self.down.max(self.frozen).max(self.cut_off).max(self.half_reachable)
    }

    /// Until when it has any trouble at all.
    pub fn any(&self) -> Ms {
        let others = [self.cut_off_from_raft, self.lagging, self.disk_hung, self.slow, self.misled_by_clock];
        others
            .into_iter()
            .fold(self.absent().max(self.cut_off_from_transfers).max(self.cut_off_from_models), Ms::max)
    }

    /// Ends them all, and sets the clock right. Blocking work that already hangs still takes the time that it was given.
    pub fn end(&mut self, now: Ms) {
        let Self {
            down,
            frozen,
            cut_off,
            cut_off_from_raft,
            cut_off_from_transfers,
            cut_off_from_models,
            lagging,
            disk_hung,
            slow,
            half_reachable,
            misled_by_clock,
            clock_error_ms,
        } = self;
        let cuts = [cut_off, cut_off_from_raft, cut_off_from_transfers, cut_off_from_models, half_reachable];
        for until in [down, frozen, lagging, disk_hung, slow].into_iter().chain(cuts) {
            *until = now.min(*until);
        }
        (*misled_by_clock, *clock_error_ms) = ((now + TICK).min(*misled_by_clock), 0);
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(id) => write!(f, "node {id}"),
            Self::Site(number) => write!(f, "site-{number}"),
            Self::Operator => write!(f, "the operator"),
            Self::Intruder => write!(f, "the intruder"),
        }
    }
}
