//! Which tensor of a version each array of a [mean](wardround_encoding::Mean) goes to.

use std::ops::Range;

use crate::{Layout, is_pooled};

/// A mean has the averaged tensors, the named sums, the copies and the number of sites, in that order. A layout is sorted
/// by name, so its pooled tensors lie together somewhere among the others.
pub(crate) struct Places {
    pooled: Range<usize>,
    tensors: usize,
}

impl Places {
    pub fn new(layout: &Layout) -> Self {
        let names = || layout.tensors().iter().map(|tensor| tensor.name.as_str());
        let first = names().take_while(|name| !is_pooled(name)).count();
        Self { pooled: first..first + names().filter(|name| is_pooled(name)).count(), tensors: names().len() }
    }

    /// The copies have none.
    pub fn tensor_of(&self, array: usize) -> Option<usize> {
        match array.checked_sub(self.tensors - self.pooled.len()) {
            None if array < self.pooled.start => Some(array),
            None => Some(array + self.pooled.len()),
            Some(_) if self.is_number_of_sites(array) => self.pooled.clone().next_back(),
            Some(sum) => (sum + 1 < self.pooled.len()).then_some(self.pooled.start + sum),
        }
    }

    pub fn is_number_of_sites(&self, array: usize) -> bool {
        array == self.tensors
    }

    /// A figure for each averaged tensor, with 0 for each pooled one between them.
    pub fn with_zeros(&self, figures: &[f64]) -> Vec<f64> {
        let (before, after) = figures.split_at(self.pooled.start);
        [before, &vec![0.0; self.pooled.len()], after].concat()
    }
}
