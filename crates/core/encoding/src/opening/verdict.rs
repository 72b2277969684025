//! The verdict on an opened sum: whether each tensor's words were wide enough, and its unit fine enough.

use wardround_plan::classes::root;
use wardround_plan::{Forecast, LIFT, PieceSize, RepeatCause, Tensors, power_of_two};
use wardround_words::Words;

use super::{Opening, Repeat};
use crate::budget::{self, error_in_units};
use crate::role::Role;
use crate::rounding::DIGIT_BITS;

/// A tensor without pieces gets a further digit before it needs one, if its step may fall by less than this.
const HEADROOM: f64 = 256.0;

/// A site holds these to what the least number of the tensor's format can need.
const ALL_DIGITS: u8 = u8::MAX;

/// To cause one more late misfit, a hostile site needs an idle tensor that is over this many times as long as the last.
const NOT_FAR_LONGER: usize = 4;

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
    pub need: Need,
    /// The further digits that suit such a step.
    pub digits: u8,
    pub download_error: f64,
    /// By how many bits the optimizer's state calls for finer units than the mean does.
    pub optimizer_bits: u8,
}

/// What would bring a tensor's step within the precision.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Nothing,
    FinerUnits,
    Digits,
}

impl Opening<'_> {
    /// Says from the sum of the [samples](crate::Upload::samples) whether the words hold the sum, and are fine enough. If they
    /// are not, nobody needs to check them.
    ///
    /// # Panics
    /// If there are not [as many](crate::Encoding::samples) as every upload has.
    pub fn review_samples(&self, samples: &Words) -> Result<(), Repeat> {
        self.read_samples(samples).map(|_| ())
    }

    /// Judges a sum that opened its commitments. `sizes` is what each strip of [the mean](crate::Encoding::mean) returned, in
    /// order. `base` is the model that the sites trained on.
    ///
    /// An optimizer with a state can make a mean's error larger in its step. So `sensitivities` may give, for each tensor,
    /// the relative error of its step if the mean's errors had a root mean square of 1. It may be empty.
    ///
    /// # Panics
    /// If samples or sizes are missing.
    pub fn judge(
        &self,
        sizes: &[PieceSize],
        samples: &Words,
        base: &dyn Tensors,
        sensitivities: &[f64],
    ) -> Result<Accepted, Repeat> {
        let (encoding, (marks, sampled)) = (self.encoding, self.read_samples(samples)?);
        let (grids, cut) = (&encoding.grids, &encoding.cut);
        let (of_pieces, of_others) = sizes.split_at(encoding.placement.sent.len());
        let (mut lifted_levels, mut norms) = (vec![0.0; sampled.len()], vec![0.0; marks.len()]);
        for (&array, size) in encoding.placement.sent.iter().zip(of_pieces) {
            lifted_levels[grids.piece_of(array).expect("it is a piece")] =
                size.norm / root(grids.arrays[array].len);
        }
        let levels = Vec::from_iter(lifted_levels.iter().map(|level| level / LIFT));
        for size in of_others {
            if let Some(norm) = norms.get_mut(size.tensor as usize) {
                *norm = hypotenuse(*norm, size.norm);
            }
        }

        let sensitivity = |tensor: usize| sensitivities.get(tensor).copied().unwrap_or(0.0);
        let examine = |(tensor, norm): (usize, f64)| {
            let has_moved = grids.arrays[tensor].role == Role::Wide && (marks[tensor] != 0 || norm > 0.0);
            has_moved.then(|| self.examine(tensor, norm, sensitivity(tensor), base))
        };
        let mut findings = Vec::from_iter(norms.into_iter().enumerate().map(examine));
        for (tensor, own) in cut.tensors() {
            findings[tensor] =
                self.examine_pieces(own, [&sampled, &lifted_levels], sensitivity(tensor), base);
        }
        let optimizer_bits = findings.iter().flatten().map(|it| it.optimizer_bits).max().unwrap_or(0);
        // Under a bound of zero every site has proven zeros, which no unit rounds.
        let needs = |need: Need| encoding.bound > 0.0 && findings.iter().flatten().any(|it| it.need == need);
        let (mut next, needs_digits) = (self.forecast.clone(), needs(Need::Digits));
        if needs_digits || needs(Need::FinerUnits) {
            next.planner.optimizer_bits = optimizer_bits.max(next.planner.optimizer_bits);
            if needs_digits {
                next.note_digits(self.more_digits(&findings, base));
            }
            return Err(self.misfit(next, &levels));
        }

        // The optimizer's need swings from version to version, so it is given up only by one bit at a time.
        next.planner.optimizer_bits = optimizer_bits.max(next.planner.optimizer_bits.saturating_sub(1));
        let mut shown = self.shown(&levels, next.planner.optimizer_bits);
        // A tensor may move only now and then, as a head does whose hospital is not always counted.
        let before = self.forecast.planner.levels.as_ref().map_or(&[][..], |it| &it.pieces);
        for (_, own) in
            cut.tensors().filter(|(tensor, own)| findings[*tensor].is_none() && own.end <= before.len())
        {
            shown.pieces[own.clone()].copy_from_slice(&before[own]);
        }
        next.planner.turnout = self.turnout;
        next.note_saving(
            shown,
            self.next_digits(&findings),
            self.misses_forecast(&sampled),
            self.cheap_room(),
        );
        next.outliers = self.outliers_after_saving();
        next.plan.clipping = self.next_clipping(next.outliers);
        let download_error = |(tensor, finding): (usize, &Option<Finding>)| match finding {
            Some(finding) => finding.download_error,
            None if grids.arrays[tensor].role == Role::Turned => {
                budget::left_for_download(&encoding.terms, 0.0)
            }
            None => 0.0,
        };
        let download_errors = findings.iter().enumerate().map(download_error).collect();
        Ok(Accepted { next, download_errors })
    }

    /// For each tensor without pieces, the most by which rounding to its unit can move one element of the mean.
    pub fn most_rounding(&self) -> Vec<f64> {
        let grids = &self.encoding.grids.arrays[..self.encoding.terms.tensors.len()];
        grids
            .iter()
            .map(|it| f64::from(self.counted.sites) * it.finest_unit() / self.share() / LIFT)
            .collect()
    }

    /// The move marks, and the sampled level of each piece if the words suit those.
    fn read_samples(&self, samples: &Words) -> Result<(Vec<i64>, Vec<f64>), Repeat> {
        assert_eq!(samples.len(), self.encoding.samples(), "every upload has as many samples");
        let mut marks = samples.to_signed();
        let sampled = self.sampled_levels(&marks.split_off(self.encoding.terms.tensors.len()));
        if self.fits(self.encoding.grids.pieces(), &sampled) {
            return Ok((marks, sampled));
        }
        let repeat = self.misfit(self.forecast.clone(), &sampled);
        Err(if self.encoding.only_measures() {
            Repeat { cause: RepeatCause::NoLevels, ..repeat }
        } else {
            repeat
        })
    }

    /// Examines a tensor without pieces, whose mean has this lifted norm.
    fn examine(&self, tensor: usize, norm: f64, sensitivity: f64, base: &dyn Tensors) -> Finding {
        let (terms, grid) = (&self.encoding.terms, &self.encoding.grids.arrays[tensor]);
        let in_units = error_in_units(self.counted.sites, grid.len) / self.share();
        let (error, without_digits) = (grid.finest_unit() * in_units, grid.unit * LIFT * in_units);
        let for_optimizer = budget::in_step(terms) * root(grid.len) * LIFT / sensitivity.abs();
        let mut tolerated = (budget::in_mean(terms) * (norm - error).max(0.0)).min(for_optimizer);
        // Most steps are far above their rounding, and then the model need not be read.
        if HEADROOM * without_digits > tolerated {
            tolerated = tolerated.max(budget::floor(&terms.tensors[tensor], base, tensor));
        }
        Finding {
            need: if error > tolerated { Need::Digits } else { Need::Nothing },
            digits: digits_for(without_digits, tolerated / HEADROOM),
            download_error: 0.0,
            optimizer_bits: 0,
        }
    }

    /// Each tensor gets what this sum needed. A hostile site could pick another tensor for each attempt, so if digits have been
    /// needed lately, those without pieces get all that a site accepts.
    ///
    /// Those with pieces are too long for that. But once the words are wide for their misfits, each further one gives the digits
    /// for their floors to all that are not far longer than the one which caused it.
    fn more_digits(&self, findings: &[Option<Finding>], base: &dyn Tensors) -> Vec<u8> {
        let (encoding, mut least) = (self.encoding, vec![0; findings.len()]);
        if !self.forecast.planner.may_deepen() {
            let len = |tensor: usize| encoding.terms.tensors[tensor].len;
            let is_needy =
                |&tensor: &usize| findings[tensor].as_ref().is_some_and(|it| it.need == Need::Digits);
            let longest = (0..findings.len()).filter(is_needy).map(len).max().unwrap_or(0);
            for (tensor, own) in encoding.cut.tensors().filter(|it| len(it.0) <= NOT_FAR_LONGER * longest) {
                least[tensor] = self.digits_for_floor(own, base);
            }
        }
        self.digits(findings, |tensor, finding, before| match encoding.grids.arrays[tensor].role {
            Role::Wide if self.forecast.planner.keeps_digits() => ALL_DIGITS,
            _ => {
                let own = finding.filter(|it| it.need != Need::FinerUnits).map_or(0, |it| it.digits);
                own.max(before).max(least[tensor])
            }
        })
    }

    /// For a while, a tensor without pieces keeps its digits if it is idle, or if it has been given them all.
    fn next_digits(&self, findings: &[Option<Finding>]) -> Vec<u8> {
        self.digits(findings, |tensor, finding, before| {
            let is_held = self.forecast.planner.keeps_digits() && (finding.is_none() || before == ALL_DIGITS);
            match self.encoding.grids.arrays[tensor].role {
                Role::Wide if is_held => before,
                _ => finding.map_or(0, |it| it.digits),
            }
        })
    }

    /// The repeat after a sum with these `levels`. Once the words are wide, no tensor without pieces can cause another.
    fn misfit(&self, mut next: Forecast, levels: &[f64]) -> Repeat {
        next.planner.turnout = self.turnout;
        next.note_misfit(self.shown(levels, next.planner.optimizer_bits));
        if !next.planner.may_deepen() {
            let tensors = &self.encoding.grids.arrays[..self.encoding.terms.tensors.len()];
            next.plan.digits.resize(tensors.len(), 0);
            for (digits, _) in next.plan.digits.iter_mut().zip(tensors).filter(|it| it.1.role == Role::Wide) {
                *digits = ALL_DIGITS;
            }
        }
        Repeat { cause: RepeatCause::Misfit, next }
    }

    /// A plan's digits. `choose` gets each tensor, its finding if it moved, and its digits in this attempt's plan.
    fn digits(
        &self,
        findings: &[Option<Finding>],
        choose: impl Fn(usize, Option<&Finding>, u8) -> u8,
    ) -> Vec<u8> {
        let of_tensor = |(tensor, finding): (usize, &Option<Finding>)| {
            choose(tensor, finding.as_ref(), self.encoding.plan.digits_of(tensor) as u8)
        };
        let mut digits = Vec::from_iter(findings.iter().enumerate().map(of_tensor));
        digits.truncate(digits.iter().rposition(|&it| it > 0).map_or(0, |last| last + 1));
        digits
    }
}

/// How many further digits bring an `error` down to the `wanted` one.
pub(super) fn digits_for(mut error: f64, wanted: f64) -> u8 {
    let mut digits = 0;
    while error > wanted {
        (error, digits) = (error * power_of_two(-DIGIT_BITS), digits + 1);
    }
    digits
}

/// `sqrt(a² + b²)` for lifted sizes. `f64::hypot` differs between platforms.
fn hypotenuse(a: f64, b: f64) -> f64 {
    let (larger, ratio) = (a.max(b), a.min(b) / a.max(b));
    if larger > 0.0 { larger * (1.0 + ratio * ratio).sqrt() } else { 0.0 }
}
