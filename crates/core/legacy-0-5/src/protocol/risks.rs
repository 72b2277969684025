//! The risks to privacy that a charter may accept.

use serde::{Deserialize, Serialize};

/// Something that can expose a hospital's update, and is refused unless the charter accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Risk {
    /// Training on a model that another study trains on too. The two studies' steps can be subtracted.
    SameModel,
    /// Updates with only a few distinct values, such as signs. Each can be read from a single sum.
    FewValues,
    /// Keeping the true weights even if one site outweighs the rest. The sum is then nearly that site's update.
    DominantSite,
    /// Named sums over other sites than in the round before. Their difference can be one site's own numbers.
    ChangingSites,
}

/// The terms of a study that decide whether it may train on the same model as another.
#[derive(Clone, Copy, Debug)]
pub struct ModelUse {
    pub trains: bool,
    pub has_noise: bool,
    /// The charter accepts `Risk::SameModel`.
    pub accepts_sharing: bool,
}

impl ModelUse {
    /// Whether this study may start from a model that `earlier` trains on.
    pub fn may_follow(self, earlier: Self) -> bool {
        !(self.trains && earlier.trains) || (self.has_noise && earlier.has_noise) || self.accepts_sharing
    }

    /// Whether two studies that have both been started may train on one model. The signature for the later one covers both.
    pub fn may_share_with(self, other: Self) -> bool {
        self.may_follow(other) || other.may_follow(self)
    }
}
