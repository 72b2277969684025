//! A *training* is one call of every site's trainer on a version. Its updates serve all further attempts at that version,
//! each with masks of its own. `spec/protocol.md` has the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// After this many sealed attempts, all sites train again. Each shows the nodes something about the same updates.
pub const MOST_SEALS: u32 = 4;

/// The training whose updates an attempt asks for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Training {
    /// The number of the round that began it.
    pub number: u64,
    /// How many trainings on the same version came before it.
    pub earlier: u32,
    /// The sites that a seal of this training has counted, each with the tag of its update. Such a site may send no other,
    /// or two sums could differ by its second training alone.
    pub sealed: BTreeMap<Name, u32>,
    /// How much of the time box earlier attempts have used, if this one keeps their deadline.
    pub used_ms: u64,
}

/// Names one update of one site, and says nothing of its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpdateId {
    /// The [number](Training::number) of its training.
    pub training: u64,
    /// The site draws it at random whenever it calls its trainer.
    pub tag: u32,
}

impl Training {
    /// The training that begins with this round.
    pub fn new(round: u64) -> Self {
        Self { number: round, sealed: BTreeMap::new(), earlier: 0, used_ms: 0 }
    }

    /// Whether an attempt with this training may count that update of the site.
    pub fn admits(&self, site: &Name, update: UpdateId) -> bool {
        update.training == self.number && self.sealed.get(site).is_none_or(|&tag| tag == update.tag)
    }
}
