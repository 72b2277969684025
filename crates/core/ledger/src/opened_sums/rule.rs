//! The retry rule that follows from the record of opened sums.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_protocol::{Charter, capped};
use wardround_secagg::retry::{Rule, SiteSet};

use super::{Era, OpenedSums};
use crate::Roster;

impl OpenedSums {
    /// The rule for the newest version. A convicted site keeps its protection, as a revoked one does.
    pub fn rule<'a>(&self, charter: &Charter, roster: &'a Roster) -> Rule<&'a Name> {
        let era = &self.eras[self.newest()];
        let rule = self.rule_in(era, charter, roster);
        match self.kept_sites(charter) {
            Some(saved) => rule.exempting(names(&era.exempt, roster)).keeping_to(names(saved, roster)),
            None => rule,
        }
    }

    /// The rule for a step from the version at this index of the study's list.
    pub fn rule_at<'a>(&self, index: usize, charter: &Charter, roster: &'a Roster) -> Rule<&'a Name> {
        self.rule_in(self.era_of(index), charter, roster)
    }

    /// Whether the root has waived the rule for every site of the sums that were opened on the newest version.
    pub fn is_waived_for_all(&self, charter: &Charter, roster: &Roster) -> bool {
        let rule = self.rule(charter, roster);
        rule.applies() && !roster.sites().any(|(site, _)| rule.protects(site))
    }

    fn rule_in<'a>(&self, era: &Era, charter: &Charter, roster: &'a Roster) -> Rule<&'a Name> {
        let Era { opened, exempt, outdated, .. } = era;
        if opened.is_empty() {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set| names(set, roster);
        let shown = roster.sites().map(|(name, _)| name).filter(|&name| charter.shown_sites.contains(name));
        let rule = Rule::new(opened.iter().map(names), names(exempt))
            .after_saving(*outdated as usize)
            .showing(shown);
        if !charter.forbids_lopsided_sums() {
            return rule;
        }
        let cap = self.weight_cap_in(era);
        let by_name = |weights: &BTreeMap<u32, u32>| {
            roster
                .sites()
                .filter_map(|(name, site)| Some((name, capped(*weights.get(&site.number)?, cap))))
                .collect()
        };
        rule.with_weights(by_name(&self.weights.opened), by_name(&self.weights.dealt))
    }
}

fn names<'a>(set: &SiteSet, roster: &'a Roster) -> BTreeSet<&'a Name> {
    roster.sites().filter(|(_, site)| set.contains(site.number)).map(|(name, _)| name).collect()
}
