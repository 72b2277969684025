//! Why a step cannot be taken safely although its sites are online, and the root's waiver after a restore from a backup.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Statement, Time};

/// The root's permission for a cluster that was restored from a backup to go on with a study, although it cannot know
/// which sums were opened after that backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreWaiver {
    /// The digest of the study's charter.
    pub study: Digest,
    /// The latest revision that the root knows. The backup may be older, and sites never go back to an earlier one.
    pub revision: u32,
    /// The waiver can be used only while this version is the newest.
    pub version: u64,
    /// The time at which the restored cluster formed. It names that restore, so the waiver is no good for another.
    pub after_backup: Time,
}

/// Why the study stands still, although a quorum is online.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "for", rename_all = "snake_case")]
pub enum RetryWait {
    /// The cluster was restored from a backup, so its record of opened sums may be incomplete.
    WaiverAfterBackup { restored_at: Time },
    /// The study is of an earlier release, which had no teams, and its sums were not all over the same sites.
    RevisionAfterUpgrade,
    /// The last step has made a model that this other study trains on, so the sites of both would refuse the next.
    SameModel { study: Name },
    /// The updates have outgrown the bound to which a sum over these sites has clipped one of them, on this model.
    FixedBound { sites: Vec<Name> },
}

impl Statement for RestoreWaiver {
    const DOMAIN: &'static str = "wardround restore waiver v1";
}

impl fmt::Display for RetryWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::RevisionAfterUpgrade => f.write_str(
                "An earlier release began this study, and let its sites or their weights change from round to round, which \
                 can show a hospital's update. The root gives it fixed teams by `wardround study sign --revises CHARTER`, \
                 or first adds \"changing_sites\" to accepted_risks in the study file. Then give that revision to \
                 `wardround study revise`."),
Self::SameModel { study } => write!(
                f,
                "The last step has made a model that the study {study} trains on, and the difference of two studies' \
                 steps from it could be one hospital's update. Stop this study, or have it go back and train with \
                 other settings."
            ),
            Self::WaiverAfterBackup { restored_at: Time(millis) } => write!(
                f,
                "The cluster was restored from a backup, and cannot know which sums of this study were opened since. \
                 It needs a waiver from the root, by `wardround study sign-waiver --after-backup {millis}`."
            ),
            Self::FixedBound { sites } => write!(
                f,
                "An earlier sum on this model clipped a site, and the updates have since outgrown its bound. A sum under a \
                 wider bound could show that site's update. The study goes on by itself once the trainers take smaller steps. \
                 Or the root frees the bound, by `wardround study sign --revises CHARTER --renew-teams --expose {}` and \
                 then `wardround study revise`. Those hospitals must approve that.",
                Vec::from_iter(sites.iter().map(Name::as_str)).join(",")
            ),
        }
    }
}
