//! Finds batch normalization's running statistics, and keeps the variances among them from going below zero.
//!
//! A negative variance makes a model predict only NaN. Names do not always say which tensors are variances, since Flower
//! gives its tensors numbers. So they are looked for once, in the first model, and noted in its header. The charter
//! signs that header, and every version keeps it, so all nodes and sites agree. See `journal/bugs/negative-variance.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_plan::Tensors;

use crate::compact::PIECE;
use crate::layout::{STATISTICS_KEY, Statistic};
use crate::{Base, BaseError, Header, Layout, Tensor};

/// What keeps a run of one tensor's elements from going below zero.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Floor {
    /// Nothing may take an element below zero.
    Always,
    /// Only the sites may. A mean is not theirs if it is below zero by no more than the encoding's rounding, which this
    /// holds, and the rounding of that element's own step.
    BeyondRounding(f64),
}

impl Base {
    /// Notes that of the vectors which may be running variances, just those with these `names` are. The inner error is a
    /// name that no vector without negative values has. Unless the study `names_its_means`, their places suggest those.
    pub fn with_variances(
        self,
        names: &[String],
        names_its_means: bool,
    ) -> Result<Result<Self, &str>, BaseError> {
        let mut notes = self.stated_or_found()?;
        notes.retain(|_, note| *note != Statistic::PossibleVariance);
        for name in names {
            let fits = |it: &&Tensor| is_vector(it) && self.all(it, |value| value >= 0.0);
            let Some(variance) = self.tensor(name).filter(fits) else { return Ok(Err(name)) };
            // Frameworks list a layer's running mean just before its variance.
            let mean = neighbour(self.layout(), name, -1).filter(|it| it.shape == variance.shape);
            if let Some(mean) = mean.filter(|_| !names_its_means) {
                notes.entry(mean.name.clone()).or_insert(Statistic::Mean);
            }
            notes.insert(name.clone(), Statistic::Variance);
        }
        self.check_reads()?;
        self.with_notes(&notes).map(Ok)
    }

    /// Notes that the vectors with these `names` are running means. The inner error is a name that no such vector has.
    pub fn with_means(self, names: &[String]) -> Result<Result<Self, &str>, BaseError> {
        let mut notes = self.stated_or_found()?;
        for name in names {
            if !self.tensor(name).is_some_and(|it| is_vector(it) && !it.is_variance()) {
                return Ok(Err(name));
            }
            notes.insert(name.clone(), Statistic::Mean);
        }
        self.check_reads()?;
        self.with_notes(&notes).map(Ok)
    }

    /// Notes in the header of a study's first model what the tensors' names do not say. `averaged` is the layout of the
    /// study's updates. If there is nothing to note, the file stays as it is.
    pub(crate) fn with_statistics_noted(self, averaged: &Layout) -> Result<Self, BaseError> {
        let mut notes = self.stated_or_found()?;
        self.check_reads()?;
        let variances = large_tensors(averaged).filter(|tensor| tensor.is_variance());
        notes.extend(variances.map(|tensor| (tensor.name.clone(), Statistic::Variance)));
        if notes == self.notes() { Ok(self) } else { self.with_notes(&notes) }
    }

    /// Drops what shapes and values suggest, once the study has declared all its buffers. Those among them that look like
    /// variances stay possible ones, which is right for either kind.
    pub(crate) fn without_guessed_statistics(self) -> Result<Self, BaseError> {
        let (found, is_stated) = (self.stated_or_found()?, self.states_its_statistics()?);
        self.check_reads()?;
        let kept = |(name, &note): (&String, &Statistic)| {
            let note = match (note, self.tensor(name)?.is_buffer) {
                (Statistic::Mean | Statistic::Variance, _) if is_stated => note,
                (Statistic::Variance | Statistic::PossibleVariance, true) => Statistic::PossibleVariance,
                _ => return None,
            };
            Some((name.clone(), note))
        };
        let notes = BTreeMap::from_iter(found.iter().filter_map(kept));
        if notes == found { Ok(self) } else { self.with_notes(&notes) }
    }

