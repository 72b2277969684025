//! Which uploads and batches a study accepts.

use std::collections::BTreeSet;

use wardround_identity::{Signed, Time};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::{Refusal, Upload};

use super::{Shared, Study};
use crate::round::require;
use crate::{Admission, Batch, Outcome, Roster, Verdict};

impl Study {
    /// Nodes ask this before they take the bytes, and the log asks again when their batch reaches it.
    pub(crate) fn admit(
        &self,
        upload: &Signed<Upload>,
        roster: &Roster,
        now: Time,
    ) -> Result<Admission, Refusal> {
        let Upload { study, round, site, hash, .. } = &upload.body;
        require(*study == self.digest, Refusal::WrongContext)?;
        let key = &roster.authorize(site, now)?.membership.body.key;
        if !is_planted(Bug::UploadSignatureNotChecked) {
            upload.verify(key).map_err(|_| Refusal::BadSignature)?;
        }
        if let Some(last) = self.participation.of(site).last_acceptance.filter(|last| last.round == *round)
            && !is_planted(Bug::DuplicateCounted)
        {
            return require(last.hash == *hash, Refusal::Duplicate)
                .map(|()| Admission::Accepted { seq: last.seq });
        }
        self.open_round(site, *round)?.check_upload(&upload.body, key)?;
        Ok(Admission::Welcome)
    }

    pub(crate) fn take_batch(&mut self, batch: Batch, shared: &mut Shared) -> Outcome {
        let judge = |upload: &Signed<Upload>| match self.admit(upload, shared.roster, shared.audit.at) {
            Ok(Admission::Welcome) => Verdict::Again,
            Ok(Admission::Accepted { seq }) => Verdict::Accepted { seq },
            Err(_) if is_planted(Bug::BatchNotJudgedAgain) => Verdict::Again,
            Err(reason) => Verdict::Refused(reason),
        };
        let verdicts: Vec<_> = batch.uploads.iter().map(judge).collect();
        let sites: BTreeSet<_> = batch.uploads.iter().map(|upload| &upload.body.site).collect();
        let whole = verdicts.iter().all(|verdict| *verdict == Verdict::Again)
            && !sites.is_empty()
            && sites.len() == batch.uploads.len()
            && sites.len() == batch.projections.len()
            && shared.nodes.outlast_minority(&batch.storing_nodes);
        let round = self.round.as_mut().filter(|round| round.number() == batch.round);
        let accepted =
            round.and_then(|round| round.take_batch(batch, whole, &mut self.participation, shared.audit));
        Outcome::Judged(accepted.unwrap_or(verdicts))
    }
}
