//! Uploads are accepted in batches, each site's at most once.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{Event, Refusal, Upload, WithdrawalCause};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, PublicKey};

use super::{Dealt, Phase, Round, require};
use crate::ledger::alliance::audit::Audit;
use crate::ledger::round::participation::{Acceptance, ParticipationBySite};
use crate::ledger::{Batch, BootId, Outcome, ProvenUpload, RelayedSum, Verdict};

/// What the ledger would say to an upload that it does not refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// The upload would be accepted now.
    Welcome,
    /// These very bytes were accepted, in this audit line.
    Accepted { seq: u64 },
}

/// An accepted batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Kept {
    /// Who had it when it was accepted.
    pub storing_nodes: Vec<BootId>,
    /// Who has said since that it is on their disk.
    pub stored_by: Vec<BootId>,
    /// The batch's own sites, and those of all the batches that it superseded.
    pub sites: Vec<Name>,
    /// The aggregators' sums that went into this batch, or into one that it superseded.
    pub relayed: Vec<RelayedSum>,
    /// `Batch::sum` with its hash.
    pub sum: Option<(Bytes, Digest)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intake {
    pub dealt: Dealt,
    pub accepted: BTreeMap<Name, ProvenUpload>,
    /// The hashes of the uploads that were accepted and then voided. Their sites may send only those bytes again.
    pub voided: BTreeMap<Name, Digest>,
    /// Accepted sites that could not send again. They withdraw if their batch is lost.
    pub leaving: BTreeMap<Name, WithdrawalCause>,
    /// The sites that the round does without, for the retry rule's sake or because they were shut out.
    pub left_out: BTreeSet<Name>,
    pub batches: BTreeMap<Digest, Kept>,
    pub retired: BTreeSet<Digest>,
    pub voidings: u32,
    /// Whether the leader has stopped waiting for uploads. The nodes then store the batches for the seal.
    pub closed: bool,
    /// The highest serial of each maker that has been judged, either way.
    pub judged: BTreeMap<BootId, u64>,
}

impl Round {
    /// Whether the upload is by a member of the cohort, with this key, that the round still wants it from.
    pub fn check_upload(&self, upload: &Upload, key: &PublicKey) -> Result<(), Refusal> {
        let Upload { site, context, hash, .. } = upload;
        let Intake { dealt, left_out, voided, .. } = self.intake().ok_or(Refusal::NotInCohort)?;
        // A site that was given a new key in mid-round is not the one that dealt.
        let dealer = dealt.member(site).map(|member| &member.membership.body.key);
        require(dealer == Some(key), Refusal::NotInCohort)?;
        require(*context == dealt.context_digest, Refusal::WrongContext)?;
        require(voided.get(site).is_none_or(|first| first == hash), Refusal::Duplicate)?;
        require(!self.withdrawn.contains(site), Refusal::Withdrawn)?;
        require(!left_out.contains(site), Refusal::LeftOut)
    }

    /// Accepts all of the batch's uploads, or returns `None` and accepts none. `whole` says that each of them is welcome,
    /// and that enough nodes keep the sum.
    pub fn take_batch(
        &mut self,
        batch: Batch,
        whole: bool,
        participation: &mut ParticipationBySite,
        audit: &mut Audit,
    ) -> Option<Vec<Verdict>> {
        if let Phase::Upload(intake) = &mut self.phase
            && intake.judge_once(&batch)
            && whole
            && !intake.closed
            && batch.parent.is_none_or(|parent| intake.batches.contains_key(&parent))
        {
            return Some(intake.accept(batch, participation, audit));
        }
        None
    }

    /// Voids the batches that hold these sites' uploads, and refuses those uploads from now on. That is as safe as
    /// refusing a late upload: no share of the site's self mask is released, so its bytes stay hidden.
    pub fn leave_out(
        &mut self,
        sites: Vec<Name>,
        participation: &mut ParticipationBySite,
        audit: &mut Audit,
    ) -> Outcome {
        let Phase::Upload(intake) = &mut self.phase else { return Outcome::NoOp };
        if sites.is_empty() || !sites.iter().all(|site| intake.accepted.contains_key(site)) {
            return Outcome::NoOp;
        }
        intake.left_out.extend(sites.iter().cloned());
        let holds_one = |kept: &Kept| kept.sites.iter().any(|site| intake.left_out.contains(site));
        let batches: Vec<_> =
            intake.batches.iter().filter(|(_, kept)| holds_one(kept)).map(|(id, _)| *id).collect();
        audit.record(Event::LeftOut { round: self.invitation.round, sites });
        for batch in batches {
            self.void(&batch, participation, audit);
        }
        Outcome::Done
    }

