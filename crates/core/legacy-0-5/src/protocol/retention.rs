//! The root's rule for which of a study's versions the nodes keep. Without one, they keep all.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Statement, Time};

use crate::protocol::numbering::{LAST_STEP_AFTER_A_RESTORE, step_of};
use crate::protocol::release::Format;

/// The root's permission to delete all of a study's versions but some.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Retention {
    /// The digest of the study's charter.
    pub study: Digest,
    /// A rule replaces only one that was signed earlier, so that an operator cannot bring back a stricter one.
    pub signed_at: Time,
    /// How many of the newest versions are kept.
    pub last: u64,
    /// The versions whose step is a multiple of this are kept too.
    pub every: Option<u64>,
    /// So are these.
    pub versions: BTreeSet<u64>,
    /// If this is set, the rule applies once, and only to a study that has finished with this version.
    pub finished_at: Option<u64>,
}

impl Retention {
    /// A site may still be fetching the version before the newest.
    pub const LEAST_LAST: u64 = 2;
    pub const MAX_NAMED_VERSIONS: usize = 1000;

    /// Whether the rule keeps this version however old it gets.
    ///
    /// A restore from a backup changes the numbers of the versions to come, so a named version is known by its step. Format 8
    /// compared the numbers.
    pub fn keeps_for_good(&self, version: u64, format: Format) -> bool {
        let step = step_of(version);
        let has_named_step = || {
            let mut with_a_time = self.versions.range(LAST_STEP_AFTER_A_RESTORE..);
            self.versions.contains(&step) || with_a_time.any(|&named| step_of(named) == step)
        };
        self.versions.contains(&version)
            || (!format.is_8() && has_named_step())
            || self.every.is_some_and(|every| step.is_multiple_of(every))
    }

    pub fn check(&self) -> Result<(), String> {
        if self.finished_at.is_none() && self.last < Self::LEAST_LAST {
            Err(format!("a rule must keep at least the last {} versions", Self::LEAST_LAST))
        } else if self.every == Some(0) {
            Err("a rule cannot keep one version in every 0; give 1 or more".into())
        } else if self.versions.len() > Self::MAX_NAMED_VERSIONS {
            Err(format!("a rule may name at most {} versions", Self::MAX_NAMED_VERSIONS))
        } else {
            Ok(())
        }
    }
}

impl Statement for Retention {
    const DOMAIN: &'static str = "wardround retention v1";
}
