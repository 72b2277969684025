//! What goes wrong during the storm. Any number of nodes may fail at once, but only a minority lose their disks.

mod absence;
mod aggregators;
mod ambush;
mod flips;
mod founding;
mod full_disks;
mod node_changes;
mod old_clusters;
mod partitions;
mod sickness;
mod slow_batch;
mod trust;

use std::collections::BTreeSet;

use rand::RngExt;
use wardround_identity::Name;
use wardround_ledger::{Command, NodeId};
use wardround_protocol::{Cursor, Operation, Stage, Steering};

use crate::env::network::LONGEST_DELAY;
use crate::env::{Ailments, Env, Ms, Party, Phase, TICK};
use crate::plan::{Fault, pick};
use crate::platform::disk::MemoryDisk;

/// What the faults of one tick leave to do, since it takes more than the [`Env`].
#[derive(Default)]
pub struct Aftermath {
    /// The machines whose programs must be ended. They have their disks no more.
    pub crashed: Vec<Party>,
    /// The operator tries each of these once, and insists on each of the `orders`.
    pub operations: Vec<Operation>,
    pub orders: Vec<Operation>,
    /// Commands that reach these nodes late.
    pub proposals: Vec<(NodeId, Command)>,
    /// The sites that the operator has tried to revoke.
    revoked: BTreeSet<usize>,
    has_fallen_sick: bool,
    absence: Option<absence::Absence>,
    filling: Option<full_disks::Filling>,
    /// The node that an amnesia has cut off, and when the second half of that fault is due.
    laggard: Option<(NodeId, Ms)>,
    /// The round that was aborted so that its retry could be spoiled, and the site to lose then.
    spoiler: Option<(u64, usize)>,
}

const HOT: f64 = 8.0;
const BACKUP_INTERVAL: Ms = 2_000;
/// How long the nodes may take to be themselves again after any trouble.
const RECOVERY: Ms = LONGEST_DELAY + 1_000;
const DAY_MS: i64 = 86_400_000;

impl Env {
    pub(crate) fn rage(&mut self, aftermath: &mut Aftermath) {
        if self.now.is_multiple_of(BACKUP_INTERVAL) {
            self.nodes.values_mut().for_each(|node| node.back_up());
        }
        if let Some(sickness) = self.plan.storm.sickness {
            self.fall_sick(sickness, aftermath);
        }
        if let Some((laggard, _)) = aftermath.laggard.take_if(|(_, due)| *due <= self.now) {
            self.leave_laggard_with_an_old_disk(laggard, aftermath);
        }
        let Cursor { round, stage, .. } = self.log.cursor();
        if let Some((_, site)) =
            aftermath.spoiler.take_if(|(aborted, _)| *aborted < round && stage == Stage::Upload)
        {
            self.tell(|| format!("FAULT SpoiledRetry wipes site-{site}"));
            self.wipe_site(site, aftermath);
        }
        let storm = &self.plan.storm;
        // While nothing can be logged, the hot stage would never end.
        let is_in_hot_stage =
            stage == storm.hot_stage || (stage, storm.hot_stage) == (Stage::Reports, Stage::Unmask);
        let heat = if is_in_hot_stage && self.leader().is_some() { HOT } else { 1.0 };
        for (fault, chance) in storm.faults.clone() {
            if fault == Fault::SpoiledRetry && stage != Stage::Unmask {
                continue;
            }
            if self.chance(chance * heat / fault.rarity()) && self.strike(fault, aftermath) {
                self.coverage.reach(format!("fault: {fault:?}"));
            }
        }
    }

    pub(crate) fn crash_where_disks_failed(&mut self, aftermath: &mut Aftermath) {
        let nodes = self.nodes.iter().map(|(&id, node)| (Party::Node(id), &node.disk));
        let sites = self.sites.iter().enumerate().map(|(number, site)| (Party::Site(number), &site.disk));
        let failed: Vec<_> =
            nodes.chain(sites).filter(|(_, disk)| disk.has_failed()).map(|(party, _)| party).collect();
        for party in failed {
            self.tell(|| format!("FAULT the disk of {party} has failed"));
            self.coverage.reach("disk: failed in a write");
            self.crash(party, aftermath);
        }
    }

    pub(crate) fn note_unwell_nodes(&mut self) {
        let is_unwell =
            |id: &NodeId| !self.nodes[id].is_ready() || self.now < self.ailments_of(Party::Node(*id)).any();
        let has_bad_weather = self.is_stormy() && self.plan.storm.troubles_all_nodes();
        if self.phase == Phase::SettingUp {
            self.nodes_unwell_until = self.now + 10 * TICK;
        } else if has_bad_weather || self.is_changing_nodes() || self.members().iter().any(is_unwell) {
            let is_forming =
                self.now < self.nodes_unwell_until && self.ailments.is_empty() && !has_bad_weather;
            self.nodes_unwell_until = self.now + if is_forming { 10 * TICK } else { RECOVERY };
        }
    }

