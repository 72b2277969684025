//! Hospitals that consent to their own figures being shown.
//!
//! An upload's row of metrics has one *slot* for the pooled figures, and then one for each such site, in the order of
//! their names. A site fills exactly one, and the others are zeros under its mask. So a shown site is in no pooled figure,
//! and subtracting its own from those tells nothing.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::{Evaluation, Metrics, Pooling, Provenance};

use super::Charter;

/// Each slot makes every upload about 21 kB longer.
const MAX_SHOWN_SITES: usize = 16;

/// Where one site's metrics go in its upload.
#[derive(Clone, Copy, Debug)]
pub struct MetricSlot {
    index: usize,
    slots: usize,
    /// Whether the row ends with a word that is 1 if the site has blurred a tensor.
    has_blur_mark: bool,
}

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

    /// The fewest sites in any round whose figures are pooled.
    pub fn least_pooled_sites(&self) -> u32 {
        self.least_quorum.saturating_sub(self.shown_sites.len() as u32)
    }

    /// Whether this site may take part with no weight, so that it only scores the models that the others train.
    pub fn may_only_score(&self, site: &Name) -> bool {
        self.trains() && self.privacy.is_none() && self.shown_sites.contains(site) && !self.shows_every_site()
    }

    /// The weight that this site deals. A shown site that declares one sample only scores, and has none. So all know that it
    /// adds nothing, whereas an unknown site that does not move could be any of them.
    pub fn weight_at(&self, site: &Name, samples: u64) -> u32 {
        if samples == 1 && self.may_only_score(site) { 0 } else { self.weight_of(samples) }
    }

    /// Whether no site is left to be pooled.
    pub fn shows_every_site(&self) -> bool {
        self.members.sites.as_ref().is_some_and(|sites| sites.is_subset(&self.shown_sites))
    }

    /// It follows from the signed terms alone, so no coordinator can give a site a slot of its own.
    pub fn metric_slot(&self, site: &Name) -> MetricSlot {
        let index = self.shown_sites.iter().position(|shown| shown == site).map_or(0, |index| 1 + index);
        MetricSlot { index, slots: 1 + self.shown_sites.len(), has_blur_mark: self.has_blur_mark() }
    }

    /// Reads the sum of the metrics of the sites that have these `weights`. `None` if there is nothing to show.
    pub fn read_metrics(
        &self,
        words: &[u32],
        weights: &[(&Name, u32)],
        evaluated_version: u64,
    ) -> Option<Metrics> {
        let slot = |index: usize| {
            let sites = weights.iter().filter(|(site, _)| self.metric_slot(site).index == index);
            let pooling = Pooling {
                terms: &self.metrics,
                disclosure: self.disclosure,
                counted_sites: sites.clone().count() as u32,
                weight: sites.map(|&(_, weight)| u64::from(weight)).sum(),
                evaluated_version,
            };
            (pooling.counted_sites > 0).then_some(pooling).zip(words.chunks(self.slot_words()).nth(index))
        };
        let own = |(site, index): (&Name, usize)| {
            let (pooling, words) = slot(index)?;
            Some((site.to_string(), pooling.read_with_consent(words)?))
        };
        let by_site = BTreeMap::from_iter(self.shown_sites.iter().zip(1..).filter_map(own));
        let nothing_pooled = || {
            let provenance =
                Provenance { evaluated_version, blurred: !self.metrics.exact, ..Provenance::default() };
            (!by_site.is_empty()).then(|| Metrics { provenance: Some(provenance), ..Metrics::default() })
        };
        let pooled = slot(0).and_then(|(pooling, words)| pooling.read(words)).or_else(nothing_pooled)?;
        Some(Metrics { by_site, ..pooled })
    }

    /// The length of an upload's row of metrics.
    pub(crate) fn metric_words(&self) -> usize {
        (1 + self.shown_sites.len()) * self.slot_words() + usize::from(self.has_blur_mark())
    }

    /// How many of so many `sites` have blurred a tensor, given the sum of their rows of metrics. No proof covers that word,
    /// so nothing may depend on it.
    pub fn blurred_sites(&self, words: &[u32], sites: usize) -> u32 {
        words.last().filter(|_| self.has_blur_mark()).map_or(0, |&count| count.min(sites as u32))
    }

    fn has_blur_mark(&self) -> bool {
        !self.blur.is_empty()
    }

    fn slot_words(&self) -> usize {
        Evaluation::WORDS + self.metrics.named_words()
    }
}

impl MetricSlot {
    /// The whole row, with these words in this slot.
    pub fn fill(self, words: &[u32], has_blurred: bool) -> Vec<u32> {
        let mut row = vec![0; self.slots * words.len()];
        row[self.index * words.len()..][..words.len()].copy_from_slice(words);
        row.extend(self.has_blur_mark.then_some(u32::from(has_blurred)));
        row
    }
}
