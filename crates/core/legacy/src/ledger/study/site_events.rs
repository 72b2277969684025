//! What each site is told. It is read from the ledger, so no site hears of a step before the log has it.

use crate::protocol::{Cursor, Stage};

use super::Study;

use crate::ledger::Round;

impl Study {
    pub fn cursor(&self) -> Cursor {
        let stage = self.round.as_ref().map_or(Stage::Ended, Round::stage);
        let voidings = self.round.as_ref().and_then(Round::intake).map_or(0, |intake| intake.voidings);
        Cursor { round: self.last_round, stage, voidings }
    }
}
