//! How the retry rule applies to a study, and the root's waiver, which is the only way to exempt a site from it.

use std::collections::BTreeSet;

use crate::protocol::numbering::LAST_STEP_AFTER_A_RESTORE;
use crate::protocol::{Event, RetryWaiver};
use crate::secagg::retry::{Rule, SiteSet};
use wardround_identity::{Name, Signed};

use super::{Shared, Study};
use crate::ledger::retry::Era;
use crate::ledger::{Rejection, Roster};

impl Study {
    pub(crate) fn allow_retry(
        &mut self,
        signed: Signed<RetryWaiver>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let Shared { roster, authority, audit, .. } = shared;
        let waiver = signed.verify(&authority.root).map_err(|_| Rejection::ForeignWaiver)?;
        if (waiver.study, waiver.version) != (self.digest, self.newest().number) {
            return Err(Rejection::StaleWaiver { newest: self.newest().number });
        }
        if waiver.after_backup.zip(self.opened_sums.restored_at).is_some_and(|(signed, own)| signed != own) {
            return Err(Rejection::WaiverForAnotherRestore);
        }
        let ends_a_restore = waiver.after_backup.and(self.opened_sums.restored_at).is_some();
        if ends_a_restore && self.has_format_7() && self.newest().step() >= LAST_STEP_AFTER_A_RESTORE {
            return Err(Rejection::BeyondLimits(format!(
                "a restored study ends at step {LAST_STEP_AFTER_A_RESTORE}, and this one has got that far; stop it, and \
                 start another from its newest model"
            )));
        }
        if let Some(site) = waiver.sites.iter().find(|site| roster.get(site).is_none()) {
            return Err(Rejection::UnknownSite(site.clone()));
        }
        self.opened_sums.exempt(&waiver.sites, roster);
        if waiver.is_for_the_same_sites() {
            self.opened_sums.allow_the_same_sites();
        }
        if self.has_format_7() {
            // The other sites get a fresh chance, before `status` asks the root to give up their protection too.
            self.attempts.misses.retain(|site, _| waiver.sites.contains(site));
            self.attempts.outweighed.retain(|site, _| waiver.sites.contains(site));
        }
        let restored_at = self.opened_sums.restored_at.take_if(|at| waiver.after_backup == Some(*at));
        audit.record(Event::RetryAllowed { waiver: signed, by: by.clone() });
        if let Some(restored_at) = restored_at.filter(|_| self.has_format_7()) {
            self.skip_lost_numbers(restored_at, audit);
        }
        Ok(())
    }

    /// Whether the root has waived the rule for every site of the sums that were opened on this model.
    pub(super) fn is_retry_waived_for_all(&self, roster: &Roster) -> bool {
        let rule = self.retry_rule(roster);
        self.has_format_7() && rule.applies() && !roster.sites().any(|(site, _)| rule.protects(site))
    }

    /// The rule for the newest version. A convicted site keeps its protection, as a revoked one does.
    pub(crate) fn retry_rule<'a>(&self, roster: &'a Roster) -> Rule<&'a Name> {
        self.retry_rule_in(&self.opened_sums.eras[self.opened_sums.newest()], roster)
    }

    fn retry_rule_in<'a>(&self, era: &Era, roster: &'a Roster) -> Rule<&'a Name> {
        let Era { opened, exempt, overdue, outdated, .. } = era;
        if opened.is_empty() {
            return Rule::new([], BTreeSet::new());
        }
        let names = |set: &SiteSet| -> BTreeSet<&Name> {
            roster.sites().filter(|(_, site)| set.contains(site.number)).map(|(name, _)| name).collect()
        };
        if self.has_format_7() {
            Rule::new(opened.iter().map(names), names(exempt)).after_saving(*outdated as usize)
        } else {
            let rule = Rule::of_format_6(opened.iter().map(names), names(exempt));
            rule.exempting(names(overdue)).exempting(roster.convicted())
        }
    }
}
