//! Holders release their shares in two passes, each until every secret that it opens has a threshold of good ones.
//!
//! The first pass opens the sum of the size reports. The leader reviews it, and only its decision to go on starts the second,
//! which opens the sum of the updates. So a round that is repeated for its size reports leaves nothing for the retry rule.

use std::sync::Arc;

use crate::protocol::{
    Charter, Conviction, Endorsement, LockedRelease, Offence, Refusal, Release, Released, WrongSecret,
};
use crate::secagg::{HolderIndex, Pass, Secret, SideKey};
use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Signed};

use super::{Phase, Round, Sealed};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::round::setup::Checks;
use crate::ledger::{Outcome, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Releasing {
    pub sealed: Sealed,
    pub endorsement: Arc<Endorsement>,
    /// The pass under way.
    pub pass: Pass,
    /// With noise, the evidence against holders that have released wrong shares. It waits for the end of the round, because a
    /// conviction for spoiling one side, or the lack of one, would tell the other holders which side is opened.
    pub charges: Vec<Conviction>,
}

impl Round {
    pub fn take_release(
        &mut self,
        sender: &Signed<Membership>,
        release: Signed<Release>,
        checks: Checks,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let Phase::Unmask(Releasing { sealed, pass, .. }) = &mut self.phase else { return Ok(Outcome::NoOp) };
        let (holder_index, secret) =
            (sealed.intake.dealt.holders.holder_index_of(&sender.body)?, release.body.secret);
        if !sealed.takes_unlocked(secret)
            || secret.pass(sealed.side()) != *pass
            || !sealed.wants(holder_index, secret)
        {
            return Ok(Outcome::NoOp);
        }
        let charge = sealed.take_shares(sender, holder_index, Released::Plain(release), checks)?;
        charge.into_iter().for_each(|it| roster.convict(it, audit));
        Ok(Outcome::Done)
    }

    pub fn take_locked_release(
        &mut self,
        sender: &Signed<Membership>,
        release: Signed<LockedRelease>,
        checks: Checks,
    ) -> Result<Outcome, Refusal> {
        let Phase::Unmask(releasing) = &mut self.phase else { return Ok(Outcome::NoOp) };
        let holder_index = releasing.sealed.intake.dealt.holders.holder_index_of(&sender.body)?;
        let Some(key) = releasing.key_for(holder_index) else { return Ok(Outcome::NoOp) };
        let charge =
            releasing.sealed.take_shares(sender, holder_index, Released::Locked(release, key), checks)?;
        releasing.charges.extend(charge);
        Ok(Outcome::Done)
    }

    /// Convicts the holders that were charged in this round, which has just ended.
    pub fn convict_charged_holders(&self, roster: &mut Roster, audit: &mut Audit) {
        if let Phase::Unmask(Releasing { charges, .. }) = &self.phase {
            charges.iter().for_each(|charge| roster.convict(charge.clone(), audit));
        }
    }

    /// The counted sites, if the first pass is complete and the second has not begun.
    pub fn reviewable_sites(&self) -> Option<Vec<Name>> {
        self.sealed().filter(|_| self.completed_pass() == Some(Pass::Reports)).map(Sealed::sites)
    }

    /// Starts the second pass, which opens the sum of the reviewable sites.
    pub fn open(&mut self) {
        if let Phase::Unmask(releasing) = &mut self.phase {
            releasing.pass = Pass::Updates;
        }
    }

    /// The leader alone made the evidence, so each replica verifies it. The round is aborted either way.
    pub fn convict_wrong_dealers(
        &self,
        evidence: Vec<WrongSecret>,
        root: &PublicKey,
        charter: &Charter,
        roster: &mut Roster,
        audit: &mut Audit,
    ) {
        for wrong in evidence {
            let dealer = self.intake().and_then(|intake| intake.dealt.member(&wrong.dealing.body.site));
            let Some(membership) = dealer.map(|dealer| dealer.membership.clone()) else { continue };
            let offence = Offence::WrongSecret(wrong.into());
            let conviction = Conviction { round: self.number(), membership, offence };
            if conviction.is_proved(root, charter) {
                roster.convict(conviction, audit);
            }
        }
    }

    /// The counted sites, once there are enough shares to remove all masks from their sum.
    pub fn unmaskable_sites(&self) -> Option<Vec<Name>> {
        self.with_shares_of(Pass::Updates).map(Sealed::sites)
    }

    /// The sealed round, if this pass has had enough shares.
    pub fn with_shares_of(&self, pass: Pass) -> Option<&Sealed> {
        let Phase::Unmask(releasing) = &self.phase else { return None };
        let is_done = pass < releasing.pass || pass == releasing.pass && releasing.is_complete();
        is_done.then_some(&releasing.sealed)
    }

    /// The pass under way, if it has enough shares, so that the next step is the leader's.
    pub fn completed_pass(&self) -> Option<Pass> {
        match &self.phase {
            Phase::Unmask(releasing) if releasing.is_complete() => Some(releasing.pass),
            _ => None,
        }
    }
}

impl Releasing {
    /// Whether the holder has released all that the pass under way asks of it.
    pub fn has_answered(&self, holder_index: HolderIndex) -> bool {
        self.sealed.has_answered(holder_index, self.pass)
    }

    /// The key that unlocks this holder's shares of the seeds, if the round wants those now.
    pub fn key_for(&self, holder_index: HolderIndex) -> Option<SideKey> {
        let seed = Secret::of_updates(self.sealed.side());
        self.sealed.side_key.filter(|_| self.pass == Pass::Updates && self.sealed.wants(holder_index, seed))
    }

    fn is_complete(&self) -> bool {
        self.pass.secrets(self.sealed.side()).all(|secret| self.sealed.has_enough(secret))
    }
}
