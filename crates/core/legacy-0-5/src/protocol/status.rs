//! What a node tells those who watch a study: how far it has got, who has answered, and how the node is doing.

use crate::privacy::Privacy;
use serde::{Deserialize, Serialize};

/// How much of a study's privacy budget is spent, as far as the coordinator can tell.
///
/// A site also pays for an upload that never arrives, so only its own record is exact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrivacySpent {
    pub terms: Privacy,
    /// The most rounds in which one site's upload was accepted.
    pub most_uploads: u64,
    /// What that site has spent. After a restore from a backup, it is all that any site may spend.
    pub epsilon_spent: f64,
}

impl PrivacySpent {
    pub fn after(terms: Privacy, most_uploads: u64) -> Self {
        let rounded_up = (terms.epsilon_after(most_uploads) * 1e4).ceil() / 1e4;
        Self { terms, most_uploads, epsilon_spent: rounded_up.min(terms.epsilon) }
    }

    /// For a log that may lack uploads. Each site still keeps to the signed epsilon, by its own record.
    pub fn at_most(terms: Privacy, most_uploads: u64) -> Self {
        Self { terms, most_uploads, epsilon_spent: terms.epsilon }
    }
}

/// A site's part in the rounds of one study that have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participation {
    pub invited: u64,
    /// In how many saved versions the site was counted.
    pub counted: u64,
    /// The length of the rounds that it answered and was not counted in: at most this much training was for nothing.
    pub wasted_ms: u64,
    /// How many saved rounds the site has answered and not withdrawn from, since it was last counted.
    pub left_out_in_a_row: u32,
    /// The round's number, or 0.
    pub last_invited: u64,
}
