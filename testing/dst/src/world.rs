//! One run: the set-up, the storm, the calm, and the verdict.

use std::collections::BTreeMap;

use rayon::ThreadPoolBuilder;
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_ledger::Study;
use wardround_protocol::numbering::step_of;

use crate::check::{self, Watch};
use crate::env::{self, Env, Ms, Party, Phase, STEP, TICK, network};
use crate::faults::Aftermath;
use crate::machine::{self, Machine};
use crate::platform::system;
use crate::{Coverage, Plan, Promise, Violation, intruder, logging, node, operator, site};

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub violations: Vec<Violation>,
    pub coverage: Coverage,
    /// Of every entry of the log, and of how many random numbers the simulation and the programs drew.
    pub fingerprint: Digest,
    pub virtual_ms: Ms,
    /// Empty unless the plan asks for it.
    pub story: Vec<String>,
}

/// What cannot be part of the [`Env`], because it calls into it.
#[derive(Default)]
struct World {
    /// Those that are up.
    machines: BTreeMap<Party, Machine>,
    aftermath: Aftermath,
    /// By study.
    watches: [Watch; 2],
}

/// Rounds cost much of a run's time, so a storm that only aborts them is cut short.
const MOST_STORMY_ROUNDS: u64 = 8;

/// Runs one seed. The same plan gives the same run only in a fresh process, since Tokio seeds each runtime from a
/// count of those before it. [`crate::Runner`] starts such processes.
pub fn simulate(plan: Plan) -> Run {
    // Made on this thread, since drawing a free name depends on what other processes have taken.
    let folder = tempfile::tempdir().expect("there is a folder for temporary files");
    let path = folder.path().to_owned();
    let run = move || {
        take_over_this_thread(&plan);
        env::start(plan, &path);
        let mut world = World::default();
        world.run();
        // Ending the programs would only take time.
        std::mem::forget(world);
        env::with(Env::verdict)
    };
    // A new thread has not drawn any random number yet.
    let thread = std::thread::Builder::new().stack_size(16 << 20).spawn(run);
    thread.expect("a thread can be started").join().expect("the simulation itself does not panic")
}

/// A study that was stopped before its last version is to go on.
fn has_ended(study: &Study) -> bool {
    study.is_finished() && study.newest().number >= study.last_version()
}

fn take_over_this_thread(plan: &Plan) {
    if let Some(bug) = plan.bug {
        wardround_planted::plant(bug).expect("this build has no planted bugs; add --features planted-bugs");
    }
    system::start(plan.seed);
    logging::start(plan.narrate);
    wardround_threads::simulate(machine::blocking_time);
    wardround_net::simulate(network::call);
    let no_other_threads = ThreadPoolBuilder::new().num_threads(1).use_current_thread();
    no_other_threads.build_global().expect("a process runs one seed");
}

impl World {
    fn run(&mut self) {
        self.run_until(|env| {
            env.has_settled()
                && !env.intruder_is_at_work
                && !env.operator_is_at_work
                && env.sites_have_finished()
                && env.nodes_are_up_to_date()
                && check::leftovers(env).is_empty()
        });
        self.machines[&Party::Operator].enter(|| tokio::spawn(operator::export_audit_logs()));
        self.run_until(|env| env.history.exports.len() == env.members().len());
    }

    /// Also stops at the first violation.
    fn run_until(&mut self, is_over: fn(&Env) -> bool) {
        while env::with(|env| env.history.violations.is_empty() && !(env.is_on_a_tick() && is_over(env))) {
            self.step();
        }
    }

