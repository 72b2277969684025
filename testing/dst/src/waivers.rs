//! The root, which signs the waiver that a study asks for only if it can see for itself that there is no other way.
//!
//! So a study that waits although a safe set of sites is there, or that asks for more exemptions than it needs, gets no
//! help, and fails the check of progress.

use wardround_identity::Name;
use wardround_protocol::{ChangedTerms, Operation, RetryWait};

use crate::check::{has_a_safe_set, names_few_enough, undone_step};
use crate::env::{Env, Ms, Phase};

/// How long after the storm the root leaves the sites to come back by themselves. It is longer than the charter's
/// `answer_deadline_s`, after which release 0.2.0 went on without them, and shorter than the check of progress allows.
const PATIENCE: Ms = 70_000;

impl Env {
    /// The waiver that the study in view truly needs, if it needs one.
    pub(crate) fn needed_waiver(&self) -> Option<Operation> {
        if !matches!(self.phase, Phase::Calm { settled_at } if settled_at + PATIENCE <= self.now) {
            return None;
        }
        let (ledger, study, now) = (&self.log.ledger, self.log.study()?, self.true_time());
        let RetryWait::Sites { exposed, version, repeats_a_saved_step, changed_terms, .. } =
            study.retry_wait(ledger.roster(), now, |_| true)?
        else {
            return None;
        };
        // Even the same sites need a waiver to repeat a saved step, which the search for a safe set does not know.
        // Once they have that, a clipped update in that step still calls for one that names them all.
        let (is_undone, has_clipped) = undone_step(self);
        let may_clip_otherwise =
            matches!(changed_terms, Some(ChangedTerms::Training | ChangedTerms::Bound)) && has_clipped;
        if is_undone && (repeats_a_saved_step || may_clip_otherwise) {
            return Some(self.cast.waive(version, exposed));
        }
        let usable: Vec<Name> = (ledger.standings(Some(study), now).into_iter())
            .filter(|(site, _, standing)| standing.may_be_invited() && !self.is_liar(site))
            .map(|(site, ..)| site.clone())
            .collect();
        (!has_a_safe_set(&usable, self) && names_few_enough(&exposed, self))
            .then(|| self.cast.waive(version, exposed))
    }
}
