//! Which tensors are spared when repeated coarse sums send the others to their floors.
//!
//! A floor can take over 300 bits a value, and false move marks can cause such sums. But marks mislead only about tensors that
//! no honest site moves. So a large tensor whose step has always shown in the sums only becomes somewhat finer. A hostile site
//! can make an idle tensor look like that, but it gains one repeat for each, in the whole study.

use wardround_plan::{LIFT, Size, Span, power_of_two};

use super::Opening;
use super::verdict::Finding;
use crate::budget::error_in_units;
use crate::grid::SMALL_TENSOR;

/// One part in so many of the model can be at its floor for about ten more bits a value.
const CHEAP_PARTS: usize = 32;

/// Nothing is spared once more large tensors than this are doubted, if together they are not cheap.
const MOST_DOUBTED: usize = 4;

/// A spared tensor becomes this many times finer than it needed.
const REFINEMENT: f64 = power_of_two(16);

/// But its unit stays so many times the proof's, since a further digit would double its length. That leaves room for the
/// plan's headroom, and for a bound that rises.
const LEAST_WEIGHT: f64 = power_of_two(16);

impl Opening<'_> {
    /// The next [`Forecast::doubted`](wardround_plan::Forecast::doubted). A sum that shows by how much it was too coarse raises
    /// no doubt, unless the tensor had been spared.
    pub(super) fn doubted(&self, findings: &[Option<Finding>]) -> Vec<bool> {
        let was_refined = self.forecast.misfits.coarse_sums >= 2 || self.forecast.backoff.fine_versions > 0;
        let mut doubted = self.forecast.doubted.clone();
        doubted.resize(findings.len(), false);
        for (is_doubted, finding) in doubted.iter_mut().zip(findings) {
            *is_doubted |=
                finding.as_ref().is_some_and(|it| it.is_too_coarse && (was_refined || !it.is_measured));
        }
        doubted
    }

    /// For each tensor that is spared, what it gets in place of its floor.
    pub(super) fn spared(&self, findings: &[Option<Finding>], doubted: &[bool]) -> Vec<Option<Span>> {
        let (tensors, len) = (0..findings.len(), |tensor: usize| self.encoding.grids.arrays[tensor].len);
        let cheap_values = tensors.clone().map(len).sum::<usize>() / CHEAP_PARTS;
        let mut spared = vec![None; findings.len()];
        let large =
            tensors.clone().filter(|&tensor| doubted[tensor]).map(len).filter(|&len| len > SMALL_TENSOR);
        // Much of the model may be idle then, and a repeat for each such tensor would stop the study.
        if large.clone().count() > MOST_DOUBTED && large.sum::<usize>() > cheap_values {
            return spared;
        }
        let (mut smallest_first, mut values) = (Vec::from_iter(tensors), 0);
        smallest_first.sort_by_key(|&tensor| len(tensor));
        for tensor in smallest_first {
            values += len(tensor);
            if values > cheap_values && len(tensor) > SMALL_TENSOR && !doubted[tensor] {
                let finding = findings[tensor].as_ref().filter(|it| it.is_measured);
                spared[tensor] = finding.map(|it| self.refined(tensor, it.needed));
            }
        }
        spared
    }

    fn refined(&self, tensor: usize, needed: Span) -> Span {
        let (grid, error) = (&self.encoding.grids.arrays[tensor], needed.error.lifted());
        let finest_unit = LEAST_WEIGHT * grid.unit / grid.weight as f64 * LIFT;
        let least = finest_unit * error_in_units(self.encoding.cohort.sites, grid.len);
        Span { error: Size::at_most((error / REFINEMENT).max(least).min(error)), ..needed }
    }
}
