//! The risks to privacy that a charter may accept, and how they are stored in it.
//!
//! The root's signature covers a charter's bytes, so a new field would void every charter of release 0.2.0. The accepted
//! risks therefore share the number `answer_deadline_s`, in bits that no study file could set, since TOML's integers are
//! signed. A charter that accepts no risk has the same bytes as before. In JSON the two are separate keys.

use std::collections::BTreeSet;

use serde::{Deserialize, Deserializer, Serialize};

/// Something that can expose a hospital's update, and is refused unless the charter accepts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Risk {
    /// Training on a model that another study trains on too. The two studies' steps can be subtracted.
    SameModel,
    /// Updates with only a few distinct values, such as signs. Each can be read from a single sum.
    FewValues,
}

/// The longest `answer_deadline_s` beside which risks can be stored.
pub(crate) const LONGEST_DEADLINE_S: u64 = (1 << 48) - 1;
pub(crate) const HAS_RISKS: u64 = 1 << 63;

impl Risk {
    pub(crate) const ALL: [Self; 2] = [Self::SameModel, Self::FewValues];

    pub(crate) fn bit(self) -> u64 {
        (LONGEST_DEADLINE_S + 1) << self as u32
    }
}

/// The terms of a study that decide whether it may train on the same model as another.
#[derive(Clone, Copy, Debug)]
pub struct ModelUse {
    pub trains: bool,
    pub has_noise: bool,
    /// The charter accepts [`Risk::SameModel`].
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

/// Reads the key `accepted_risks`, which takes no bytes of its own in the binary encoding.
pub(crate) fn only_from_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeSet<Risk>, D::Error> {
    if deserializer.is_human_readable() { BTreeSet::deserialize(deserializer) } else { Ok(BTreeSet::new()) }
}
