//! Which holders can still release their shares.

use crate::protocol::WithdrawalCause;
use wardround_identity::Name;

use super::Round;

impl Round {
    /// Whether this withdrawal is the first word that the site has lost its secrets.
    pub fn reports_lost_secrets(&self, site: &Name, cause: WithdrawalCause) -> bool {
        cause.erases_secrets() && !self.without_secrets.contains(site)
    }
}
