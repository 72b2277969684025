//! One run: the storm, the calm, and the verdict.

use std::panic::{AssertUnwindSafe, catch_unwind};

use wardround_identity::Digest;
use wardround_ledger::Command;
use wardround_protocol::RetryWait;

use crate::check::{self, Watch};
use crate::env::{Env, TICK};
use crate::network::{Packet, Party};
use crate::node::Node;
use crate::site::Agent;
use crate::{Coverage, Plan, Promise, Violation};

#[derive(Debug, PartialEq, Eq)]
pub struct Run {
    pub violations: Vec<Violation>,
    pub coverage: Coverage,
    /// Of every entry of the log.
    pub fingerprint: Digest,
    /// Empty unless the plan asks for it.
    pub story: Vec<String>,
}

pub(crate) struct World {
    pub env: Env,
    /// By id.
    pub nodes: Vec<Node>,
    /// By enrolment number.
    pub sites: Vec<Agent>,
}

/// Rounds cost most of a run's time, so a storm that only aborts them is cut short.
const MOST_STORMY_ROUNDS: u64 = 8;

/// The same plan always gives the same run.
pub fn simulate(plan: Plan) -> Run {
    let mut world = World::new(plan);
    let violations = catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        vec![Violation { promise: Promise::NoPanic, detail: text.unwrap_or_default().into() }]
    });
    let Env { log, coverage, story, .. } = world.env;
    let entries: Vec<_> = log.entries.iter().map(|committed| &committed.proposal.entry).collect();
    Run { violations, coverage, fingerprint: Digest::of_value("wardround simulated log", &entries), story }
}

impl World {
    fn new(plan: Plan) -> Self {
        let mut env = Env::new(plan);
        env.history.files.insert(env.cast.charter.body.first_model, env.cast.first_model.bytes().clone());
        env.commit_at_once(Command::Found {
            replicas: (0..env.plan.nodes).collect(),
            aggregators: [].into(),
        });
        let nodes: Vec<_> = (0..env.plan.nodes).map(|id| Node::new(id, &mut env)).collect();
        let sites = (0..env.plan.sites).map(|number| Agent::new(number, &env)).collect();
        env.start_study(nodes.iter().map(|node| node.life).collect());
        Self { env, nodes, sites }
    }

    fn run(&mut self) -> Vec<Violation> {
        let mut watch = Watch::default();
        while self.env.history.violations.is_empty() && !self.has_come_to_rest() {
            self.tick();
            let noticed = watch.look(self);
            self.env.history.violations.extend(noticed);
            if self.rightly_waits_for_a_waiver() {
                self.env.coverage.reach("study: waits for a waiver");
                break;
            }
        }
        self.env.commit_at_once(Command::Checkpoint);
        [self.env.history.violations.clone(), check::judge(&self.env)].concat()
    }

    /// Faults strike between a party's hearing something and its acting on it.
    fn tick(&mut self) {
        self.env.now += TICK;
        while let Some(packet) = self.env.receive() {
            self.deliver(packet);
        }
        if self.env.is_stormy() {
            if self.has_raged_enough() { self.heal() } else { self.rage() }
        }
        let Self { env, nodes, sites } = self;
        env.hold_elections(nodes.iter().filter(|node| node.votes()).map(|node| node.life.node));
        env.end_own_pause();
        for node in nodes {
            if env.runs(Party::Node(node.life.node)) {
                node.tick(env);
            }
        }
        for (number, site) in sites.iter_mut().enumerate() {
            if env.runs(Party::Site(number)) {
                site.tick(env);
            }
        }
    }

    fn deliver(&mut self, packet: Packet) {
        let env = &mut self.env;
        match packet {
            Packet::Request { to, call, request } => self.nodes[to as usize].serve(call, request, env),
            Packet::Reply { from, call, reply } => self.sites[call.site].hear(from, call, reply, env),
            Packet::Peer { from, to, message } => self.nodes[to as usize].hear(from, message, env),
            Packet::Proposal { proposal, .. } if env.log.leader.is_some() => env.commit(proposal),
            Packet::Proposal { .. } => {}
        }
    }

    fn has_raged_enough(&self) -> bool {
        let Env { now, plan, log, .. } = &self.env;
        *now >= plan.storm.longest || log.ledger.cursor().round > MOST_STORMY_ROUNDS || self.study_has_ended()
    }

    /// The study has ended, and every node and every site in good standing knows it.
    fn has_come_to_rest(&self) -> bool {
        let env = &self.env;
        let sites = env.log.ledger.roster().in_good_standing(env.true_time());
        !env.is_stormy()
            && self.study_has_ended()
            && self.nodes.iter().all(|node| node.is_up_to_date(env))
            && sites.into_iter().all(|(_, site)| self.sites[site.number as usize].has_finished())
    }

    /// The study says that no site's return would help it, and a search of all sets agrees.
    fn rightly_waits_for_a_waiver(&self) -> bool {
        let env = &self.env;
        let wait = || env.log.ledger.retry_wait(env.true_time(), |_| true);
        !env.is_stormy()
            && matches!(wait(), Some(RetryWait::Sites { missing, .. }) if missing.is_empty())
            && check::allows_no_set(env)
    }

    fn study_has_ended(&self) -> bool {
        self.env.log.ledger.study().is_some_and(|study| study.finished)
    }
}
