//! The three secrets that a site deals, and the two passes in which some of them are opened.

use serde::{Deserialize, Serialize};

/// The three secrets that a site deals. The mask key and a seed together would bare a part of its upload, so a holder
/// releases either the mask key or the seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Secret {
    /// The seed of the mask that covers every row but the size report, opened when the site is counted.
    SelfSeed = 0,
    /// The secret half of the mask key, opened when the site is absent.
    MaskKey = 1,
    /// The seed of the mask that covers the size report, opened when the site is counted.
    ReportSeed = 2,
}

/// A sum is opened in two passes, so that a round whose size reports ask for another plan can end with no update opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pass {
    /// Opens the report seeds and the mask keys, which gives the sum of the size reports.
    Reports = 0,
    /// Opens the self seeds, which gives the rest of the sum.
    Updates = 1,
}

impl Secret {
    /// The three secrets, in the order of their indices.
    pub const ALL: [Self; 3] = [Self::SelfSeed, Self::MaskKey, Self::ReportSeed];

    /// Whether this secret of a site may be opened, given whether the seal counts that site.
    pub fn may_open(self, counted: bool) -> bool {
        counted == (self != Self::MaskKey)
    }

    /// The pass that opens this secret.
    pub fn pass(self) -> Pass {
        if self == Self::SelfSeed { Pass::Updates } else { Pass::Reports }
    }
}

impl Pass {
    /// The secrets that this pass opens.
    pub fn secrets(self) -> impl Iterator<Item = Secret> + Clone {
        Secret::ALL.into_iter().filter(move |secret| secret.pass() == self)
    }

    /// The secret of a site that this pass opens, given whether the seal counts that site.
    pub fn secret(self, counted: bool) -> Option<Secret> {
        self.secrets().find(|secret| secret.may_open(counted))
    }
}
