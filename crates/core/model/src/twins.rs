//! Finds *twins*: tensors that a trainer gives the same new values or the same steps, though the model notes no tie.
//!
//! Tied weights that were saved as copies are twins, and so are the two biases of PyTorch's LSTM. Every site's update has
//! the same relation, so the difference of the two tensors in a sum is whatever noise a site added to only one of them.

use std::collections::BTreeMap;

use crate::unbiased::scramble;
use crate::{Base, Update};

/// Finds the twins in one update. It reads a tensor at most once, and only if another has as many elements.
pub(crate) struct Twins<'a> {
    base: &'a Base,
    update: &'a Update,
    by_length: BTreeMap<usize, Vec<usize>>,
    sketches: BTreeMap<usize, Sketches>,
}

/// Another tensor's twin.
#[derive(Clone, Copy)]
pub(crate) struct Twin {
    pub tensor: usize,
    /// Its rows and columns, if it is the other's transpose.
    transposed: Option<[usize; 2]>,
}

/// One tensor, in a few numbers that are equal only if the values are.
#[derive(Clone, Copy, Default)]
struct Sketches {
    plain: Sketch,
    transposed: Sketch,
    /// The root of the sum of the squares of each element's rounding, to new values and to steps.
    rounding: [f64; 2],
}

/// Sums of the new values, and of the steps, with signs that depend on each element's place.
type Sketch = [[f64; SUMS]; 2];

/// One sum can match by chance if the steps are near their rounding.
const SUMS: usize = 8;

impl<'a> Twins<'a> {
    pub fn new(base: &'a Base, update: &'a Update) -> Self {
        let mut by_length = BTreeMap::<_, Vec<_>>::new();
        for (index, tensor) in
            base.layout().tensors().iter().enumerate().filter(|(_, it)| it.dtype.is_float())
        {
            by_length.entry(tensor.elements()).or_default().push(index);
        }
        Self { base, update, by_length, sketches: BTreeMap::new() }
    }

    /// The twins of the tensor with this index, among those that moved.
    pub fn of(&mut self, tensor: usize) -> Vec<Twin> {
        let alike = self.by_length.get(&self.base.layout().tensors()[tensor].elements()).cloned();
        let twin = |other: usize| {
            let (ours, theirs) = (self.sketches(tensor), self.sketches(other));
            let matches = |sketch: Sketch| {
                (0..2).any(|part| {
                    let slack = 4.0 * (ours.rounding[part] + theirs.rounding[part]);
                    ours.plain[part]
                        .iter()
                        .zip(sketch[part])
                        .all(|(ours, theirs)| (ours - theirs).abs() <= slack)
                })
            };
            let transposed = self.rows_and_columns(other).filter(|_| !matches(theirs.plain));
            let is_twin = matches(if transposed.is_some() { theirs.transposed } else { theirs.plain });
            (is_twin && self.update.changes()[other].peak() > 0.0)
                .then_some(Twin { tensor: other, transposed })
        };
        alike.into_iter().flatten().filter(|&other| other != tensor).filter_map(twin).collect()
    }

    fn sketches(&mut self, tensor: usize) -> Sketches {
        if let Some(&known) = self.sketches.get(&tensor) {
            return known;
        }
        let (mut all, turned) =
            (Sketches::default(), Twin { tensor, transposed: self.rows_and_columns(tensor) });
        for (place, (old, step)) in self.base.old_values_and_steps(tensor, self.update).enumerate() {
            for (sketch, place) in
                [(&mut all.plain, place), (&mut all.transposed, turned.place_in_other(place))]
            {
                let signs = scramble(place as u64);
                for (sums, value) in sketch.iter_mut().zip([old + step, step]) {
                    for (bit, sum) in sums.iter_mut().enumerate() {
                        *sum += if signs >> bit & 1 == 0 { value } else { -value };
                    }
                }
            }
            // Equal new values differ here only by their steps' rounding. Equal steps were rounded with the new values.
            let rounded = [
                step.abs() + old.abs() * f64::from(f32::EPSILON),
                if step == 0.0 { 0.0 } else { (old + step).abs() + step.abs() },
            ];
            for (squares, size) in all.rounding.iter_mut().zip(rounded) {
                *squares += (f64::from(f32::EPSILON) / 2.0 * size).powi(2);
            }
        }
        all.rounding = all.rounding.map(f64::sqrt);
        self.sketches.insert(tensor, all);
        all
    }

    fn rows_and_columns(&self, tensor: usize) -> Option<[usize; 2]> {
        self.base.layout().tensors()[tensor].shape[..].try_into().ok()
    }
}

impl Twin {
    /// Where the other tensor has the element that this one has at `place`.
    pub fn place_in_other(self, place: usize) -> usize {
        self.transposed.map_or(place, |[rows, columns]| place % columns * rows + place / columns)
    }
}
