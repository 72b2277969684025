//! Each array's unit and word width, which follow from the terms, the plan and the cohort alone.

use wardround_plan::classes::root;
use wardround_plan::{Extent, LIFT, NamedSum, Plan, Span, Terms, Weights, power_of_two};
use wardround_words::Width;

use crate::absence;
use crate::budget::{self, error_in_units};
use crate::floats::power_of_two_in;
use crate::room::Room;

/// Each further digit of a value is this many bits finer than the one before.
pub(crate) const DIGIT_BITS: i32 = 32;

/// The most that the norms of a cohort's weighted integers add up to. A proof takes `2^62`, and a word of 64 bits holds it.
pub const LARGEST_NORM: f64 = 0.999 * power_of_two(62);

/// The most values of a tensor that has 64 bits in any model. The norm of so few swings too widely to be forecast.
pub(crate) const SMALL_TENSOR: usize = 1024;

/// The width of a major tensor that has no history, under a default limit below 2.
const FIRST_BITS: i32 = 32;

/// Weights have this many significant bits. So tensors of about one size share rows, and a unit is at most 12% too fine.
const WEIGHT_BITS: u32 = 4;
const WEIGHT_ROUNDING: f64 = 9.0 / 8.0;

/// An integer tensor's sum is rounded to this, or more finely.
const COUNTER_RESOLUTION: f64 = power_of_two(-20);

/// A named sum is rounded to this share of its limit, or more finely.
const SUM_RESOLUTION: f64 = power_of_two(-40);

/// The same for a sum of at most [`SMALL_SUM`] values. That takes a further digit, so a generous limit costs it no accuracy.
const SMALL_SUM_RESOLUTION: f64 = power_of_two(-72);
const SMALL_SUM: usize = 1 << 14;

/// How one tensor or named sum becomes integers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grid {
    pub role: Role,
    pub len: usize,
    /// What the integer 1 stands for in the sum.
    pub unit: f64,
    /// How many further digits each value has.
    pub depth: usize,
    /// The upload has no room for more digits than these.
    pub is_deepest: bool,
    /// What the integers are multiplied by in the proven norm.
    pub weight: u64,
    pub width: Width,
    /// The width of an honest site's true integers.
    pub true_width: Width,
    /// Proven updates can add up to more than the width holds.
    pub can_wrap: bool,
    /// The largest magnitude that an honest mean can have, if it is a floating-point tensor.
    pub most: f64,
}

/// What an array is to the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Its unit and width are forecast.
    Major,
    /// The same, but it is so small a part of the model that more headroom costs next to nothing.
    Minor,
    /// It has 64 bits and the finest unit.
    Wide,
    /// An integer tensor. All of those share one bound.
    Counter,
    /// An integer tensor that may not change, or an empty one. It is not sent.
    Fixed,
    /// A named sum, which has a bound of its own.
    Sum,
}

/// The grids of all tensors and then of all named sums, with what the proof of the whole update's norm needs.
#[derive(Clone, Debug)]
pub(crate) struct Grids {
    pub arrays: Vec<Grid>,
    /// What a weighted integer of 1 stands for in the norm of a whole update.
    pub proof_unit: f64,
    pub room: Room,
}

impl Grids {
    /// `bound` is the norm to which whole updates are clipped.
    pub fn new(terms: &Terms, plan: &Plan, cohort: Weights, bound: f64) -> Self {
        let (round, roles) = (Round { terms, cohort, bound }, roles(terms));
        let wish = |(tensor, &role): (usize, &Role)| {
            let span = plan.tensors.get(tensor).copied().flatten();
            role.is_real().then(|| round.wish(&terms.tensors[tensor], role, span))
        };
        let wishes = Vec::from_iter(roles.iter().enumerate().map(wish));
        let proof_unit = round.proof_unit(&wishes);
        let room = Room::of(wishes.iter().flatten().map(|wish| (wish.weight(proof_unit), wish.extent.len)));
        let total_norm = room.total_norm(bound / proof_unit, cohort.sites);

        let tensors = || terms.tensors.iter().zip(&roles);
        let counters = tensors().filter(|it| *it.1 == Role::Counter).map(|it| it.0.len).sum();
        let grid = |((extent, &role), wish): ((&Extent, &Role), &Option<Wish>)| match wish {
            Some(wish) => round.real_grid(wish, proof_unit, total_norm, plan.has_safe_widths),
            None if role == Role::Fixed => Grid::widest(role, 0, 1.0 / LARGEST_NORM),
            None => Grid::widest(role, extent.len, extent.reach() * root(counters) / LARGEST_NORM)
                .down_to(COUNTER_RESOLUTION * LIFT),
        };
        let sums = terms.sums.iter().map(|sum| Grid::of_sum(sum, cohort.sites));
        Self { arrays: tensors().zip(&wishes).map(grid).chain(sums).collect(), proof_unit, room }
    }
}

