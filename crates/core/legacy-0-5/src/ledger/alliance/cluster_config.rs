//! Nodes that come and go. An operator orders a change, and the leader commits to it and finishes it.
//!
//! Raft's own voters change between the commitment and the finish. So for all that time a model is saved only on a
//! majority of both the old replicas and the new, and it does not matter at which entry Raft goes over.

use std::collections::BTreeSet;
use std::mem;

use crate::protocol::{AllianceEvent, ClusterConfig, NodeChange, NodeRevocation};
use wardround_identity::{Name, NodeAddress};

use crate::ledger::alliance::audit::Audit;
use crate::ledger::alliance::nodes::Nodes;
use crate::ledger::{NodeId, Outcome, Rejection, Roster};

/// The fewest replicas that a change may leave. With fewer, one failure stops the study.
const LEAST_REPLICAS: usize = 3;

impl Nodes {
    pub fn found(&mut self, replicas: BTreeSet<NodeId>, aggregators: BTreeSet<NodeId>) -> Outcome {
        if !self.cluster_config.replicas.is_empty() {
            return Outcome::NoOp;
        }
        (self.cluster_config.replicas, self.cluster_config.aggregators) = (replicas, aggregators);
        Outcome::Done
    }

    /// Shuts a node out, so that no other talks to it.
    ///
    /// A replica is voted out first, which takes a moment. While it is a voter, another replica that restarts may have to
    /// hear from it, in case its own disk is old. An id that is not in the cluster is taken too, since a kit can be stolen
    /// before its node joins or after it has left.
    pub fn revoke_node(
        &mut self,
        node: NodeId,
        by: &Name,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let cluster_config = &mut self.cluster_config;
        let is_under_way = cluster_config.revoking.iter().any(|revocation| revocation.node == node);
        if is_under_way || roster.revoked_nodes().contains(&node) {
            return Ok(());
        }
        if !cluster_config.has_majority_of(|id| id != node) {
            return Err(Rejection::NoMajorityLeft(node));
        }
        if cluster_config.may_vote(node) {
            let change = NodeChange { add: None, remove: Some(node) };
            audit.record(AllianceEvent::NodeChangeOrdered { change, by: by.clone() });
        }
        cluster_config.revoking.push(NodeRevocation { node, by: by.clone() });
        cluster_config.revision += 1;
        self.shut_out_revoked_nodes(roster, audit);
        Ok(())
    }

    pub fn order_change(
        &mut self,
        change: NodeChange,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let cluster_config = &mut self.cluster_config;
        if cluster_config.change.as_ref() == Some(&change) || is_made(cluster_config, &change) {
            return Ok(());
        }
        let next = check(cluster_config, &change)?;
        self.former_replicas.check_growth(&cluster_config.replicas, &next)?;
        audit.record(AllianceEvent::NodeChangeOrdered { change: change.clone(), by: by.clone() });
        cluster_config.change = Some(change);
        cluster_config.revision += 1;
        Ok(())
    }

    pub fn cancel_change(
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
        }
        Ok(())
    }

    /// Takes the operator's word that a removed node will never run again.
    pub fn confirm_destroyed(&mut self, node: NodeId, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        if !self.cluster_config.removed.contains(&node) {
            return Err(Rejection::NotRemoved(node));
        }
        self.former_replicas.note_destroyed(node);
        audit.record(AllianceEvent::NodeDestroyed { node, by: by.clone() });
        Ok(())
    }

    pub fn move_node(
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

    pub fn finish_move(&mut self, node: NodeId, url: String, audit: &mut Audit) -> Outcome {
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

    pub fn advance_change(&mut self, revision: u64, roster: &mut Roster, audit: &mut Audit) -> Outcome {
        let cluster_config = &mut self.cluster_config;
        let expulsion = cluster_config.expelled().map(|node| NodeChange { add: None, remove: Some(node) });
        let next = expulsion.or(cluster_config.change.clone());
        let Some(NodeChange { add, remove }) = next.filter(|_| cluster_config.revision == revision) else {
            return Outcome::NoOp;
        };
        cluster_config.revision += 1;
        if !cluster_config.is_changing_over() {
            cluster_config.committed = true;
            return Outcome::Done;
        }
        cluster_config.replicas = cluster_config.next_replicas();
        if mem::take(&mut cluster_config.committed) {
            cluster_config.change = None;
        }
        if let Some(NodeAddress { id, url, voter }) =
            add.filter(|new| !cluster_config.removed.contains(&new.id))
        {
            cluster_config.addresses.insert(id, url);
            cluster_config.aggregators.extend((!voter).then_some(id));
        }
        remove.into_iter().for_each(|node| self.remove(node));
        let ClusterConfig { replicas, aggregators, .. } = self.cluster_config.clone();
        audit.record(AllianceEvent::NodesChanged { replicas, aggregators });
        self.shut_out_revoked_nodes(roster, audit);
        Outcome::Done
    }

    /// Completes the revocations of the nodes that have no vote. The caller has raised the revision.
    fn shut_out_revoked_nodes(&mut self, roster: &mut Roster, audit: &mut Audit) {
        let ClusterConfig { revoking, .. } = self.cluster_config.clone();
        let (voting, voteless): (Vec<_>, _) =
            revoking.into_iter().partition(|revocation| self.cluster_config.may_vote(revocation.node));
        self.cluster_config.revoking = voting;
        for NodeRevocation { node, by } in voteless {
            roster.revoke_node(node, &by, audit);
            self.remove(node);
            let cluster_config = &mut self.cluster_config;
            if !cluster_config.committed && is_thwarted(cluster_config) {
                cluster_config.change = None;
                audit.record(AllianceEvent::NodeChangeCancelled { by });
            }
        }
    }
}

/// Whether a revocation has taken the newcomer of the change that waits, or left too few replicas for its removal.
fn is_thwarted(cluster_config: &ClusterConfig) -> bool {
    match &cluster_config.change {
        None => false,
        Some(NodeChange { add: Some(new), .. }) => cluster_config.removed.contains(&new.id),
        Some(NodeChange { add: None, remove }) => {
            let replicas = &cluster_config.replicas;
            remove.is_some_and(|node| replicas.contains(&node)) && replicas.len() <= LEAST_REPLICAS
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

/// Returns the replicas that the change would leave.
fn check(cluster_config: &ClusterConfig, change: &NodeChange) -> Result<BTreeSet<NodeId>, Rejection> {
    if cluster_config.change.is_some() || !cluster_config.revoking.is_empty() {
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
        _ if next == *now => Ok(next),
        // An old copy of its disk would say that it needs nobody's vote.
        _ if now.len() == 1 => Err(Rejection::SoleReplica),
        left if left < LEAST_REPLICAS.min(now.len()) => Err(Rejection::TooFewReplicas),
        _ => Ok(next),
    }
}
