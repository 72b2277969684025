//! The key `runs` of `study.toml`, which makes one file define a [`Series`] of studies.

use std::collections::BTreeMap;
use std::path::PathBuf;

use wardround_identity::Time;

use super::{Definition, StudyFile, StudyFileError};
use crate::{Charter, FirstModel, Series};

impl StudyFile {
    /// One run of a series, as if it were a study by itself.
    pub fn of_run(&self, run: u32) -> Result<Self, StudyFileError> {
        let name = Series::name_of_run(&self.name, run).ok_or(StudyFileError::Runs)?;
        let of_run = |model: &PathBuf| model.to_string_lossy().replace("{run}", &run.to_string()).into();
        let model = self.model.as_ref().map(of_run);
        // Even runs of one round each are many rounds together.
        let exact_metrics = self.exact_metrics.or(Some(false));
        Ok(Self { name, model, exact_metrics, runs: None, ..self.clone() })
    }

    pub(super) fn define_series(&self, runs: u32, now: Time) -> Result<Definition, StudyFileError> {
        let mut first = self.of_run(1)?.define_study(now)?;
        let (hash, fixed_part) = (first.charter.first_model, first.charter.fixed_part);
        let mut first_models = vec![FirstModel { hash, fixed_part }];
        let model_use = first.charter.model_use();
        let mut runs_by_values = BTreeMap::from([(self.reading(first.first_model.hash_of_values())?, 1)]);
        for run in 2..=runs {
            let definition = self.of_run(run)?.define_study(now)?;
            if let Some(earlier) =
                runs_by_values.insert(self.reading(definition.first_model.hash_of_values())?, run)
                && !model_use.may_follow(model_use)
            {
                return Err(StudyFileError::RunsShareAModel(earlier, run));
            }
            let Charter { first_model, layout, fixed_part, model_bytes, local_from, .. } = definition.charter;
            if (layout, model_bytes) != (first.charter.layout, first.charter.model_bytes)
                || local_from != first.charter.local_from
            {
                return Err(StudyFileError::UnlikeRun(run));
            }
            first_models.push(FirstModel { hash: first_model, fixed_part });
        }
        let expected_training_ms = first.settings.expected_training_ms;
        first.charter.series =
            Some(Series { name: self.name.clone(), run: 1, first_models, expected_training_ms });
        Ok(first)
    }
}
