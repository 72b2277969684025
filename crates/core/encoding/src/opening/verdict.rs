//! The verdict on an opened sum: whether each tensor's words were wide enough, and its unit fine enough.

use wardround_plan::classes::root;
use wardround_plan::{Forecast, LIFT, PieceSize, RepeatCause, Size, Span, Tensors, power_of_two};
use wardround_words::Words;

use super::{Opening, Repeat};
use crate::budget::{self, error_in_units};

/// A mean that can be saved.
#[derive(Clone, Debug, PartialEq)]
pub struct Accepted {
    /// The forecast to save with the version.
    pub next: Forecast,
    /// For each tensor, the share of its step's norm by which [`compact::round`](crate::compact::round) may move it. It is 0
    /// for a tensor that must go as it is.
    pub download_errors: Vec<f64>,
}

/// What a sum shows of one tensor that moved.
pub(super) struct Finding {
    pub is_too_coarse: bool,
    /// The sum shows how large the step is.
    pub is_measured: bool,
    /// A high estimate of the mean's relative error.
    error: f64,
    pub needed: Span,
}

/// A tensor of which a sum shows nothing becomes this much finer, unless its floor comes first. In float32 it always does.
const BLIND_REFINEMENT: f64 = power_of_two(-256);

impl Opening<'_> {
    /// What to do if the sum [may have wrapped](wardround_proofs::SumError::MayHaveWrapped). The next sum cannot, so a bad row
    /// in that one has a culprit.
    pub fn wrapped(&self) -> Repeat {
        Repeat { cause: RepeatCause::Wrapped, next: self.after_wrap() }
    }

    /// Judges a sum that opened its commitments. `sizes` is all that [`Self::decode`] returned, in the order of the rows.
    /// `marks` is the sum of the move marks, and `base` is the model that the sites trained on.
    ///
    /// An optimizer with a state can make a mean's error larger in its step. So `sensitivities` may give, for each tensor,
    /// the relative error of its step if the mean's errors had a root mean square of 1. It may be empty.
    ///
    /// # Panics
    /// If there is not one mark for each tensor.
    pub fn judge(
        &self,
        sizes: &[PieceSize],
        marks: &Words,
        base: &dyn Tensors,
        sensitivities: &[f64],
    ) -> Result<Accepted, Repeat> {
        let (terms, grids, marks) = (&self.encoding.terms, &self.encoding.grids.arrays, marks.to_signed());
        assert_eq!(marks.len(), terms.tensors.len(), "each tensor has a move mark");
        let mut totals = vec![(0.0, 0.0); marks.len()];
        for size in sizes {
            if let Some((norm, peak)) = totals.get_mut(size.tensor as usize) {
                (*norm, *peak) = (hypotenuse(*norm, size.norm), size.peak.max(*peak));
            }
        }
        let examine = |(tensor, (norm, peak)): (usize, (f64, f64))| {
            let has_moved = grids[tensor].role.is_real() && (marks[tensor] != 0 || peak > 0.0);
            let sensitivity = sensitivities.get(tensor).copied().unwrap_or(0.0);
            has_moved.then(|| self.examine(tensor, norm, peak, sensitivity, base))
        };
        let findings = Vec::from_iter(totals.into_iter().enumerate().map(examine));
        if findings.iter().flatten().any(|finding| finding.is_too_coarse) {
            return Err(Repeat {
                cause: RepeatCause::TooCoarse,
                next: self.after_coarse_sum(&findings, base),
            });
        }
        let left = |(tensor, finding): (usize, &Option<Finding>)| match finding {
            _ if !grids[tensor].role.is_forecast() => 0.0,
            Some(finding) => budget::left_for_download(terms, finding.error),
            None => budget::left_for_download(terms, 0.0),
        };
        let download_errors = findings.iter().enumerate().map(left).collect();
        Ok(Accepted { next: self.after_saving(&findings, base), download_errors })
    }

    /// A bound on the lifted norm of the rounding errors in a tensor's mean.
    pub(super) fn rounding_error(&self, tensor: usize) -> f64 {
        let grid = &self.encoding.grids.arrays[tensor];
        grid.finest_unit() * error_in_units(self.counted.sites, grid.len) / self.share()
    }

    fn examine(&self, tensor: usize, norm: f64, peak: f64, sensitivity: f64, base: &dyn Tensors) -> Finding {
        let (terms, grid) = (&self.encoding.terms, &self.encoding.grids.arrays[tensor]);
        let error = self.rounding_error(tensor);
        let most_in_one = f64::from(self.counted.sites) * grid.finest_unit() / self.share();
        let for_optimizer = budget::in_step(terms) * root(grid.len) * LIFT / sensitivity.abs();
        let tolerated_at = |signal: f64| (budget::in_mean(terms) * signal).min(for_optimizer);

        let signal = (norm - error).max(0.0);
        // Most steps are far above their rounding, and then the model need not be read.
        let floor = if error > tolerated_at(signal) {
            budget::floor(&terms.tensors[tensor], base, tensor)
        } else {
            0.0
        };
        let is_too_coarse = error > tolerated_at(signal).max(floor) && !grid.is_deepest;
        let measured = match norm {
            _ if signal > error => Some(signal),
            // The sum is mostly rounding. A value rounds to 1 as often as it is a share of 1, so the squares show its size.
            norm if grid.role.is_forecast() && norm > 2.0 * most_in_one => {
                Some(norm * (norm / most_in_one) / root(grid.len))
            }
            _ => None,
        };
        let likely_signal = measured.unwrap_or(error * BLIND_REFINEMENT);
        let needed = Span {
            // The next verdict takes the whole tolerated error off the norm that it sees.
            error: Size::at_most(
                tolerated_at(likely_signal / (1.0 + budget::in_mean(terms))).max(floor) * self.share(),
            ),
            // The next sum may count the whole cohort.
            peak: Size::at_least(peak + most_in_one),
        };
        Finding { is_too_coarse, is_measured: measured.is_some(), error: error / signal, needed }
    }
}

/// `sqrt(a² + b²)` for lifted sizes. `f64::hypot` differs between platforms.
fn hypotenuse(a: f64, b: f64) -> f64 {
    let (larger, ratio) = (a.max(b), a.min(b) / a.max(b));
    if larger > 0.0 { larger * (1.0 + ratio * ratio).sqrt() } else { 0.0 }
}