impl Grid {
    /// What 1 in a value's last digit stands for, lifted.
    pub fn finest_unit(&self) -> f64 {
        self.unit * place_of_digit(self.depth)
    }

    fn widest(role: Role, len: usize, unit: f64) -> Self {
        let width = Width::holding(u64::MAX);
        Self {
            role,
            len,
            unit,
            depth: 0,
            is_deepest: false,
            weight: 1,
            width,
            true_width: width,
            can_wrap: false,
            most: f64::INFINITY,
        }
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

impl Role {
    /// Whether it counts in the norm of a whole update.
    pub fn is_real(self) -> bool {
        self.is_forecast() || self == Self::Wide
    }

    pub fn is_forecast(self) -> bool {
        matches!(self, Self::Major | Self::Minor)
    }
}

/// What 1 in a value's digit with this index is worth, in lifted units. The first digit has the index 0.
pub(crate) fn place_of_digit(index: usize) -> f64 {
    power_of_two(512 - DIGIT_BITS * index as i32)
}

/// The indices of the tensors whose words may have fewer than 64 bits.
pub fn narrow_tensors(terms: &Terms) -> Vec<usize> {
    roles(terms).into_iter().enumerate().filter(|it| it.1.is_forecast()).map(|it| it.0).collect()
}

/// The smallest tensors are wide too, up to half of a small model together. That costs about as many bytes as the proof, and a
/// head that only some hospitals train cannot be forecast. The minor tensors are the next, up to 1/128 of the model together.
pub(crate) fn roles(terms: &Terms) -> Vec<Role> {
    let values: usize = terms.tensors.iter().map(|tensor| tensor.len).sum();
    let role = |(tensor, extent): (usize, &Extent)| match extent {
        _ if extent.is_fixed() || extent.len == 0 => Role::Fixed,
        _ if !extent.is_real() => Role::Counter,
        _ if values <= terms.small_model || extent.len <= SMALL_TENSOR => Role::Wide,
        _ if terms.exact_tensors.binary_search(&tensor).is_ok() => Role::Wide,
        _ => Role::Major,
    };
    let mut roles = Vec::from_iter(terms.tensors.iter().enumerate().map(role));
    let mut smallest_first = Vec::from_iter((0..roles.len()).filter(|&tensor| roles[tensor] == Role::Major));
    smallest_first.sort_by_key(|&tensor| terms.tensors[tensor].len);
    let (mut wide, mut minor) = (0, 0);
    for tensor in smallest_first {
        let len = terms.tensors[tensor].len;
        if wide + len <= terms.small_model / 2 {
            (roles[tensor], wide) = (Role::Wide, wide + len);
        } else if minor + len <= values / 128 {
            (roles[tensor], minor) = (Role::Minor, minor + len);
        }
    }
    roles
}

struct Round<'a> {
    terms: &'a Terms,
    cohort: Weights,
    bound: f64,
}

/// What a plan asks for a floating-point tensor, held within the public limits.
struct Wish {
    extent: Extent,
    role: Role,
    /// Its limit over the default limit.
    scale: f64,
    /// The coarsest unit that will do for its last digit, lifted.
    unit: f64,
    /// The largest magnitude that its words must hold.
    peak: f64,
    /// The largest magnitude that an honest mean can have.
    most: f64,
}

impl Round<'_> {
    fn wish(&self, extent: &Extent, role: Role, span: Option<Span>) -> Wish {
        let (scale, sites) = (extent.limit / self.terms.default_limit, self.cohort.sites);
        let most = extent.limit.min(self.bound * scale);
        let per_error = 1.0 / error_in_units(sites, extent.len);
        // No mean could be accurate with a coarser unit, and none needs a finer one even if only the lightest site is counted.
        let largest_norm = (extent.limit * root(extent.len)).min(self.bound * scale);
        let coarsest = budget::in_mean(self.terms) * largest_norm * LIFT * per_error;
        let finest = budget::format_floor(extent) * per_error / (2.0 * self.cohort.total as f64);

        let (unit, peak) = match span {
            _ if self.bound == 0.0 => (f64::INFINITY, 0.0),
            Some(span) => {
                let error = span.error.lifted() / absence::excess_fall(self.cohort);
                let (unit, peak) = ((error * per_error).min(coarsest), most.min(span.peak.lifted() / LIFT));
                // A whole number of bits leaves something over, which the two headrooms share.
                let bits = self.width(peak * LIFT / unit).bits() as i32;
                let spare = if bits < 64 { unit / self.finest_that_fits(peak, bits) } else { 1.0 };
                ((unit / spare.max(1.0).sqrt().min(2.0)).max(finest), peak)
            }
            None if role == Role::Wide => (f64::INFINITY, most),
            None => {
                // A generous limit does not make the updates larger, so it should not make the unit coarser.
                let for_limit = (self.terms.default_limit as u16).max(1).ilog2() as i32;
                let bits = FIRST_BITS + for_limit + if role == Role::Minor { 16 } else { 0 };
                (self.finest_that_fits(most, bits).min(coarsest), most)
            }
        };
        Wish { extent: *extent, role, scale, unit, peak, most }
    }