    fn step(&mut self) {
        let (now, entries) = env::with(|env| (env.now, env.log.entries.len()));
        self.let_faults_strike();
        env::with(Env::note_unwell_nodes);
        self.boot_and_halt();
        for request in env::with(Env::carry_traffic) {
            match (request.server(), self.machines.get(&request.server())) {
                (Party::Node(id), Some(machine)) => {
                    let router = env::with(|env| Some(env.node(id).process.as_ref()?.router.clone()));
                    machine.enter(|| request.accept(router));
                }
                _ => request.accept(None),
            }
        }
        for (&party, machine) in &self.machines {
            if env::with(|env| now >= env.ailments_of(party).frozen) {
                env::with(|env| env.switch_to(party));
                machine.run(now);
            }
        }
        env::with(|env| {
            env.now += STEP;
            logging::take_panic().into_iter().for_each(|panic| env.violate(Promise::NoPanic, panic));
            if env.is_on_a_tick() || env.log.entries.len() > entries {
                env.note_repairs();
                env.note_sick_nodes();
                env.keep_saved_files();
                for study in env.studies() {
                    let noticed = env.about(study, |env| env.named(self.watches[study].look(env)));
                    env.history.violations.extend(noticed);
                }
            }
        });
    }

    fn let_faults_strike(&mut self) {
        env::with(|env| env.crash_where_disks_failed(&mut self.aftermath));
        env::with(|env| env.follow_script(&mut self.aftermath));
        env::with(|env| env.spring_ambushes(&mut self.aftermath));
        env::with(Env::restart_agents_of_a_study_that_goes_on);
        env::with(|env| match env.phase {
            Phase::Storm { until } if env.now >= until || env.has_had_enough_rounds() => {
                // An agent that stopped in the last step must still be started again, although healing ends its wait.
                let stopped = self.machines.keys().filter(|&&party| env.now < env.ailments_of(party).down);
                self.aftermath.crashed.extend(stopped);
                env.heal();
                // A fault that a script is still keeping up must have no gap.
                env.follow_script(&mut self.aftermath);
            }
            Phase::Storm { .. } if env.is_on_a_tick() => env.rage(&mut self.aftermath),
            Phase::Calm { .. } if env.is_on_a_tick() => env.vouch_for_intact_disks(&mut self.aftermath),
            _ => {}
        });
        for operation in self.aftermath.operations.drain(..) {
            self.machines[&Party::Operator].enter(|| tokio::spawn(operator::operate(operation)));
        }
        for order in self.aftermath.orders.drain(..) {
            self.machines[&Party::Operator].enter(|| tokio::spawn(operator::order(order)));
        }
        for (id, command) in self.aftermath.proposals.drain(..) {
            let proposal = env::with(|env| Some(env.process(Party::Node(id))?.inspector.propose(command)));
            proposal.map(|proposal| self.machines[&Party::Node(id)].enter(|| tokio::spawn(proposal)));
        }
    }

    fn boot_and_halt(&mut self) {
        for party in env::with(|env| env.parties()) {
            let (now, is_up) = env::with(|env| {
                env.switch_to(party);
                (env.now, env.now >= env.ailments_of(party).down)
            });
            if !is_up || self.aftermath.crashed.contains(&party) {
                if let Party::Node(id) = party {
                    drop(env::with(|env| env.node(id).process.take()));
                }
                self.machines.remove(&party);
            } else if !self.machines.contains_key(&party) {
                self.machines.entry(party).or_insert(Machine::boot(now)).enter(|| match party {
                    Party::Node(id) => node::start(id),
                    Party::Site(number) => site::start(number),
                    Party::Operator => _ = tokio::spawn(operator::run()),
                    Party::Intruder => _ = tokio::spawn(intruder::run()),
                });
            }
        }
        self.aftermath.crashed.clear();
    }
}

impl Env {
    /// The sites and the intruder come once there is a study.
    fn parties(&self) -> Vec<Party> {
        let latecomers =
            (0..self.sites.len()).map(Party::Site).chain(self.plan.has_intruder.then_some(Party::Intruder));
        let nodes = self.nodes.keys().copied().map(Party::Node);
        nodes.chain(latecomers.filter(|_| self.phase != Phase::SettingUp)).chain([Party::Operator]).collect()
    }

