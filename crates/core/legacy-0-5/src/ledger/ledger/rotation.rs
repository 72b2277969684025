//! The entry at which the cluster key changes.
//!
//! The key signs checkpoints and draws the rotations of noised rounds, and both must come out the same on every node. So all
//! nodes change it at the same place in the log: each gives the next entry an `Authority` with the
//! key that `Ledger::rotation` names.

use crate::protocol::AllianceEvent;
use wardround_identity::{FIRST_EPOCH, Name, PublicKey, Rotation, Signed};

use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Ledger, Rejection};

impl Ledger {
    /// The last rotation of the cluster key, if there has been one.
    pub fn rotation(&self) -> Option<&Signed<Rotation>> {
        self.rotation.as_ref()
    }

    pub fn rotate_key(
        &mut self,
        signed: Signed<Rotation>,
        root: &PublicKey,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if self.rotation() == Some(&signed) {
            return Ok(());
        }
        let rotation = signed.verify(root).map_err(|_| Rejection::ForeignRotation)?;
        let current = self.rotation().map_or(FIRST_EPOCH, |last| last.body.epoch());
        if rotation.epoch() <= current {
            return Err(Rejection::OldRotation(current));
        }
        let (cluster_config, nodes) = (self.cluster_config(), rotation.nodes());
        if let Some(&removed) = cluster_config.removed.intersection(&nodes).next() {
            return Err(Rejection::RotationForRemovedNode(removed));
        }
        if let Some(&left_out) = (&cluster_config.nodes() - &cluster_config.removed).difference(&nodes).next()
        {
            return Err(Rejection::RotationLeavesOut(left_out));
        }
        // The ledger keeps no earlier roots, so the node that proposes the entry compares the anchor's with its store.
        if rotation.anchor.is_none_or(|anchor| anchor.size >= audit.next_seq()) {
            return Err(Rejection::RotationForAnotherLog);
        }
        audit.record(AllianceEvent::KeyRotated { rotation: Box::new(signed.clone()), by: by.clone() });
        self.rotation = Some(signed);
        Ok(())
    }
}
