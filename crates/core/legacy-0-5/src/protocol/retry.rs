//! What people see of the retry rule: why a study waits, and the root's permission to go on all the same.

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement, Time};

/// The root's permission for retries that could expose the sites that it names, and no others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RetryWaiver {
    /// The digest of the study's charter.
    pub study: Digest,
    /// The waiver can be used only while this version is the newest.
    pub version: u64,
    /// The sites to exempt. They lose the rule's protection until the next version is saved. If this one was
    /// restored, they also lose it on the way back to where the study had got before.
    pub sites: Vec<Name>,
    /// The cluster was restored from a backup, and may go on without knowing which sums were opened after that.
    /// The time at which the restored cluster formed names that restore, so the waiver is no good for another.
    pub after_backup: Option<Time>,
}

impl RetryWaiver {
    /// A waiver that names nothing lets the sets that were saved before a restore be opened again, on the way back to
    /// where the study had got. That shows how their records have changed, but exempts no site, so it does not cover a site
    /// whose weight has changed.
    pub fn is_for_the_same_sites(&self) -> bool {
        self.sites.is_empty() && self.after_backup.is_none()
    }
}

impl Statement for RetryWaiver {
    const DOMAIN: &'static str = "wardround retry waiver v1";
}
