//! Which versions the nodes no longer keep.

use wardround_identity::Name;
use wardround_protocol::Event;

use crate::audit::Audit;
use crate::{Ledger, Life, Outcome, Rejection};

impl Ledger {
    pub(crate) fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let study = self.study.as_mut().ok_or(Rejection::NoStudy)?;
        if before > study.newest().number {
            return Err(Rejection::NoSuchVersion(before));
        }
        if before > study.archived_before {
            audit.record(Event::Archived { from: study.archived_before, before, location, by: by.clone() });
            study.archived_before = before;
        }
        Ok(())
    }

    pub(crate) fn recall(&mut self, version: u64, keepers: &[Life], until_round: u64) -> Outcome {
        let kept = self.nodes.on_majority(keepers).filter(|_| self.last_round < until_round);
        match (&mut self.study, kept) {
            (Some(study), Some(kept)) => study.recall(version, kept),
            _ => return Outcome::NotKept,
        }
        Outcome::Done
    }
}
