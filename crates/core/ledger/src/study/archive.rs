//! Which of a study's versions the nodes no longer keep.

use wardround_identity::Name;
use wardround_protocol::Event;

use super::Study;
use crate::audit::Audit;
use crate::nodes::Nodes;
use crate::{BootId, Outcome, Rejection};

impl Study {
    pub(crate) fn archive(
        &mut self,
        before: u64,
        location: String,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        if before > self.newest().number {
            return Err(Rejection::NoSuchVersion(before));
        }
        if before > self.archived_before {
            audit.record(Event::Archived { from: self.archived_before, before, location, by: by.clone() });
            self.archived_before = before;
        }
        Ok(())
    }

    pub(crate) fn recall(
        &mut self,
        version: u64,
        storing_nodes: &[BootId],
        until_round: u64,
        nodes: &Nodes,
    ) -> Outcome {
        if nodes.on_majority(storing_nodes).is_none() || self.last_round >= until_round {
            return Outcome::NotKept;
        }
        self.recalled = self.version(version).map(|version| version.hash);
        Outcome::Done
    }
}
