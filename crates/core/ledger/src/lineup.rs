//! Nodes that come and go. An operator orders a change, and the leader commits to it and finishes it.
//!
//! Raft's own voters change between the commitment and the finish. So for all that time a model is saved only on a
//! majority of both the old replicas and the new, and it does not matter at which entry Raft goes over.

use std::collections::BTreeSet;

use wardround_identity::{Name, NodeAddress};
use wardround_protocol::{Event, Lineup, NodeChange};

use crate::audit::Audit;
use crate::nodes::Nodes;
use crate::{NodeId, Outcome, Rejection, Roster};

/// With fewer, one failure stops the study.
const LEAST_REPLICAS: usize = 3;

impl Nodes {
    pub(crate) fn found(&mut self, replicas: BTreeSet<NodeId>, aggregators: BTreeSet<NodeId>) -> Outcome {
        if !self.lineup.replicas.is_empty() {
            return Outcome::Moot;
        }
        (self.lineup.replicas, self.lineup.aggregators) = (replicas, aggregators);
        Outcome::Done
    }

    /// Counts the node as removed at once, so that no other talks to it, and does not wait for a change under way.
    ///
    /// To Raft it is then a replica that has died, and the leader removes it as it would a dead one. An id that is not
    /// in the cluster is taken too, since a kit can be stolen before its node joins or after it has left.
    pub(crate) fn revoke_node(
        &mut self,
        node: NodeId,
        by: &Name,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if roster.revoked_nodes().contains(&node) {
            return Ok(());
        }
        let lineup = &mut self.lineup;
        if !lineup.has_majority_of(|id| id != node) {
            return Err(Rejection::NoMajorityLeft(node));
        }
        roster.revoke_node(node, by, audit);
        let is_newcomer = lineup.newcomer().is_some_and(|new| new.id == node);
        if is_newcomer && !lineup.committed {
            lineup.change = None;
            audit.record(Event::NodeChangeCancelled { by: by.clone() });
        }
        lineup.revision += 1;
        self.remove(node);
        self.order_removal_of_a_revoked_replica();
        Ok(())
    }

    pub(crate) fn order_change(
        &mut self,
        change: NodeChange,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let lineup = &mut self.lineup;
        if lineup.change.as_ref() == Some(&change) || is_made(lineup, &change) {
            return Ok(());
        }
        check(lineup, &change)?;
        audit.record(Event::NodeChangeOrdered { change: change.clone(), by: by.clone() });
        lineup.change = Some(change);
        lineup.revision += 1;
        Ok(())
    }

    pub(crate) fn cancel_change(
        &mut self,
        change: &NodeChange,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let lineup = &mut self.lineup;
        if lineup.committed || is_made(lineup, change) {
            return Err(Rejection::ChangeCommitted);
        }
        if let Some(NodeChange { add, .. }) = lineup.change.take_if(|pending| pending == change) {
            lineup.revision += 1;
            add.into_iter().for_each(|newcomer| self.remove(newcomer.id));
            audit.record(Event::NodeChangeCancelled { by: by.clone() });
            self.order_removal_of_a_revoked_replica();
        }
        Ok(())
    }

    pub(crate) fn move_node(
        &mut self,
        node: NodeId,
        url: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let lineup = &mut self.lineup;
        if !lineup.nodes().contains(&node) {
            return Err(Rejection::UnknownNode(node));
        }
        NodeAddress::check_url(node, &url).map_err(Rejection::BadAddress)?;
        if lineup.moves.insert(node, url.clone()).as_ref() != Some(&url) {
            lineup.revision += 1;
            audit.record(Event::NodeMoveOrdered { node, url: url.clone(), by: by.clone() });
        }
        // Nothing depends on a newcomer until the change is committed, so a wrong address for it does no harm.
        if !lineup.committed && lineup.newcomer().is_some_and(|new| new.id == node) {
            self.finish_move(node, url, audit);
        }
        Ok(())
    }

    pub(crate) fn finish_move(&mut self, node: NodeId, url: String, audit: &mut Audit) -> Outcome {
        let lineup = &mut self.lineup;
        if lineup.moves.get(&node) != Some(&url) {
            return Outcome::Moot;
        }
        lineup.moves.remove(&node);
        match lineup.change.as_mut().and_then(|change| change.add.as_mut()).filter(|new| new.id == node) {
            Some(newcomer) => newcomer.url = url.clone(),
            None => _ = lineup.addresses.insert(node, url.clone()),
        }
        lineup.revision += 1;
        audit.record(Event::NodeMoved { node, url });
        Outcome::Done
    }

    pub(crate) fn advance_change(&mut self, revision: u64, audit: &mut Audit) -> Outcome {
        let lineup = &mut self.lineup;
        let Some(NodeChange { add, remove }) = lineup.change.clone().filter(|_| lineup.revision == revision)
        else {
            return Outcome::Moot;
        };
        lineup.revision += 1;
        if !lineup.committed {
            lineup.committed = true;
            return Outcome::Done;
        }
        (lineup.replicas, lineup.change, lineup.committed) = (lineup.next_replicas(), None, false);
        if let Some(NodeAddress { id, url, voter }) = add.filter(|new| !lineup.removed.contains(&new.id)) {
            lineup.addresses.insert(id, url);
            lineup.aggregators.extend((!voter).then_some(id));
        }
        remove.into_iter().for_each(|node| self.remove(node));
        let Lineup { replicas, aggregators, .. } = self.lineup.clone();
        audit.record(Event::NodesChanged { replicas, aggregators });
        self.order_removal_of_a_revoked_replica();
        Outcome::Done
    }

    /// Changes are made one at a time, so this is tried again whenever one ends. The caller has raised the revision.
    fn order_removal_of_a_revoked_replica(&mut self) {
        let Lineup { replicas, removed, change, .. } = &mut self.lineup;
        if let (None, Some(&revoked)) = (&change, replicas.intersection(removed).next()) {
            *change = Some(NodeChange { add: None, remove: Some(revoked) });
        }
    }
}

fn is_made(lineup: &Lineup, NodeChange { add, remove }: &NodeChange) -> bool {
    let is_in = |new: &NodeAddress| {
        lineup.addresses.get(&new.id) == Some(&new.url) && lineup.replicas.contains(&new.id) == new.voter
    };
    add.iter().all(is_in) && remove.iter().all(|node| lineup.removed.contains(node))
}

fn check(lineup: &Lineup, change: &NodeChange) -> Result<(), Rejection> {
    if lineup.change.is_some() {
        return Err(Rejection::AnotherChange);
    }
    if let Some(NodeAddress { id, url, .. }) = &change.add {
        NodeAddress::check_url(*id, url).map_err(Rejection::BadAddress)?;
        // Kits give the first to a load balancer, and Raft keeps the last for nobody.
        if [0, NodeId::MAX].contains(id) || lineup.nodes().contains(id) || lineup.removed.contains(id) {
            return Err(Rejection::NodeIdTaken(*id));
        }
    }
    if let Some(unknown) = change.remove.filter(|node| !lineup.nodes().contains(node)) {
        return Err(Rejection::UnknownNode(unknown));
    }
    let (now, next) =
        (&lineup.replicas, Lineup { change: Some(change.clone()), ..lineup.clone() }.next_replicas());
    match next.len() {
        _ if next == *now => Ok(()),
        // An old copy of its disk would say that it needs nobody's vote.
        _ if now.len() == 1 => Err(Rejection::SoleReplica),
        left if left < LEAST_REPLICAS.min(now.len()) => Err(Rejection::TooFewReplicas),
        _ => Ok(()),
    }
}
