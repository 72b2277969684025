//! Fits a plan to the cohort that has formed, since the level of a sum depends on which of its sites are counted.
//!
//! What the sites' updates have in common adds up with their weights. The rest adds up with the norm of their weights, which
//! one heavy site can change several times over. Nobody knows which part a piece has more of, so the words get room for
//! both, from the whole cohort down to a cohort without its heaviest sites. Only public weights are used.
//! `journal/absent-giants.md` has the figures.

use wardround_plan::{
    Forecast, Levels, Plan, Size, Terms, Turnout, Weights, Words, norm_of_weights, power_of_two,
};

use super::units::{bits_for, spare_fineness};

/// Room for a rarer absence would cost more than the second uploads that it saves.
const RAREST: f64 = 0.02;

/// Sites of like weight share a team, and so are absent together. Most teams have this many.
const TEAM: usize = 3;

/// So much of a forecast's own room, at each end, is counted on. The step seldom changes most just when the sites do.
const SHARED_ROOM: f64 = 1.3;

/// No room is made for a sum that is smaller than this share of the last mean, unless the last sum was.
const DEEPEST_FALL: f64 = 1.0 / 32.0;

/// The sums that a cohort is likely to give, all as shares of its weight.
pub(crate) struct Outlook {
    cohort: Weights,
    /// The greatest and the least norm of the counted weights.
    most_norm: f64,
    least_norm: f64,
    /// The least counted weight.
    least_share: f64,
    /// The share of the cohort's sites that is counted.
    sites_share: f64,
    /// Whether other sites may be counted than in the last sum.
    may_differ: bool,
}

/// The forecast's plan, with room for the sums that a cohort of these `weights` is likely to give. If that is just the last
/// sum's sites again, the plan stays as it is.
pub fn plan_for_cohort(terms: &Terms, forecast: &Forecast, weights: &[u32]) -> Plan {
    let outlook = Outlook::of_cohort(weights, forecast.planner.turnout);
    let words = match &forecast.plan.words {
        Words::Shown(levels) | Words::Forecast(levels) if outlook.may_differ => {
            Words::Forecast(outlook.fit(terms, forecast, levels, forecast.planner.turnout))
        }
        words => words.clone(),
    };
    Plan { words, ..forecast.plan.clone() }
}

impl Outlook {
    fn of_cohort(weights: &[u32], last: Turnout) -> Self {
        let mut weights = weights.to_vec();
        weights.sort_unstable();
        let (cohort, chance) = (Weights::of(weights.iter().copied()), f64::from(last.absent_per_mille) / 1e3);
        let all_absent = std::iter::successors(Some(chance), |so_far| Some(so_far * chance));
        let teams = all_absent.take(weights.len()).take_while(|&chance| chance >= RAREST).count();
        let absent = (chance * weights.len() as f64).ceil() as usize;
        let absent = if teams == 0 { 0 } else { absent.min(weights.len().saturating_sub(1)) };
        // The heaviest go first, and the other absences fall evenly on the rest.
        let rest = &weights[..weights.len() - absent.min(TEAM * teams)];
        let (present, total) = ((weights.len() - absent) as f64, cohort.total as f64);
        let kept = present / rest.len() as f64;
        Self {
            cohort,
            most_norm: norm_of_weights(&weights) / total,
            least_norm: norm_of_weights(rest) * kept.sqrt() / total,
            least_share: cohort.share(Weights::of(rest.iter().copied()).total) * kept,
            sites_share: present / weights.len() as f64,
            may_differ: absent > 0 || cohort != last.counted,
        }
    }

    /// The one sum that this cohort has given.
    pub fn of_sum(cohort: Weights, sum: Turnout, last: Turnout) -> Self {
        let norm = sum.weight_norm.lifted() / cohort.total as f64;
        Self {
            cohort,
            most_norm: norm,
            least_norm: norm,
            least_share: sum.share.lifted(),
            sites_share: f64::from(sum.counted.sites) / f64::from(cohort.sites),
            may_differ: sum.counted != last.counted || sum.counted != cohort,
        }
    }

    /// The levels to forecast, given the `levels` of a mean that had the turnout `basis`.
    pub fn fit(&self, terms: &Terms, forecast: &Forecast, levels: &Levels, basis: Turnout) -> Levels {
        if !self.may_differ || basis.counted.total == 0 || self.cohort.total == 0 {
            return levels.clone();
        }
        // These are levels of the sum, as multiples of that mean's.
        let basis_norm = basis.weight_norm.lifted() / basis.counted.total as f64;
        let highest = (self.most_norm / basis_norm / SHARED_ROOM).max(1.0);
        let mut lowest = (self.least_norm / basis_norm).min(self.least_share).max(DEEPEST_FALL);
        if self.sites_share < 1.0 {
            // It may always be the heaviest that are missing.
            lowest = lowest.min(basis.share.lifted());
        }
        let spare = SHARED_ROOM * spare_fineness(terms, self.cohort.sites);
        let room = forecast.planner.room_for_unlike_sites();
        let more_bits = bits_for(highest / lowest * self.sites_share.sqrt() / spare) + 2 * room;

        // The only site that moves a piece may have been absent.
        let saved = forecast.planner.levels.as_ref().map_or(&[][..], |it| &it.pieces);
        let level = |(index, &level): (usize, &Size)| {
            let level = if level == Size::ZERO { saved.get(index).copied().unwrap_or(level) } else { level };
            Size::at_least(level.lifted() * highest * power_of_two(room.into()))
        };
        let pieces = levels.pieces.iter().enumerate().map(level).collect();
        Levels { pieces, extra_bits: levels.extra_bits.saturating_add(more_bits) }
    }
}
