//! The width of an attempt's narrow words, and the unit that its plan wishes for each piece. They follow from public facts alone.

use wardround_plan::classes::root;
use wardround_plan::{LIFT, Levels, OptimizerKind, Plan, Terms, Words, power_of_two};
use wardround_words::Width;

use super::cut::{Cut, Piece};
use crate::budget;

/// Half a word, in planned levels.
const RANGE: f64 = 8.0;

/// A forecast plans for levels that are this many times the last ones.
const ROOM: f64 = 1.75;

/// The usual width has room for an error that counts this many times as much. More takes extra bits.
const SPARE: f64 = 1.15;

/// A forecast plans each piece for at least one such share of its tensor's squares, or for those of a longest piece.
const STRETCHES: usize = 32;

/// A weight has this many significant bits, so that pieces of about one level have the same. It is rounded up.
const WEIGHT_BITS: u32 = 4;
pub(crate) const WEIGHT_ROUNDING: f64 = 9.0 / 8.0;

/// An optimizer with a state gets so many more bits. The errors of earlier means stay in that state, and they show in the
/// step if a later mean cancels most of it.
const STATE_BITS: u8 = 4;

/// FedAvgM gets one more, except in words of this width. Longer ones have no ring rows, which doubles a site's work.
const LONGEST_NARROW: u8 = 24;

/// What a plan asks for the pieces, held within public limits. No plan is refused, since a site's refusal could reveal the
/// size of its update.
pub(crate) struct Wishes {
    pub width: Width,
    /// For each piece, the unit of its narrow words in the norm of a whole update, or 0 if it has none.
    pub units: Vec<f64>,
}

impl Wishes {
    /// `bound` is the norm to which the whole updates of so many `sites` are clipped.
    pub fn new(terms: &Terms, cut: &Cut, plan: &Plan, sites: u32, bound: f64) -> Self {
        let least_bits = (for_precision(terms, sites).ceil() as u64).next_power_of_two().ilog2() as u8
            + if terms.optimizer == OptimizerKind::Plain { 0 } else { STATE_BITS };
        let (levels, more_bits) = match &plan.words {
            Words::Samples | Words::Wide => (vec![0.0; cut.pieces().len()], 0),
            Words::Shown(levels) => (levels_of(cut, levels), levels.extra_bits),
            Words::Forecast(levels) => (with_room(cut, levels), levels.extra_bits.saturating_add(1)),
        };
        let bits = least_bits.saturating_add(more_bits);
        // An adaptive optimizer's share of the precision already gives it this bit.
        let for_momentum = terms.optimizer == OptimizerKind::Momentum && bits != LONGEST_NARROW;
        let bits = bits.saturating_add(for_momentum.into()).min(64);
        let unit = |(piece, level): (&Piece, f64)| {
            let most =
                (terms.largest_value(piece.tensor) / terms.scale(piece.tensor)).min(bound / root(piece.len));
            let level = if plan.digits_of(piece.tensor) > 0 { 0.0 } else { level };
            (level / terms.scale(piece.tensor)).min(most) * RANGE * power_of_two(1 - i32::from(bits))
        };
        let units = cut.pieces().iter().zip(levels).map(unit).collect();
        Self { width: Width::new(bits).expect("it is from 1 to 64"), units }
    }
}

/// How many different words the precision calls for.
fn for_precision(terms: &Terms, sites: u32) -> f64 {
    2.0 * RANGE * f64::from(sites).sqrt() * (1.0 + 1.0 / budget::in_mean(terms))
}

/// By how many times the units are finer than they need to be, because a width is a whole number.
pub(super) fn spare_fineness(terms: &Terms, sites: u32) -> f64 {
    let needed = for_precision(terms, sites);
    (needed.ceil() as u64).next_power_of_two() as f64 / needed
}

/// The extra bits for an error that counts this many times as much.
pub(crate) fn bits_for(factor: f64) -> u8 {
    (0..32).find(|&bits| factor <= SPARE * power_of_two(bits.into())).unwrap_or(32)
}

fn levels_of(cut: &Cut, levels: &Levels) -> Vec<f64> {
    // No limit is as large as this, and its square is finite.
    let level = |index: usize| levels.pieces.get(index).map_or(0.0, |it| (it.lifted() / LIFT).min(1e40));
    (0..cut.pieces().len()).map(level).collect()
}

/// A quiet piece of a tensor is planned at the tensor's level, since other rows of it may move next time. A short piece's
/// level swings most, and its errors count least, so it is planned for the squares of a longer stretch of the tensor.
fn with_room(cut: &Cut, levels: &Levels) -> Vec<f64> {
    let mut levels = levels_of(cut, levels);
    for (_, own) in cut.tensors() {
        let pieces = &cut.pieces()[own.clone()];
        let len: usize = pieces.iter().map(|piece| piece.len).sum();
        let of_tensor = cut.norm(own.clone(), |index| levels[index]) / root(len);
        let stretch = (len / STRETCHES).min(pieces[0].len);
        for (level, piece) in levels[own].iter_mut().zip(pieces) {
            *level = ROOM * level.max(of_tensor * root(stretch.max(piece.len)) / root(piece.len));
        }
    }
    levels
}

/// The weight for a unit of so many of the proof's.
pub(crate) fn weight_of(proof_units: f64) -> u64 {
    let weight = (proof_units.ceil() as u64).max(1);
    weight.next_multiple_of(1 << (weight.ilog2() + 1).saturating_sub(WEIGHT_BITS))
}
