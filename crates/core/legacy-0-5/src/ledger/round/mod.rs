//! One attempt at the next version. Each phase has a file, and holds what the phases before it fixed.

pub mod cohort;
pub mod complaint;
pub mod confirm;
pub mod draws;
pub mod holders;
pub mod inquest;
pub mod participation;
pub mod progress;
pub mod proofs;
pub mod release;
pub mod seal;
pub mod setup;
pub mod upload;
pub mod work_notes;

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use crate::protocol::{
    Authorship, Charter, Context, Event, Invitation, Refusal, RoundId, SiteMessage, Stage, WithdrawalCause,
    WorkNote, wanted_holders,
};
use crate::secagg::{HolderIndex, Pass, RingIndex, Side};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name, Signature, Signed, Time};

pub use self::cohort::CohortTerms;
pub use self::cohort::Dealt;
pub use self::confirm::Confirming;
pub use self::release::Releasing;
pub use self::seal::Sealed;
pub use self::upload::Intake;
pub use self::upload::{Admission, Kept};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::format::format_8::Since9;
pub use crate::ledger::outcome::require;
use crate::ledger::round::setup::{Checks, Holders, Setup};
use crate::ledger::{Outcome, Roster};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// The digest of the study's charter.
    pub study: Digest,
    pub invitation: Invitation,
    /// See `Deadline::beyond_quorum`.
    pub beyond_quorum: Duration,
    pub began: Time,
    pub invited: BTreeSet<Name>,
    /// The size of the committee, if so many sites send their keys in time.
    pub wanted_holders: usize,
    /// The sites whose keys or deal the round has taken.
    pub answered: BTreeSet<Name>,
    pub withdrawn: BTreeSet<Name>,
    /// How many of them gave each cause.
    pub withdrawals: BTreeMap<WithdrawalCause, u32>,
    /// The sites that have said that they no longer have their secrets, and so cannot answer as holders.
    pub without_secrets: BTreeSet<Name>,
    /// For each dealer's ring index, the holder indices whose complaints were upheld.
    pub unreadable: BTreeMap<RingIndex, BTreeSet<HolderIndex>>,
    pub phase: Phase,
    /// The signatures of the withdrawals that sites have sent. One takes effect later if its site's upload was accepted.
    pub withdrawal_signatures: BTreeMap<(Name, WithdrawalCause), Signature>,
    pub work_notes: Since9<BTreeMap<Name, WorkNote>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Phase {
    Setup(Setup),
    Upload(Intake),
    Confirm(Confirming),
    Unmask(Releasing),
}

impl Phase {
    /// The phase that begins when the cohort is formed.
    fn uploading(dealt: Dealt) -> Self {
        Self::Upload(Intake::new(dealt))
    }

    /// The phase that begins with the seal.
    fn confirming(sealed: Sealed) -> Self {
        Self::Confirm(Confirming { sealed, signatures: BTreeMap::new() })
    }
}

impl Round {
    pub fn id(&self) -> RoundId {
        RoundId { study: self.study, number: self.number() }
    }

    pub fn number(&self) -> u64 {
        self.invitation.round
    }

    pub fn invitation(&self) -> &Invitation {
        &self.invitation
    }

    pub fn stage(&self) -> Stage {
        match &self.phase {
            Phase::Setup(setup) => setup.stage(),
            Phase::Upload(_) => Stage::Upload,
            Phase::Confirm(_) => Stage::Confirm,
            Phase::Unmask(releasing) if releasing.pass == Pass::Reports => Stage::Reports,
            Phase::Unmask(_) => Stage::Unmask,
        }
    }

    /// Known once the cohort is formed.
    pub fn context(&self) -> Option<&Context> {
        self.intake().map(|intake| &intake.dealt.context)
    }

    /// The side of a noised round's uploads that is opened. Known once the round is sealed, and no site may learn it
    /// until the round is over.
    pub fn side(&self) -> Option<Side> {
        self.sealed()?.side()
    }

    /// The batches that the nodes must keep beside the log. With those in it, they hold each accepted upload exactly once.
    pub fn batches(&self) -> impl Iterator<Item = (&Digest, &Kept)> {
        self.intake().into_iter().flat_map(|intake| &intake.batches).filter(|(_, kept)| kept.sum.is_none())
    }

