//! All that nodes and sites share: time, chance, the network, the log, and the record of what happened.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_identity::Time;

use crate::cast::{Cast, EPOCH};
use crate::history::History;
use crate::log::Log;
use crate::network::{Network, Party};
use crate::{Bug, Coverage, Plan};

/// Virtual milliseconds, since the run began or as a span.
pub type Ms = u64;

pub const TICK: Ms = 50;

pub struct Env {
    pub now: Ms,
    pub rng: StdRng,
    last_id: u64,
    pub plan: Plan,
    pub cast: Cast,
    /// When the storm ended.
    pub healed_at: Option<Ms>,
    pub ailments: BTreeMap<Party, Ailments>,
    pub network: Network,
    pub log: Log,
    pub history: History,
    pub coverage: Coverage,
    pub story: Vec<String>,
}

/// Until when each of a machine's troubles lasts.
#[derive(Clone, Copy, Default)]
pub struct Ailments {
    pub down: Ms,
    /// It does nothing, and its packets wait for it.
    pub frozen: Ms,
    /// A node is cut off from the other nodes but not from sites, and a site from everything.
    pub cut_off: Ms,
    /// A node applies no entries, though it hears of them.
    pub lagging: Ms,
    pub clock_error_ms: i64,
}

impl Env {
    pub fn new(plan: Plan) -> Self {
        let mut rng = StdRng::seed_from_u64(plan.seed);
        Self {
            now: 0,
            cast: Cast::draw(&plan, &mut rng),
            rng,
            last_id: 0,
            plan,
            healed_at: None,
            ailments: BTreeMap::new(),
            network: Network::default(),
            log: Log::default(),
            history: History::default(),
            coverage: Coverage::default(),
            story: Vec::new(),
        }
    }

    pub fn is_stormy(&self) -> bool {
        self.healed_at.is_none()
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.rng.random_bool(probability.min(1.0))
    }

    pub fn after(&mut self, span: Range<Ms>) -> Ms {
        self.now + self.rng.random_range(span)
    }

    /// A number that no other call, ticket or life has.
    pub fn unique(&mut self) -> u64 {
        self.rng.random()
    }

    pub fn planted(&self, bug: Bug) -> bool {
        self.plan.bug == Some(bug)
    }

    pub fn ailments_of(&self, party: Party) -> Ailments {
        self.ailments.get(&party).copied().unwrap_or_default()
    }

    pub fn runs(&self, party: Party) -> bool {
        let Ailments { down, frozen, .. } = self.ailments_of(party);
        self.now >= down.max(frozen)
    }

    pub fn is_connected(&self, party: Party) -> bool {
        self.now >= self.ailments_of(party).cut_off
    }

    pub fn true_time(&self) -> Time {
        Time(EPOCH.0 + self.now)
    }

    /// For commands that take effect once.
    pub fn fresh_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn wall_clock(&self, party: Party) -> Time {
        Time(self.true_time().0.saturating_add_signed(self.ailments_of(party).clock_error_ms))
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
        self.down.max(self.frozen).max(self.cut_off)
    }
}
