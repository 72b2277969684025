//! The retry rule that follows from the record of opened sums.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Charter, NextSum, OtherWork, Training};
use crate::secagg::retry::{Rule, SiteSet};
use wardround_identity::Name;

use super::{Era, OpenedSums};
use crate::ledger::Roster;

/// What the next sum is taken to be like, before its round has shown that.
#[derive(Clone, Copy, Default)]
pub struct Outlook<'a> {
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

    /// The sites that the rule for the newest version protects. It is `None` if the rule allows every sum.
    pub fn protected_sites<'a>(&self, charter: &Charter, roster: &'a Roster) -> Option<Vec<&'a Name>> {
        let rule = self.rule(Outlook::default(), charter, roster);
        rule.applies()
            .then(|| roster.sites().map(|(site, _)| site).filter(|site| rule.protects(site)).collect())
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
        let history = (&*self.weights.history, |site| Some(roster.get(site)?.number));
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
    pub fn rule_for_sets<'a>(
        &self,
        is_scoring: bool,
        charter: &Charter,
        roster: &'a Roster,
    ) -> Rule<&'a Name> {
        let first = if is_scoring { 0 } else { *self.scored as usize };
        if self.opened.len() == first {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set| names(set, roster);
        let shown = roster.sites().map(|(name, _)| name).filter(|&name| charter.shown_sites.contains(name));
        Rule::new(self.opened[first..].iter().map(names), names(&self.exempt))
            .after_saving((self.outdated as usize).saturating_sub(first))
            .showing(shown)
    }

    pub fn keeping_to<'a>(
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
