//! What a study may use of the rest of the ledger.

use crate::alliance::audit::Audit;
use crate::alliance::nodes::Nodes;
use crate::{Authority, Roster};

/// The parts of the ledger that all studies share, as a study sees them while it applies one entry.
pub(crate) struct Shared<'a> {
    pub roster: &'a mut Roster,
    pub nodes: &'a Nodes,
    pub authority: &'a Authority,
    pub audit: &'a mut Audit,
}
