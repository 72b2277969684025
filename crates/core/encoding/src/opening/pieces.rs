//! What a sum shows of the tensors that have pieces: first by its samples, and then by its true norms.
//!
//! Samples have no proof, so they only ever cause another attempt. What is saved depends on the true norms.

use std::ops::Range;

use wardround_plan::classes::root;
use wardround_plan::{LIFT, Levels, Plan, Size, Tensors, Words, power_of_two};

use super::Opening;
use super::verdict::{Finding, Need, digits_for};
use crate::budget;
use crate::grid::{Grid, Grids};
use crate::role::Role;
use crate::turning::{Outlook, bits_for};

/// Half a word must hold this many sampled levels.
const LEAST_RANGE: f64 = 6.5;

/// A tensor's sampled norm may be this many times its true one.
const SAMPLING_ERROR: f64 = 1.2;

/// Clearing idle rows adds at most this factor to the bound on the error.
const CLEARING: f64 = 1.02;

/// A tensor gets further digits before it needs them if its step may fall by less than this.
const HEADROOM: f64 = 4.0;

/// A tensor whose sum shows nothing of its step first gets at most so many digits. A float64 can need over thirty.
const FIRST_DIGITS: u8 = 4;

/// An attempt that only measures takes about as long as sending twice so many bits does.
const CHEAP_BITS: usize = 1 << 22;
const MOST_ROOM: usize = 3;

