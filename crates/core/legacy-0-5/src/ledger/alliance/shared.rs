//! What a study may use of the rest of the ledger.

use crate::ledger::alliance::audit::Audit;
use crate::ledger::alliance::nodes::Nodes;
use crate::ledger::{Authority, Roster};

/// The parts of the ledger that all studies share, as a study sees them while it applies one entry.
pub struct Shared<'a> {
    pub roster: &'a mut Roster,
    pub nodes: &'a Nodes,
    pub authority: &'a Authority,
    pub audit: &'a mut Audit,
}
