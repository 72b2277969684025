//! Frees a study's last model for other studies, if no sum with this site's update to it was ever opened.
//!
//! The cluster's word is not enough for that, since it may have lost the end of its log. But no sum opens unless most holders
//! release shares for it. So a site frees the model only if it was a holder in each round on it, and was never asked for those
//! shares. If a forgotten sum was opened after all, the sites that released go on refusing the model, and their weights are
//! too even for a difference of two sums to show one of them.

use std::sync::Arc;

use wardround_identity::Digest;
use wardround_plan::is_lopsided;
use wardround_protocol::{Committee, Holding, SiteEvent, SiteEvents};

/// What the agent has itself heard of the rounds on one model since it started.
#[derive(Default)]
pub(crate) struct Unopened {
    /// The hash of the model of the last invitation.
    base: Digest,
    /// Whether a sum was opened on that model, or could have been without this site's knowledge.
    may_be_opened: bool,
    colluders: u32,
    committee: Option<Arc<Committee>>,
}

/// What the kit's record of used models must be told.
#[derive(Debug, PartialEq)]
pub(crate) enum Finding {
    /// All that it has so far must stay.
    Keep,
    /// The study has ended, and has opened no sum on the model with this hash.
    Free(Digest),
}

impl Unopened {
    /// `model` is the one that the last agent has left a note about, if any.
    pub fn after(model: Option<Digest>) -> Self {
        Self { base: model.unwrap_or_default(), ..Self::default() }
    }

    /// The hash of the present model, unless a sum on it may have been opened.
    pub fn model(&self) -> Option<Digest> {
        (!self.may_be_opened).then_some(self.base)
    }

    pub fn hear(&mut self, news: &SiteEvents) -> Option<Finding> {
        let (before, mut is_placed, mut is_witness) = (self.base, false, false);
        for event in &news.events {
            match event {
                SiteEvent::Invited(invitation) => {
                    self.may_be_opened &= invitation.base.hash == self.base;
                    (self.base, self.colluders) = (invitation.base.hash, invitation.charter.body.colluders);
                    self.committee = None;
                }
                SiteEvent::Committee(committee) => self.committee = Some(committee.clone()),
                SiteEvent::Placement(_) => is_placed = true,
                SiteEvent::Holding(holding) => is_witness = self.has_enough_witnesses(holding),
                SiteEvent::Opened(_) => self.may_be_opened = true,
                SiteEvent::Closed | SiteEvent::Sealed(_) | SiteEvent::Endorsed(_) | SiteEvent::KeepUp(_) => {}
            }
        }
        self.may_be_opened |= is_placed && !is_witness;
        if self.may_be_opened || self.base != before {
            return Some(Finding::Keep);
        }
        news.unopened_model.filter(|&model| news.finished && model == self.base).map(Finding::Free)
    }

    fn has_enough_witnesses(&self, holding: &Holding) -> bool {
        self.committee.as_ref().is_some_and(|committee| {
            let members = holding.cohort.members.iter();
            let weights = members.clone().map(|it| holding.context.capped(it.dealing.body.weight));
            let others = members.filter(|it| committee.holder_index_of(it.site()).is_none()).count() as u32;
            let spare_holders = committee.size().saturating_sub(committee.threshold(self.colluders));
            hides_each_site(weights.collect(), holding.context.quorum, others + spare_holders)
        })
    }
}

/// Whether every sum of `quorum` sites with these weights still hides each of them once `unaware` ones are taken off it.
fn hides_each_site(mut weights: Vec<u32>, quorum: u32, unaware: u32) -> bool {
    weights.sort_unstable();
    // At worst the heaviest is left with the lightest.
    let heaviest = weights.pop();
    weights.truncate(quorum.saturating_sub(unaware + 1) as usize);
    !is_lopsided(weights.into_iter().chain(heaviest))
}
