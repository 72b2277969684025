//! The plan that sites are sent, and what the ledger keeps in order to choose it. There are no floats here.

use serde::{Deserialize, Serialize};
use wardround_plan::Size;

/// The most attempts with one training that are sealed. The last is wide.
const ATTEMPTS: u32 = 4;

/// The forecast is used while it has suited the last version, and missed fewer than so many of the last eight.
const TOO_MANY_MISSES: u32 = 2;

/// How many further versions stay wide after each need for it.
const HOLDS: [u8; 5] = [0, 1, 3, 7, 16];

/// So many narrow versions in a row shorten the next hold by one step.
const FORGIVEN_AFTER: u8 = 16;

/// What an attempt sends beside its samples. Sites take it from a coordinator that they do not trust, so it must be bound
/// into the masks, and every value is valid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// No words. The attempt only measures the levels, unless nothing has moved.
    Samples,
    /// Words for just these levels, which the same updates have shown.
    Shown(Levels),
    /// Words with room for levels that differ from these by a factor of about two.
    Forecast(Levels),
    /// Words of 64 bits in the finest unit, which cannot wrap.
    Wide,
}

/// What a sum has shown.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// The level of each piece of the mean. Those past the end of the list are zero.
    pub pieces: Vec<Size>,
    /// By how many bits the units must be finer, for the server's optimizer or for sites that are not counted.
    pub extra_bits: u8,
}

/// All that a study has learned about its sums. The default has learned nothing, and suits a restore or going back too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Planner {
    /// The levels of the last saved mean.
    pub(crate) forecast: Option<Levels>,
    /// The part of the extra bits that the optimizer needs.
    pub(crate) optimizer_bits: u8,
    /// A bit for each of the last eight versions, which is set if the forecast missed it or would have.
    misses: u8,
    /// The last version had a forecast, which suited it or would have.
    has_suited: bool,
    since_saving: Found,
    /// The index of the next hold among the [`HOLDS`].
    needs: u8,
    wide_versions_left: u8,
    narrow_versions: u8,
}

/// What the last attempt at this version has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Found {
    #[default]
    Nothing,
    NewBound,
    Misfit(Levels),
    FailedCheck,
}

impl Planner {
    /// The plan of the next attempt, if so many with the same training have been sealed.
    pub fn plan(&self, sealed: u32) -> Plan {
        let is_trusted = self.has_suited && self.misses.count_ones() < TOO_MANY_MISSES;
        match (&self.since_saving, &self.forecast) {
            _ if sealed >= ATTEMPTS - 1 || self.wide_versions_left > 0 => Plan::Wide,
            (Found::FailedCheck, _) => Plan::Wide,
            (Found::Misfit(levels), _) if sealed == 1 => Plan::Shown(levels.clone()),
            // Other sites may be counted each time, and one more bit is far cheaper than wide words.
            (Found::Misfit(levels), _) => Plan::Forecast(levels.clone()),
            (Found::Nothing, Some(levels)) if is_trusted => Plan::Forecast(levels.clone()),
            (Found::Nothing | Found::NewBound, _) => Plan::Samples,
        }
    }

    /// Notes that the size reports called for another clipping bound. The samples stayed masked, and the levels will change.
    pub fn note_new_bound(&mut self) {
        if self.since_saving != Found::FailedCheck {
            self.since_saving = Found::NewBound;
        }
    }

    /// Notes that narrow words did not match their commitments. They may have wrapped, or a site has cheated.
    pub fn note_failed_check(&mut self) {
        self.since_saving = Found::FailedCheck;
    }

    pub(crate) fn note_misfit(&mut self, shown: Levels) {
        self.since_saving = Found::Misfit(shown);
    }

    pub(crate) fn note_saving(&mut self, levels: Levels, is_wide: bool, has_missed: bool) {
        if !is_wide {
            self.narrow_versions = self.narrow_versions.saturating_add(1) % FORGIVEN_AFTER;
            self.needs = self.needs.saturating_sub((self.narrow_versions == 0).into());
        } else if self.wide_versions_left > 0 {
            self.wide_versions_left -= 1;
        } else {
            self.needs = self.needs.min(HOLDS.len() as u8 - 1);
            self.wide_versions_left = HOLDS[usize::from(self.needs)];
            (self.needs, self.narrow_versions) = (self.needs + 1, 0);
        }
        self.misses = self.misses << 1 | u8::from(has_missed);
        self.has_suited = self.forecast.is_some() && !has_missed;
        (self.forecast, self.since_saving) = (Some(levels), Found::Nothing);
    }
}
