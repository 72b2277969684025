//! Each array's unit and word width, which follow from the terms, the plan and the cohort alone.

use wardround_plan::classes::root;
use wardround_plan::{Extent, LIFT, NamedSum, Plan, Terms, Weights, Words, power_of_two};
use wardround_words::Width;

use crate::budget::{self, error_in_units};
use crate::floats::power_of_two_in;
use crate::role::{Role, roles};
use crate::room::Room;
use crate::rounding::DIGIT_BITS;
use crate::turning::{Cut, Piece, WEIGHT_ROUNDING, Wishes, weight_of};

/// The most that the norms of a cohort's weighted integers add up to. A proof takes `2^62`, and a word of 64 bits holds it.
pub(crate) const LARGEST_NORM: f64 = 0.999 * power_of_two(62);

/// An integer tensor's sum is rounded to this, or more finely.
const COUNTER_RESOLUTION: f64 = power_of_two(-20);

/// A named sum is rounded to this share of its limit, or more finely.
const SUM_RESOLUTION: f64 = power_of_two(-40);

/// The same for a sum of at most [`SMALL_SUM`] values. That takes a further digit, so a generous limit costs it no accuracy.
const SMALL_SUM_RESOLUTION: f64 = power_of_two(-72);
const SMALL_SUM: usize = 1 << 14;

/// How one tensor, named sum or piece becomes integers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grid {
    pub role: Role,
    pub len: usize,
    /// What the integer 1 stands for in the sum.
    pub unit: f64,
    /// How many further digits each value has.
    pub depth: usize,
    /// What the integers are multiplied by in the proven norm.
    pub weight: u64,
    pub width: Width,
    /// The width of an honest site's true integers.
    pub true_width: Width,
}

/// The grids of all tensors, then of all named sums, and then of all pieces, with what the proof of the whole update's norm needs.
#[derive(Clone, Debug)]
pub(crate) struct Grids {
    pub arrays: Vec<Grid>,
    first_piece: usize,
    /// What a weighted integer of 1 stands for in the norm of a whole update.
    pub proof_unit: f64,
    pub room: Room,
}

impl Grids {
    /// `bound` is the norm to which whole updates are clipped.
    pub fn new(terms: &Terms, cut: &Cut, plan: &Plan, cohort: Weights, bound: f64) -> Self {
        let (roles, wishes) = (roles(terms), Wishes::new(terms, cut, plan, cohort.sites, bound));
        // It is the finest that keeps the cohort's norms, with their rounding, within the largest norm.
        let rounding = WEIGHT_ROUNDING * cut.norm(0..wishes.units.len(), |index| wishes.units[index]);
        let total_norm = bound + f64::from(cohort.sites) * rounding;
        let proof_unit = if total_norm > 0.0 { total_norm / LARGEST_NORM } else { 1.0 };
        let round = Round { terms, plan, cohort, bound, proof_unit };

        let tensors = || terms.tensors.iter().zip(&roles);
        let counters = tensors().filter(|it| *it.1 == Role::Counter).map(|it| it.0.len).sum();
        let of_tensor = |(tensor, (extent, &role)): (usize, (&Extent, &Role))| match role {
            Role::Wide => round.wide(role, tensor, extent.len),
            Role::Counter => Grid::widest(role, extent.len, extent.reach() * root(counters) / LARGEST_NORM)
                .down_to(COUNTER_RESOLUTION * LIFT),
            _ => Grid::widest(role, 0, 1.0 / LARGEST_NORM),
        };
        let sums = terms.sums.iter().map(|sum| Grid::of_sum(sum, cohort.sites));
        let pieces =
            cut.pieces().iter().zip(wishes.units).map(|(it, unit)| round.piece(it, unit, wishes.width));
        let arrays = Vec::from_iter(tensors().enumerate().map(of_tensor).chain(sums).chain(pieces));
        let room = Room::of(arrays.iter().filter(|it| it.role.is_real()).map(|it| (it.weight, it.len)));
        Self { arrays, first_piece: terms.tensors.len() + terms.sums.len(), proof_unit, room }
    }

    /// The array of the piece that has this index in the cut.
    pub fn of_piece(&self, index: usize) -> usize {
        self.first_piece + index
    }

