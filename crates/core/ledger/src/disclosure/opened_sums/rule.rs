//! The retry rule that follows from the record of opened sums.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_protocol::{ChangedTerms, Charter, NextSum, OpenedSum, OtherWork, Training};
use wardround_secagg::retry::{Rule, SiteSet};

use super::{Era, OpenedSums};
use crate::Roster;

/// What the next sum is taken to be like, before its round has shown that.
#[derive(Clone, Copy, Default)]
pub(crate) struct Outlook<'a> {
    /// Weights that take the place of those that the sites last dealt, by enrolment number.
    pub weights: &'a [Option<u32>],
    /// How many of its sites do not move. With `None`, the rule allows each set that some count could make safe.
    pub idle: Option<u32>,
    pub training: Training,
    pub other_work: Option<&'a OtherWork>,
    pub is_scoring: bool,
}

impl OpenedSums {
    /// The rule for the newest version. A convicted site keeps its protection, as a revoked one does.
    pub fn rule<'a>(&self, outlook: Outlook, charter: &Charter, roster: &'a Roster) -> Rule<&'a Name> {
        self.rule_in(self.newest(), outlook, charter, roster)
    }

    /// The rules for so many steps from the version at this index of the study's list. Steps in a row that are alike have one.
    pub fn rules_from<'a>(
        &'a self,
        index: usize,
        steps: usize,
        training: Training,
        charter: &'a Charter,
        roster: &'a Roster,
    ) -> impl Iterator<Item = Rule<&'a Name>> {
        let first = self.past_still_steps(self.era_number(index));
        let outlook = Outlook { training, ..Outlook::default() };
        let eras = self.eras.distinct(first..first.saturating_add(steps)).filter(|era| !era.is_still);
        eras.map(move |era| {
            self.weigh(era, era.rule_for_sets(outlook.is_scoring, charter, roster), outlook, charter, roster)
        })
    }

    /// The sites that the rule for the newest version protects. It is `None` if the rule allows every sum.
    pub fn protected_sites<'a>(&self, charter: &Charter, roster: &'a Roster) -> Option<Vec<&'a Name>> {
        let rule = self.rule(Outlook::default(), charter, roster);
        rule.applies()
            .then(|| roster.sites().map(|(site, _)| site).filter(|site| rule.protects(site)).collect())
    }

    /// Whether these weights differ from the ones that the sites last dealt.
    pub fn has_other_weights_than(&self, weights: &[Option<u32>]) -> bool {
        let differs = |(&site, &dealt): (&u32, &u32)| weight_in(weights, site).is_some_and(|it| it != dealt);
        self.weights.dealt.iter().any(differs)
    }

    /// What keeps the `sites` of an opened sum on the newest version from sending it again, apart from a restore.
    pub fn changed_terms(
        &self,
        rule: &Rule<&Name>,
        sites: &[&Name],
        training: Training,
        charter: &Charter,
    ) -> Option<ChangedTerms> {
        let terms = &self.eras[self.newest()].terms;
        let had_idle_sites = |sum: &OpenedSum| matches!(sum, OpenedSum::Recorded { idle: Some(1..), .. });
        if !charter.has_exact_updates() {
            None
        } else if terms.sums.iter().any(|sum| matches!(sum, OpenedSum::Unrecorded { .. })) {
            Some(ChangedTerms::Unrecorded)
        } else if (0..terms.sums.len()).any(|index| terms.may_be_rescaled(index, training))
            && rule.has_changed_sites(sites)
        {
            Some(ChangedTerms::Training)
        } else if self.has_other_work_in_the_way() && rule.has_changed_sites(sites) {
            Some(ChangedTerms::OtherWork)
        } else if self.refused_idle().is_some()
            || terms.sums[..terms.left as usize].iter().any(had_idle_sites)
        {
            Some(ChangedTerms::IdleSites)
        } else {
            rule.has_changed_sites(sites).then_some(ChangedTerms::Weights)
        }
    }

    fn has_other_work_in_the_way(&self) -> bool {
        let era = &self.eras[self.newest()];
        (0..).zip(&era.opened).any(|(index, sites)| {
            let mut weights = self.weights.dealt.clone();
            weights.retain(|&site, _| sites.contains(site));
            !era.terms.worked_otherwise(index, &weights, self.refused_work()).is_empty()
        })
    }

    fn rule_in<'a>(
        &self,
        number: usize,
        outlook: Outlook,
        charter: &Charter,
        roster: &'a Roster,
    ) -> Rule<&'a Name> {
        let era = &self.eras[number];
        let rule =
            self.weigh(era, era.rule_for_sets(outlook.is_scoring, charter, roster), outlook, charter, roster);
        era.keeping_to(self.kept_sites(charter), rule, roster)
    }

    fn weigh<'a>(
        &self,
        era: &Era,
        rule: Rule<&'a Name>,
        Outlook { weights, idle, training, other_work, is_scoring }: Outlook,
        charter: &Charter,
        roster: &'a Roster,
    ) -> Rule<&'a Name> {
        // A study that keeps its sites has a rule before any sum, and that too must allow for weights and idle sites.
        if era.opened.is_empty() && !charter.keeps_its_sites() {
            return rule;
        }
        let next_weight = |site| weight_in(weights, site).or_else(|| self.weights.dealt.get(&site).copied());
        let weights: BTreeMap<_, _> =
            roster.sites().filter_map(|(name, site)| Some((name, next_weight(site.number)?))).collect();
        let history = (&self.weights.history, |site| Some(roster.get(site)?.number));
        let next = NextSum {
            weights,
            cap: self.weight_cap_in(era),
            idle,
            training,
            other_work: other_work.cloned(),
            is_scoring,
        };
        era.terms.weigh(rule, era.opened.iter().map(|set| names(set, roster)), history, next, charter)
    }
}

impl Era {
    /// The part of the rule that goes by the sets alone.
    pub(super) fn rule_for_sets<'a>(
        &self,
        is_scoring: bool,
        charter: &Charter,
        roster: &'a Roster,
    ) -> Rule<&'a Name> {
        let first = if is_scoring { 0 } else { self.scored as usize };
        if self.opened.len() == first {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set| names(set, roster);
        let shown = roster.sites().map(|(name, _)| name).filter(|&name| charter.shown_sites.contains(name));
        Rule::new(self.opened[first..].iter().map(names), names(&self.exempt))
            .after_saving((self.outdated as usize).saturating_sub(first))
            .showing(shown)
    }

    pub(super) fn keeping_to<'a>(
        &self,
        kept: Option<&SiteSet>,
        rule: Rule<&'a Name>,
        roster: &'a Roster,
    ) -> Rule<&'a Name> {
        match kept {
            Some(kept) => rule.exempting(names(&self.exempt, roster)).keeping_to(names(kept, roster)),
            None => rule,
        }
    }
}

fn weight_in(weights: &[Option<u32>], site: u32) -> Option<u32> {
    *weights.get(site as usize)?
}

fn names<'a>(set: &SiteSet, roster: &'a Roster) -> BTreeSet<&'a Name> {
    roster.sites().filter(|(_, site)| set.contains(site.number)).map(|(name, _)| name).collect()
}