    /// The finest that keeps the cohort's norms, with their rounding, within [`LARGEST_NORM`].
    fn proof_unit(&self, wishes: &[Option<Wish>]) -> f64 {
        let rounding = wishes.iter().flatten().map(|wish| wish.first_unit() * root(wish.extent.len));
        let rounding = rounding.map(|norm| norm * norm).sum::<f64>().sqrt();
        let total_norm = self.bound + f64::from(self.cohort.sites) * rounding;
        if total_norm > 0.0 { total_norm / LARGEST_NORM } else { 1.0 }
    }

    fn real_grid(&self, wish: &Wish, proof_unit: f64, total_norm: f64, is_safe: bool) -> Grid {
        let weight = wish.weight(proof_unit);
        let unit = weight as f64 * proof_unit * wish.scale;
        let safe = Width::holding((total_norm / weight as f64) as u64 + 1);
        let widest = Grid::widest(wish.role, wish.extent.len, unit).down_to(wish.unit);
        let width = match wish.role {
            Role::Wide => widest.width,
            _ if is_safe => safe,
            _ => self.width(wish.peak / unit).min(safe),
        };
        let true_width = self.width(1.001 * self.cohort.heaviest_share() * wish.most / unit);
        Grid { weight, width, true_width, can_wrap: width < safe, most: wish.most, ..widest }
    }

    /// The width for a sum of so many units. Each site's rounding can add one.
    fn width(&self, units: f64) -> Width {
        Width::holding((units as u64).saturating_add(u64::from(self.cohort.sites) + 1))
    }

    /// The finest lifted unit at which `peak` fits in so many bits, even after its weight has been rounded down.
    fn finest_that_fits(&self, peak: f64, bits: i32) -> f64 {
        WEIGHT_ROUNDING * peak * LIFT / (power_of_two(bits - 1) - 2.0 - f64::from(self.cohort.sites)).max(1.0)
    }
}

impl Wish {
    /// The unit of its first digit in the norm of a whole update, or 0 if that is to be as fine as a proof allows.
    fn first_unit(&self) -> f64 {
        if self.role.is_forecast() && self.unit.is_finite() { self.unit / LIFT / self.scale } else { 0.0 }
    }

    fn weight(&self, proof_unit: f64) -> u64 {
        let weight = ((self.first_unit() / proof_unit) as u64).max(1);
        let dropped = (weight.ilog2() + 1).saturating_sub(WEIGHT_BITS);
        weight >> dropped << dropped
    }
}
