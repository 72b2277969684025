//! The keys of `study.toml` that choose which tensors are averaged: `trainable`, `frozen` and `local`.

use wardround_model::{BadSums, Base, BaseError, ModelError, TensorTerms};
use wardround_privacy::Unit;

use super::StudyFile;

/// A hospital must be able to read them all before it approves.
const MAX_PATTERNS: usize = 100;

#[derive(Debug, thiserror::Error)]
pub enum BadTensors {
    #[error(
        "trainable, frozen, local and blur have over {MAX_PATTERNS} patterns; use `*` to match many tensors"
    )]
    TooManyPatterns,
    #[error(
        "in trainable, frozen or local, `{0}` matches no tensor of the first model; correct it or remove it \
         (a pattern must match a whole name, and `*` matches any text)"
    )]
    UnusedPattern(String),
    #[error(
        "in blur, `{0}` matches no tensor of the first model; correct it or remove it \
         (a pattern must match a whole name, and `*` matches any text)"
    )]
    UnusedBlur(String),
    #[error("every tensor is frozen or local, so nothing is left to average; narrow those patterns")]
    NothingAveraged,
    #[error(
        "a local tensor depends on all of a hospital's patients, so one patient could change every other's gradient, \
         and epsilon would be untrue; freeze those tensors, or use unit = \"hospital\""
    )]
    LocalWithPatientUnit,
    #[error(
        "in running_variances, `{0}` is not the name of a vector without negative values in the first model; \
         correct it or remove it"
    )]
    NoVariance(String),
    #[error(transparent)]
    Type(#[from] ModelError),
    #[error(transparent)]
    Sums(#[from] BadSums),
    #[error("cannot read the first model: {0}")]
    Unreadable(#[from] BaseError),
}

impl StudyFile {
    /// The file's choice of tensors, and the first model [arranged](TensorTerms::arrange_file) for it.
    pub(super) fn tensor_terms(&self, model: Base) -> Result<(TensorTerms, Base), BadTensors> {
        let (trainable, frozen, local) = (self.trainable.clone(), self.frozen.clone(), self.local.clone());
        let mut terms = TensorTerms { trainable, frozen, local, fixed_bytes: 0 };
        if terms.patterns().count() + self.blur.len() > MAX_PATTERNS {
            return Err(BadTensors::TooManyPatterns);
        }
        if let Some(pattern) = terms.unused_pattern(model.layout()) {
            return Err(BadTensors::UnusedPattern(pattern.into()));
        }
        if !self.trains() {
            // An upload then holds only the metrics, and no zeros for the model.
            terms.frozen = vec!["*".into()];
        } else if terms.averaged_layout(model.layout()).parameters() == 0 {
            return Err(BadTensors::NothingAveraged);
        }
        terms.check_types(model.layout())?;
        if !terms.local.is_empty() && self.privacy.is_some_and(|request| request.unit == Unit::Patient) {
            return Err(BadTensors::LocalWithPatientUnit);
        }
        let model = match &self.running_variances {
            Some(names) => {
                model.with_variances(names)?.map_err(|name| BadTensors::NoVariance(name.into()))?
            }
            None => model,
        };
        self.sums.check()?;
        let model = self.sums.add_to(model)?;
        let model =
            if self.leaves_statistics_unnoted { terms.reorder(model)? } else { terms.arrange_file(model)? };
        Ok((terms, model))
    }
}
