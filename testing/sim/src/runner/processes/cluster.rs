//! The coordinator's processes, and the faults that hit them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Context;
use futures::future::join_all;
use tokio::sync::Mutex;
use wardround_faulty_disk as faulty;
use wardround_identity::NodeAddress;

use super::disks;
use crate::control::Role;
use crate::record::{Fact, Fault};
use crate::runner::process::{Process, note_if_the_machine_ended};
use crate::runner::stage::Stage;
use crate::runner::stage::venue::Venue;
use crate::scenario::{DiskOnReturn, FaultAction};
use crate::usage::{Holders, Usage};
use crate::{clock, flip};

pub struct Cluster {
    stage: Arc<Stage>,
    nodes: Mutex<BTreeMap<u64, Node>>,
}

#[derive(Default)]
struct Node {
    process: Option<Process>,
    /// The faults that are on it now. They may overlap, and it is whole again when none is left.
    faults: Vec<Fault>,
    /// It was replaced, and stays down.
    is_retired: bool,
    /// By the processes that have been killed.
    used: Usage,
}

impl Cluster {
    pub fn start(stage: Arc<Stage>) -> anyhow::Result<Self> {
        let ids = stage.wiring.direct().into_iter().map(|address| address.id);
        let nodes = ids.map(|id| Ok((id, Node { process: spawn(&stage, id)?, ..Node::default() })));
        Ok(Self { nodes: Mutex::new(nodes.collect::<anyhow::Result<_>>()?), stage })
    }

    pub async fn start_newcomer(&self) -> anyhow::Result<NodeAddress> {
        let mut nodes = self.nodes.lock().await;
        let newcomer = self.stage.wiring.with_newcomers().into_iter().nth(nodes.len());
        let newcomer = newcomer.context("a replacement can happen only once; give each its own table")?;
        nodes.insert(newcomer.id, Node { process: spawn(&self.stage, newcomer.id)?, ..Node::default() });
        Ok(newcomer)
    }

    pub async fn retire(&self, id: u64) {
        let mut nodes = self.nodes.lock().await;
        let Some(node) = nodes.get_mut(&id) else { return };
        node.is_retired = true;
        if let Some(process) = node.process.take() {
            node.used += process.kill().await;
        }
    }

    /// The nodes that have been started, and not replaced.
    pub async fn members(&self) -> Vec<u64> {
        self.nodes.lock().await.iter().filter(|(_, node)| !node.is_retired).map(|(id, _)| *id).collect()
    }

    /// The nodes that no fault is on.
    pub async fn whole(&self) -> Vec<u64> {
        self.members_without(|_| true).await
    }

    /// The nodes that run and are heard by their peers. They may have lesser faults.
    pub async fn able_to_lead(&self) -> Vec<u64> {
        self.members_without(FaultAction::silences).await
    }

    pub async fn inject(&self, fault: &Fault) -> anyhow::Result<()> {
        let mut nodes = self.nodes.lock().await;
        let mut dying = Vec::new();
        for (id, node) in nodes.iter_mut().filter(|(id, _)| fault.nodes.contains(id)) {
            node.faults.push(fault.clone());
            node.freeze_as_needed();
            self.hamper_disk(*id, node)?;
            if let Some(free_mb) = fault.free_mb {
                faulty::leave_free(self.stage.folder.node_data(*id), Some((free_mb * 1e6) as u64))?;
            }
            self.set_clock(*id, node)?;
            if fault.action == FaultAction::FlipABit {
                flip::order(&self.stage.folder, *id, fault)?;
            }
            let is_down = node.is_down();
            dying.extend(node.process.take_if(|_| is_down).map(|process| (*id, process)));
        }
        self.stage.wiring.set_fault(fault, true);
        self.stage.recorder.note(Fact::Fault(fault.clone()));
        for (id, used) in
            join_all(dying.into_iter().map(async |(id, process)| (id, process.kill().await))).await
        {
            nodes.entry(id).or_default().used += used;
        }
        Ok(())
    }

    /// Damage to the disk is done here and not at the fault, where it would hold up the sites.
    pub async fn heal(&self, fault: &Fault) -> anyhow::Result<()> {
        let mut nodes = self.nodes.lock().await;
        self.stage.recorder.note(Fact::Healed { fault: fault.fault });
        self.stage.wiring.set_fault(fault, false);
        for (id, node) in nodes.iter_mut().filter(|(id, _)| fault.nodes.contains(id)) {
            let (disk, action) = (self.stage.folder.node_data(*id), fault.action);
            let keeps_disk = fault.disk_lost.is_some_and(|loser| loser != *id);
            let on_return = if keeps_disk { DiskOnReturn::Kept } else { fault.disk };
            tokio::task::spawn_blocking(move || damage(&disk, action, on_return)).await??;
            node.faults.retain(|other| other.fault != fault.fault);
            self.hamper_disk(*id, node)?;
            self.set_clock(*id, node)?;
            if !node.is_down() && node.process.is_none() {
                node.process = spawn(&self.stage, *id)?;
            }
            node.freeze_as_needed();
        }
        Ok(())
    }