    /// Whether the header says which tensors are running statistics, so that nothing is looked for.
    pub fn states_its_statistics(&self) -> Result<bool, BaseError> {
        Ok(self.metadata(STATISTICS_KEY)?.is_some())
    }

    /// Whether the file says that any of its tensors is trained, as it does if `save_model` has seen the network.
    pub fn notes_parameters(&self) -> Result<bool, BaseError> {
        Ok(!self.noted_parameters()?.is_empty())
    }

    /// The names of the vectors of this view that could be variances, going by their values alone: none is negative. Those
    /// that are known to be trained are left out, which are all but the buffers if the study `names_its_buffers`. So is the
    /// only tensor that the study averages.
    pub fn unsigned_vectors(&self, names_its_buffers: bool) -> Result<Vec<&str>, BaseError> {
        let parameters = self.noted_parameters()?;
        let has_several = self.layout().real_tensors().count() > 1;
        let is_open = |it: &Tensor| {
            has_several && !(names_its_buffers || parameters.contains(&it.name) || has_telling_name(it))
        };
        let unsigned = (self.layout().real_tensors())
            .filter(|it| is_vector(it) && !it.is_statistic() && it.noted.is_none())
            .filter(|it| (it.is_buffer || is_open(it)) && self.all(it, |value| value >= 0.0));
        let names = Vec::from_iter(unsigned.map(|it| it.name.as_str()));
        self.check_reads()?;
        Ok(names)
    }

    /// The counters of batches that follow the variances of numbered layers. Their names do not show what they are.
    pub fn numbered_counters(&self) -> impl Iterator<Item = &Tensor> {
        let is_variance = |it: &&Tensor| it.needs_exact_elements() && it.noted.is_some() && !it.is_trained();
        (self.layout().tensors().iter().filter(is_variance))
            .filter_map(|variance| neighbour(self.layout(), &variance.name, 1))
            .filter(|it| is_counter(it))
    }

    fn stated_or_found(&self) -> Result<BTreeMap<String, Statistic>, BaseError> {
        if self.states_its_statistics()? {
            return Ok(self.notes());
        }
        let (parameters, mut found) = (self.noted_parameters()?, find(self));
        found
            .retain(|name, _| !parameters.contains(name) || self.tensor(name).is_some_and(|it| it.is_buffer));
        Ok(found)
    }

    fn notes(&self) -> BTreeMap<String, Statistic> {
        self.layout().tensors().iter().filter_map(|it| Some((it.name.clone(), it.noted?))).collect()
    }

    fn with_notes(&self, notes: &BTreeMap<String, Statistic>) -> Result<Self, BaseError> {
        self.with_metadata(STATISTICS_KEY, serde_json::to_string(notes).expect("the keys are text"))
    }

    fn tensor(&self, name: &str) -> Option<&Tensor> {
        Some(&self.layout().tensors()[self.layout().position(name)?])
    }

    /// Whether every value of one of this model's tensors passes the test.
    pub(crate) fn all(&self, tensor: &Tensor, test: impl Fn(f64) -> bool) -> bool {
        let index = self.layout().position(&tensor.name).expect("the tensor is this model's");
        (0..tensor.elements()).step_by(PIECE).all(|first| {
            let mut values = vec![0.0; PIECE.min(tensor.elements() - first)];
            self.read(index, first, &mut values);
            values.into_iter().all(&test)
        })
    }
}