    /// Ends every ailment and sets every clock right.
    pub(crate) fn heal(&mut self) {
        let held_up = self.ailments.values().map(|it| it.lagging.max(it.disk_hung));
        let settled_at = held_up.fold(self.now + LONGEST_DELAY, Ms::max);
        self.ailments.values_mut().for_each(|ailments| ailments.end(self.now));
        self.network.cuts.clear();
        let disks =
            self.nodes.values().map(|node| &node.disk).chain(self.sites.iter().map(|site| &site.disk));
        disks.for_each(|disk| disk.fail_after(None));
        self.phase = Phase::Calm { settled_at };
        self.tell(|| "the storm is over".into());
    }

    /// Says whether the fault was possible.
    pub(crate) fn strike(&mut self, fault: Fault, aftermath: &mut Aftermath) -> bool {
        let (id, number) = (self.some_node(), self.some_site());
        self.strike_at(fault, id, number, aftermath)
    }

    /// A fault that strikes one node or one site takes these.
    fn strike_at(&mut self, fault: Fault, id: NodeId, number: usize, aftermath: &mut Aftermath) -> bool {
        let (node, site) = (Party::Node(id), Party::Site(number));
        self.tell(|| format!("FAULT {fault:?}, drawn with {node} and {site}"));
        match fault {
            Fault::NodeCrash => self.crash(node, aftermath),
            Fault::DiskWiped | Fault::DiskRolledBack => return self.lose_disk(id, fault, aftermath),
            Fault::StoringNodesCrash => return self.crash_storing_nodes(aftermath),
            Fault::PowerLoss => {
                for id in 1..=self.nodes.len() as NodeId {
                    self.node(id).disk = self.node(id).disk.after_power_cut();
                    self.node(id).lose_memory();
                    self.crash(Party::Node(id), aftermath);
                }
            }
            Fault::NodeFrozen => self.afflict(node, |ailments| &mut ailments.frozen),
            Fault::NodeCutOff => self.afflict(node, |ailments| &mut ailments.cut_off),
            Fault::NodeLagging => self.afflict(node, |ailments| &mut ailments.lagging),
            Fault::DiskHung => self.afflict(node, |ailments| &mut ailments.disk_hung),
            Fault::NodeChange => return self.change_nodes(id, aftermath),
            Fault::OneWayCut => {
                let until = self.end_of_a_fault();
                self.cut_one_way(id, until);
            }
            Fault::PartialPartition => {
                let until = self.end_of_a_fault();
                self.cut_from_some_peers(id, until);
            }
            Fault::Election => {
                let Some(leader) = self.leader() else { return false };
                self.ailments_mut(Party::Node(leader)).cut_off_from_raft = self.after(1_000..2_500);
            }
            Fault::SiteCrash => self.crash(site, aftermath),
            Fault::SiteWiped => self.wipe_site(number, aftermath),
            Fault::SiteCutOff => self.afflict(site, |ailments| &mut ailments.cut_off),
            Fault::RegionOutage => self.cut_off_region(number),
            Fault::ClockJump => self.move_a_clock([node, site]),
            Fault::Revocation => return self.revoke(number, aftermath),
            Fault::OperatorAborts => {
                aftermath
                    .operations
                    .push(self.cast.steer(Steering::AbortRound { round: self.log.cursor().round }));
            }
            Fault::OperatorPauses => {
                aftermath.operations.push(self.cast.steer(Steering::Pause { at_version: 0 }))
            }
            Fault::SpoiledRetry if aftermath.spoiler.is_some() => return false,
            Fault::SpoiledRetry => {
                let round = self.log.cursor().round;
                aftermath.operations.push(self.cast.steer(Steering::AbortRound { round }));
                aftermath.spoiler = Some((round, number));
            }
            Fault::CrashInAWrite => {
                let (party, changes) = (pick(&mut self.rng, &[node, node, site]), self.draw(0..40));
                self.disk_of(party).fail_after(Some(changes));
            }
            Fault::Amnesia if aftermath.laggard.is_some() => return false,
            Fault::Amnesia => {
                self.nodes.values_mut().for_each(|node| node.back_up());
                let due = self.after(1_000..4_000);
                (self.ailments_mut(node).cut_off, aftermath.laggard) = (due + TICK, Some((id, due)));
            }
        }
        true
    }

    /// The leader, more often than not.
    fn some_node(&mut self) -> NodeId {
        let present = Vec::from_iter(self.log.ledger.cluster_config().nodes());
        let any = pick(&mut self.rng, &present);
        self.leader().filter(|_| self.chance(0.4)).unwrap_or(any)
    }

    fn afflict(&mut self, party: Party, ailment: fn(&mut Ailments) -> &mut Ms) {
        let until = self.end_of_a_fault();
        let ailment = ailment(self.ailments_mut(party));
        *ailment = until.max(*ailment);
    }

    fn end_of_a_fault(&mut self) -> Ms {
        let longest = pick(&mut self.rng, &[200, 1_000, 3_000, 8_000]);
        self.after(1..longest)
    }

