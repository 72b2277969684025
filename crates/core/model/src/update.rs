//! The change to a model's weights that one site made, or the mean of several.

use wardround_plan::Tensors;

use crate::{DType, Layout, Model};

/// New weights minus old, for each tensor in [`Layout`] order. It has no `Debug`, so it cannot end up in a log.
#[derive(Clone, Default, PartialEq)]
pub struct Update(Vec<Change>);

/// One tensor's part of an [`Update`]. Float32 holds the change to a float32 or half-precision tensor well enough.
#[derive(Clone, PartialEq)]
pub enum Change {
    Float32(Vec<f32>),
    Float64(Vec<f64>),
}

impl Update {
    /// No change, with room for all the digits that a change to each tensor can have.
    pub fn zeros(layout: &Layout) -> Self {
        Self::from_iter(layout.tensors().iter().map(|tensor| match tensor.dtype {
            DType::F32 | DType::F16 | DType::BF16 => Change::Float32(vec![0.0; tensor.elements()]),
            _ => Change::Float64(vec![0.0; tensor.elements()]),
        }))
    }

    /// Cuts a list of all values into tensors. If its length is wrong, the result does not [fit](Self::fits).
    pub fn from_flat(layout: &Layout, mut values: &[f32]) -> Self {
        let mut changes = Vec::new();
        for len in layout.lengths() {
            let own = values.split_off(..len.min(values.len())).unwrap_or_default();
            changes.push(Change::Float32(own.to_vec()));
        }
        changes.extend((!values.is_empty()).then(|| Change::Float32(values.to_vec())));
        Self(changes)
    }

    /// All values in one list, rounded to float32.
    pub fn to_flat(&self) -> Vec<f32> {
        let mut flat = Vec::new();
        for change in &self.0 {
            match change {
                Change::Float32(values) => flat.extend(values),
                Change::Float64(values) => flat.extend(values.iter().map(|&value| value as f32)),
            }
        }
        flat
    }

    /// Whether it has one value for each element of each tensor.
    pub fn fits(&self, layout: &Layout) -> bool {
        self.0.iter().map(Change::len).eq(layout.lengths())
    }

    pub fn changes(&self) -> &[Change] {
        &self.0
    }

    pub fn changes_mut(&mut self) -> &mut [Change] {
        &mut self.0
    }

    pub fn into_changes(self) -> Vec<Change> {
        self.0
    }
}

impl Layout {
    /// The names of a copy and its source, if the trainer has moved the copy in another way. The step would lose that.
    pub fn broken_tie(&self, update: &Update) -> Option<(&str, &str)> {
        let changes = update.changes();
        let differs = |&(copy, source): &(usize, usize)| {
            let peaks = [copy, source].map(|it| changes[it].peak());
            peaks[0] > 0.0 && peaks.iter().all(|it| it.is_finite()) && changes[copy] != changes[source]
        };
        let (copy, source) = self.ties().find(differs)?;
        Some((&self.tensors()[copy].name, &self.tensors()[source].name))
    }

    /// Sets the update of each copy of a tied tensor to zero, before a site encodes it. The step makes a copy from its source, so its own
    /// update would only use up the clip, and show the nodes what noise the site added to either.
    pub fn drop_copies(&self, update: &mut Update) {
        for (copy, _) in self.ties() {
            match update.changes_mut().get_mut(copy) {
                Some(Change::Float32(values)) => values.fill(0.0),
                Some(Change::Float64(values)) => values.fill(0.0),
                None => {}
            }
        }
    }
}

impl FromIterator<Change> for Update {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        Self(changes.into_iter().collect())
    }
}

impl Change {
    pub fn len(&self) -> usize {
        match self {
            Self::Float32(values) => values.len(),
            Self::Float64(values) => values.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The largest magnitude. It is not finite if any value is not.
    pub fn peak(&self) -> f64 {
        match self {
            Self::Float32(values) => peak_of_float32(values).into(),
            Self::Float64(values) => wardround_encoding::peak(values),
        }
    }
}

impl Tensors for Update {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        let elements = first..first + values.len();
        match &self.0[tensor] {
            Change::Float32(own) => widen(&own[elements], values),
            Change::Float64(own) => values.copy_from_slice(&own[elements]),
        }
    }
}

/// The weights of the tensors in this view.
impl Tensors for Model {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        let dtype = self.layout().tensors()[tensor].dtype;
        dtype.read(&self.tensor_bytes(tensor)[first * dtype.size()..], values);
    }
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn widen(narrow: &[f32], wide: &mut [f64]) {
    wide.iter_mut().zip(narrow).for_each(|(wide, &narrow)| *wide = narrow.into());
}

#[multiversion::multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn peak_of_float32(values: &[f32]) -> f32 {
    // Without their signs, floats order as integers do. Unlike floats, those are compared with vector instructions.
    let magnitudes = values.iter().map(|value| value.to_bits().cast_signed() & i32::MAX);
    f32::from_bits(magnitudes.fold(0, i32::max).cast_unsigned())
}
