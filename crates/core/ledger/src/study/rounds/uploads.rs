//! Which uploads and batches are accepted. An acceptance outlives its round, so the round alone cannot say.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name, Signed, Time};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Event, Refusal, Upload};

use super::Rounds;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::round::ParkedAt;
use crate::round::require;
use crate::{Admission, Batch, NodeId, Outcome, ProvenUpload, Roster, Round, Verdict};

impl Rounds {
    /// Nodes ask this before they take the bytes. `digest` is that of the study whose rounds these are.
    pub fn admit(
        &self,
        digest: Digest,
        upload: &Signed<Upload>,
        roster: &Roster,
        now: Time,
    ) -> Result<Admission, Refusal> {
        require(upload.body.study == digest, Refusal::WrongContext)?;
        let key = &roster.authorize(&upload.body.site, now)?.membership.body.key;
        if !is_planted(Bug::UploadSignatureNotChecked) {
            upload.verify(key).map_err(|_| Refusal::BadSignature)?;
        }
        self.admit_again(digest, &upload.body, roster, now)
    }

    /// The same for an upload that has been welcome once, without checking its signature again. Only the key that dealt
    /// can have an upload welcomed, and a round's dealers never change.
    pub fn admit_again(
        &self,
        digest: Digest,
        upload: &Upload,
        roster: &Roster,
        now: Time,
    ) -> Result<Admission, Refusal> {
        let Upload { study, round, site, hash, .. } = upload;
        require(*study == digest, Refusal::WrongContext)?;
        let key = &roster.authorize(site, now)?.membership.body.key;
        if let Some(last) = self.participation.of(site).last_acceptance.filter(|last| last.round == *round)
            && !is_planted(Bug::DuplicateCounted)
        {
            return require(last.hash == *hash, Refusal::Duplicate)
                .map(|()| Admission::Accepted { seq: last.seq });
        }
        self.taking_uploads(site, *round)?.check_upload(upload, key)?;
        Ok(Admission::Welcome)
    }

    /// Judges bytes that come without an offer. It says why no offer for that round could succeed, if none could.
    pub fn screen_upload(&self, site: &Name, round: u64) -> Result<(), Refusal> {
        match self.participation.of(site).last_acceptance {
            Some(acceptance) if acceptance.round == round => Ok(()),
            _ => self.taking_uploads(site, round).map(drop),
        }
    }

    pub fn has_barred(&self, aggregator: NodeId) -> bool {
        self.barred_aggregators.contains(&aggregator)
    }

    pub fn bar_aggregator(&mut self, node: NodeId, false_sum: bool, audit: &mut Audit) -> Outcome {
        let Some(round) = self.open().filter(|round| round.is_sealed()) else { return Outcome::NoOp };
        let has_a_part =
            round.batches().flat_map(|(_, kept)| &kept.relayed).any(|sum| sum.aggregator == node);
        let round = round.number();
        if !has_a_part || !self.barred_aggregators.insert(node) {
            return Outcome::NoOp;
        }
        audit.record(Event::AggregatorBarred { round, node, false_sum });
        Outcome::Done
    }

    pub fn take_batch(&mut self, batch: Batch, shared: &mut Shared) -> Outcome {
        let (roster, now) = (&*shared.roster, shared.audit.at);
        let checks_signatures = !is_planted(Bug::UploadSignatureNotChecked);
        let is_forged = |proven: &ProvenUpload| {
            checks_signatures
                && !roster
                    .get(proven.site())
                    .is_some_and(|site| proven.is_signed_by(&site.membership.body.key))
        };
        let judge =
            |proven: &ProvenUpload| match self.admit_again(batch.study, &proven.upload().body, roster, now) {
                Ok(Admission::Welcome) if is_forged(proven) => Verdict::Refused(Refusal::BadSignature),
                Ok(Admission::Welcome) => Verdict::Again,
                Ok(Admission::Accepted { seq }) => Verdict::Accepted { seq },
                Err(_) if is_planted(Bug::BatchNotJudgedAgain) => Verdict::Again,
                Err(reason) => Verdict::Refused(reason),
            };
        let verdicts: Vec<_> = batch.uploads.iter().map(judge).collect();
        let sites: BTreeSet<_> = batch.uploads.iter().map(ProvenUpload::site).collect();
        let whole = verdicts.iter().all(|verdict| *verdict == Verdict::Again)
            && !sites.is_empty()
            && sites.len() == batch.uploads.len()
            && match batch.sum {
                Some(_) => batch.parent.is_none(),
                None => shared.nodes.outlast_minority(&batch.storing_nodes),
            };
        let round = self.open.as_mut().filter(|round| round.number() == batch.round);
        let accepted =
            round.and_then(|round| round.take_batch(batch, whole, &mut self.participation, shared.audit));
        Outcome::Judged(accepted.unwrap_or(verdicts))
    }

    pub fn park(&mut self, upload: Upload, place: ParkedAt, shared: &Shared) -> Outcome {
        let admission = self.admit_again(upload.study, &upload, shared.roster, shared.audit.at);
        let round = self.open.as_mut().filter(|_| admission == Ok(Admission::Welcome));
        round.map_or(Outcome::NoOp, |round| round.park(upload, place))
    }

    /// Takes a batch out of the open round, and its sites' acceptances with it.
    pub fn void(&mut self, batch: &Digest, audit: &mut Audit) -> Outcome {
        self.open.as_mut().map_or(Outcome::NoOp, |round| round.void(batch, &mut self.participation, audit))
    }

    /// Has the open round do without these sites.
    pub fn leave_out(&mut self, sites: Vec<Name>, audit: &mut Audit) -> Outcome {
        self.open
            .as_mut()
            .map_or(Outcome::NoOp, |round| round.leave_out(sites, &mut self.participation, audit))
    }

    /// The round, if it is the one under way, invited the site and is not sealed.
    fn taking_uploads(&self, site: &Name, number: u64) -> Result<&Round, Refusal> {
        match &self.open {
            _ if number != self.last => Err(Refusal::WrongRound),
            Some(round) if !round.invited.contains(site) => Err(Refusal::NotInvited),
            Some(round) if !round.is_sealed() => Ok(round),
            Some(round) if round.has_left_parked(site) => Err(Refusal::LeftOut),
            _ => Err(Refusal::Late),
        }
    }
}