impl Opening<'_> {
    /// The level of each piece of the mean, by the sum of its samples.
    pub(super) fn sampled_levels(&self, mut samples: &[i64]) -> Vec<f64> {
        let mut levels = Vec::new();
        for piece in self.encoding.cut.pieces() {
            let own = samples.split_off(..piece.samples()).expect("each piece has its samples");
            let squares: f64 = own.iter().map(|&it| it as f64 * it as f64).sum();
            levels.push(
                (squares / own.len() as f64).sqrt() * self.encoding.sample_unit(piece.tensor) / self.share(),
            );
        }
        levels
    }

    /// Whether by the `sampled` levels these grids would hold every piece, and keep every tensor's precision.
    pub(super) fn fits(&self, grids: &[Grid], sampled: &[f64]) -> bool {
        let cut = &self.encoding.cut;
        let has_room = |(grid, level): (&Grid, &f64)| {
            let half_word = power_of_two(grid.width.bits() as i32 - 1) * grid.unit;
            grid.role == Role::WidePiece || LEAST_RANGE * level * self.share() <= half_word
        };
        let is_fine_enough = |(_, own): (usize, Range<usize>)| {
            let norm = cut.norm(own.clone(), |index| sampled[index]) / SAMPLING_ERROR;
            let error =
                self.error_of_pieces(own.clone(), |it| if sampled[it] > 0.0 { grids[it].unit } else { 0.0 });
            error <= budget::in_mean(&self.encoding.terms) * (norm - error) || is_finest(&grids[own])
        };
        grids.iter().zip(sampled).all(has_room) && cut.tensors().all(is_fine_enough)
    }

    /// Whether the last version's levels would have missed a sum with these, by more than its sites' weights explain.
    pub(super) fn misses_forecast(&self, sampled: &[f64]) -> bool {
        let (encoding, planner) = (self.encoding, &self.forecast.planner);
        planner.levels.as_ref().filter(|_| !sampled.is_empty()).is_some_and(|levels| {
            let outlook = Outlook::of_sum(encoding.cohort, self.turnout, planner.saved_turnout);
            let levels = outlook.fit(&encoding.terms, &self.forecast, levels, planner.saved_turnout);
            let plan = Plan { words: Words::Forecast(levels), ..encoding.plan.clone() };
            let grids = Grids::new(&encoding.terms, &encoding.cut, &plan, encoding.cohort, encoding.bound);
            !self.fits(grids.pieces(), sampled)
        })
    }

    /// By how many bits at each end all narrow words can be longer, for less than an attempt that only measures.
    pub(super) fn cheap_room(&self) -> u8 {
        let values: usize = self.encoding.cut.pieces().iter().map(|piece| piece.len).sum();
        (CHEAP_BITS / values.max(1)).min(MOST_ROOM) as u8
    }

    /// Examines the tensor that has the pieces `own`, unless nobody moved it. `levels` are the true ones, lifted.
    pub(super) fn examine_pieces(
        &self,
        own: Range<usize>,
        [sampled, levels]: [&[f64]; 2],
        sensitivity: f64,
        base: &dyn Tensors,
    ) -> Option<Finding> {
        let (terms, cut, grids) = (&self.encoding.terms, &self.encoding.cut, self.encoding.grids.pieces());
        let tensor = cut.pieces()[own.start].tensor;
        // A piece that nobody moved is all zeros, which are not rounded.
        let has_moved = |index: usize| sampled[index] > 0.0 || levels[index] > 0.0;
        own.clone().find(|&index| has_moved(index))?;
        let error_with = |unit: &dyn Fn(usize) -> f64| {
            self.error_of_pieces(own.clone(), |index| if has_moved(index) { unit(index) } else { 0.0 })
        };
        let of_rounding = error_with(&|index| grids[index].finest_unit());
        let without_digits = error_with(&|_| self.encoding.sample_unit(tensor) * LIFT);

        let (extent, norm) = (&terms.tensors[tensor], cut.norm(own.clone(), |index| levels[index]));
        let of_keeping = budget::keeping_error(terms, tensor) * norm;
        let (error, signal) = (of_rounding + of_keeping, (norm - of_rounding - of_keeping).max(0.0));
        let for_mean = budget::in_mean(terms) * signal;
        let tolerated = for_mean.min(budget::in_step(terms) * root(extent.len) * LIFT / sensitivity.abs());
        // Units that are finer than the floats which the sites keep would gain nothing.
        let wanted = (tolerated - of_keeping).max(of_keeping);
        // Most steps are far above the proof's unit, and then the model need not be read.
        let is_tiny = HEADROOM * without_digits > wanted || error > tolerated;
        let floor = if is_tiny { budget::floor(extent, base, tensor) } else { 0.0 };
        let need = match of_rounding > wanted.max(floor) {
            false => Need::Nothing,
            true if is_finest(&grids[own.clone()]) => Need::Digits,
            true => Need::FinerUnits,
        };
        let digits = digits_for(without_digits, wanted.max(floor) / HEADROOM);
        let is_first_guess = signal == 0.0 && grids[own.start].depth < FIRST_DIGITS.into();
        Some(Finding {
            need,
            digits: if is_first_guess { digits.min(FIRST_DIGITS) } else { digits },
            download_error: budget::left_for_download(terms, error / signal),
            optimizer_bits: if signal > 0.0 { bits_for(for_mean / wanted) } else { 0 },
        })
    }

    /// The digits with which the tensor that has the pieces `own` errs by less than its floor, whatever its step is.
    pub(super) fn digits_for_floor(&self, own: Range<usize>, base: &dyn Tensors) -> u8 {
        let tensor = self.encoding.cut.pieces()[own.start].tensor;
        let error = self.error_of_pieces(own, |_| self.encoding.sample_unit(tensor) * LIFT);
        digits_for(error, budget::floor(&self.encoding.terms.tensors[tensor], base, tensor) / HEADROOM)
    }

    pub(super) fn shown(&self, levels: &[f64], optimizer_bits: u8) -> Levels {
        Levels {
            pieces: levels.iter().map(|level| Size::at_least(level * LIFT)).collect(),
            // An optimizer with a state usually needs one, which the bits for its state cover.
            extra_bits: optimizer_bits.saturating_sub(1),
        }
    }

    /// A bound on the norm of the rounding errors in the mean of these pieces, if each has this unit.
    ///
    /// Each site's rounding has a variance of at most a quarter of the squared unit, and six deviations are added.
    fn error_of_pieces(&self, pieces: Range<usize>, unit: impl Fn(usize) -> f64) -> f64 {
        let in_units =
            self.encoding.cut.norm(pieces.clone(), &unit) + 6.0 * pieces.map(&unit).fold(0.0, f64::max);
        CLEARING * f64::from(self.counted.sites).sqrt() / 2.0 * in_units / self.share()
    }
}

fn is_finest(grids: &[Grid]) -> bool {
    grids.iter().all(|grid| grid.weight == 1)
}
