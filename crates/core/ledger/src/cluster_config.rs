//! Nodes that come and go. An operator orders a change, and the leader commits to it and finishes it.
//!
//! Raft's own voters change between the commitment and the finish. So for all that time a model is saved only on a
//! majority of both the old replicas and the new, and it does not matter at which entry Raft goes over.

use std::collections::BTreeSet;

use wardround_identity::{Name, NodeAddress};
use wardround_protocol::{AllianceEvent, ClusterConfig, NodeChange};

use crate::audit::Audit;
use crate::nodes::Nodes;
use crate::{NodeId, Outcome, Rejection, Roster};

/// With fewer, one failure stops the study.
const LEAST_REPLICAS: usize = 3;

impl Nodes {
    pub(crate) fn found(&mut self, replicas: BTreeSet<NodeId>, aggregators: BTreeSet<NodeId>) -> Outcome {
        if !self.cluster_config.replicas.is_empty() {
            return Outcome::NoOp;
        }
        (self.cluster_config.replicas, self.cluster_config.aggregators) = (replicas, aggregators);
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
        let cluster_config = &mut self.cluster_config;
        if !cluster_config.has_majority_of(|id| id != node) {
            return Err(Rejection::NoMajorityLeft(node));
        }
        roster.revoke_node(node, by, audit);
        let is_newcomer = cluster_config.newcomer().is_some_and(|new| new.id == node);
        if is_newcomer && !cluster_config.committed {
            cluster_config.change = None;
            audit.record(AllianceEvent::NodeChangeCancelled { by: by.clone() });
        }
        cluster_config.revision += 1;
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
        let cluster_config = &mut self.cluster_config;
        if cluster_config.change.as_ref() == Some(&change) || is_made(cluster_config, &change) {
            return Ok(());
        }
        check(cluster_config, &change)?;
        audit.record(AllianceEvent::NodeChangeOrdered { change: change.clone(), by: by.clone() });
        cluster_config.change = Some(change);
        cluster_config.revision += 1;
        Ok(())
    }

    pub(crate) fn cancel_change(
        &mut self,
        change: &NodeChange,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let cluster_config = &mut self.cluster_config;
        if cluster_config.committed || is_made(cluster_config, change) {
            return Err(Rejection::ChangeCommitted);
        }
        if let Some(NodeChange { add, .. }) = cluster_config.change.take_if(|pending| pending == change) {
            cluster_config.revision += 1;
            add.into_iter().for_each(|newcomer| self.remove(newcomer.id));
            audit.record(AllianceEvent::NodeChangeCancelled { by: by.clone() });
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
        let cluster_config = &mut self.cluster_config;
        if !cluster_config.nodes().contains(&node) {
            return Err(Rejection::UnknownNode(node));
        }
        NodeAddress::check_url(node, &url).map_err(Rejection::BadAddress)?;
        if cluster_config.moves.insert(node, url.clone()).as_ref() != Some(&url) {
            cluster_config.revision += 1;
            audit.record(AllianceEvent::NodeMoveOrdered { node, url: url.clone(), by: by.clone() });
        }
        // Nothing depends on a newcomer until the change is committed, so a wrong address for it does no harm.
        if !cluster_config.committed && cluster_config.newcomer().is_some_and(|new| new.id == node) {
            self.finish_move(node, url, audit);
        }
        Ok(())
    }

    pub(crate) fn finish_move(&mut self, node: NodeId, url: String, audit: &mut Audit) -> Outcome {
        let cluster_config = &mut self.cluster_config;
        if cluster_config.moves.get(&node) != Some(&url) {
            return Outcome::NoOp;
        }
        cluster_config.moves.remove(&node);
        match cluster_config
            .change
            .as_mut()
            .and_then(|change| change.add.as_mut())
            .filter(|new| new.id == node)
        {
            Some(newcomer) => newcomer.url = url.clone(),
            None => _ = cluster_config.addresses.insert(node, url.clone()),
        }
        cluster_config.revision += 1;
        audit.record(AllianceEvent::NodeMoved { node, url });
        Outcome::Done
    }

    pub(crate) fn advance_change(&mut self, revision: u64, audit: &mut Audit) -> Outcome {
        let cluster_config = &mut self.cluster_config;
        let Some(NodeChange { add, remove }) =
            cluster_config.change.clone().filter(|_| cluster_config.revision == revision)
        else {
            return Outcome::NoOp;
        };
        cluster_config.revision += 1;
        if !cluster_config.committed {
            cluster_config.committed = true;
            return Outcome::Done;
        }
        (cluster_config.replicas, cluster_config.change, cluster_config.committed) =
            (cluster_config.next_replicas(), None, false);
        if let Some(NodeAddress { id, url, voter }) =
            add.filter(|new| !cluster_config.removed.contains(&new.id))
        {
            cluster_config.addresses.insert(id, url);
            cluster_config.aggregators.extend((!voter).then_some(id));
        }
        remove.into_iter().for_each(|node| self.remove(node));
        let ClusterConfig { replicas, aggregators, .. } = self.cluster_config.clone();
        audit.record(AllianceEvent::NodesChanged { replicas, aggregators });
        self.order_removal_of_a_revoked_replica();
        Outcome::Done
    }

    /// Changes are made one at a time, so this is tried again whenever one ends. The caller has raised the revision.
    fn order_removal_of_a_revoked_replica(&mut self) {
        let ClusterConfig { replicas, removed, change, .. } = &mut self.cluster_config;
        if let (None, Some(&revoked)) = (&change, replicas.intersection(removed).next()) {
            *change = Some(NodeChange { add: None, remove: Some(revoked) });
        }
    }
}

fn is_made(cluster_config: &ClusterConfig, NodeChange { add, remove }: &NodeChange) -> bool {
    let is_in = |new: &NodeAddress| {
        cluster_config.addresses.get(&new.id) == Some(&new.url)
            && cluster_config.replicas.contains(&new.id) == new.voter
    };
    add.iter().all(is_in) && remove.iter().all(|node| cluster_config.removed.contains(node))
}

fn check(cluster_config: &ClusterConfig, change: &NodeChange) -> Result<(), Rejection> {
    if cluster_config.change.is_some() {
        return Err(Rejection::AnotherChange);
    }
    if let Some(NodeAddress { id, url, .. }) = &change.add {
        NodeAddress::check_url(*id, url).map_err(Rejection::BadAddress)?;
        // Kits give the first to a load balancer, and Raft keeps the last for nobody.
        if [0, NodeId::MAX].contains(id)
            || cluster_config.nodes().contains(id)
            || cluster_config.removed.contains(id)
        {
            return Err(Rejection::NodeIdTaken(*id));
        }
    }
    if let Some(unknown) = change.remove.filter(|node| !cluster_config.nodes().contains(node)) {
        return Err(Rejection::UnknownNode(unknown));
    }
    let (now, next) = (
        &cluster_config.replicas,
        ClusterConfig { change: Some(change.clone()), ..cluster_config.clone() }.next_replicas(),
    );
    match next.len() {
        _ if next == *now => Ok(()),
        // An old copy of its disk would say that it needs nobody's vote.
        _ if now.len() == 1 => Err(Rejection::SoleReplica),
        left if left < LEAST_REPLICAS.min(now.len()) => Err(Rejection::TooFewReplicas),
        _ => Ok(()),
    }
}
