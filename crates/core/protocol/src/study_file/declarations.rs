//! What a study file must say about its buffers and running statistics, because its result depends on that and the first
//! model does not show it. Each refusal has the line to add.

use std::collections::BTreeSet;

use wardround_model::{Base, BaseError, Layout, Tensor};
use wardround_privacy::Unit;

use super::{Definition, StudyFile, StudyFileError};
use crate::Charter;

#[derive(Debug, thiserror::Error)]
pub enum Undeclared {
    #[error(
        "this study's optimizer would spoil any tensor that is measured and not trained, such as a moving average, a \
         codebook or the vectors of spectral normalization, and the first model does not say which those are. It leaves \
         that open for {unknown}. Save a PyTorch network itself, with `wardround.save_model(net, PATH)`, or name all such \
         tensors at the top of the study file, with `buffers = []` for none. Going by their names, which you must check, \
         the line is `buffers = {likely:?}`"
    )]
    Buffers { unknown: String, likely: Vec<String> },
    #[error(
        "the first model does not show which of these vectors are running variances of batch normalization: {possible:?}. \
         This study's {spoiler} would spoil those. Name them and their running means at the top of the study file, with \
         `[]` for none. Going by their names, which you must check, the lines are `running_variances = {variances:?}` and \
         `running_means = {means:?}`"
    )]
    Variances { possible: Vec<String>, spoiler: &'static str, variances: Vec<String>, means: Vec<String> },
    #[error(
        "the first model does not show which running means belong to `running_variances`, so this study's blur would treat \
         them as trained. Name them, with `[]` for none. Going by their names, which you must check, the line is \
         `running_means = {0:?}`"
    )]
    Means(Vec<String>),
    #[error(
        "the noise of [privacy] would take running variances to zero, and the model would be useless. Let each site keep \
         its own with `local = {0:?}` if the unit is the hospital, or keep those layers in eval mode and write \
         `frozen = {0:?}`. Group normalization has no such statistics"
    )]
    NoisyVariances(Vec<String>),
    #[error(
        "going by their places or a part of their names, these look like running variances of batch normalization, which \
         are never let below zero: {guessed:?}. If they are, confirm it at the top of the study file with \
         `running_variances = {line:?}`. If one is not, name all the tensors that are not trained with `buffers = [...]`, and \
         rename any whose name contains `running_var` or `moving_variance`"
    )]
    GuessedVariances { guessed: Vec<String>, line: Vec<String> },
    #[error(
        "going by their places or a part of their names, these look like running means, which this study's optimizer would \
         not step: {guessed:?}. If they are, confirm it at the top of the study file with `running_means = {line:?}`. If one \
         is trained, write that line without it, and rename it if its name contains `running_mean` or `moving_mean`"
    )]
    GuessedMeans { guessed: Vec<String>, line: Vec<String> },
    #[error("cannot read the first model: {0}")]
    Unreadable(#[from] BaseError),
}

/// A message lists this many patterns of the tensors in question.
const MOST_LISTED: usize = 40;

impl StudyFile {
    pub(super) fn check_declarations(&self, study: &Definition) -> Result<(), StudyFileError> {
        let Definition { charter, first_model, .. } = study;
        let averaged = first_model.clone().only(|tensor| charter.tensors.is_averaged(tensor));
        self.check_buffers(charter, &averaged, first_model.layout())?;
        self.check_variances(charter, &averaged, first_model.layout())?;
        let as_saved = if self.runs.is_some() { self.of_run(1)?.first_model() } else { self.first_model() };
        let is_stated = as_saved?.states_its_statistics().map_err(Undeclared::from)?;
        Ok(self.check_guesses(charter, averaged.layout(), is_stated)?)
    }