impl Header {
    /// For a study that release 0.2.0 may have begun, whose header has no notes. Later versions lack the first values, so
    /// this goes by the order and the shapes of numbered tensors alone.
    ///
    /// The variances count only as possible ones. They thus keep their part of the optimizer's stored state, and a wrong
    /// guess does not hold a trained vector at zero.
    pub fn with_numbered_variances(self) -> Self {
        let layout = &self.layout;
        if layout.tensors().iter().any(|it| it.noted.is_some()) {
            return self;
        }
        let noted = |it: &Tensor| Tensor {
            noted: ends_a_layer(layout, it).then_some(Statistic::PossibleVariance),
            ..it.clone()
        };
        Self { layout: Layout::new(layout.tensors().iter().map(noted).collect()), ..self }
    }
}

impl Layout {
    /// Whether fewer running means are known than running variances.
    pub fn lacks_running_means(&self) -> bool {
        let statistics = || self.tensors().iter().filter(|it| it.is_statistic());
        2 * statistics().filter(|it| it.is_variance()).count() > statistics().count()
    }

    /// The names of the vectors that are known to be running variances.
    pub fn variances(&self) -> impl Iterator<Item = &str> {
        self.tensors().iter().filter(|it| it.is_variance()).map(|tensor| tensor.name.as_str())
    }

    /// The likely running mean of the tensor with this name, if that looks like a variance. Only a message may use this.
    pub fn likely_mean_of(&self, variance: &str) -> Option<&str> {
        let tensor = &self.tensors()[self.position(variance)?];
        let renamed = ["variance", "var"].into_iter().find_map(|word| {
            let (before, after) = variance.rsplit_once(word)?;
            Some(&self.tensors()[self.position(&format!("{before}mean{after}"))?])
        });
        let mean = renamed
            .or_else(|| neighbour(self, variance, -1).filter(|_| ends_a_layer(self, tensor)))
            .filter(|it| it.shape == tensor.shape)?;
        Some(&mean.name)
    }

    /// The tensors that are taken for running statistics, although no framework's name for one is the last part of theirs.
    /// A buffer that is taken for a mean is treated like any other, so it is left out. So is a noted tensor, if the notes
    /// `are_stated` by the first model itself.
    pub fn statistics_in_doubt(&self, are_stated: bool) -> impl Iterator<Item = &Tensor> {
        self.real_tensors().filter(|it| it.is_variance() || it.is_statistic() && !it.is_buffer).filter(
            move |it| it.statistic() != Some(last_part(&it.name)) && !(are_stated && it.noted.is_some()),
        )
    }

    /// The names of the vectors that are taken for no statistic, although they are named like a variance.
    pub fn named_like_variances(&self) -> impl Iterator<Item = &str> {
        let plain =
            self.real_tensors().filter(|it| is_vector(it) && !it.is_statistic() && it.noted.is_none());
        let is_word = |word: &str| ["var", "variance"].iter().any(|it| word.eq_ignore_ascii_case(it));
        plain.map(|it| it.name.as_str()).filter(move |name| last_part(name).split('_').any(is_word))
    }

    /// The names of the vectors that may be either running variances or trained.
    pub fn possible_variances(&self) -> impl Iterator<Item = &str> {
        let possible = self.tensors().iter().filter(|it| it.noted == Some(Statistic::PossibleVariance));
        possible.map(|tensor| tensor.name.as_str())
    }
}

impl Floor {
    /// `rounding` is the most by which the encoding can have moved an element of this tensor's mean.
    pub fn of(tensor: &Tensor, rounding: f64) -> Option<Self> {
        if tensor.is_variance() {
            Some(Self::Always)
        } else {
            tensor.needs_exact_elements().then_some(Self::BeyondRounding(rounding))
        }
    }

    /// Gives each element that the optimizer's `change` must not move the sites' `mean` instead, or else takes it to zero.
    /// It returns how many it took to zero.
    pub fn hold(self, old: &[f64], mean: &[f64], change: &mut [f64]) -> u64 {
        let mut zeroed = 0;
        for ((change, &old), &mean) in change.iter_mut().zip(old).zip(mean) {
            if self.forbids(old, mean, *change) {
                *change = mean.max(-old);
                zeroed += u64::from(mean < -old);
            }
        }
        zeroed
    }

