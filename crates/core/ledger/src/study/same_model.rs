//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use wardround_identity::Digest;
use wardround_protocol::Steering;

use super::Study;

impl Study {
    /// Whether this study has opened a sum of updates to the model with this hash, or is about to.
    pub fn trains_on(&self, model: Digest) -> bool {
        let is_next = !self.finished && self.newest().hash == model;
        let mut copies = self.versions.iter().enumerate().filter(|(_, version)| version.hash == model);
        is_next || copies.any(|(index, _)| self.opened_sums.has_opened_on(index))
    }

    /// The model that this act would have the study train on, unless it trains on that one already.
    pub fn model_taken_up_by(&self, act: &Steering) -> Option<Digest> {
        let version = match act {
            Steering::Amend(settings) if self.newest().number < self.last_version_after(settings.rounds) => {
                self.newest()
            }
            Steering::Restore(restoration) => self.version(restoration.body.from_version)?,
            _ => return None,
        };
        Some(version.hash).filter(|&model| !self.trains_on(model) && !self.is_deleted(version.number))
    }
}