    fn is_on_a_tick(&self) -> bool {
        self.now.is_multiple_of(TICK)
    }

    /// Copies each newly saved file for the checkers, before a fault can take it.
    fn keep_saved_files(&mut self) {
        let saved = self.log.ledger.studies().iter().flat_map(|study| study.versions().files());
        if self.log.study().is_some_and(|study| study.versions().is_deleted(0)) {
            self.coverage.reach("model: deleted");
        }
        for hash in saved {
            if !self.history.files.contains_key(&hash)
                && let Some(bytes) = self.nodes.values().find_map(|node| node.disk.durable_model(&hash))
            {
                self.history.files.insert(hash, bytes.into());
                if self.nodes.values().any(|node| node.disk.shares_chunks(&hash)) {
                    self.coverage.reach("model: shares its chunks");
                }
            }
        }
    }

    fn has_had_enough_rounds(&self) -> bool {
        let most = if self.plan.is_operated { 2 * MOST_STORMY_ROUNDS } else { MOST_STORMY_ROUNDS };
        step_of(self.log.cursor().round) > most || self.study_has_ended()
    }

    /// An agent ends when its study is stopped, so its hospital must start it again.
    fn restart_agents_of_a_study_that_goes_on(&mut self) {
        let goes_on = self.plan.is_operated && self.log.study().is_some_and(|study| !study.is_finished());
        for site in (0..self.sites.len()).filter(|_| goes_on) {
            if std::mem::take(&mut self.sites[site].has_seen_the_end) {
                self.ailments_mut(Party::Site(site)).down = self.now + TICK;
            }
        }
    }

    fn nodes_are_up_to_date(&self) -> bool {
        let newest = self.log.entries.last_key_value().map(|(_, committed)| committed.ledger);
        !self.is_changing_nodes()
            && self.members().iter().map(|id| &self.nodes[id]).all(|node| {
                node.is_ready()
                    && !node.is_damaged
                    && node.process.as_ref().and_then(|it| it.ledger) == newest
            })
    }

    /// The studies have ended, and every site in good standing knows it.
    fn sites_have_finished(&self) -> bool {
        let mut sites = self.sites.iter().zip(&self.cast.hospitals);
        self.all_studies_have_ended()
            && sites.all(|(site, it)| {
                site.agents_at_work == 0 || !self.is_in_good_standing(&it.name) || self.is_liar(&it.name)
            })
    }

    pub fn study_has_ended(&self) -> bool {
        self.log.study().is_some_and(has_ended)
    }

    pub fn all_studies_have_ended(&self) -> bool {
        self.log.ledger.studies().iter().filter(|study| has_ended(study)).count() == self.studies().len()
    }

    /// Says which study each violation is of, if there are two.
    fn named(&self, mut violations: Vec<Violation>) -> Vec<Violation> {
        for violation in violations.iter_mut().filter(|_| self.other_study.is_some()) {
            violation.detail += &format!(" (in {})", self.cast.charter.body.name);
        }
        violations
    }

    fn verdict(&mut self) -> Run {
        self.tell_how_the_nodes_stand();
        self.sign_audit_log();
        let mut next_entropy = [0; 8];
        system::fill_with_entropy(&mut next_entropy);
        let entries: Vec<_> = self.log.entries.values().map(|committed| committed.entry).collect();
        let mut violations = self.history.violations.clone();
        for study in self.studies() {
            violations.extend(self.about(study, |env| env.named(check::judge(env))));
        }
        if self.other_study.is_some() && self.all_studies_have_ended() {
            self.coverage.reach("study: finished beside another");
        }
        Run {
            violations,
            coverage: std::mem::take(&mut self.coverage),
            fingerprint: Digest::of_value(
                "wardround simulated log",
                &(entries, self.draw(0..u64::MAX), next_entropy),
            ),
            virtual_ms: self.now,
            story: std::mem::take(&mut self.story),
        }
    }
}
