//! What the ledger keeps in order to make the next plan, and how it chooses the words from what the last attempts have shown.

use serde::{Deserialize, Serialize};

use crate::classes::Class;
use crate::clipping::Clipping;
use crate::plan::{Levels, Plan, Words};
use crate::size::{Size, power_of_two};
use crate::turnout::Turnout;

/// After so many misfits in one version, the words are wide.
const MOST_MISFITS: u8 = 3;

/// The forecast is used while it has suited the last version, and missed fewer than so many of the last eight.
const TOO_MANY_MISSES: u32 = 2;

/// The second step is planned at this many times the first. A warm-up doubles it, and the words then hold that too.
const SECOND_STEP: f64 = 1.25;

/// How many further versions stay wide after each need for it.
const HOLDS: [u8; 5] = [0, 1, 3, 7, 16];

/// So many narrow versions in a row shorten the next hold by one step.
const FORGIVEN_AFTER: u8 = 16;

/// For so many versions after one that needed more digits, small tensors keep those that they have. That doubles whenever
/// the need returns, so a hostile site can buy ever fewer repeats.
const DIGIT_VERSIONS: u8 = 8;

/// A second misfit shows that the sites' updates differ by more than their weights explain. The last narrow attempt then
/// has this many more bits of room at each end, which is far cheaper than wide words.
const LAST_ROOM: u8 = 4;

/// For so many versions from then on the room is two bits, and for as many again it is one.
const WARY_VERSIONS: u8 = 4;

/// All that a study has learned about its updates. The default has learned nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// The plan of the next round, before it is fitted to the cohort.
    pub plan: Plan,
    pub planner: Planner,
    pub outliers: Outliers,
}

/// What decides whether the bound on outliers is wide, or *tight*: just the signed factor above the rest of the sites.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outliers {
    /// For how many more versions it is tight.
    pub tight_versions: u8,
    /// The rest counts as at least this class for `held_versions` more versions, since a bound had to give way to it.
    pub held_rest: Class,
    pub held_versions: u8,
    /// The bound narrows no more until the next version: it has done so once, or a sum was opened under it.
    pub is_settled: bool,
}

/// What a study has learned about its sums. The default has learned nothing, and suits a restore or going back too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planner {
    /// The levels of the last saved mean. An idle tensor has those of the last that moved it.
    pub levels: Option<Levels>,
    /// Who was counted in that mean.
    pub saved_turnout: Turnout,
    /// Who was counted in the sum that gave the plan its levels.
    pub turnout: Turnout,
    wary_versions_left: u8,
    /// The part of the extra bits that the optimizer needs.
    pub optimizer_bits: u8,
    /// A bit for each of the last eight versions, which is set if the forecast missed it or would have.
    misses: u8,
    /// The misfits since the last saved version.
    misfits: u8,
    /// How long the last hold on digits was, and how much of it is left.
    digit_versions: u8,
    digit_versions_left: u8,
    /// The index of the next hold among the [`HOLDS`].
    needs: u8,
    wide_versions_left: u8,
    narrow_versions: u8,
}

impl Planner {
    /// Whether a large tensor may still get more digits in this version.
    pub fn may_deepen(&self) -> bool {
        self.misfits < MOST_MISFITS
    }

    /// The bits of room at each end for sites whose updates are unlike the others', if other sites may be counted.
    pub fn room_for_unlike_sites(&self) -> u8 {
        if self.misfits > 1 { LAST_ROOM } else { self.wary_versions_left.div_ceil(WARY_VERSIONS) }
    }

    /// Whether more digits have been needed lately.
    pub fn keeps_digits(&self) -> bool {
        self.digit_versions_left > 0
    }
}

impl Levels {
    fn times(&self, factor: f64, more_bits: u8) -> Self {
        let pieces = self.pieces.iter().map(|level| Size::at_least(level.lifted() * factor)).collect();
        Self { pieces, extra_bits: self.extra_bits.saturating_add(more_bits) }
    }
}

