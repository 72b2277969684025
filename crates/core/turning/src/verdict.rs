//! The two verdicts on a sum: by its samples before the words are opened, and by its true norms afterwards.
//!
//! Samples have no proof, so they only ever cause another attempt. What is saved depends on the second verdict.

use std::ops::Range;

use wardround_encoding::budget;
use wardround_plan::classes::root;
use wardround_plan::{LIFT, OptimizerKind, PieceSize, Size, Weights, power_of_two};

use crate::attempt::Attempt;
use crate::plan::{Levels, Plan, Planner};

/// Half a word must hold this many sampled levels.
const LEAST_RANGE: f64 = 6.5;

/// A tensor's sampled norm may be this many times its true one.
const SAMPLING_ERROR: f64 = 1.2;

/// Clearing idle rows adds at most this factor to the bound on the error.
const CLEARING: f64 = 1.02;

/// The usual width has room for an error that counts this many times as much. More takes extra bits.
const SPARE: f64 = 1.15;

/// The plan did not suit the sum. The sites send the same updates again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Misfit {
    pub next: Planner,
}

/// A sum whose samples allow its words to be opened. Only [`Attempt::review`] makes one.
#[derive(Debug)]
pub struct Opening<'a> {
    attempt: &'a Attempt<'a>,
    planner: &'a Planner,
    counted: Weights,
    /// The sampled level of each piece of the mean.
    sampled: Vec<f64>,
}

/// A mean that can be saved.
#[derive(Clone, Debug, PartialEq)]
pub struct Accepted {
    /// The planner to save with the version.
    pub next: Planner,
    /// For each tensor, the share of its step's norm by which the download may round it. It is 0 for one without pieces.
    pub download_errors: Vec<f64>,
    /// The tensors whose steps may miss the precision although no finer unit would help.
    pub unresolved: Vec<usize>,
}

impl Attempt<'_> {
    /// Judges the sum of the `counted` sites' samples.
    ///
    /// # Panics
    /// If there are not [as many](crate::Cut::samples) as every upload has.
    pub fn review<'a>(
        &'a self,
        planner: &'a Planner,
        mut samples: &[i64],
        counted: Weights,
    ) -> Result<Opening<'a>, Misfit> {
        assert_eq!(samples.len(), self.cut.samples(), "each piece has its samples");
        let mut sampled = Vec::new();
        for (index, piece) in self.cut.pieces().iter().enumerate() {
            let own = samples.split_off(..piece.samples()).expect("they were counted");
            let squares: f64 = own.iter().map(|&it| it as f64 * it as f64).sum();
            sampled.push((squares / own.len() as f64).sqrt() * self.sample_unit(index) / self.share(counted));
        }
        let opening = Opening { attempt: self, planner, counted, sampled };
        if self.is_wide || opening.fits(self) {
            return Ok(opening);
        }
        // An optimizer's first step needs one more bit as a rule, and finding that out would cost an upload.
        let is_first_step = planner.forecast.is_none() && self.cut.terms.optimizer != OptimizerKind::Plain;
        Err(opening.misfit(&opening.sampled, planner.optimizer_bits.max(is_first_step.into())))
    }
}