    /// Whether the round takes no more batches, and so wants those that it has on disk. It stays closed once it is
    /// sealed. Before that, it opens again if it loses a batch.
    pub fn is_closed(&self) -> bool {
        self.intake().is_some_and(|intake| intake.closed)
    }

    /// Whether the round is closed, and waits for its batches to be stored.
    pub fn awaits_seal(&self) -> bool {
        self.is_closed() && !self.is_sealed()
    }

    pub fn accepted(&self) -> usize {
        self.intake().map_or(0, |intake| intake.accepted.len())
    }

    pub fn new(
        invitation: Invitation,
        beyond_quorum: Duration,
        invited: BTreeSet<Name>,
        audit: &Audit,
    ) -> Self {
        let colluders = invitation.charter.body.colluders;
        Self {
            study: invitation.charter.body.digest(),
            wanted_holders: wanted_holders(invited.len() as u32, colluders, audit.format) as usize,
            invitation,
            beyond_quorum,
            began: audit.at,
            invited,
            answered: BTreeSet::new(),
            withdrawn: BTreeSet::new(),
            withdrawals: BTreeMap::new(),
            work_notes: Since9::default(),
            withdrawal_signatures: BTreeMap::new(),
            without_secrets: BTreeSet::new(),
            unreadable: BTreeMap::new(),
            phase: Phase::Setup(Setup::default()),
        }
    }

    pub fn hear(
        &mut self,
        sender: &Signed<Membership>,
        message: SiteMessage,
        checks: Checks,
        roster: &mut Roster,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        if !self.invited.contains(&sender.body.name) {
            return Err(Refusal::NotInvited);
        }
        match message {
            SiteMessage::Reply(_) => Err(Refusal::WrongRound),
            SiteMessage::Keys(keys) => self.in_setup(sender, |setup, charter| {
                setup.take_keys(sender, keys, charter.digest(), checks.is_verified)
            }),
            SiteMessage::Deal(deal) => self.in_setup(sender, |setup, charter| {
                setup.take_deal(sender, deal, checks, charter, roster, audit)
            }),
            SiteMessage::Confirm(confirm) => self.take_confirmation(sender, confirm, checks, roster, audit),
            SiteMessage::Release(release) => self.take_release(sender, release, checks, roster, audit),
            SiteMessage::LockedRelease(release) => self.take_locked_release(sender, release, checks),
            SiteMessage::Complain(complaint) => {
                self.take_complaint(sender, complaint, checks.shares, roster, audit)
            }
            SiteMessage::NoteWork(note) => self.take_work_note(sender, note, audit),
            SiteMessage::Withdraw(withdrawal) => {
                Ok(self.take_withdrawal(&sender.body.name, withdrawal.cause, audit))
            }
        }
    }

    pub fn form_committee(&mut self) -> Outcome {
        let (number, quorum, colluders) = (self.number(), self.quorum(), self.colluders());
        let Phase::Setup(setup) = &mut self.phase else { return Outcome::NoOp };
        setup.form_committee(number, quorum, self.wanted_holders, colluders)
    }

    /// The sites that withdrew; and those that had their time to send keys, to deal or to upload, unless withdrawals had
    /// decided the round before.
    pub fn defaulters(&self) -> impl Iterator<Item = &Name> {
        let stayed = |site: &&Name| !self.withdrawn.contains(*site);
        let staying = match self.intake() {
            Some(intake) => intake.dealt.ring_indices.keys().filter(stayed).count(),
            None => self.invited.iter().filter(stayed).count(),
        };
        let delivered = move |site: &Name| match self.intake() {
            Some(intake) => intake.accepted.contains_key(site) || intake.left_out.contains(site),
            None if self.holders().is_some() => self.has_dealt(site),
            None => self.answered.contains(site),
        };
        self.invited.iter().filter(move |site| !stayed(site) || staying >= self.quorum() && !delivered(site))
    }

    pub fn quorum(&self) -> usize {
        self.invitation.quorum as usize
    }