    /// Sometimes only the program dies, and the kernel still has what it did not sync. In any case the machine gets a
    /// copy of its disk, so that nothing is written as the program's values are dropped.
    pub(crate) fn crash(&mut self, party: Party, aftermath: &mut Aftermath) {
        let disk = std::mem::take(self.disk_of(party));
        let kind = self.draw(0..3);
        if let Party::Node(id) = party {
            let node = self.node(id);
            if kind == 0 { node.memory = node.memory.copy() } else { node.lose_memory() }
        }
        *self.disk_of(party) = match kind {
            0 => disk.copy(),
            1 => disk.after_power_cut(),
            _ => disk.after_torn_writes(&mut self.rng),
        };
        if self.plan.script == Some(crate::Script::UploadsLostInCrashes) {
            self.disk_of(party).lose_file("masked-upload");
        }
        self.afflict(party, |ailments| &mut ailments.down);
        self.close_connections_of(party);
        aftermath.crashed.push(party);
    }

    /// The sites' and the nodes'. The other machines have no disk, and never fail.
    fn disk_of(&mut self, party: Party) -> &mut MemoryDisk {
        match party {
            Party::Node(id) => &mut self.node(id).disk,
            Party::Site(number) => &mut self.sites[number].disk,
            Party::Operator | Party::Intruder => unreachable!("no fault is drawn for {party}"),
        }
    }

    pub(crate) fn wipe_site(&mut self, number: usize, aftermath: &mut Aftermath) {
        self.sites[number].disk = MemoryDisk::default();
        self.crash(Party::Site(number), aftermath);
    }

    fn crash_storing_nodes(&mut self, aftermath: &mut Aftermath) -> bool {
        let batches = self.log.round().into_iter().flat_map(|round| round.batches());
        let Some(storing_nodes) = batches.map(|(_, kept)| kept.storing_nodes.clone()).next() else {
            return false;
        };
        storing_nodes.iter().for_each(|boot_id| self.crash(Party::Node(boot_id.node), aftermath));
        true
    }

    pub(crate) fn lose_disk(&mut self, id: NodeId, how: Fault, aftermath: &mut Aftermath) -> bool {
        if !self.can_spare(id) {
            return false;
        }
        let age = pick(&mut self.rng, &[0, 1, 2, 4, 16]);
        let node = self.node(id);
        let backup = node.backups.get(node.backups.len().saturating_sub(age + 1));
        node.disk = backup.filter(|_| how == Fault::DiskRolledBack).map(MemoryDisk::copy).unwrap_or_default();
        (node.is_damaged, node.losses) = (true, node.losses + 1);
        self.crash(Party::Node(id), aftermath);
        true
    }

    /// With three nodes, the two that are then up make a majority that has never heard of the newest entries.
    fn leave_laggard_with_an_old_disk(&mut self, laggard: NodeId, aftermath: &mut Aftermath) {
        let replicas = self.replicas().clone();
        let forgetful = *replicas.range(laggard + 1..).chain(&replicas).next().expect("there are replicas");
        if !self.lose_disk(forgetful, Fault::DiskRolledBack, aftermath) {
            return;
        }
        self.tell(|| format!("FAULT Amnesia leaves node {laggard} with the old disk of node {forgetful}"));
        for id in replicas.into_iter().filter(|id| ![laggard, forgetful].contains(id)) {
            self.crash(Party::Node(id), aftermath);
            self.ailments_mut(Party::Node(id)).down = self.after(4_000..8_000);
        }
    }

    fn cut_off_region(&mut self, first: usize) {
        let (until, sites) = (self.after(10_000..70_000), self.sites.len());
        for site in (first..first + sites.div_ceil(2)).map(|site| Party::Site(site % sites)) {
            self.ailments_mut(site).cut_off = until;
        }
    }

    fn move_a_clock(&mut self, candidates: [Party; 2]) {
        let (party, most) = (pick(&mut self.rng, &candidates), pick(&mut self.rng, &[10_000, 3 * DAY_MS]));
        self.ailments_mut(party).clock_error_ms = self.rng.random_range(-most..most);
        self.ailments_mut(party).misled_by_clock = Ms::MAX;
    }

    /// Never so many that the study could not finish, also once the last site's membership has ended and a liar is shut out.
    fn revoke(&self, site: usize, aftermath: &mut Aftermath) -> bool {
        let mut lost = &aftermath.revoked | &[site].into();
        lost.extend(self.plan.membership_ends.map(|_| self.plan.sites - 1));
        lost.extend((0..self.plan.sites).filter(|&site| self.lie_of(site).is_some()));
        let mut left = self.plan.sites - lost.len();
        if !self.plan.accepts_changing_sites && self.plan.noise.is_none() {
            // Each study has teams of its own, and a lost site takes its team with it.
            let is_left = |site: &Name| self.cast.number_of(site).is_some_and(|site| !lost.contains(&site));
            let study = self.log.study().filter(|_| !self.plan.has_two_studies);
            left = study.map_or(0, |it| it.teams().whole(is_left).map(|team| team.size()).sum());
        }
        let can_be_spared = left >= self.plan.quorum as usize;
        if can_be_spared {
            aftermath.revoked.insert(site);
            aftermath.operations.push(Operation::Revoke(self.cast.hospitals[site].name.clone()));
        }
        can_be_spared
    }
}
