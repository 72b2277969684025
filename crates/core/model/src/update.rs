//! The change to a model's weights that one site made, or the mean of several.

use std::sync::OnceLock;

use rayon::prelude::*;
use wardround_encoding::Floats;
use wardround_plan::Tensors;

use crate::{DType, Layout, Model};

/// New weights minus old, for each tensor in [`Layout`] order. It has no `Debug`, so it cannot end up in a log.
#[derive(Clone, Default)]
pub struct Update {
    changes: Vec<Change>,
    peaks: OnceLock<Vec<f64>>,
}

/// One tensor's part of an [`Update`]. Float32 holds the change to a float32 or half-precision tensor well enough.
#[derive(Clone, PartialEq)]
pub enum Change {
    Float32(Vec<f32>),
    Float64(Vec<f64>),
}

/// Fewer values do not repay waking another thread.
const LEAST_SHARED_VALUES: usize = 1 << 20;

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
        Self::from_iter(changes)
    }

    /// All values in one list, rounded to float32.
    pub fn to_flat(&self) -> Vec<f32> {
        let mut flat = Vec::new();
        for change in &self.changes {
            match change {
                Change::Float32(values) => flat.extend(values),
                Change::Float64(values) => flat.extend(values.iter().map(|&value| value as f32)),
            }
        }
        flat
    }

    /// Whether it has one value for each element of each tensor.
    pub fn fits(&self, layout: &Layout) -> bool {
        self.changes.iter().map(Change::len).eq(layout.lengths())
    }

    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    /// Each tensor's [peak](Change::peak). Several checks need those, so they are found once.
    pub fn peaks(&self) -> &[f64] {
        // Not `get_or_init`, since a thread that waits in the pool may take up another job that asks for them.
        if self.peaks.get().is_none() {
            let is_small = self.changes.iter().map(Change::len).sum::<usize>() < LEAST_SHARED_VALUES;
            _ = self.peaks.set(match is_small {
                true => self.changes.iter().map(Change::peak).collect(),
                false => self.changes.par_iter().map(Change::peak).collect(),
            });
        }
        self.peaks.get().expect("they were just set")
    }

    pub fn changes_mut(&mut self) -> &mut [Change] {
        self.peaks.take();
        &mut self.changes
    }

    pub fn into_changes(self) -> Vec<Change> {
        self.changes
    }
}

impl Layout {
    /// The names of a copy and its source, if the trainer has moved the copy in another way. The step would lose that.
    pub fn broken_tie(&self, update: &Update) -> Option<(&str, &str)> {
        let changes = update.changes();
        let differs = |&(copy, source): &(usize, usize)| {
            let peaks = [copy, source].map(|it| update.peaks()[it]);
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

impl PartialEq for Update {
    fn eq(&self, other: &Self) -> bool {
        self.changes == other.changes
    }
}

impl From<Change> for Floats {
    fn from(change: Change) -> Self {
        match change {
            Change::Float32(values) => Self::Single(values),
            Change::Float64(values) => Self::Double(values),
        }
    }
}

impl FromIterator<Change> for Update {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        Self { changes: changes.into_iter().collect(), peaks: OnceLock::new() }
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
            Self::Float32(values) if values.len() < 4 * LEAST_SHARED_VALUES => peak_of_float32(values).into(),
            Self::Float32(values) => {
                let peaks: Vec<_> = values.par_chunks(LEAST_SHARED_VALUES).map(peak_of_float32).collect();
                peak_of_float32(&peaks).into()
            }
            Self::Float64(values) => wardround_encoding::peak(values),
        }
    }
}

impl Tensors for Update {
    fn read(&self, tensor: usize, first: usize, values: &mut [f64]) {
        let elements = first..first + values.len();
        match &self.changes[tensor] {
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