    pub fn colluders(&self) -> u32 {
        self.invitation.charter.body.colluders
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed().is_some()
    }

    pub fn has_dealt(&self, site: &Name) -> bool {
        match &self.phase {
            Phase::Setup(setup) => setup.has_dealt(site),
            _ => self.intake().is_some_and(|intake| intake.dealt.ring_indices.contains_key(site)),
        }
    }

    /// Whether a withdrawal could still change anything.
    pub fn may_withdraw(&self, site: &Name) -> bool {
        let is_settled = match &self.phase {
            Phase::Upload(intake) => intake.leaving.contains_key(site),
            _ => self.intake().is_some_and(|intake| intake.accepted.contains_key(site)),
        };
        !is_settled && !self.withdrawn.contains(site)
    }

    pub fn holders(&self) -> Option<&Holders> {
        match &self.phase {
            Phase::Setup(setup) => setup.holders(),
            _ => self.intake().map(|intake| &intake.dealt.holders),
        }
    }

    pub fn intake(&self) -> Option<&Intake> {
        match &self.phase {
            Phase::Upload(intake) => Some(intake),
            _ => self.sealed().map(|sealed| &sealed.intake),
        }
    }

    fn intake_mut(&mut self) -> Option<&mut Intake> {
        match &mut self.phase {
            Phase::Setup(_) => None,
            Phase::Upload(intake) => Some(intake),
            Phase::Confirm(Confirming { sealed, .. }) | Phase::Unmask(Releasing { sealed, .. }) => {
                Some(&mut sealed.intake)
            }
        }
    }

    pub fn sealed(&self) -> Option<&Sealed> {
        match &self.phase {
            Phase::Confirm(confirming) => Some(&confirming.sealed),
            Phase::Unmask(releasing) => Some(&releasing.sealed),
            _ => None,
        }
    }

    /// Passes a site's message to the set-up. Once the set-up has ended, the message merely comes too late.
    fn in_setup(
        &mut self,
        sender: &Signed<Membership>,
        take: impl FnOnce(&mut Setup, &Charter) -> Result<Outcome, Refusal>,
    ) -> Result<Outcome, Refusal> {
        let Phase::Setup(setup) = &mut self.phase else { return Ok(Outcome::NoOp) };
        let outcome = take(setup, &self.invitation.charter.body)?;
        if outcome == Outcome::Done {
            self.answered.insert(sender.body.name.clone());
        }
        Ok(outcome)
    }

    /// Lets the next phase consume this one.
    fn advance(&mut self, next: impl FnOnce(Phase) -> Phase) {
        self.phase = next(mem::replace(&mut self.phase, Phase::Setup(Setup::default())));
    }

    pub fn keep_signature(&mut self, site: &Name, cause: WithdrawalCause, signature: Signature) {
        if self.invited.contains(site) && self.may_withdraw(site) {
            self.withdrawal_signatures.insert((site.clone(), cause), signature);
        }
    }

    /// An accepted upload stays accepted: it is part of a sum by now.
    fn take_withdrawal(&mut self, site: &Name, cause: WithdrawalCause, audit: &mut Audit) -> Outcome {
        let lost_secrets = self.reports_lost_secrets(site, cause);
        if lost_secrets {
            self.without_secrets.insert(site.clone());
        }
        if !self.may_withdraw(site) {
            return if lost_secrets { Outcome::Done } else { Outcome::NoOp };
        }
        match &mut self.phase {
            Phase::Upload(intake) if intake.accepted.contains_key(site) => {
                intake.leaving.insert(site.clone(), cause);
            }
            _ => self.withdraw(site.clone(), cause, audit),
        }
        Outcome::Done
    }

    fn withdraw(&mut self, site: Name, cause: WithdrawalCause, audit: &mut Audit) {
        audit.authorship =
            self.withdrawal_signatures.get(&(site.clone(), cause)).copied().map(Authorship::Withdrawal);
        audit.record(Event::Withdrew { round: self.number(), site: site.clone(), cause });
        self.withdrawn.insert(site);
        *self.withdrawals.entry(cause).or_default() += 1;
    }
}
