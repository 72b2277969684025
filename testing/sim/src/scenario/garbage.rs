//! `[[garbage]]`: who sends what.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::fields::{Fields, Parsed};
use super::{Moment, When};

#[derive(Clone, Debug)]
pub struct Garbage {
    pub when: When,
    pub kinds: Vec<GarbageKind>,
    /// Senders of each kind.
    pub count: usize,
    pub manner: Manner,
}

/// How the senders of one event go about it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Manner {
    /// Without it, once in each attempt.
    pub requests_per_s: Option<f64>,
    /// For the two kinds of boost: how many times the bound, or the honest update, is sent.
    pub boost: f64,
    /// Whether a sender whose words differ from its commitments gives an inquest a false answer, or none at all.
    pub answers_inquests: bool,
    /// Whether a false size report cancels another site's, or understates the sender's own size.
    pub cancels_a_report: bool,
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
    BoostBehindHonestCommitments,
    FalseSizeReport,
    Spike,
    InconsistentKeySharesThenDrop,
    WrongUnmaskingHelp,
}

impl Garbage {
    /// For the report: the kinds that take no notice of the event's `at`.
    pub fn notes(&self) -> impl Iterator<Item = String> {
        let When { label, at, .. } = &self.when;
        let kinds = self.kinds.iter().filter(|kind| *at != Moment::Invited && kind.is_in_the_agents_work());
        kinds.map(move |kind| {
            format!("{label}: `at = \"{at}\"` has no effect on {kind}, which acts all round")
        })
    }

    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let usual = Manner::default();
        Ok(Self {
            when: When::parse(table)?,
            kinds: table.required("kinds")?,
            count: table.or("count", 1)?,
            manner: Manner {
                requests_per_s: table.amount("requests_per_s_each")?,
                boost: table.within("factor", 1.001, 1e6)?.unwrap_or(usual.boost),
                answers_inquests: table.or("answers_inquests", usual.answers_inquests)?,
                ..usual
            },
        })
    }
}

impl Default for Manner {
    fn default() -> Self {
        Self { requests_per_s: None, boost: 20.0, answers_inquests: true, cancels_a_report: false }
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

    /// It goes out with the agent's own messages, whatever the event's moment.
    pub fn is_in_the_agents_work(self) -> bool {
        self.is_a_bad_trainer() || self.spoils_shares()
    }

    /// The simulator makes a new upload under the agent's masks, and signs it.
    pub fn is_forged(self) -> bool {
        (Self::RandomMaskedPayload..=Self::Spike).contains(&self)
    }

    pub fn can_be_counted(self) -> bool {
        (Self::TrainerTimes1e9..=Self::SignFlippedUpdate).contains(&self)
            || matches!(
                self,
                Self::SameUpdateToEveryReplica
                    | Self::TwoDifferentUpdates
                    | Self::Spike
                    | Self::WrongUnmaskingHelp
            )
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

#[cfg(test)]
mod tests {
    use crate::scenario::tests::scenario;

    #[test]
    fn a_moment_that_has_no_effect_is_noted() {
        let notes = |at: &str| {
            let kinds = "['trainer_nan', 'endless_body', 'wrong_unmasking_help']";
            let scenario = scenario(&format!("[[garbage]]\nround = 1\nkinds = {kinds}\n{at}"));
            scenario.garbage[0].notes().collect::<Vec<_>>()
        };
        let note =
            |kind| format!("garbage[0]: `at = \"saved\"` has no effect on {kind}, which acts all round");
        assert_eq!(notes("at = 'saved'"), ["trainer_nan", "wrong_unmasking_help"].map(note));
        assert_eq!(notes(""), [""; 0]);
    }
}
