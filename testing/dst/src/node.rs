//! Starts the real coordinator.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use wardround_coordinator::simulation::{self, Observer};
use wardround_coordinator::{Config, UpkeepConfig};
use wardround_ledger::{Applied, Command, Entry, Ledger, NodeId};

use crate::Promise;
use crate::env::nodes::Process;
use crate::env::{self, Env, Party};

struct Reporter(NodeId);

/// Starts the node on the current runtime.
pub fn start(id: NodeId) {
    let config = env::with(|env| Config {
        kit: env.cast.node_kit(id),
        disk: env.node(id).disk.mount(),
        witness: Some(env.node(id).memory.mount()),
        listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
        monitor: None,
        monitor_names_sites: false,
        trust_disk: std::mem::take(&mut env.node(id).trust_disk),
        validate: None,
        certificate_lifetime: env.cast.certificate_lifetime,
        upkeep: UpkeepConfig {
            archive: env.plan.is_operated.then(|| "first".into()),
            second_archive: env.plan.is_operated.then(|| "second".into()),
            ..UpkeepConfig::default()
        },
        on_sum: Some(Arc::new(|place, words| env::with(|env| env.tap_sum(place, words)))),
    });
    let kit = config.kit.clone();
    let stopped = move |why| {
        env::with(|env| {
            if !env.node(id).disk.has_failed() {
                env.violate(Promise::NoPanic, format!("node {id} stopped: {why}"));
            }
        });
    };
    match simulation::start(config, Box::new(Reporter(id))) {
        Ok((inspector, running)) => {
            tokio::spawn(async move { stopped(format!("{:?}", running.await)) });
            let process =
                Process { router: inspector.router(), inspector, kit, ledger: None, audit_lines: 0 };
            env::with(|env| env.node(id).process = Some(process));
        }
        Err(error) => stopped(format!("{error:?}")),
    }
}

impl Env {
    /// Ends the story with what each node thinks, which is where to begin with a stall.
    pub fn tell_how_the_nodes_stand(&mut self) {
        for id in 1..=self.nodes.len() as NodeId {
            let status = self.process(Party::Node(id)).map(|process| process.inspector.raft_status());
            self.tell(|| format!("node {id} ends with {status:?}"));
        }
        for leftover in crate::check::leftovers(self) {
            self.tell(|| format!("at the end, {leftover}"));
        }
    }
}

impl Observer for Reporter {
    fn applied(&self, index: u64, entry: Entry, applied: &Applied, ledger: &Ledger) {
        env::with(|env| env.node_applied(self.0, index, entry, applied, ledger));
    }

    fn restored(&self, ledger: &Ledger) {
        env::with(|env| env.node_restored(self.0, ledger));
    }

    fn proposing(&self, command: &Command) -> Duration {
        Duration::from_millis(env::with(|env| env.ambush(self.0, command)))
    }
}
