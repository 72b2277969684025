//! What goes wrong during the storm. Any number of nodes may fail at once, but only a minority lose their disks.

use rand::RngExt;
use wardround_ledger::NodeId;
use wardround_protocol::Operation;
use wardround_protocol::Stage;

use crate::env::{Ailments, Ms};
use crate::network::Party;
use crate::plan::pick;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    NodeCrash,
    DiskWiped,
    DiskRolledBack,
    /// All the nodes that keep one batch, which is more than a minority.
    KeepersCrash,
    PowerLoss,
    NodeFrozen,
    NodeCutOff,
    NodeLagging,
    Election,
    SiteCrash,
    SiteWiped,
    SiteCutOff,
    /// About half of the sites, for longer than the conductor waits.
    RegionOutage,
    ClockJump,
    Revocation,
    OperatorAborts,
    OperatorPauses,
}

const HOT: f64 = 8.0;
const DAY_MS: i64 = 86_400_000;

impl Fault {
    pub const ALL: [Self; 17] = [
        Self::NodeCrash,
        Self::DiskWiped,
        Self::DiskRolledBack,
        Self::KeepersCrash,
        Self::PowerLoss,
        Self::NodeFrozen,
        Self::NodeCutOff,
        Self::NodeLagging,
        Self::Election,
        Self::SiteCrash,
        Self::SiteWiped,
        Self::SiteCutOff,
        Self::RegionOutage,
        Self::ClockJump,
        Self::Revocation,
        Self::OperatorAborts,
        Self::OperatorPauses,
    ];

    /// Those that stop everything for a while must be rare, or no round would get far enough to meet them.
    fn rarity(self) -> f64 {
        match self {
            Self::RegionOutage => 12.0,
            Self::PowerLoss | Self::OperatorAborts | Self::OperatorPauses | Self::Revocation => 5.0,
            _ => 1.0,
        }
    }
}

impl World {
    pub(crate) fn rage(&mut self) {
        let storm = &self.env.plan.storm;
        // While nothing can be logged, the hot stage would never end.
        let stage = self.env.log.ledger.cursor().stage;
        let is_in_hot_stage =
            stage == storm.hot_stage || (stage, storm.hot_stage) == (Stage::Votes, Stage::Unmask);
        let is_hot = is_in_hot_stage && self.env.log.leader.is_some();
        for (fault, chance) in storm.faults.clone() {
            if self.env.chance(chance * if is_hot { HOT } else { 1.0 } / fault.rarity()) && self.strike(fault)
            {
                self.env.coverage.reach(format!("fault: {fault:?}"));
            }
        }
    }

    /// Ends every ailment and sets every clock right.
    pub(crate) fn heal(&mut self) {
        let now = self.env.now;
        for Ailments { down, frozen, cut_off, lagging, clock_error_ms } in self.env.ailments.values_mut() {
            [down, frozen, cut_off, lagging].into_iter().for_each(|until| *until = now.min(*until));
            *clock_error_ms = 0;
        }
        self.env.healed_at = Some(now);
        self.env.tell(|| "the storm is over".into());
    }

    /// Says whether the fault was possible.
    fn strike(&mut self, fault: Fault) -> bool {
        let (node, site) = (self.some_node(), self.env.rng.random_range(0..self.sites.len()));
        self.env.tell(|| format!("FAULT {fault:?}, drawn with node {node} and site-{site}"));
        match fault {
            Fault::NodeCrash => self.crash(node),
            Fault::DiskWiped | Fault::DiskRolledBack => return self.lose_disk(node, fault),
            Fault::KeepersCrash => return self.crash_keepers(),
            Fault::PowerLoss => (0..self.env.plan.nodes).for_each(|node| self.crash(node)),
            Fault::NodeFrozen => self.afflict(Party::Node(node), |ailments| &mut ailments.frozen),
            Fault::NodeCutOff => self.afflict(Party::Node(node), |ailments| &mut ailments.cut_off),
            Fault::NodeLagging => self.afflict(Party::Node(node), |ailments| &mut ailments.lagging),
            Fault::Election => self.env.log.leader = None,
            Fault::SiteCrash | Fault::SiteWiped => {
                self.sites[site].reboot(fault == Fault::SiteWiped, &self.env);
                self.afflict(Party::Site(site), |ailments| &mut ailments.down);
            }
            Fault::SiteCutOff => self.afflict(Party::Site(site), |ailments| &mut ailments.cut_off),
            Fault::RegionOutage => self.cut_off_region(site),
            Fault::ClockJump => self.move_a_clock([Party::Node(node), Party::Site(site)]),
            Fault::Revocation => return self.revoke(site),
            Fault::OperatorAborts => {
                self.env.operate(Operation::AbortRound { round: self.env.log.ledger.cursor().round });
            }
            Fault::OperatorPauses => self.env.operate(Operation::Pause { at_version: 0 }),
        }
        true
    }

    /// The leader, more often than not.
    fn some_node(&mut self) -> NodeId {
        let any = self.env.rng.random_range(0..self.env.plan.nodes);
        self.env.log.leader.filter(|_| self.env.chance(0.4)).unwrap_or(any)
    }

    fn afflict(&mut self, party: Party, ailment: fn(&mut Ailments) -> &mut Ms) {
        let longest = pick(&mut self.env.rng, &[200, 1_000, 3_000, 8_000]);
        let until = self.env.after(1..longest);
        let ailment = ailment(self.env.ailments.entry(party).or_default());
        *ailment = until.max(*ailment);
    }

    fn crash(&mut self, node: NodeId) {
        self.nodes[node as usize].restart(&mut self.env);
        self.afflict(Party::Node(node), |ailments| &mut ailments.down);
    }

    fn crash_keepers(&mut self) -> bool {
        let batches = self.env.log.ledger.round().into_iter().flat_map(|round| round.batches());
        let Some(keepers) = batches.map(|(_, kept)| kept.keepers.clone()).next() else { return false };
        keepers.iter().for_each(|life| self.crash(life.node));
        true
    }

    fn lose_disk(&mut self, node: NodeId, how: Fault) -> bool {
        let others =
            self.nodes.iter().filter(|other| other.life.node != node && other.disk.is_damaged).count();
        if others + 1 > self.nodes.len() / 2 {
            return false;
        }
        let disk = &mut self.nodes[node as usize].disk;
        if how == Fault::DiskWiped {
            disk.wipe()
        } else {
            disk.roll_back()
        }
        self.crash(node);
        true
    }

    fn cut_off_region(&mut self, first: usize) {
        let (until, sites) = (self.env.after(10_000..70_000), self.sites.len());
        for site in (first..first + sites.div_ceil(2)).map(|site| Party::Site(site % sites)) {
            self.env.ailments.entry(site).or_default().cut_off = until;
        }
    }

    fn move_a_clock(&mut self, candidates: [Party; 2]) {
        let (party, most) =
            (pick(&mut self.env.rng, &candidates), pick(&mut self.env.rng, &[10_000, 3 * DAY_MS]));
        self.env.ailments.entry(party).or_default().clock_error_ms = self.env.rng.random_range(-most..most);
    }

    /// Never so many that the study could not finish. The last site is left for its membership to end.
    fn revoke(&mut self, site: usize) -> bool {
        let plan = &self.env.plan;
        let spare = plan.sites - plan.quorum as usize - usize::from(plan.membership_ends.is_some());
        if spare > 0 {
            self.env.operate(Operation::Revoke(self.env.cast.hospitals[site % spare].identity.name.clone()));
        }
        spare > 0
    }
}
