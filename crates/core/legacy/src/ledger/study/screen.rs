//! Cheap looks at a request, so that what cannot matter never reaches the log. The log still has the last word.

use crate::protocol::Refusal;
use wardround_identity::Name;

use super::Study;
use crate::ledger::Round;

impl Study {
    /// The round, if it is the one under way, invited the site and is not sealed.
    pub(crate) fn open_round(&self, site: &Name, number: u64) -> Result<&Round, Refusal> {
        match &self.round {
            _ if number != self.last_round => Err(Refusal::WrongRound),
            Some(round) if !round.invited.contains(site) => Err(Refusal::NotInvited),
            Some(round) if !round.is_sealed() => Ok(round),
            _ => Err(Refusal::Late),
        }
    }
}