    /// A tensor counts as a running statistic only on the word of its framework, of the study file, or of a first model that
    /// `is_stated` to have such notes. A mean needs no word unless an optimizer would pass it over.
    fn check_guesses(&self, charter: &Charter, averaged: &Layout, is_stated: bool) -> Result<(), Undeclared> {
        let in_doubt = || averaged.statistics_in_doubt(is_stated);
        let unconfirmed = |guessed: Vec<&Tensor>, named: &Option<Vec<String>>| {
            let named = named.clone().unwrap_or_default();
            let guessed = guessed.into_iter().map(|it| it.name.clone());
            let guessed = Vec::from_iter(guessed.filter(|name| !named.contains(name)));
            (!guessed.is_empty()).then(|| ([named, guessed.clone()].concat(), guessed))
        };
        let variances = in_doubt().filter(|it| it.is_variance()).collect();
        if let Some((line, guessed)) = unconfirmed(variances, &self.running_variances) {
            return Err(Undeclared::GuessedVariances { guessed, line });
        }
        let means = in_doubt().filter(|it| !it.is_variance() && charter.has_server_optimizer());
        match unconfirmed(means.collect(), &self.running_means) {
            Some((line, guessed)) => Err(Undeclared::GuessedMeans { guessed, line }),
            None => Ok(()),
        }
    }

    fn check_buffers(&self, charter: &Charter, averaged: &Base, whole: &Layout) -> Result<(), Undeclared> {
        // With the patient as the unit, sites send nothing but gradients.
        let sends_gradients = charter.privacy.is_some_and(|privacy| privacy.unit == Unit::Patient);
        // An optimizer for a single tensor is meant for that one.
        let has_several = averaged.layout().real_tensors().count() > 1;
        if self.buffers.is_some() || !charter.has_server_optimizer() || sends_gradients || !has_several {
            return Ok(());
        }
        let unknown = averaged.tensors_of_unknown_role()?;
        if unknown.is_empty() {
            return Ok(());
        }
        let likely = unknown.iter().filter(|it| it.looks_like_a_buffer()).map(|it| it.name.as_str());
        let likely = whole.patterns_for(&Vec::from_iter(likely));
        let all = whole.patterns_for(&Vec::from_iter(unknown.iter().map(|it| it.name.as_str())));
        let more = if all.len() > MOST_LISTED { " and more" } else { "" };
        Err(Undeclared::Buffers {
            unknown: format!("{:?}{more}", &all[..all.len().min(MOST_LISTED)]),
            likely,
        })
    }

    /// Under the plain mean alone, a variance and any other vector take the same steps, so nothing needs saying.
    fn check_variances(&self, charter: &Charter, averaged: &Base, whole: &Layout) -> Result<(), Undeclared> {
        // The blur takes no such vector below zero, but noise cannot depend on the values.
        let asks_by_value = charter.privacy.is_some() && self.running_variances.is_none();
        let by_value =
            asks_by_value.then(|| averaged.unsigned_vectors(self.buffers.is_some())).transpose()?;
        let averaged = averaged.layout();
        let means_of =
            |variances: &[&str]| Vec::from_iter(variances.iter().filter_map(|it| whole.likely_mean_of(it)));
        let owned = |names: &[&str]| Vec::from_iter(names.iter().map(|&name| name.to_owned()));
        let may_be_blurred =
            |name| whole.position(name).is_some_and(|at| charter.blur().may_apply_to(&whole.tensors()[at]));
        let is_at_risk = |&name: &_| charter.privacy.is_some() || may_be_blurred(name);
        let by_name = averaged.named_like_variances().filter(|_| self.running_variances.is_none());
        let possible = averaged.possible_variances().chain(by_name).chain(by_value.into_iter().flatten());
        let possible = Vec::from_iter(BTreeSet::from_iter(possible.filter(is_at_risk)));
        if !possible.is_empty() {
            let variances =
                Vec::from_iter(possible.iter().copied().filter(|it| whole.likely_mean_of(it).is_some()));
            return Err(Undeclared::Variances {
                possible: owned(&possible),
                spoiler: if charter.privacy.is_some() { "noise" } else { "blur" },
                means: owned(&means_of(&variances)),
                variances: owned(&variances),
            });
        }
        let variances = Vec::from_iter(averaged.variances());
        if charter.privacy.is_some() && !variances.is_empty() {
            return Err(Undeclared::NoisyVariances(
                whole.patterns_for(&[means_of(&variances), variances].concat()),
            ));
        }
        let names_variances = self.running_variances.as_ref().is_some_and(|names| !names.is_empty());
        let lacks_means = names_variances && self.running_means.is_none() && whole.lacks_running_means();
        if lacks_means && variances.iter().any(is_at_risk) {
            return Err(Undeclared::Means(owned(&means_of(&variances))));
        }
        Ok(())
    }
}
