//! A site's vote on whether a new version is better than the best so far. `journal/votes-for-the-best.md` has the trials.
//!
//! Pooled figures cannot choose the best version. They come from different sites in each round, small counts hide them, and
//! any one site can move them as it likes. So each site compares the two versions on its own records, and sends one ballot.

use std::fmt;

use wardround_plan::BallotPart;

/// One site's exact figure for one version. It never leaves the site.
#[derive(Clone, Copy)]
pub struct OwnFigure {
    pub(super) value: f64,
    /// The records on which the version was evaluated, as far as the trainer has said.
    pub(super) records: u64,
    /// For an AUROC, the records of the rarer class.
    pub(super) cases: Option<u64>,
}

/// One site's vote. The default abstains.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Ballot {
    /// From `-FULL` to `FULL`. It is positive if the new version is better.
    lead: Option<i64>,
}

/// How a vote on a version has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Vote {
    Won,
    Lost,
}

/// The size of a full vote. A half vote is 1, so no site can outweigh two that agree.
const FULL: i64 = 2;
/// An AUROC gets a full vote if its gain, times the site's cases, is at least this. With few cases, a smaller one is mostly
/// chance.
const CLEAR_GAIN_IN_CASES: f64 = 0.2;

impl OwnFigure {
    /// Whether the two may come from the same records.
    pub fn is_like(self, other: Self) -> bool {
        self.records == other.records
    }
}

impl Ballot {
    /// A ballot's place in an upload. A whole number beyond `FULL` would break this limit by itself, so the proof of the
    /// norm holds a site to one vote.
    pub const PART: BallotPart = BallotPart { values: 2, value_bits: 2, limit: 2 * (FULL * FULL) as u128 };

    /// The vote of a site that has a figure for the new version, while there is no best one yet.
    pub const FOR_THE_FIRST: Self = Self { lead: Some(FULL) };

    /// Compares a site's two figures. `gain` says by how much a value beats another.
    pub fn comparing(new: OwnFigure, best: OwnFigure, gain: impl Fn(f64, f64) -> f64) -> Self {
        let gain = gain(new.value, best.value);
        let is_clear = new.cases.is_none_or(|cases| gain.abs() * cases as f64 >= CLEAR_GAIN_IN_CASES);
        let sign = i64::from(gain > 0.0) - i64::from(gain < 0.0);
        Self { lead: Some(sign * if is_clear { FULL } else { 1 }) }
    }

    /// The lead, and then whether the site votes at all. The second is at either end of what the proof allows, so that no
    /// site can count as several voters, or take another's presence away.
    pub fn integers(self) -> [i64; 2] {
        [self.lead.unwrap_or(0), if self.lead.is_some() { FULL } else { -FULL }]
    }

    /// Reads the sum of so many sites' ballots. It is `None` if fewer than `least_voters` have voted. A tie loses.
    pub fn tally([lead, presence]: [i64; 2], sites: u32, least_voters: u32) -> Option<Vote> {
        let voters = (presence + FULL * i64::from(sites)) / (2 * FULL);
        (voters >= least_voters.into()).then_some(if lead > 0 { Vote::Won } else { Vote::Lost })
    }
}

impl fmt::Debug for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Ballot(redacted)")
    }
}