    /// Each node is frozen while it is copied, so that the copy is a disk that it really had.
    pub async fn remember_disks(&self, version: u64) -> anyhow::Result<()> {
        for (id, node) in self.nodes.lock().await.iter() {
            node.process.iter().for_each(|process| process.set_frozen(true));
            let disk = self.stage.folder.node_data(*id);
            tokio::task::spawn_blocking(move || disks::remember(&disk, version)).await??;
            node.freeze_as_needed();
        }
        Ok(())
    }

    /// Fails if a node has exited by itself.
    pub async fn check_alive(&self) -> anyhow::Result<()> {
        for (id, node) in self.nodes.lock().await.iter_mut() {
            if let Some(status) = node.process.as_mut().and_then(Process::exit_status) {
                note_if_the_machine_ended(
                    &format!("node {id}"),
                    status,
                    &self.stage.folder.log(&format!("node-{id}")),
                );
                anyhow::bail!("node {id} ended by itself ({status}); see logs/node-{id}.log");
            }
        }
        Ok(())
    }

    pub async fn usage(&self) -> Usage {
        let mut all = Usage::default();
        for node in self.nodes.lock().await.values() {
            all += node.used;
            all += node.process.as_ref().map(Process::usage).unwrap_or_default();
        }
        all
    }

    pub async fn process_ids(&self) -> Vec<u32> {
        self.nodes.lock().await.values().filter_map(|node| node.process.as_ref()?.id()).collect()
    }

    pub async fn holders(&self) -> Holders {
        let disks = self.nodes.lock().await.keys().map(|id| self.stage.folder.node_data(*id)).collect();
        Holders { processes: self.process_ids().await, disks }
    }

    pub async fn stop(&self) {
        let mut nodes = self.nodes.lock().await;
        join_all(nodes.values_mut().filter_map(|node| node.process.take()).map(Process::kill)).await;
    }

    async fn members_without(&self, is_of_kind: fn(FaultAction) -> bool) -> Vec<u64> {
        let nodes = self.nodes.lock().await;
        nodes
            .iter()
            .filter(|(_, node)| !node.is_retired && !node.has(is_of_kind))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Makes the node's wall clock as wrong as its faults say.
    fn set_clock(&self, id: u64, node: &Node) -> anyhow::Result<()> {
        if self.stage.world.scenario.has_fault(|action| action == FaultAction::ShiftClock) {
            clock::set(
                &self.stage.folder.node_clock(id),
                node.faults.iter().filter_map(|fault| fault.hours).sum(),
            )?;
        }
        Ok(())
    }

    /// Makes the node's disk as slow, and as much of it hang, as its faults say.
    fn hamper_disk(&self, id: u64, node: &Node) -> anyhow::Result<()> {
        if !self.stage.world.scenario.has_fault(FaultAction::affects_disk) {
            return Ok(());
        }
        let hangs = node.faults.iter().filter(|fault| fault.action == FaultAction::HangDisk);
        let hindrance = faulty::Hindrance {
            hanging: hangs.map(|fault| fault.folder.clone().unwrap_or_default()).collect(),
            slowdown: node.faults.iter().filter_map(|fault| fault.factor).product(),
        };
        Ok(faulty::set_hindrance(self.stage.folder.node_data(id), &hindrance)?)
    }
}

impl Node {
    fn has(&self, is_of_kind: impl Fn(FaultAction) -> bool) -> bool {
        self.faults.iter().any(|fault| is_of_kind(fault.action))
    }

    fn is_down(&self) -> bool {
        self.is_retired || self.has(FaultAction::stops_process)
    }

    /// A node on its way down is frozen too, so that all of a fault's nodes stop at the same instant.
    fn freeze_as_needed(&self) {
        let is_frozen = self.is_down() || self.has(|action| action == FaultAction::Pause);
        self.process.iter().for_each(|process| process.set_frozen(is_frozen));
    }
}

/// A fleet's nodes are not the runner's to start.
fn spawn(stage: &Stage, id: u64) -> anyhow::Result<Option<Process>> {
    let Venue::Here(launcher) = &*stage.venue else { return Ok(None) };
    let (listen, peers) = (stage.wiring.listening(id), stage.wiring.for_node(id));
    let role = Role::Node { folder: stage.folder.clone(), id, listen, peers };
    launcher.spawn(&role, &stage.folder.log(&format!("node-{id}"))).map(Some)
}

fn damage(disk: &std::path::Path, action: FaultAction, on_return: DiskOnReturn) -> anyhow::Result<()> {
    match action {
        FaultAction::PowerLoss => faulty::lose_power(disk)?,
        FaultAction::FillDisk => faulty::leave_free(disk, None)?,
        _ => {}
    }
    disks::swap(disk, on_return)
}