impl Forecast {
    /// A forecast that clips as an earlier sum did and knows nothing else, for a restored or migrated study.
    pub fn with_clipping(clipping: Clipping) -> Self {
        let outliers = Outliers { is_settled: clipping.bound.is_some(), ..Outliers::default() };
        Self { plan: Plan { clipping, ..Plan::default() }, outliers, ..Self::default() }
    }

    /// This forecast in a round that has the `plan`. It keeps its own levels, so that they are never fitted to a cohort twice.
    pub fn under(&self, plan: &Plan) -> Self {
        let words = if plan.words == Words::Wide { Words::Wide } else { self.plan.words.clone() };
        Self { plan: Plan { words, ..plan.clone() }, ..self.clone() }
    }

    /// Notes that the size reports called for another clipping bound. The samples stayed masked, and the levels will change.
    pub fn note_new_bound(&mut self) {
        self.go_on_with(Words::Samples);
    }

    /// Notes that narrow words did not match their commitments. They may have wrapped, or a site has cheated.
    pub fn note_failed_check(&mut self) {
        self.plan.words = Words::Wide;
    }

    /// Notes that the plan did not suit a sum, which has `shown` these levels.
    pub fn note_misfit(&mut self, shown: Levels) {
        self.planner.misfits = self.planner.misfits.saturating_add(1);
        if self.planner.misfits > 1 {
            self.planner.wary_versions_left = 2 * WARY_VERSIONS;
        }
        self.go_on_with(match self.planner.misfits {
            1 => Words::Shown(shown),
            // One more bit is far cheaper than wide words.
            ..MOST_MISFITS => Words::Forecast(shown),
            _ => Words::Wide,
        });
    }

    /// Notes that a misfit has called for these further digits.
    pub fn note_digits(&mut self, digits: Vec<u8>) {
        self.plan.digits = digits;
        self.planner.digit_versions = self.planner.digit_versions.saturating_mul(2).max(DIGIT_VERSIONS);
        self.planner.digit_versions_left = self.planner.digit_versions;
    }

    /// Notes the `levels` of a saved mean. `has_missed` says whether the forecast missed it, or would have. While that is not
    /// trusted, the next attempt only measures, unless the model is so small that some `room` in bits each way costs less.
    pub fn note_saving(&mut self, levels: Levels, digits: Vec<u8>, has_missed: bool, room: u8) {
        let planner = &mut self.planner;
        if self.plan.words != Words::Wide {
            planner.narrow_versions = planner.narrow_versions.saturating_add(1) % FORGIVEN_AFTER;
            planner.needs = planner.needs.saturating_sub((planner.narrow_versions == 0).into());
        } else if planner.wide_versions_left > 0 {
            planner.wide_versions_left -= 1;
        } else {
            planner.needs = planner.needs.min(HOLDS.len() as u8 - 1);
            planner.wide_versions_left = HOLDS[usize::from(planner.needs)];
            (planner.needs, planner.narrow_versions) = (planner.needs + 1, 0);
        }
        planner.misses = planner.misses << 1 | u8::from(has_missed);
        let has_suited = planner.levels.is_some() && !has_missed;
        self.plan.words = match planner.wide_versions_left {
            // A model without pieces has the same plan in every version.
            _ if levels.pieces.is_empty() => Words::Samples,
            1.. => Words::Wide,
            _ if has_suited && planner.misses.count_ones() < TOO_MANY_MISSES => {
                Words::Forecast(levels.clone())
            }
            _ if room > 0 => Words::Forecast(levels.times(power_of_two(room.into()), 2 * room)),
            _ if planner.levels.is_none() => Words::Forecast(levels.times(SECOND_STEP, 0)),
            _ => Words::Samples,
        };
        self.plan.digits = digits;
        (planner.levels, planner.saved_turnout, planner.misfits) = (Some(levels), planner.turnout, 0);
        planner.wary_versions_left = planner.wary_versions_left.saturating_sub(1);
        planner.digit_versions_left = planner.digit_versions_left.saturating_sub(1);
    }

    /// Once the words are wide, they stay so until a version is saved.
    fn go_on_with(&mut self, words: Words) {
        if self.plan.words != Words::Wide {
            self.plan.words = words;
        }
    }
}