impl Opening<'_> {
    /// Judges a sum that matched its commitments. `sizes` is what each strip of [the mean](Attempt::mean) returned, in order.
    ///
    /// An optimizer with a state can make a mean's error larger in its step. So `sensitivities` may give, for each tensor,
    /// the relative error of its step if the mean's errors had a root mean square of 1. It may be empty.
    ///
    /// # Panics
    /// If there is not one size for each piece.
    pub fn judge(&self, sizes: &[PieceSize], sensitivities: &[f64]) -> Result<Accepted, Misfit> {
        let (attempt, cut, terms) = (self.attempt, self.attempt.cut, &self.attempt.cut.terms);
        assert_eq!(sizes.len(), cut.pieces().len(), "each piece has a size");
        let levels = Vec::from_iter(
            sizes.iter().zip(cut.pieces()).map(|(it, piece)| it.norm / LIFT / root(piece.len)),
        );
        let (mut download_errors, mut unresolved) = (vec![0.0; terms.tensors.len()], Vec::new());
        let (mut is_too_coarse, mut magnification) = (false, 0f64);
        for (tensor, own) in cut.tensors() {
            let norm = cut.norm(own.clone(), |index| levels[index]);
            let has_moved = |index: usize| self.sampled[index] > 0.0 || levels[index] > 0.0;
            let of_rounding = self.rounding_error(attempt, own.clone(), has_moved);
            let of_keeping = cut.keeping_error(tensor) * norm;
            let (error, signal) = (of_rounding + of_keeping, (norm - of_rounding - of_keeping).max(0.0));
            let sensitivity = sensitivities.get(tensor).map_or(0.0, |it| it.abs());
            let for_optimizer = budget::in_step(terms) * root(terms.tensors[tensor].len) / sensitivity;
            let for_mean = budget::in_mean(terms) * signal;
            let tolerated = for_mean.min(for_optimizer);

            // Units that are finer than the floats which the sites keep would gain nothing.
            let wanted = (tolerated - of_keeping).max(of_keeping);
            is_too_coarse |= of_rounding > wanted && !is_finest(attempt, own);
            magnification = magnification.max(if signal > 0.0 { for_mean / wanted } else { 0.0 });
            if error > tolerated {
                unresolved.push(tensor);
            }
            download_errors[tensor] =
                budget::left_for_download(terms, if error > 0.0 { error / signal } else { 0.0 });
        }
        // The optimizer's need swings from version to version, so it is given up only by one bit at a time.
        let (needed, before) = (bits_for(magnification), self.planner.optimizer_bits);
        if is_too_coarse {
            return Err(self.misfit(&levels, needed.max(before)));
        }
        let mut next = self.planner.clone();
        next.optimizer_bits = needed.max(before.saturating_sub(1));
        next.note_saving(self.shown(&levels, next.optimizer_bits), attempt.is_wide, self.misses_forecast());
        Ok(Accepted { next, download_errors, unresolved })
    }

    /// Whether by these samples an attempt's words would hold every piece, and keep every tensor's precision.
    fn fits(&self, attempt: &Attempt) -> bool {
        let (cut, share) = (attempt.cut, attempt.share(self.counted));
        let half_word = power_of_two(attempt.width().bits() as i32 - 1);
        let has_room =
            |index: usize| LEAST_RANGE * self.sampled[index] * share <= half_word * attempt.unit(index);
        let is_fine_enough = |(_, own): (usize, Range<usize>)| {
            let norm = cut.norm(own.clone(), |index| self.sampled[index]) / SAMPLING_ERROR;
            let error = self.rounding_error(attempt, own.clone(), |index| self.sampled[index] > 0.0);
            error <= budget::in_mean(&cut.terms) * (norm - error) || is_finest(attempt, own)
        };
        (0..cut.pieces().len()).all(has_room) && cut.tensors().all(is_fine_enough)
    }

    fn misses_forecast(&self) -> bool {
        let Attempt { cut, cohort, bound, .. } = *self.attempt;
        let plan = self.planner.forecast.clone().map(Plan::Forecast);
        plan.is_some_and(|plan| !self.fits(&Attempt::new(cut, &plan, cohort, bound)))
    }

    /// A bound on the norm of the rounding errors in a tensor's mean.
    ///
    /// Each site's rounding has a variance of at most a quarter of the squared unit, and six deviations are added. A piece
    /// that nobody moved is all zeros, which are not rounded.
    fn rounding_error(
        &self,
        attempt: &Attempt,
        pieces: Range<usize>,
        has_moved: impl Fn(usize) -> bool,
    ) -> f64 {
        let unit = |index: usize| if has_moved(index) { attempt.unit(index) } else { 0.0 };
        let in_units = attempt.cut.norm(pieces.clone(), unit) + 6.0 * pieces.map(unit).fold(0.0, f64::max);
        CLEARING * f64::from(self.counted.sites).sqrt() / 2.0 * in_units / attempt.share(self.counted)
    }

    fn misfit(&self, levels: &[f64], optimizer_bits: u8) -> Misfit {
        let mut next = self.planner.clone();
        next.optimizer_bits = optimizer_bits;
        next.note_misfit(self.shown(levels, optimizer_bits));
        Misfit { next }
    }

    /// If only a part of the cohort is counted, the sum is smaller than the mean, and the next one is likely to be so too.
    fn shown(&self, levels: &[f64], optimizer_bits: u8) -> Levels {
        let (attempt, counted) = (self.attempt, self.counted);
        let shortfall =
            (f64::from(counted.sites) / f64::from(attempt.cohort.sites)).sqrt() / attempt.share(counted);
        Levels {
            pieces: levels.iter().map(|level| Size::at_least(level * LIFT)).collect(),
            extra_bits: optimizer_bits.saturating_add(bits_for(shortfall)),
        }
    }
}

fn is_finest(attempt: &Attempt, pieces: Range<usize>) -> bool {
    pieces.filter_map(|index| attempt.place_of(index)).all(|sent| sent.weight == 1)
}

/// The extra bits for an error that counts this many times as much.
fn bits_for(factor: f64) -> u8 {
    (0..32).find(|&bits| factor <= SPARE * power_of_two(bits.into())).unwrap_or(32)
}
