//! How long a round's uploads are, and why. This is for the people who watch a study.

use serde::{Deserialize, Serialize};

use super::calibration::RepeatCause;

/// The length of a round's uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Width {
    /// The upload's length in words of four bytes.
    pub words: u64,
    pub parameters: u64,
    /// `None` if nearly all of the model is packed into one word for each parameter.
    pub doubled: Option<Doubled>,
}

/// Why an upload has two words for each parameter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Doubled {
    /// A model of up to `SMALL_MODEL` parameters is never packed.
    SmallModel,
    StrictMode,
    /// `versions_left` includes the version that this round is to make.
    AfterRepeat {
        cause: RepeatCause,
        versions_left: u32,
    },
    /// Some tensors need more words than usual, and those add over a tenth of a word for each parameter.
    Precision,
    /// The charter has every update clipped, so all tensors have one scale, at which one word is too coarse for some.
    Clipping,
}
