//! The choice of a node.

use wardround_identity::{Digest, Name};

/// A caller's nodes in its order of preference, and the node that it uses now.
///
/// A node is named by its index in the caller's own list of connections.
#[derive(Clone, Debug)]
pub struct Picker {
    ranking: Vec<usize>,
    current: usize,
    /// The leader, while the nodes advise a site to talk to it.
    advised: Option<usize>,
    /// The replica that a site prefers while it distrusts its aggregator.
    refuge: Option<usize>,
    /// The node at which the site's team meets, in a cluster with aggregators.
    meeting: Option<usize>,
}

impl Picker {
    /// A picker that starts at the first node of `ranking`, or `None` if there are no nodes.
    pub fn new(ranking: Vec<usize>) -> Option<Self> {
        Some(Self { current: *ranking.first()?, ranking, advised: None, refuge: None, meeting: None })
    }

    /// Puts `nodes` in an order that depends on the caller's name. Many callers then spread evenly over the nodes, and
    /// those of a node that dies spread evenly over the rest (rendezvous hashing).
    pub fn rank_for(caller: &Name, mut nodes: Vec<usize>) -> Vec<usize> {
        nodes.sort_by_cached_key(|&node| Digest::of_value("wardround node rank v1", &(caller, node as u64)));
        nodes
    }

    /// The node to ask first.
    pub fn current(&self) -> usize {
        self.current
    }

    /// The nodes that are in the cluster, in the order in which the caller came to know them.
    pub fn nodes(&self) -> Vec<usize> {
        let mut nodes = self.ranking.clone();
        nodes.sort_unstable();
        nodes
    }

    /// The node that the caller would use if all were healthy.
    pub fn first_choice(&self) -> usize {
        self.named_choice().unwrap_or(self.ranking[0])
    }

    /// The first choice, if that is not simply the first of the ranking.
    pub fn named_choice(&self) -> Option<usize> {
        self.advised().or(self.refuge()).or(self.meeting.filter(|node| self.ranking.contains(node)))
    }

    /// Returns whether that is news.
    pub fn meet_team_at(&mut self, node: Option<usize>) -> bool {
        std::mem::replace(&mut self.meeting, node) != node
    }

    pub fn refuge(&self) -> Option<usize> {
        self.refuge.filter(|node| self.ranking.contains(node))
    }

    /// Makes `replica` the current node and the first choice. The last advice goes, since the aggregator gave it.
    pub fn take_refuge_at(&mut self, replica: usize) {
        (self.current, self.refuge, self.advised) = (replica, Some(replica), None);
    }

    /// Returns whether there was a refuge.
    pub fn end_refuge(&mut self) -> bool {
        self.refuge.take().is_some()
    }

    pub fn advised(&self) -> Option<usize> {
        self.advised.filter(|node| self.ranking.contains(node))
    }

    /// Takes the first node of the cluster that `is_advised` as the first choice, and returns whether that is news.
    pub fn advise(&mut self, is_advised: impl Fn(&usize) -> bool) -> bool {
        let advised = self.ranking.iter().copied().find(is_advised);
        std::mem::replace(&mut self.advised, advised) != advised
    }

    /// The node to try when `node` has failed. After the last node, or one that has left the cluster, comes the first.
    pub fn after(&self, node: usize) -> usize {
        let position = self.ranking.iter().position(|&ranked| ranked == node);
        self.ranking[position.map_or(0, |position| (position + 1) % self.ranking.len())]
    }

    /// Every node once, in the order in which to try them, starting with the current one.
    pub fn candidates(&self) -> Vec<usize> {
        let mut nodes = self.ranking.clone();
        match nodes.iter().position(|&node| node == self.current) {
            Some(position) => nodes.rotate_left(position),
            None => nodes.insert(0, self.current),
        }
        nodes
    }

    /// Moves on from a node that has failed, and returns whether it was the current one. A late report about a node
    /// that was already left changes nothing.
    pub fn failed(&mut self, node: usize) -> bool {
        let was_current = self.current == node;
        if was_current {
            self.current = self.after(node);
        }
        was_current
    }

    /// Makes `node` the current one.
    pub fn prefer(&mut self, node: usize) {
        self.current = node;
    }

    /// Takes a new list of nodes, unless it is empty, and returns whether that changed anything. The current node stays
    /// in use until it fails or another is preferred, even if it is not in the list.
    pub fn rerank(&mut self, ranking: Vec<usize>) -> bool {
        let is_new = !ranking.is_empty() && ranking != self.ranking;
        if is_new {
            self.ranking = ranking;
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn picker() -> Picker {
        Picker::new(vec![2, 0, 1]).unwrap()
    }

    #[test]
    fn failures_lead_through_every_node_and_back_to_the_first() {
        let mut picker = picker();
        for expected in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
            assert!(picker.failed(picker.current()));
            assert_eq!(picker.candidates(), expected);
        }
    }

    #[test]
    fn two_reports_of_one_failure_move_the_caller_once() {
        let mut picker = picker();
        assert_eq!((picker.failed(2), picker.failed(2), picker.current()), (true, false, 0));
    }

    #[test]
    fn a_removed_node_is_used_until_it_fails_and_never_again() {
        let mut picker = picker();
        assert!(picker.rerank(vec![3, 0, 1]));
        assert_eq!(picker.candidates(), [2, 3, 0, 1]);
        picker.failed(2);
        assert_eq!(picker.candidates(), [3, 0, 1]);
    }

    #[test]
    fn a_picker_is_never_without_nodes() {
        assert!(Picker::new(Vec::new()).is_none());
        assert!(!picker().rerank(Vec::new()));
    }
}
