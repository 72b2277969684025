//! Compares `study.toml` with a charter that is signed already, for `study amend`.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use wardround_identity::Digest;

use super::amendable::read_ends;
use super::{StudyFile, StudyFileError, dotted_entries};
use crate::{Charter, Range};

impl StudyFile {
    /// The keys that differ from the signed terms. An amendment carries only the settings, so it would ignore them.
    ///
    /// A key whose default follows from a setting, as `max_rounds` does from `rounds`, is as signed if it is left out.
    pub fn changed_terms(&self, signed: &Charter) -> Result<Vec<&'static str>, StudyFileError> {
        let Charter {
            first_model,
            tensors,
            blur,
            colluders,
            max_weight,
            limits,
            outlier_factor,
            precision,
            max_rounds,
            least_training_ms,
            round_limits,
            hyperparameters,
            schedule,
            best,
            scores_last,
            privacy,
            members,
            metrics,
            sums,
            disclosure,
            shown_sites,
            accepted_risks,
            purpose,
            data,
            trainer,
            // These say which study is meant.
            name: _,
            series: _,
            // These follow from the first model and the choice of tensors.
            model_bytes: _,
            layout: _,
            fixed_part: _,
            local_from: _,
            // `Settings::check` holds the settings to this, and to the rest of `hyperparameters`.
            least_quorum: _,
            // The file has no keys for these.
            signed_at: _,
            revision: _,
            delegation: _,
            read_from: _,
        } = signed;
        let has_other_least_training =
            self.least_training_s.is_some() && self.least_training_ms()? != *least_training_ms;
        let changes = [
            ("model", self.has_other_model_than(*first_model)?),
            ("purpose", self.checked_purpose()? != *purpose),
            ("data", self.data != *data),
            ("[trainer] or its code", self.has_other_trainer_than(trainer.as_deref())?),
            ("train", self.trains() != signed.trains()),
            ("trainable", self.trainable.as_deref().unwrap_or_default() != tensors.trainable),
            ("frozen", self.trains() && self.frozen != tensors.frozen),
            ("local", self.local != tensors.local),
            ("blur", self.blur != *blur),
            ("colluders", self.colluders.is_some_and(|wanted| wanted != *colluders)),
            ("max_samples", self.max_samples != Some(*max_weight)),
            ("max_abs_update or clip_norm", self.limits()? != *limits),
            ("outlier_factor", self.outlier_factor.is_some_and(|wanted| wanted != *outlier_factor)),
            ("precision", self.precision() != *precision),
            ("max_rounds", self.max_rounds.is_some_and(|wanted| wanted != *max_rounds)),
            ("least_training_s", has_other_least_training),
            ("max_wait_s or max_deadline_boxes", self.round_limits(round_limits.is_some()) != *round_limits),
            ("sites", self.sites != members.sites),
            ("readers", self.readers != members.readers),
            ("accepted_risks", self.accepted_risks != *accepted_risks),
            (
                "exact_metrics",
                self.exact_metrics.unwrap_or(*max_rounds == 1 && !scores_last) != metrics.exact,
            ),
            ("[metrics]", self.metric_terms()?.named != metrics.named),
            ("[sums]", self.sums != *sums),
            ("[amendable]", self.ranges().as_ref() != Some(&hyperparameters.amendable)),
            (
                "[disclosure]",
                self.disclosure.rule() != *disclosure || self.disclosure.shown_sites != *shown_sites,
            ),
            ("the schedule in [optimizer]", self.optimizer.schedule()? != *schedule),
            ("[best]", self.best_rule()? != *best),
            ("score_last", self.scores_last() != *scores_last),
            ("[privacy]", !self.asks_for(privacy.as_ref())),
        ];
        Ok(changes.into_iter().filter_map(|(key, is_changed)| is_changed.then_some(key)).collect())
    }

    /// This file, with its first model prepared as it was for this charter. Release 0.2.0 noted no running statistics in
    /// the model's header, and its charters look like those of 0.3.0, so only the signed hash tells them apart.
    pub fn as_read_for(mut self, signed: &Charter) -> Result<Self, StudyFileError> {
        self.is_from_before_local_from = signed.local_from.is_none();
        if let Some(mandate) = signed.mandate() {
            self.colluders.get_or_insert(signed.colluders);
            return Ok(self.under(mandate));
        }
        if !signed.is_v1() {
            return Ok(self);
        }
        let unnoted = Self { leaves_statistics_unnoted: true, ..self.clone() };
        Ok(if unnoted.has_other_model_than(signed.first_model)? { self } else { unnoted })
    }

    /// An operator need not keep the first model's file once the study has started.
    fn has_other_model_than(&self, signed: Digest) -> Result<bool, StudyFileError> {
        match self.first_model() {
            Err(StudyFileError::Unreadable { error, .. }) if error.kind() == ErrorKind::NotFound => Ok(false),
            model => {
                let (tensors, model) = self.tensor_terms(self.local_from(model?)?.1)?;
                Ok(self.hashes(&tensors, &model)?[1] != signed)
            }
        }
    }

    /// The table `[amendable]`, unless some entry is not a range.
    fn ranges(&self) -> Option<BTreeMap<String, Range>> {
        let entries = dotted_entries(&self.amendable).into_iter();
        entries.map(|(name, ends)| read_ends(ends).map(|[min, max]| (name, Range::new(min, max)))).collect()
    }
}
