//! The plan that sites are sent, and why a round is repeated with another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::clipping::Clipping;
use crate::size::Size;

/// How a round's updates are clipped, and what its sum is expected to need. With the cohort, it gives each tensor its units
/// and its word width. The default is the plan of a first round.
///
/// Sites take it from a coordinator that they do not trust. So it must be bound into the masks, every value is valid, and
/// none allows more than the charter does.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub clipping: Clipping,
    pub words: Words,
    /// How many further digits each tensor has. Those past the end of the list have none.
    pub digits: Vec<u8>,
    /// The seed by which the pieces are turned. It is the hash of the model that was trained on, and a site takes no other.
    pub rotation: [u8; 32],
}

/// What an attempt sends of the large tensors' pieces, beside their samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Words {
    /// No words. The attempt only measures the levels, unless no piece has moved.
    #[default]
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
    /// The level of each piece of the mean, which is its root mean square. Those past the end of the list are zero.
    pub pieces: Vec<Size>,
    /// By how many bits the units must be finer, for the server's optimizer or for sites that are not counted.
    pub extra_bits: u8,
}

/// Why a round is repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RepeatCause {
    NoMedian,
    UpdatesGrew,
    BoundsFixed,
    /// The attempt only measured, as planned. Users see a `measured` line, and no repeat or abort.
    NoLevels,
    FailedCheck,
    Misfit,
    NoBound,
    Outlier,
    /// This and the next two are only in the audit lines of releases up to 0.5.0.
    SizeJumped,
    Wrapped,
    TooCoarse,
}

impl Plan {
    pub fn digits_of(&self, tensor: usize) -> usize {
        self.digits.get(tensor).map_or(0, |&digits| digits.into())
    }
}

impl fmt::Display for RepeatCause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoMedian => "the median size of the updates had to be measured first",
            Self::NoBound => "an update was far larger than the others, and there was no bound yet to clip it to",
            Self::Outlier => "an update was far larger than the others, and the bound was too wide to clip it",
            Self::UpdatesGrew => "the updates of several sites outgrew the learned bound",
            Self::BoundsFixed => {
                "it would have clipped more than clip_norm allows, and a wider bound would expose a site that an \
                 aborted sum clipped; if this goes on, have the trainers take smaller steps, and see `wardround status`"
            }
            Self::NoLevels => "the sizes of the large tensors' steps had to be measured first",
            Self::FailedCheck | Self::Wrapped => "a value of the sum may have been too large for its word, so all words are now wider",
            Self::Misfit | Self::SizeJumped | Self::TooCoarse => "the step of some tensor was too large for its words, or too small for its unit",
        })
    }
}