    fn forbids(self, old: f64, mean: f64, change: f64) -> bool {
        let crosses_zero = old >= 0.0 && old + change < 0.0;
        match self {
            Self::Always => crosses_zero,
            Self::BeyondRounding(rounding) => {
                // A step to zero is as large as `old`, and both it and its noise are rounded to float32. Below its least
                // normal number, float32 has steps that no longer shrink with the value.
                let own_rounding = 4.0 * f64::from(f32::EPSILON) * old.max(f32::MIN_POSITIVE.into());
                crosses_zero && old + mean >= -(rounding + own_rounding)
            }
        }
    }
}

/// The floating-point tensors of a model of more than 2^20 values, but for the smallest that make up 1/128 of it.
///
/// A variance among these is noted even if its name shows it. Nothing needs that note, but charters have signed the hashes of
/// first models that have it, and `study start` must arrive at the same file.
fn large_tensors(layout: &Layout) -> impl Iterator<Item = &Tensor> {
    let mut smallest_first = Vec::from_iter(layout.tensors().iter().filter(|tensor| tensor.dtype.is_float()));
    smallest_first.sort_by_key(|tensor| tensor.elements());
    let (parameters, mut used) = (layout.parameters(), 0);
    smallest_first.into_iter().filter(move |tensor| {
        used += tensor.elements();
        parameters > 1 << 20 && used > parameters / 128
    })
}

/// The statistics that a first model's shapes and values show, among the tensors whose names say nothing.
fn find(model: &Base) -> BTreeMap<String, Statistic> {
    let vectors_by_shape = vectors_by_shape(model.layout());
    let prefixes = model.layout().tensors().iter().map(|tensor| without_number(&tensor.name));
    let is_list = BTreeSet::from_iter(prefixes).len() == 1;
    let mut notes = BTreeMap::new();
    for tensor in
        model.layout().tensors().iter().filter(|tensor| is_vector(tensor) && !has_telling_name(tensor))
    {
        // Every running variance has a running mean of the same shape. In a list, that comes just before it.
        let has_mean = if is_list {
            neighbour(model.layout(), &tensor.name, -1).is_some_and(|before| before.shape == tensor.shape)
        } else {
            vectors_by_shape[&tensor.shape] > 1
        };
        if has_mean && model.all(tensor, |value| value >= 0.0) && !model.all(tensor, |value| value == 0.0) {
            notes.insert(tensor.name.clone(), Statistic::PossibleVariance);
        }
    }
    let possible: Vec<String> = notes.keys().cloned().collect();
    for layer in possible.iter().filter_map(|name| numbered_layer(model, name)) {
        notes.insert(layer.mean.name.clone(), Statistic::Mean);
        notes.insert(layer.variance.name.clone(), Statistic::Variance);
        layer.scale.map(|scale| notes.remove(&scale.name));
    }
    notes
}

fn vectors_by_shape(layout: &Layout) -> BTreeMap<&Vec<usize>, usize> {
    let mut counts = BTreeMap::new();
    for tensor in layout.tensors().iter().filter(|tensor| is_vector(tensor)) {
        *counts.entry(&tensor.shape).or_default() += 1;
    }
    counts
}

/// A layer of batch normalization in a list of tensors.
struct Layer<'a> {
    scale: Option<&'a Tensor>,
    mean: &'a Tensor,
    variance: &'a Tensor,
}

