//! Faults that are aimed at the moment between a node's check and the log's decision.
//!
//! A node proposes a command because of what it has just seen, and the log judges the command a moment later. That
//! moment usually lasts milliseconds, so random faults all but never fall into it. An *ambush* holds one proposal back
//! for seconds, and meanwhile strikes a node or a site that the command relies on.

use wardround_identity::Name;
use wardround_ledger::{BootId, Command, Decision, NodeId, ShareCheck};

use super::{Aftermath, Fault};
use crate::env::network::LONGEST_DELAY;
use crate::env::{Env, Ms};
use crate::plan::pick;

/// Long enough for a node to restart and to log its new boot.
const HOLD: std::ops::Range<Ms> = 1_000..LONGEST_DELAY;
const CHANCE: f64 = 0.5;

impl Env {
    /// For how long the node must hold back this command, which it is about to propose.
    pub fn ambush(&mut self, proposer: NodeId, command: &Command) -> Ms {
        if let Some(hold) = self.hold_a_batch(proposer, command) {
            return hold;
        }
        let is_wanted = self.plan.storm.ambushes.iter().any(|target| target.matches(command));
        if !(is_wanted && self.is_stormy() && self.now >= self.ambushes.next_at && self.chance(CHANCE)) {
            return 0;
        }
        let hold = self.draw(HOLD);
        self.tell(|| format!("FAULT node {proposer} holds for {hold} ms: {:.60}", format!("{command:?}")));
        self.coverage.reach("fault: Ambush");
        let copy_due = self.now + hold - self.draw(0..HOLD.start / 2);
        let straggler_due = self.now + hold + self.draw(HOLD);
        let ambushes = &mut self.ambushes;
        ambushes.sprung.push((proposer, command.clone()));
        ambushes.in_flight.extend([copy_due, straggler_due].map(|due| (due, command.clone())));
        ambushes.next_at = self.now + hold + HOLD.start;
        hold
    }

    /// Strikes for the proposals that were held in the last step, and has the leader take the copies that are due.
    pub(crate) fn spring_ambushes(&mut self, aftermath: &mut Aftermath) {
        self.delay_the_first_report();
        for (proposer, command) in std::mem::take(&mut self.ambushes.sprung) {
            if self.is_stormy() {
                self.undermine(proposer, &command, aftermath);
            }
        }
        let now = self.now;
        let due: Vec<_> = self.ambushes.in_flight.extract_if(.., |(due, _)| *due <= now).collect();
        let leader = self.leader();
        aftermath.proposals.extend(due.into_iter().filter_map(|(_, command)| Some((leader?, command))));
    }

    fn undermine(&mut self, proposer: NodeId, command: &Command, aftermath: &mut Aftermath) {
        let (mut nodes, sites) = self.relied_on(command);
        // The loss of the leader would mostly end the race, because its decisions lapse with its term.
        if self.chance(0.7) {
            nodes.retain(|&id| Some(id) != self.leader());
        }
        let id = if nodes.is_empty() { proposer } else { pick(&mut self.rng, &nodes) };
        let site = if sites.is_empty() { self.some_site() } else { pick(&mut self.rng, &sites) };
        let against_a_node =
            [Fault::NodeCrash, Fault::NodeCrash, Fault::DiskWiped, Fault::DiskRolledBack, Fault::NodeChange];
        let against_a_site = [Fault::Revocation, Fault::Revocation, Fault::SiteWiped, Fault::SiteCrash];
        let against_the_round = [Fault::OperatorAborts, Fault::Election, Fault::StoringNodesCrash];
        let faults: &[Fault] = match self.draw(0..5) {
            0 => &against_the_round,
            1 | 2 if !sites.is_empty() => &against_a_site,
            _ if nodes.is_empty() && !sites.is_empty() => &against_a_site,
            _ => &against_a_node,
        };
        let fault = pick(&mut self.rng, faults);
        self.strike_at(fault, id, site, aftermath);
        // Whoever has crashed is back at once, so that the log hears of its new boot before the held proposal.
        for party in aftermath.crashed.clone() {
            self.ailments_mut(party).down = self.now + 1;
        }
    }

    /// The nodes and the sites that the proposer has found fit for this command.
    fn relied_on(&self, command: &Command) -> (Vec<NodeId>, Vec<usize>) {
        let batches =
            || self.log.ledger.open_rounds().flat_map(|round| round.batches()).map(|(_, kept)| kept);
        let (boots, sites): (Vec<&BootId>, Vec<&Name>) = match command {
            Command::Batch(batch) => {
                (batch.storing_nodes.iter().collect(), batch.uploads.iter().map(|it| it.site()).collect())
            }
            Command::Stored { storing_node, .. } => (vec![storing_node], Vec::new()),
            Command::Decide { decision: Decision::Save(new), .. } => {
                (new.storing_nodes.iter().collect(), Vec::new())
            }
            Command::Decide { decision: Decision::Invite(sites), .. } => (Vec::new(), sites.iter().collect()),
            Command::Decide { .. } => (
                batches().flat_map(|kept| &kept.storing_nodes).collect(),
                batches().flat_map(|kept| &kept.sites).collect(),
            ),
            Command::Site { sender, shares: ShareCheck::Stored { storing_nodes, .. }, .. } => {
                (storing_nodes.iter().collect(), vec![sender])
            }
            Command::Site { sender, .. } => (Vec::new(), vec![sender]),
            _ => Default::default(),
        };
        let numbers = sites.into_iter().filter_map(|name| self.cast.number_of(name));
        (boots.into_iter().map(|boot| boot.node).collect(), numbers.collect())
    }
}
