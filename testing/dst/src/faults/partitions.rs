//! Cuts that leave a node half reachable. They are harder than a clean partition, since the node still seems alive.

use rand::seq::SliceRandom;
use wardround_ledger::NodeId;
use wardround_protocol::Stage;

use crate::env::network::{Cut, Hop};
use crate::env::{Env, Ms, Party};
use crate::plan::pick;

impl Env {
    /// Cuts the hops that lead to the node, or those that lead from it. Half of the time the sites are cut too.
    pub(super) fn cut_one_way(&mut self, id: NodeId, until: Ms) {
        let (node, cut) = (Party::Node(id), pick(&mut self.rng, &[Cut::Calls, Cut::Bytes]));
        let (is_inbound, sites) = (self.chance(0.5), if self.chance(0.5) { self.sites.len() } else { 0 });
        let others = self.other_nodes(id).into_iter().map(Party::Node).chain((0..sites).map(Party::Site));
        let way = if is_inbound { "to" } else { "from" };
        self.tell(|| format!("FAULT {cut:?} {way} {node} are cut, also for {sites} sites, until {until}"));
        for other in others {
            let (from, to) = if is_inbound { (other, node) } else { (node, other) };
            self.cut(cut, Hop { from, to }, until);
        }
        self.note_half_reachable(id, until);
    }

    /// Cuts the node off from some of its peers, in both directions, and leaves it at least one.
    pub(super) fn cut_from_some_peers(&mut self, id: NodeId, until: Ms) {
        let mut peers = self.other_nodes(id);
        peers.shuffle(&mut self.rng);
        let lost = self.draw(1..peers.len().max(2) as u64);
        peers.truncate(lost as usize);
        self.cut_from(id, peers, until);
    }

    pub(super) fn cut_from(&mut self, id: NodeId, peers: Vec<NodeId>, until: Ms) {
        self.tell(|| format!("FAULT node {id} cannot reach nodes {peers:?} until {until}"));
        for peer in peers {
            let (node, other) = (Party::Node(id), Party::Node(peer));
            self.cut(Cut::Bytes, Hop { from: node, to: other }, until);
            self.cut(Cut::Bytes, Hop { from: other, to: node }, until);
            self.note_half_reachable(peer, until);
        }
        self.note_half_reachable(id, until);
    }

    /// The leader keeps one link that works both ways among five replicas, and none among three.
    pub(crate) fn cut_calls_around_the_leader(&mut self) -> Option<()> {
        self.log.round().filter(|round| round.stage() == Stage::Upload)?;
        let leader = self.leader()?;
        let calls = match self.other_nodes(leader)[..] {
            [a, b] => vec![(a, leader), (b, leader), (leader, a)],
            [a, b, c, _] => vec![(leader, a), (leader, c), (b, leader), (b, a)],
            _ => return None,
        };
        self.cut_calls_for_good(&calls);
        self.coverage.reach("nodes: too few could call the leader");
        Some(())
    }

    /// The leader cannot call two followers of five, and a third can call only the leader. Three have whole links.
    pub(crate) fn cut_calls_around_a_follower(&mut self) -> Option<()> {
        self.log.round().filter(|round| round.stage() == Stage::Upload)?;
        let leader = self.leader()?;
        let [a, b, c, lonely] = self.other_nodes(leader)[..] else { return None };
        self.cut_calls_for_good(&[(leader, b), (leader, c), (lonely, a), (lonely, b), (lonely, c)]);
        self.coverage.reach("nodes: a follower could call only the leader");
        Some(())
    }

    fn cut_calls_for_good(&mut self, calls: &[(NodeId, NodeId)]) {
        for &(from, to) in calls {
            self.cut(Cut::Calls, Hop { from: Party::Node(from), to: Party::Node(to) }, Ms::MAX);
            self.note_half_reachable(from, Ms::MAX);
        }
    }

    /// Whether a script has cut links for the whole storm. The study must get round those as round a sick node.
    pub(crate) fn has_lasting_cuts(&self) -> bool {
        self.network.cuts.values().any(|&until| until == Ms::MAX)
    }

    fn cut(&mut self, cut: Cut, hop: Hop, until: Ms) {
        let lasts = self.network.cuts.entry((cut, hop)).or_default();
        *lasts = until.max(*lasts);
    }

    fn note_half_reachable(&mut self, id: NodeId, until: Ms) {
        let lasts = &mut self.ailments_mut(Party::Node(id)).half_reachable;
        *lasts = until.max(*lasts);
    }

    fn other_nodes(&self, id: NodeId) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|&other| other != id).collect()
    }
}
