//! The operator adds, removes, replaces and revokes nodes in the middle of the storm.
//!
//! It keeps to the limits in `docs/operations.md`, and so does the storm: see [`Env::can_spare`].

use std::collections::BTreeSet;

use wardround_ledger::NodeId;
use wardround_protocol::{NodeChange, Operation};

use self::Kind::{AddAggregator, AddReplica, Remove, Replace, RevokeAndAdd};
use super::Aftermath;
use crate::cast::address;
use crate::env::Env;
use crate::env::faults::NodeChanges;
use crate::plan::pick;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    AddReplica,
    AddAggregator,
    Remove,
    Replace,
    /// The orders to revoke a replica and to add another are given at the same moment.
    RevokeAndAdd,
}

/// Removed nodes go on running, and each costs time.
const MOST_CHANGES: usize = 3;

impl Env {
    /// `id` is the node to lose, if the change loses one. Says whether the change was possible.
    pub(super) fn change_nodes(&mut self, id: NodeId, aftermath: &mut Aftermath) -> bool {
        let kind = pick(&mut self.rng, &[AddReplica, AddAggregator, Remove, Remove, Replace, RevokeAndAdd]);
        self.order_change(kind, id, aftermath)
    }

    /// Does nothing while another change is under way.
    pub(crate) fn replace_node(&mut self, id: NodeId, aftermath: &mut Aftermath) {
        self.order_change(Replace, id, aftermath);
    }

    /// Says whether that was possible.
    pub(super) fn add_replica(&mut self, aftermath: &mut Aftermath) -> bool {
        self.order_change(AddReplica, 1, aftermath)
    }

    /// Revokes this replica and adds another. Says whether that was possible.
    pub(crate) fn revoke_node(&mut self, id: NodeId, aftermath: &mut Aftermath) -> bool {
        self.order_change(RevokeAndAdd, id, aftermath)
    }

    fn order_change(&mut self, kind: Kind, id: NodeId, aftermath: &mut Aftermath) -> bool {
        let (replicas, new) = (self.replicas().clone(), self.nodes.len() as NodeId + 1);
        let joining = (kind != Remove).then_some(new);
        let leaving = matches!(kind, Remove | Replace | RevokeAndAdd).then_some(id);
        let grown: BTreeSet<_> =
            replicas.iter().copied().chain(joining.filter(|_| kind != AddAggregator)).collect();
        let without = |nodes: &BTreeSet<_>| nodes.iter().copied().filter(|&id| Some(id) != leaving).collect();
        let next: BTreeSet<_> = without(&grown);
        let is_allowed = !self.is_changing_nodes()
            && self.node_changes.count < MOST_CHANGES
            && self.members().contains(&id)
            && (3..=5).contains(&next.len())
            && self.log.ledger.check_growth(&next).is_ok();
        if !is_allowed {
            return false;
        }
        let mut future_replicas = vec![next];
        if kind == RevokeAndAdd {
            future_replicas.extend([without(&replicas), grown]);
        }
        let lost = leaving.filter(|_| kind == RevokeAndAdd);
        if !future_replicas.iter().chain([&replicas]).all(|replicas| self.outlasts(replicas, lost)) {
            return false;
        }

        self.tell(|| format!("FAULT {kind:?}: {joining:?} joins and {leaving:?} leaves"));
        self.coverage.reach(format!("nodes: {kind:?}"));
        let changes = &mut self.node_changes;
        (changes.future_replicas, changes.joining, changes.leaving) = (future_replicas, joining, leaving);
        changes.revoked.extend(lost);
        changes.count += 1;
        if let Some(new) = joining {
            self.cast.issue_node_kit(new, self.log.ledger.cluster_config());
            self.nodes.insert(new, Default::default());
        }
        let add = joining.map(|id| address(id, kind != AddAggregator));
        let change = NodeChange { add, remove: leaving.filter(|_| lost.is_none()) };
        aftermath.orders.extend(lost.map(Operation::RevokeNode));
        aftermath.orders.push(Operation::ChangeNodes(change));
        true
    }

    pub(crate) fn is_changing_nodes(&self) -> bool {
        let (NodeChanges { joining, leaving, .. }, members) = (&self.node_changes, self.members());
        self.log.ledger.cluster_config().change.is_some()
            || joining.is_some_and(|id| !members.contains(&id))
            || leaving.is_some_and(|id| members.contains(&id))
    }

    /// Whether only a minority would be lost with this node's disk, whichever replicas are voting by then.
    pub(super) fn can_spare(&self, id: NodeId) -> bool {
        let future = self.node_changes.future_replicas.iter().filter(|_| self.is_changing_nodes());
        future.chain([self.replicas()]).all(|replicas| self.outlasts(replicas, Some(id)))
    }

    /// A revoked node is as good as lost.
    fn outlasts(&self, replicas: &BTreeSet<NodeId>, also_lost: Option<NodeId>) -> bool {
        let is_lost = |id: &&NodeId| {
            Some(**id) == also_lost
                || self.node_changes.revoked.contains(id)
                || self.nodes.get(id).is_some_and(|node| node.is_damaged)
        };
        replicas.iter().filter(is_lost).count() <= (replicas.len() - 1) / 2
    }
}
