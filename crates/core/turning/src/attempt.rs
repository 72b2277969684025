//! An attempt's width, and each piece's unit and place in the upload. They follow from public facts alone.

use wardround_encoding::{LARGEST_NORM, budget};
use wardround_plan::classes::root;
use wardround_plan::{LIFT, Weights, power_of_two};
use wardround_words::Width;

use crate::cut::{Cut, Piece};
use crate::plan::{Levels, Plan};

/// Half a word, in planned levels.
const RANGE: f64 = 8.0;

/// A forecast plans for levels that are this many times the last ones.
const ROOM: f64 = 1.75;

/// A forecast plans each piece for at least one such share of its tensor's squares, or for those of a longest piece.
const STRETCHES: usize = 32;

/// A weight has this many significant bits, so that pieces of about one level have the same. It is rounded up.
const WEIGHT_BITS: u32 = 4;
const WEIGHT_ROUNDING: f64 = 9.0 / 8.0;

/// How one attempt's turned updates become integers. The coordinator and every site derive the same one.
#[derive(Clone, Debug)]
pub struct Attempt<'a> {
    pub(crate) cut: &'a Cut,
    pub(crate) cohort: Weights,
    pub(crate) bound: f64,
    pub(crate) is_wide: bool,
    width: Width,
    proof_unit: f64,
    /// In the order of the upload.
    sent: Vec<Sent>,
    /// For each piece of the cut, its index among those that are sent.
    places: Vec<Option<usize>>,
}

/// A piece that has words in the upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sent {
    /// Its index in the cut.
    pub piece: usize,
    /// The index of its first word in the upload.
    pub first: u64,
    pub len: usize,
    /// What its integers are multiplied by in the proven norm.
    pub weight: u64,
}

impl<'a> Attempt<'a> {
    /// `bound` is the norm to which whole updates are clipped, and the `cohort` must be [possible](Weights::is_possible).
    ///
    /// No plan is refused, since a site's refusal could reveal the size of its update. Levels are held within public limits.
    pub fn new(cut: &'a Cut, plan: &Plan, cohort: Weights, bound: f64) -> Self {
        let sites = f64::from(cohort.sites);
        let for_precision = 2.0 * RANGE * sites.sqrt() * (1.0 + 1.0 / budget::in_mean(&cut.terms));
        let least_bits = (for_precision.ceil() as u64).next_power_of_two().ilog2() as u8;
        let (levels, more_bits) = match plan {
            Plan::Samples | Plan::Wide => (vec![0.0; cut.pieces().len()], 0),
            Plan::Shown(levels) => (levels_of(cut, levels), levels.extra_bits),
            Plan::Forecast(levels) => (with_room(cut, levels), levels.extra_bits.saturating_add(1)),
        };
        let is_wide = *plan == Plan::Wide;
        let bits = if is_wide { 64 } else { least_bits.saturating_add(more_bits).min(64) };

        // These are units in the norm of a whole update.
        let unit = |(&piece, level): (&Piece, f64)| {
            let most = cut.terms.default_limit.min(bound / root(piece.len));
            (level / cut.scale(piece)).min(most) * RANGE * power_of_two(1 - i32::from(bits))
        };
        let units = Vec::from_iter(cut.pieces().iter().zip(levels).map(unit));
        let rounding = WEIGHT_ROUNDING * cut.norm(0..units.len(), |index| units[index]);
        let proof_unit = if bound > 0.0 { (bound + sites * rounding) / LARGEST_NORM } else { 1.0 };

        let is_sent = |&piece: &usize| units[piece] > 0.0 || (is_wide && bound > 0.0);
        let place = |piece: usize| Sent {
            piece,
            first: 0,
            len: cut.pieces()[piece].len,
            weight: weight_of(units[piece] / proof_unit),
        };
        let mut sent = Vec::from_iter((0..units.len()).filter(is_sent).map(place));
        sent.sort_by_key(|it| it.weight);
        let (mut places, mut words) = (vec![None; units.len()], 0);
        for (index, it) in sent.iter_mut().enumerate() {
            (places[it.piece], it.first) = (Some(index), words);
            words += it.len as u64;
        }
        let width = Width::new(bits).expect("it is from 1 to 64");
        Self { cut, cohort, bound, is_wide, width, proof_unit, sent, places }
    }

    /// The width of all words. A sample has 64 bits.
    pub fn width(&self) -> Width {
        self.width
    }

    /// The pieces that have words, in the order of the upload. Those of equal weight follow each other.
    pub fn sent(&self) -> &[Sent] {
        &self.sent
    }

    /// Where the piece with this index lies in the upload, if it has words.
    pub fn place_of(&self, piece: usize) -> Option<Sent> {
        self.places[piece].map(|index| self.sent[index])
    }

    pub fn words(&self) -> u64 {
        self.sent.last().map_or(0, |last| last.first + last.len as u64)
    }

    /// What a weighted integer of 1 stands for in the norm of a whole update. It is also the unit of tensors without pieces.
    pub fn proof_unit(&self) -> f64 {
        self.proof_unit
    }

    /// What the integer 1 stands for in the sum of a piece's words, or 0 if it has none.
    pub fn unit(&self, piece: usize) -> f64 {
        self.place_of(piece).map_or(0.0, |sent| sent.weight as f64 * self.sample_unit(piece))
    }

    pub(crate) fn sample_unit(&self, piece: usize) -> f64 {
        self.proof_unit * self.cut.scale(self.cut.pieces()[piece])
    }

    /// The counted share of the cohort's weight. A sum of sites with no weight is all zeros, and any share will do for it.
    pub(crate) fn share(&self, counted: Weights) -> f64 {
        self.cohort.share(counted.total.max(1))
    }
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

fn weight_of(proof_units: f64) -> u64 {
    let weight = (proof_units.ceil() as u64).max(1);
    weight.next_multiple_of(1 << (weight.ilog2() + 1).saturating_sub(WEIGHT_BITS))
}
