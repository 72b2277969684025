//! The plan that sites are sent, and what the ledger keeps in order to make the next one.

use serde::{Deserialize, Serialize};

use crate::plan::clipping::Clipping;
use crate::plan::size::Size;

/// How a round's updates are clipped, and what its sum is expected to need. With the cohort, it gives each tensor a unit and
/// a word width. The default is the plan of a first round.
///
/// Sites take it from a coordinator that they do not trust. So it must be bound into the masks, every value is valid, and
/// none allows more than the charter does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub clipping: Clipping,
    /// For each tensor in order. One that has never moved has `None`, or lies past the end of the list.
    pub tensors: Vec<Option<Span>>,
    /// Every tensor has its *safe width*, which no sum of proven updates can overflow.
    pub has_safe_widths: bool,
}

/// The two ends of what one tensor's words must cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The L2 norm that the rounding errors in the sum may have. It gives the unit.
    pub error: Size,
    /// The largest magnitude that the sum's words must hold. It gives the width.
    pub peak: Size,
}

/// All that a study has learned about its updates. The default has learned nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forecast {
    /// The plan of the next round.
    pub plan: Plan,
    /// For each tensor, what the last saved sums that moved it needed, oldest first and without headroom.
    pub history: Vec<Vec<Span>>,
    /// For each tensor, how many sums in a row have been saved without moving it.
    pub idle_versions: Vec<u8>,
    /// For each tensor, whether a sum has ever been too coarse for it in the way that a false move mark causes.
    pub doubted: Vec<bool>,
    /// The size reports of the last saved sum in which a site moved.
    pub reported: Option<Reported>,
    pub misfits: Misfits,
    pub backoff: Backoff,
}

/// The norms of the whole updates in one sum, after clipping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reported {
    pub median: Size,
    pub largest: Size,
    /// The counted share of the cohort's weight. It needs no lift, and has none.
    pub share: Size,
}

/// How plans have failed since the last saved version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Misfits {
    /// A sum wrapped, or the size reports showed that it would.
    pub has_wrapped: bool,
    pub has_jumped: bool,
    pub coarse_sums: u8,
}

/// How cautious plans are after misfits. A site that causes one whenever it can so causes ever fewer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backoff {
    /// It rises after each version with a misfit, and doubles the unit's headroom and the two holds below.
    pub level: u8,
    /// Versions without a misfit or a hold since the level changed.
    pub clean_versions: u32,
    /// How many versions are still to be made at the safe widths.
    pub safe_versions: u32,
    /// How many versions are still to be made with units that suit any step.
    pub fine_versions: u32,
    /// A sum was too coarse in spite of that hold. Until the level is low again, holds take the finest units.
    pub holds_finest: bool,
}

/// Why a round is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepeatCause {
    NoMedian,
    UpdatesGrew,
    BoundsFixed,
    SizeJumped,
    Wrapped,
    TooCoarse,
    NoBound,
}

impl Forecast {
    /// A forecast that clips as an earlier sum did and knows nothing else, for a restored or migrated study.
    pub fn with_clipping(clipping: Clipping) -> Self {
        Self { plan: Plan { clipping, ..Plan::default() }, ..Self::default() }
    }
}
