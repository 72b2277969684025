//! The sets of replicas that the cluster used to have, as far as they limit its growth.
//!
//! Five replicas may lose two disks. If both go back to copies from the time of three, they and a third node that still
//! believes in those three hold exactly the bytes of the old cluster, and no recovery gate can tell. So the cluster may
//! grow only once none of its former sets could come back in that way. `journal/bugs/growth-splits-the-log.md` has the argument.

use std::collections::BTreeSet;

use crate::protocol::ClusterConfig;
use serde::{Deserialize, Serialize};

use crate::ledger::Rejection;

type Replicas = BTreeSet<u64>;

/// Each former set of which more than half are still replicas. The recovery gate copes with the loss of fewer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FormerReplicas(BTreeSet<Replicas>);

/// In a set of up to this many, a replica that restarts must hear every other. So the set cannot come back while one of
/// them knows better, or is destroyed.
const ALL_ARE_HEARD: usize = 3;

impl FormerReplicas {
    /// Format 6 keeps no record, so this takes every set of three that the cluster may have had. Only a revocation leaves two.
    pub fn guess(cluster_config: &ClusterConfig, has_revoked_a_node: bool) -> Self {
        let ClusterConfig { replicas, removed, .. } = cluster_config;
        let mut guess = Self::default();
        for &first in replicas {
            for &second in replicas.range(..first) {
                guess.0.extend(replicas.union(removed).map(|&third| [first, second, third].into()));
            }
        }
        guess.0.retain(|former| former.len() == ALL_ARE_HEARD || has_revoked_a_node);
        guess.forget_harmless(replicas);
        guess
    }

    pub fn note_change(&mut self, old: &Replicas, new: &Replicas) {
        if old != new {
            self.0.insert(old.clone());
            self.forget_harmless(new);
        }
    }

    pub fn note_destroyed(&mut self, node: u64) {
        self.0.retain(|former| former.len() > ALL_ARE_HEARD || !former.contains(&node));
    }

    /// Rejects a growth that no wait would make safe.
    pub fn check_growth(&self, now: &Replicas, next: &Replicas) -> Result<(), Rejection> {
        let mut refused: Vec<_> = self.could_come_back(now, next).collect();
        // A set that no confirmation would settle is named first, since replacing one of its nodes may settle the rest.
        refused.sort_by_key(|former| former.len() == ALL_ARE_HEARD);
        for former in refused {
            match former.difference(next).next() {
                Some(&removed) if former.len() == ALL_ARE_HEARD => {
                    return Err(Rejection::RemovedNodeMayReturn(removed));
                }
                // Not all three can be lost, and the leader waits until each knows that there are more.
                None if former.len() == ALL_ARE_HEARD && may_lose(next) < ALL_ARE_HEARD => {}
                _ => return Err(Rejection::FormerClusterMayReturn(former & next)),
            }
        }
        Ok(())
    }

    /// The sets of which the `next` replicas could lose more than half, if that is more than the present ones may lose.
    fn could_come_back(&self, now: &Replicas, next: &Replicas) -> impl Iterator<Item = &Replicas> {
        let lost = |former: &Replicas| former.intersection(next).count().min(may_lose(next));
        let is_growth = may_lose(next) > may_lose(now);
        self.0.iter().filter(move |former| is_growth && lost(former) > former.len() / 2)
    }

    /// A cluster that may lose two disks has already dealt with its sets of two and three.
    fn forget_harmless(&mut self, replicas: &Replicas) {
        self.0.retain(|former| {
            let is_dealt_with = former.len() <= ALL_ARE_HEARD && may_lose(replicas) > 1;
            !is_dealt_with && former.intersection(replicas).count() > former.len() / 2
        });
    }
}

/// How many of these replicas may lose their disks.
fn may_lose(replicas: &Replicas) -> usize {
    replicas.len().saturating_sub(1) / 2
}
