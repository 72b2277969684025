//! The three secrets that a site deals, and the two passes in which some of them are opened.

use crate::proofs::Side;
use serde::{Deserialize, Serialize};

/// The three secrets that a site deals. The mask key and a seed together would bare a part of its upload, so a holder
/// releases either the mask key or the seeds.
///
/// With noise, each seed masks one `Side` instead. The coordinator can then read the shares of only one.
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
    /// Opens the self seeds, which gives the rest of the sum. With noise, it opens the seeds of one side, and the first
    /// pass opens only mask keys.
    Updates = 1,
}

impl Secret {
    /// The three secrets, in the order of their indices.
    pub const ALL: [Self; 3] = [Self::SelfSeed, Self::MaskKey, Self::ReportSeed];

    /// Whether this secret of a site may be opened, given whether the seal counts that site and which side is opened.
    pub fn may_open(self, counted: bool, side: Option<Side>) -> bool {
        match self {
            Self::SelfSeed => counted && side != Some(Side::Minus),
            Self::MaskKey => !counted,
            Self::ReportSeed => counted && side != Some(Side::Plus),
        }
    }

    /// The pass that opens this secret.
    pub fn pass(self, side: Option<Side>) -> Pass {
        match (self, side) {
            (Self::MaskKey, _) | (Self::ReportSeed, None) => Pass::Reports,
            (Self::SelfSeed, _) | (Self::ReportSeed, Some(_)) => Pass::Updates,
        }
    }

    /// The secret that the second pass opens of each counted site.
    pub fn of_updates(side: Option<Side>) -> Self {
        if side == Some(Side::Minus) { Self::ReportSeed } else { Self::SelfSeed }
    }
}

impl Pass {
    /// The secrets that belong to this pass.
    pub fn secrets(self, side: Option<Side>) -> impl Iterator<Item = Secret> + Clone {
        Secret::ALL.into_iter().filter(move |secret| secret.pass(side) == self)
    }

    /// The secret of a site that this pass opens, given whether the seal counts that site and which side is opened.
    pub fn secret(self, counted: bool, side: Option<Side>) -> Option<Secret> {
        self.secrets(side).find(|secret| secret.may_open(counted, side))
    }
}