/// The layer whose variance is the tensor with this name, such as `7` or `arr_7`, if its neighbours show one.
///
/// PyTorch and Keras list a layer's scale, shift, mean and variance in that order. PyTorch's counter of batches follows
/// them. Without a counter, a layer is known only by its first values.
fn numbered_layer<'a>(model: &'a Base, name: &str) -> Option<Layer<'a>> {
    let neighbour = |offset| neighbour(model.layout(), name, offset);
    let variance = model.tensor(name)?;
    let vector = |offset| neighbour(offset).filter(|it| is_vector(it) && it.shape == variance.shape);
    let is_all = |offset, first: f64| vector(offset).is_some_and(|it| model.all(it, |value| value == first));
    let has_counter = neighbour(1).is_some_and(is_counter);
    let is_new = is_all(-3, 1.0) && is_all(-2, 0.0) && is_all(-1, 0.0) && is_all(0, 1.0);
    let scale = vector(-2).and(vector(-3));
    let mean = vector(-1)?;
    (has_counter || is_new).then_some(Layer { scale, mean, variance })
}

/// Whether a numbered tensor stands where a layer of batch normalization has its variance.
fn ends_a_layer(layout: &Layout, tensor: &Tensor) -> bool {
    let at = |offset| neighbour(layout, &tensor.name, offset);
    let alike_before = (1_i64..).take_while(|back| at(-back).is_some_and(|it| it.shape == tensor.shape));
    // A list without counters has a layer's scale, shift and mean before its variance.
    is_vector(tensor)
        && alike_before.count() >= if at(1).is_some_and(is_counter) { 1 } else { 3 }
        && at(1).is_none_or(|next| next.shape != tensor.shape || is_counter(next))
}

/// The tensor whose name is this one's, with `offset` added to the number at its end.
fn neighbour<'a>(layout: &'a Layout, name: &str, offset: i64) -> Option<&'a Tensor> {
    let prefix = without_number(name);
    let digits = &name[prefix.len()..];
    let (number, width) = (digits.parse::<u64>().ok()?.checked_add_signed(offset)?, digits.len());
    let names = [format!("{prefix}{number}"), format!("{prefix}{number:0width$}")];
    Some(&layout.tensors()[names.iter().find_map(|name| layout.position(name))?])
}

/// What follows the last dot or slash, without TensorFlow's `:0`.
fn last_part(name: &str) -> &str {
    name.trim_end_matches(":0").rsplit(['.', '/']).next().unwrap_or(name)
}

fn without_number(name: &str) -> &str {
    name.trim_end_matches(|letter: char| letter.is_ascii_digit())
}

/// Whether it has one real number for each channel, in a shape such as `[64]` or `[1, 64, 1, 1]`.
fn is_vector(tensor: &Tensor) -> bool {
    tensor.dtype.is_float() && tensor.shape.contains(&tensor.elements())
}

fn is_counter(tensor: &Tensor) -> bool {
    !tensor.dtype.is_float() && tensor.elements() == 1
}

pub(crate) fn has_telling_name(tensor: &Tensor) -> bool {
    const TRAINED: [&str; 6] = ["weight", "bias", "gamma", "beta", "scale", "kernel"];
    let name = tensor.name.trim_end_matches(":0");
    tensor.statistic().is_some() || TRAINED.iter().any(|ending| name.ends_with(ending))
}

#[cfg(test)]
mod tests {
    use crate::{DType, Model, Tensor};

    #[test]
    fn without_notes_the_variances_are_found_in_the_lists_of_pytorch_and_keras() {
        // A matrix, a vector or a counter.
        for (list, variances) in
            [("mvvvvvcmv", vec!["5"]), ("vvc", vec!["1"]), ("mvvvvvmv", vec!["5"]), ("mvvvmv", vec![])]
        {
            let tensors = list.chars().enumerate().map(|(number, kind)| match kind {
                'm' => (Tensor::new(number.to_string(), [2, 2], DType::F32), vec![0; 16]),
                'v' => (Tensor::new(number.to_string(), [2], DType::F32), vec![0; 8]),
                _ => (Tensor::new(number.to_string(), [], DType::I64), vec![0; 8]),
            });
            let header = Model::from_tensors(tensors).unwrap().header().clone().with_numbered_variances();
            assert_eq!(Vec::from_iter(header.layout().possible_variances()), variances, "{list}");
        }
    }
}
