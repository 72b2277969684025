//! Which uploads and batches a study accepts.

use std::collections::BTreeSet;

use wardround_identity::{Signed, Time};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Event, Refusal, Upload};

use super::{Shared, Study};
use crate::audit::Audit;
use crate::round::require;
use crate::{Admission, Batch, NodeId, Outcome, ProvenUpload, Roster, Verdict};

impl Study {
    /// Nodes ask this before they take the bytes.
    pub(crate) fn admit(
        &self,
        upload: &Signed<Upload>,
        roster: &Roster,
        now: Time,
    ) -> Result<Admission, Refusal> {
        require(upload.body.study == self.digest, Refusal::WrongContext)?;
        let key = &roster.authorize(&upload.body.site, now)?.membership.body.key;
        if !is_planted(Bug::UploadSignatureNotChecked) {
            upload.verify(key).map_err(|_| Refusal::BadSignature)?;
        }
        self.admit_again(&upload.body, roster, now)
    }

    /// The same for an upload that has been welcome once, without checking its signature again. Only the key that dealt
    /// can have an upload welcomed, and a round's dealers never change.
    pub(crate) fn admit_again(
        &self,
        upload: &Upload,
        roster: &Roster,
        now: Time,
    ) -> Result<Admission, Refusal> {
        let Upload { study, round, site, hash, .. } = upload;
        require(*study == self.digest, Refusal::WrongContext)?;
        let key = &roster.authorize(site, now)?.membership.body.key;
        if let Some(last) = self.participation.of(site).last_acceptance.filter(|last| last.round == *round)
            && !is_planted(Bug::DuplicateCounted)
        {
            return require(last.hash == *hash, Refusal::Duplicate)
                .map(|()| Admission::Accepted { seq: last.seq });
        }
        self.open_round(site, *round)?.check_upload(upload, key)?;
        Ok(Admission::Welcome)
    }

    /// Whether this aggregator may no longer take the study's uploads.
    pub fn has_barred(&self, aggregator: NodeId) -> bool {
        self.barred_aggregators.contains(&aggregator)
    }

    pub(super) fn bar_aggregator(&mut self, node: NodeId, false_sum: bool, audit: &mut Audit) -> Outcome {
        let Some(round) = self.round().filter(|round| round.is_sealed()) else { return Outcome::NoOp };
        let has_a_part =
            round.batches().flat_map(|(_, kept)| &kept.relayed).any(|sum| sum.aggregator == node);
        let round = round.number();
        if !has_a_part || !self.barred_aggregators.insert(node) {
            return Outcome::NoOp;
        }
        audit.record(Event::AggregatorBarred { round, node, false_sum });
        Outcome::Done
    }

    pub(crate) fn take_batch(&mut self, batch: Batch, shared: &mut Shared) -> Outcome {
        let (roster, now) = (&*shared.roster, shared.audit.at);
        let judge = |proven: &ProvenUpload| match self.admit_again(&proven.upload().body, roster, now) {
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
        let round = self.round.as_mut().filter(|round| round.number() == batch.round);
        let accepted =
            round.and_then(|round| round.take_batch(batch, whole, &mut self.participation, shared.audit));
        Outcome::Judged(accepted.unwrap_or(verdicts))
    }
}
