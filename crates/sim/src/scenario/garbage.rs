//! `[[garbage]]`: who sends what.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::When;
use super::fields::{Fields, Parsed};

#[derive(Clone, Debug)]
pub struct Garbage {
    pub when: When,
    pub kinds: Vec<GarbageKind>,
    /// Senders of each kind.
    pub count: usize,
    pub requests_per_s_each: Option<f64>,
}

/// In this order: outsiders, visible kinds, bad trainers, and kinds hidden by the mask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GarbageKind {
    UnknownCredential,
    EnrolledButNotInvited,
    ClaimsOtherSitesId,
    ReplayPreviousRound,
    FutureRound,
    SameUpdateToEveryReplica,
    TwoDifferentUpdates,
    OneElementShort,
    EndlessBody,
    RandomProtocolBytes,
    OneBytePerSecond,
    TrainerNan,
    #[serde(rename = "trainer_times_1e9")]
    TrainerTimes1e9,
    #[serde(rename = "sample_count_2_pow_40")]
    SampleCount2Pow40,
    SignFlippedUpdate,
    RandomMaskedPayload,
    OneMaskedElementCorruptedBeforeSigning,
    BoostedUpdate,
    InconsistentKeySharesThenDrop,
    WrongUnmaskingHelp,
}

impl Garbage {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self {
            when: When::parse(table)?,
            kinds: table.required("kinds")?,
            count: table.or("count", 1)?,
            requests_per_s_each: table.amount("requests_per_s_each")?,
        })
    }
}

impl GarbageKind {
    /// Its agent is honest, and sends whatever it makes of the trainer's work.
    pub fn is_a_bad_trainer(self) -> bool {
        (Self::TrainerNan..=Self::SignFlippedUpdate).contains(&self)
    }

    /// Its agent's messages are changed on their way out, and nothing is sent beside them.
    pub fn spoils_shares(self) -> bool {
        matches!(self, Self::InconsistentKeySharesThenDrop | Self::WrongUnmaskingHelp)
    }

    /// No node can tell it from an honest message as it arrives.
    pub fn is_hidden(self) -> bool {
        self >= Self::RandomMaskedPayload
    }

    pub fn can_be_counted(self) -> bool {
        (self > Self::TrainerNan && self != Self::InconsistentKeySharesThenDrop)
            || matches!(self, Self::SameUpdateToEveryReplica | Self::TwoDifferentUpdates)
    }

    /// What the sender's trainer multiplies its update by.
    pub fn factor(self) -> f32 {
        match self {
            Self::TrainerTimes1e9 => 1e9,
            Self::SignFlippedUpdate => -1.0,
            _ => 1.0,
        }
    }
}

/// As in a scenario file.
impl fmt::Display for GarbageKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
