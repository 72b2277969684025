//! What people see of the retry rule: why a study waits, and the root's permission to go on all the same.

use std::fmt;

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

/// Why the study stands still, although a quorum is online.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "for", rename_all = "snake_case")]
pub enum RetryWait {
    /// The rule allows no set of the sites that can be invited now and that deliver.
    Sites {
        /// The study goes on by itself once these are online and owe no answer to an inquest. Empty if no site's
        /// return would help, as when a site of the opened sum was revoked.
        missing: Vec<Name>,
        /// These are online and needed, but have let retries down again and again.
        failing: Vec<Name>,
        /// The sites that the root's waiver must name for the study to go on now.
        exposed: Vec<Name>,
        /// The newest version, which that waiver must name too.
        version: u64,
        /// A version was saved on this model before a restore, or a site's weight has changed since a sum was opened. So
        /// the sites of that sum cannot simply send theirs again.
        repeats_a_saved_step: bool,
        /// What may make a site count otherwise than in an opened sum, so that even the same sites cannot send again.
        #[serde(default)]
        changed_terms: Option<ChangedTerms>,
    },
    /// The cluster was restored from a backup, so its record of opened sums may be incomplete.
    WaiverAfterBackup { restored_at: Time },
    /// The last step has made a model that this other study trains on, so the sites of both would refuse the next.
    SameModel { study: Name },
}

/// Why two sums over the same sites could differ by one site's whole update.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangedTerms {
    /// A site declares another number of samples, or has a new key and so another blur.
    Weights,
    /// A site may have moved the model in one sum, and not in the other.
    IdleSites,
    /// An older release opened a sum, and kept too little of it.
    Unrecorded,
    /// The sites may train otherwise, which would change all updates but those that are clipped.
    Training,
    /// A site has said that it was cut short, or that it lacked its local tensors.
    OtherWork,
    /// The updates have outgrown the bound to which an opened sum clipped a site.
    Bound,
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

impl fmt::Display for RetryWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (missing, failing, exposed, version, repeats_a_saved_step, changed_terms) = match self {
            Self::Sites { missing, failing, exposed, version, repeats_a_saved_step, changed_terms } => {
                (missing, failing, exposed, version, *repeats_a_saved_step, *changed_terms)
            }
            Self::SameModel { study } => {
                return write!(
                    f,
                    "The last step has made a model that the study {study} trains on, and the difference of two studies' \
                     steps from it could be one hospital's update. Stop this study, or have it go back and train with \
                     other settings."
                );
            }
            Self::WaiverAfterBackup { restored_at: Time(millis) } => {
                return write!(
                    f,
                    "The cluster was restored from a backup, and cannot know which sums of this study were opened since. \
                     It needs a waiver from the root, by `wardround study sign-waiver --after-backup {millis}`."
                );
            }
        };
        let list = |sites: &[Name]| Vec::from_iter(sites.iter().map(Name::as_str)).join(", ");
        if repeats_a_saved_step {
            f.write_str(
                "This step was saved before a restore, or a site's number of samples has changed since a sum for it was \
                 opened. So its next sum must differ from that one in three sites. ",
            )?;
        }
        f.write_str(match changed_terms {
            None => "",
            Some(ChangedTerms::Weights) => {
                "Since a sum was opened on this model, a site has declared other samples, counts for more or less under \
                 another cap on weights, or has got a new key, which changes its blur. \
                 The same sites' sum would differ from that one by this site's update. If only its \
                 samples have changed, the study goes on by itself once it declares the earlier number again. "
            }
            Some(ChangedTerms::IdleSites) => {
                "Some site has submitted the model unchanged, and nobody knows which. If it trained in another sum on this \
                 model, the two would differ by its update. "
            }
            Some(ChangedTerms::Training) => {
                "Some update may be clipped, and the sites may train otherwise than for an earlier sum on this model, because \
                 the study has gone back or has other [settings]. The two sums could then show a clipped site's update. If \
                 only the settings have changed, the study goes on by itself once they are amended back. "
            }
            Some(ChangedTerms::OtherWork) => {
                "In one attempt at this step, a site's training was cut short by the time box, or began without its local \
                 tensors. The same sites' sum would differ from the earlier one by that site's update. If the earlier sum had \
                 its whole training, the study goes on by itself once it finishes in time. "
            }
            Some(ChangedTerms::Bound) => {
                "An earlier sum on this model clipped a site, and the updates have since outgrown its bound. A sum under a \
                 wider bound could show that site's update. The study goes on by itself once the trainers take smaller steps. "
            }
            Some(ChangedTerms::Unrecorded) => {
                "An older release opened a sum on this model, and did not record how each site counted in it. So a new sum \
                 could differ from it by one site's update. "
            }
        })?;
        if !failing.is_empty() {
            write!(
                f,
                "A safe retry needs {}, whose updates or shares keep failing to arrive. ",
                list(failing)
            )?;
        }
        if !missing.is_empty() {
            write!(f, "The study waits for {}, and will then go on by itself. ", list(missing))?;
        } else if failing.is_empty() && changed_terms.is_none() {
            f.write_str("The study has too few sites left for a safe retry. ")?;
        }
        // The waiver that exempts nobody comes first, since an operator may well run the first command shown.
        if repeats_a_saved_step && matches!(changed_terms, None | Some(ChangedTerms::Weights)) {
            write!(
                f,
                "First have the root let the same sites repeat their steps, by \
                 `wardround study sign-waiver --at-version {version} --same-sites` and then \
                 `wardround study allow-retry`. That may show their changed records, but no whole update. \
                 Only if the study still waits after that, think of the wider waiver. "
            )?;
        }
        let sites = String::from_iter(exposed.iter().map(|site| format!(" --site {site}")));
        write!(
            f,
            "A retry now could expose {}, so it needs the root's waiver, by \
             `wardround study sign-waiver --at-version {version}{sites}` and then `wardround study allow-retry`.",
            list(exposed)
        )
    }
}
