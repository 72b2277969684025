//! Hospitals that consent to their own figures being shown.
//!
//! An upload's row of metrics has one *slot* for the pooled figures, and then one for each such site, in the order of
//! their names. A site fills exactly one, and the others are zeros under its mask. So a shown site is in no pooled figure,
//! and subtracting its own from those tells nothing.

use crate::model::Metrics;
use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use super::Charter;

/// Each slot makes every upload about 21 kB longer.
const MAX_SHOWN_SITES: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadShownSites {
    #[error(
        "a round could leave too few other sites to hide each other in the pooled figures; raise quorum to {least_quorum}, \
         or name fewer sites in disclosure.shown_sites"
    )]
    TooFewOthers { least_quorum: u32 },
    #[error(
        "disclosure.shown_sites may name {MAX_SHOWN_SITES} sites, and the limits of [metrics] count each figure once more \
         for each; name fewer sites or metrics"
    )]
    TooMany,
    #[error("disclosure.shown_sites names {0}, which is not among the study's `sites`")]
    NotInStudy(Name),
    #[error(
        "`by_site` is a column of the history of a study with disclosure.shown_sites; rename that metric"
    )]
    ReservedName,
    #[error("sites send no metrics in a study with [privacy]; remove disclosure.shown_sites")]
    WithPrivacy,
    #[error("every site shows its own figures, so no pooled one could reach the target; remove [target]")]
    TargetWithoutPooling,
}

impl Charter {
    /// The pooled figures must have as many sites as any sum must: two more than the colluders, and so at least three.
    pub fn check_shown_sites(&self) -> Result<(), BadShownSites> {
        let shown = self.shown_sites.len();
        let others = self.colluders.saturating_add(2).max(Metrics::LEAST_SITES);
        let least_quorum = others.saturating_add(shown as u32);
        if shown == 0 {
            Ok(())
        } else if self.privacy.is_some() {
            Err(BadShownSites::WithPrivacy)
        } else if shown > MAX_SHOWN_SITES || !self.metrics.fit_in_a_line(1 + shown) {
            Err(BadShownSites::TooMany)
        } else if let Some(site) = self.shown_sites.iter().find(|site| !self.members.has_site(site)) {
            Err(BadShownSites::NotInStudy(site.clone()))
        } else if self.metrics.named.contains_key("by_site") {
            Err(BadShownSites::ReservedName)
        } else if self.least_quorum < least_quorum && !self.shows_every_site() {
            Err(BadShownSites::TooFewOthers { least_quorum })
        } else {
            Ok(())
        }
    }

    /// Whether this site may take part with no weight, so that it only scores the models that the others train.
    pub fn may_only_score(&self, site: &Name) -> bool {
        self.trains() && self.privacy.is_none() && self.shown_sites.contains(site) && !self.shows_every_site()
    }

    /// Whether no site is left to be pooled.
    pub fn shows_every_site(&self) -> bool {
        self.members.sites.as_ref().is_some_and(|sites| sites.is_subset(&self.shown_sites))
    }
}