    pub fn void(
        &mut self,
        batch: &Digest,
        participation: &mut ParticipationBySite,
        audit: &mut Audit,
    ) -> Outcome {
        let Phase::Upload(intake) = &mut self.phase else { return Outcome::NoOp };
        let Some(Kept { mut sites, .. }) = intake.batches.remove(batch) else { return Outcome::NoOp };
        for site in &sites {
            intake
                .voided
                .extend(intake.accepted.remove(site).map(|it| (site.clone(), it.upload().body.hash)));
            participation.set_acceptance(site, None);
        }
        intake.retired.insert(*batch);
        intake.voidings += 1;
        intake.closed = false;
        sites.sort();
        let leaving: Vec<_> = sites.iter().filter_map(|site| intake.leaving.remove_entry(site)).collect();
        audit.record(Event::Voided { round: self.invitation.round, sites });
        leaving.into_iter().for_each(|(site, cause)| self.withdraw(site, cause, audit));
        Outcome::Done
    }
}

impl Intake {
    pub fn new(dealt: Dealt) -> Self {
        Self {
            dealt,
            accepted: BTreeMap::new(),
            voided: BTreeMap::new(),
            leaving: BTreeMap::new(),
            left_out: BTreeSet::new(),
            batches: BTreeMap::new(),
            retired: BTreeSet::new(),
            voidings: 0,
            closed: false,
            judged: BTreeMap::new(),
        }
    }

    /// The sum of the accepted sites' weights.
    pub fn records(&self) -> u64 {
        self.accepted.keys().map(|site| u64::from(self.dealt.weight_of(site))).sum()
    }

    pub fn reopened(self) -> Self {
        Self { closed: false, ..self }
    }

    /// Whether the batch is its maker's newest, and comes for the first time. Nodes drop a sum that was voided or
    /// turned down, so a second proposal of it must fail even if what stood in its way is gone.
    fn judge_once(&mut self, batch: &Batch) -> bool {
        let is_new = self.judged.get(&batch.maker).is_none_or(|&last| last < batch.serial);
        if is_new {
            self.judged.insert(batch.maker, batch.serial);
        }
        is_new
    }

    fn accept(
        &mut self,
        batch: Batch,
        participation: &mut ParticipationBySite,
        audit: &mut Audit,
    ) -> Vec<Verdict> {
        let id = batch.id();
        let sum = batch.sum.map(|bytes| (bytes.clone(), Digest::of(&bytes)));
        self.retired.extend(batch.parent);
        let inherited = batch.parent.and_then(|parent| self.batches.remove(&parent));
        let (mut sites, mut relayed) =
            inherited.map(|parent| (parent.sites, parent.relayed)).unwrap_or_default();
        relayed.extend(batch.relayed);
        sites.extend(batch.uploads.iter().map(ProvenUpload::site).cloned());
        self.batches.insert(
            id,
            Kept { storing_nodes: batch.storing_nodes, stored_by: Vec::new(), sites, relayed, sum },
        );
        batch.uploads.into_iter().map(|upload| self.accept_one(upload, participation, audit)).collect()
    }

    fn accept_one(
        &mut self,
        proven: ProvenUpload,
        participation: &mut ParticipationBySite,
        audit: &mut Audit,
    ) -> Verdict {
        let Upload { round, site, context, hash, .. } = proven.upload().body.clone();
        let weight = self.dealt.weight_of(&site);
        let signature = proven.upload().signature;
        let seq =
            audit.record(Event::Accepted { round, site: site.clone(), weight, context, hash, signature });
        participation.set_acceptance(&site, Some(Acceptance { round, hash, seq }));
        self.accepted.insert(site, proven);
        Verdict::Accepted { seq }
    }
}
