//! Begins a quick study's next round in the commit that saves the last, with the keys that its sites have sent ahead.
//!
//! These are ordinary commands, which the ledger judges one by one. If the save fails, the round is still open, and they
//! do nothing.

use std::time::Duration;

use rayon::prelude::*;
use wardround_identity::{Name, PublicKey};
use wardround_ledger::{Command, Decision, Ledger, Scheduler, ShareCheck, is_signed_by};
use wardround_protocol::{RoundId, SiteMessage};

use super::{Leader, Next};

/// Waking a thread costs about as much as verifying so many signatures.
const SIGNATURES_PER_THREAD: usize = 6;

impl Leader {
    /// What to commit together with a decision that ends a round.
    pub(super) fn sequel_of(&self, command: &Command) -> Vec<Command> {
        let &Command::Decide { term, study, decision: Decision::Save(_), .. } = command else {
            return Vec::new();
        };
        if !self.log.is_quick(study) {
            return Vec::new();
        }
        let ledger = self.log.ledger_after([command.clone()]);
        let scheduler = &mut Scheduler::new(term, rand::random(), self.log.timing);
        let Next::Propose(invitation) = self.look(&ledger, study, scheduler, Duration::ZERO) else {
            return Vec::new();
        };
        let Command::Decide { round, decision: Decision::Invite(sites), .. } = &*invitation else {
            return Vec::new();
        };
        let takes_keys = ledger.studies().get(study).is_some_and(|study| study.takes_keys_ahead(sites.len()));
        let keys_of = |site| self.keys_sent_ahead(&ledger, RoundId { study, number: *round }, site);
        let keys = Vec::from_iter(sites.iter().filter(|_| takes_keys).filter_map(keys_of));
        let verified: Vec<_> = (keys.into_par_iter().with_min_len(SIGNATURES_PER_THREAD))
            .filter(|(_, message, key)| is_signed_by(message, *key))
            .collect();
        let command = |(sender, message, _)| Command::Site {
            id: rand::random(),
            sender,
            message,
            shares: ShareCheck::Unchecked,
        };
        [*invitation].into_iter().chain(verified.into_iter().map(command)).collect()
    }

    /// The site, its message, and the identity key that must have signed it.
    fn keys_sent_ahead(
        &self,
        ledger: &Ledger,
        round: RoundId,
        site: &Name,
    ) -> Option<(Name, SiteMessage, PublicKey)> {
        let enrolment = ledger.roster().get(site)?;
        let key = self.presence.next_key(round.study, enrolment.number, self.log.timing.round_trip());
        let keys = key.filter(|key| key.round == round.number)?.signed_by(site.clone(), round.study);
        Some((site.clone(), SiteMessage::Keys(keys), enrolment.membership.body.key))
    }
}