    /// The inverse of [`Self::of_piece`], if the array is a piece.
    pub fn piece_of(&self, array: usize) -> Option<usize> {
        array.checked_sub(self.first_piece)
    }

    pub fn pieces(&self) -> &[Grid] {
        &self.arrays[self.first_piece..]
    }
}

impl Grid {
    /// What 1 in a value's last digit stands for, lifted.
    pub fn finest_unit(&self) -> f64 {
        self.unit * place_of_digit(self.depth)
    }

    fn widest(role: Role, len: usize, unit: f64) -> Self {
        let width = Width::holding(u64::MAX);
        Self { role, len, unit, depth: 0, weight: 1, width, true_width: width }
    }

    /// The unit is a power of two, and the last digit's is at most 1, so whole numbers are exact.
    fn of_sum(sum: &NamedSum, sites: u32) -> Self {
        let unit = 2.0 * power_of_two_in(f64::from(sites) * sum.limit * root(sum.len) / LARGEST_NORM);
        let resolution = if sum.len <= SMALL_SUM { SMALL_SUM_RESOLUTION } else { SUM_RESOLUTION };
        let finest_unit = (sum.limit * resolution).min(1.0);
        // A prover pays for each bit of a value, so the unit is no finer than it must be.
        let unit = unit.max(power_of_two_in(finest_unit));
        let true_width = Width::holding((sum.limit / unit) as u64 + 1);
        let grid = Self::widest(Role::Sum, sum.len, unit).down_to(finest_unit * LIFT);
        if grid.depth == 0 { Self { true_width, ..grid } } else { grid }
    }

    /// Adds digits until the last one's unit is at most this lifted one.
    fn down_to(mut self, finest_unit: f64) -> Self {
        while self.finest_unit() > finest_unit {
            self.depth += 1;
        }
        self
    }
}

/// What 1 in a value's digit with this index is worth, in lifted units. The first digit has the index 0.
pub(crate) fn place_of_digit(index: usize) -> f64 {
    power_of_two(512 - DIGIT_BITS * index as i32)
}

struct Round<'a> {
    terms: &'a Terms,
    plan: &'a Plan,
    cohort: Weights,
    bound: f64,
    proof_unit: f64,
}

impl Round<'_> {
    /// `wished` is its unit in the norm of a whole update, if it has narrow words.
    fn piece(&self, piece: &Piece, wished: f64, width: Width) -> Grid {
        let has_digits = self.plan.digits_of(piece.tensor) > 0 && self.plan.words != Words::Samples;
        if wished > 0.0 {
            let grid =
                self.real(Role::NarrowPiece, piece.tensor, piece.len, weight_of(wished / self.proof_unit));
            Grid { width, ..grid }
        } else if self.bound > 0.0 && (has_digits || self.plan.words == Words::Wide) {
            self.wide(Role::WidePiece, piece.tensor, piece.len)
        } else {
            Grid::widest(Role::Fixed, 0, 0.0)
        }
    }

    /// It has the plan's digits, but no more than any mean needs even if only the lightest site is counted.
    fn wide(&self, role: Role, tensor: usize, len: usize) -> Grid {
        let (grid, extent) = (self.real(role, tensor, len, 1), &self.terms.tensors[tensor]);
        let per_error = 1.0 / error_in_units(self.cohort.sites, extent.len);
        let finest = budget::format_floor(extent) * per_error / (2.0 * self.cohort.total as f64);
        let most = if self.bound == 0.0 { 0 } else { grid.down_to(finest).depth };
        Grid { depth: self.plan.digits_of(tensor).min(most), ..grid }
    }

    fn real(&self, role: Role, tensor: usize, len: usize, weight: u64) -> Grid {
        let (scale, limit) = (self.terms.scale(tensor), self.terms.largest_value(tensor));
        let unit = weight as f64 * self.proof_unit * scale;
        // A turned value can have the whole norm of its piece.
        let most = (limit * if role == Role::Wide { 1.0 } else { root(len) }).min(self.bound * scale);
        let true_width =
            Width::holding(((1.001 * self.cohort.heaviest_share() * most / unit) as u64).saturating_add(2));
        Grid { weight, true_width, ..Grid::widest(role, len, unit) }
    }
}
