//! The retry rule as release 0.4.0 had it, and what today's can know of the sums that were opened under it.
//!
//! That release kept each sum's set. It kept the weights only until the step was saved, and never how many sites were idle.

use std::collections::BTreeMap;

use crate::plan::{ClippedSites, Clipping};
use crate::protocol::{Charter, OpenedSum, OpenedTerms, Training, capped};
use crate::secagg::retry::Rule;
use wardround_identity::Name;

use super::OpenedSums;
use crate::ledger::Roster;

impl OpenedSums {
    pub fn rule_of_format_8<'a>(&self, charter: &Charter, roster: &'a Roster) -> Rule<&'a Name> {
        let era = &self.eras[self.newest()];
        let mut rule = era.rule_for_sets(false, charter, roster);
        if rule.applies() && charter.forbids_lopsided_sums() {
            let by_name = |weights: &BTreeMap<u32, u32>| {
                let weight = |site: u32| Some(capped(*weights.get(&site)?, self.weight_cap()));
                roster.sites().filter_map(|(name, site)| Some((name, weight(site.number)?))).collect()
            };
            rule = rule.weighing_as_format_8(by_name(&self.weights.opened), by_name(&self.weights.dealt));
        }
        era.keeping_to(self.kept_sites(charter).filter(|_| self.newest() > 0), rule, roster)
    }

    /// `learned` is how the study would clip its next update, and `is_scored` says that its newest version has been scored.
    pub fn begin_format_9(
        &mut self,
        learned: Clipping,
        is_scored: bool,
        trainer_settings: &str,
        charter: &Charter,
    ) {
        (0..self.setbacks.len()).for_each(|index| self.note_origin(index, self.likely_origin_of(index)));
        let last = self.eras.len() - 1;
        let unrecorded = |clipping: Option<Clipping>| OpenedSum::Unrecorded {
            may_be_cut: charter.read_from.is_some() && clipping.is_some_and(|it| it.is_fixed),
        };
        // The last era gets a run of its own first, since no version has been saved in it.
        self.eras.get_mut(last);
        for era in self.eras.tail_mut(0) {
            let sums = vec![unrecorded(era.clipping); era.opened.len()];
            *era.terms = OpenedTerms {
                saved: sums.len() as u32,
                left: sums.len() as u32,
                sums,
                ..OpenedTerms::default()
            };
        }
        let has_gone_back = self.newest() < last;
        let era = self.eras.get_mut(last);
        let (period, cap) = (self.weights.history.note(&era.weights), era.weight_cap);
        let has_only_scored = era.scorings as usize == era.opened.len();
        let may_have_clipped =
            charter.limits.clip_norm.applies_to_all() || era.clipping.is_some_and(|it| it.is_fixed);
        let clipped = if may_have_clipped { ClippedSites::Mixed } else { ClippedSites::Nobody };
        let training = Training::new(trainer_settings).clipping(clipped);
        *era.scored = (is_scored && has_only_scored && !has_gone_back && !era.opened.is_empty()).into();
        era.terms.saved = 0;
        if !has_gone_back {
            era.terms.left = 0;
        }
        for (index, (terms, sites)) in era.terms.0.sums.iter_mut().zip(&era.opened).enumerate() {
            let weighed = era.weights.keys().filter(|&&site| sites.contains(site)).count();
            if has_only_scored {
                *terms = OpenedSum::Recorded { period, cap, idle: Some(sites.len() as u32), training };
            } else if index >= era.outdated as usize && weighed == sites.len() {
                *terms = OpenedSum::Recorded { period, cap, idle: None, training };
            }
        }
        // Going back made that release forget what it had learned for the last era.
        let the_step_before = last.checked_sub(1).and_then(|before| self.eras[before].clipping);
        *self.last_learned = Some(learned)
            .filter(|learned| self.newest() == last && *learned != Clipping::default())
            .unwrap_or(Clipping { is_fixed: false, ..the_step_before.unwrap_or_default() });
    }
}
