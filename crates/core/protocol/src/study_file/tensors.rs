//! The keys of `study.toml` that choose which tensors are averaged: `trainable`, `frozen` and `local`.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_model::{BadSums, Base, BaseError, ModelError, Tensor, TensorTerms, is_pooled};
use wardround_privacy::Unit;

use super::{Definition, StudyFile};

/// A hospital must be able to read them all before it approves.
const MAX_PATTERNS: usize = 100;

/// Each tensor takes an agent about 2 kB and a leader about 3, so more would take them past their bounds on memory.
const MAX_TENSORS: usize = 50_000;

#[derive(Debug, thiserror::Error)]
pub enum BadTensors {
    #[error(
        "trainable, frozen, local and blur have over {MAX_PATTERNS} patterns; use `*` to match many tensors"
    )]
    TooManyPatterns,
    #[error(
        "the first model has {0} tensors, and at most {MAX_TENSORS} are allowed; join small ones into larger ones"
    )]
    TooManyTensors(usize),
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
        "the first model is a version of {study}, whose hospitals each trained their own copy of some tensors. The file has \
         only the first values of those. To have each hospital use its own, add local = {local:?}. To begin with the file's \
         values, add local_from = false"
    )]
    LocalLeftOut { study: Name, local: Vec<String> },
    #[error("the first model does not say which study made it; name that, as in local_from = \"sepsis\"")]
    LocalFromWhich,
    #[error(
        "`wardround.local` in the first model's metadata is damaged; fetch the file again with `wardround model get`"
    )]
    LocalNote,
    #[error(
        "in running_variances, `{0}` is not the name of a vector without negative values in the first model; \
         correct it or remove it"
    )]
    NoVariance(String),
    #[error("the first model's tensor `{0}` has a name that is reserved for named sums; rename it")]
    ReservedName(String),
    #[error(
        "in running_means, `{0}` is a variance, or no vector of the first model; correct it or remove it"
    )]
    NoMean(String),
    #[error(
        "in buffers, `{0}` matches no tensor of the first model; correct it or remove it \
         (a pattern must match a whole name, and `*` matches any text)"
    )]
    UnusedBuffers(String),
    #[error(
        "`trainable = []` would train nothing; name the tensors to train, remove the key to train them all, or set \
         train = false to gather only statistics"
    )]
    NothingTrainable,
    #[error(
        "in tied, each copy's name needs the name of its source, which has the same shape and type in the first model and \
         is no copy itself; correct it"
    )]
    NoTie,
    #[error(
        "`{copy}` and `{source_name}` are equal in the first model, which does not say whether they are one tied tensor. If \
         they are, this study's optimizer or noise would drive them apart. Name all ties as in \
         `tied = {{ {copy:?} = {source_name:?} }}`, or write `tied = {{}}` if there are none"
    )]
    PossibleTie { copy: String, source_name: String },
    #[error(
        "`{part}` looks like a transpose or a slice of `{whole}` in the first model. If the trainer ties the two, this study's \
         optimizer or noise would drive them apart, so leave one of them out of the model. If not, name the model's other \
         ties as in `tied = {{ copy = \"source\" }}`, or write `tied = {{}}` if there are none"
    )]
    PossibleOverlap { part: String, whole: String },
    #[error(
        "`{0}` and `{1}` have the same values in the first model, but trainable, frozen or local match only one of them. If \
         the trainer ties the two, one would overwrite the other in each round, so match both. If not, name the model's other \
         ties as in `tied = {{ copy = \"source\" }}`, or write `tied = {{}}` if there are none"
    )]
    PossibleSplitTie(String, String),
    #[error(
        "the tensors {0:?} count the batches of batch normalization. An integer tensor stays fixed unless it has a limit of \
         its own, so every site that trains would withdraw. Give each a limit, as in \
         `max_abs_update = {{ default = 1.0, {first:?} = 1e6 }}`, or freeze it",
        first = .0[0]
    )]
    FixedCounters(Vec<String>),
    #[error(transparent)]
    Type(#[from] ModelError),
    #[error(transparent)]
    Sums(#[from] BadSums),
    #[error("cannot read the first model: {0}")]
    Unreadable(#[from] BaseError),
}

impl StudyFile {
    /// The checks of the first model that only a new charter must pass.
    pub(super) fn check_new_tensors(&self, study: &Definition) -> Result<(), BadTensors> {
        let Definition { charter, first_model, .. } = study;
        let count = first_model.layout().tensors().len();
        if count > MAX_TENSORS {
            return Err(BadTensors::TooManyTensors(count));
        }
        if self.trains() && self.trainable.as_ref().is_some_and(Vec::is_empty) {
            return Err(BadTensors::NothingTrainable);
        }
        charter.tensors.check_ties(first_model.layout())?;
        let averaged = first_model.clone().only(|tensor| charter.tensors.is_averaged(tensor));
        // Each copy would get noise of its own, and a hospital's next update would spend its clip on undoing that.
        let has_clipped_noise = charter.privacy.is_some_and(|privacy| privacy.unit == Unit::Hospital);
        if self.tied.is_none() && (charter.needs_noted_ties() || has_clipped_noise) {
            // One answer settles both questions, and only this one asks for both.
            if let Some([part, whole]) = averaged.possible_overlap(|_, _| true).map_err(BaseError::from)? {
                return Err(BadTensors::PossibleOverlap { part, whole });
            }
            let found = match averaged.possible_tie(|_, _| true)? {
                None => averaged.possible_tie_of_constants()?,
                found => found,
            };
            if let Some([copy, source_name]) = found {
                return Err(BadTensors::PossibleTie { copy, source_name });
            }
        }
        if self.tied.is_none() && self.trains() {
            check_no_tie_is_split(first_model, &charter.tensors)?;
        }
        let fixed = averaged.numbered_counters().filter(|counter| charter.limits.of(counter) == 0.0);
        match Vec::from_iter(fixed.map(|counter| counter.name.clone())) {
            names if names.is_empty() || charter.privacy.is_some() => Ok(()),
            names => Err(BadTensors::FixedCounters(names)),
        }
    }

    /// The file's choice of tensors, and the first model [arranged](TensorTerms::arrange_file) for it.
    pub(super) fn tensor_terms(&self, model: Base) -> Result<(TensorTerms, Base), BadTensors> {
        let (trainable, frozen, local) =
            (self.trainable.clone().unwrap_or_default(), self.frozen.clone(), self.local.clone());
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
        let model = match &self.buffers {
            Some(patterns) => {
                model.with_buffers(patterns)?.map_err(|it| BadTensors::UnusedBuffers(it.into()))?
            }
            None => model,
        };
        let model = match &self.running_variances {
            Some(names) => {
                // Signed study files from before `buffers` have had both their means and those that the places suggest.
                let names_its_means =
                    self.running_means.is_some() && (self.buffers.is_some() || model.notes_parameters()?);
                model
                    .with_variances(names, names_its_means)?
                    .map_err(|name| BadTensors::NoVariance(name.into()))?
            }
            None => model,
        };
        let model = match self.running_means.as_ref().filter(|names| !names.is_empty()) {
            Some(names) => model.with_means(names)?.map_err(|name| BadTensors::NoMean(name.into()))?,
            None => model,
        };
        let model = match self.tied.as_ref().filter(|ties| !ties.is_empty()) {
            Some(ties) => model.with_ties(ties)?.ok_or(BadTensors::NoTie)?,
            None => model,
        };
        let is_a_sum = |name: &str| name.starts_with("wardround.sums.") || name == "wardround.sums_sites";
        if let Some(it) =
            model.layout().tensors().iter().find(|it| is_pooled(&it.name) && !is_a_sum(&it.name))
        {
            return Err(BadTensors::ReservedName(it.name.clone()));
        }
        self.sums.check()?;
        let model = self.sums.add_to(model)?;
        let model =
            if self.leaves_statistics_unnoted { terms.reorder(model)? } else { terms.arrange_file(model)? };
        Ok((terms, model))
    }
}

/// Looks for a copy or a transpose of a tensor of another kind. Only tensors of equal size are read, so a large frozen base
/// beside small adapters is not.
fn check_no_tie_is_split(model: &Base, terms: &TensorTerms) -> Result<(), BadTensors> {
    let differ = |one: &Tensor, other: &Tensor| terms.kind_of(one) != terms.kind_of(other);
    let (mut first_of_size, mut shared_sizes) = (BTreeMap::new(), BTreeSet::new());
    for tensor in model.layout().tensors().iter().filter(|it| !is_pooled(&it.name)) {
        if differ(tensor, first_of_size.entry(tensor.elements()).or_insert(tensor)) {
            shared_sizes.insert(tensor.elements());
        }
    }
    let alike = model.clone().only(|it| shared_sizes.contains(&it.elements()) && !is_pooled(&it.name));
    let found = match alike.possible_tie(differ)? {
        None => alike.possible_overlap(differ).map_err(BaseError::from)?,
        found => found,
    };
    found.map_or(Ok(()), |[one, other]| Err(BadTensors::PossibleSplitTie(one, other)))
}
