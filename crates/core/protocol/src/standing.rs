//! How far a study trusts each of its sites. The ledger works it out.

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Where an enrolled site stands in a study. If several apply, the site has the last of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Nothing is held against the site, and it is invited in its turn.
    Clear,
    /// The site was in every sum that `--validate` rejected. It takes turns with other such sites to sit out.
    BenchedForValidation,
    /// The site's answers to two inquests rest on edges that a silent neighbour has not confirmed. It sits out while the
    /// study has sites to spare.
    BenchedForStrikes,
    /// The site owes one inquest a reply. It is invited only if the study cannot go on without it.
    Suspended,
    /// The site owes two inquests or more a reply, and is not invited. In a study without noise, that ends after a time.
    Suspect,
    /// The site's hospital has not approved the revision in force, and sits out until it does.
    Unapproved,
    /// The site's membership has ended.
    Expired,
    /// The site's own signed messages prove that it broke the protocol.
    Convicted,
    /// An operator has removed it.
    Revoked,
}

impl Standing {
    /// Why every message of the site is refused. A site with no such reason is said to be in good standing.
    pub fn refusal(self) -> Option<Refusal> {
        match self {
            Self::Expired => Some(Refusal::MembershipEnded),
            Self::Convicted => Some(Refusal::Convicted),
            Self::Revoked => Some(Refusal::Revoked),
            Self::Clear
            | Self::BenchedForValidation
            | Self::BenchedForStrikes
            | Self::Suspended
            | Self::Suspect
            | Self::Unapproved => None,
        }
    }

    /// Whether the site is late with a reply to an inquest.
    pub fn owes_answer(self) -> bool {
        matches!(self, Self::Suspended | Self::Suspect)
    }

    /// Whether the ledger lets a leader invite the site. This is a safety rule. Which of these sites the leader does
    /// invite is policy.
    pub fn may_be_invited(self) -> bool {
        self.refusal().is_none() && !matches!(self, Self::Suspect | Self::Unapproved)
    }

    /// The same word as in JSON.
    pub fn word(self) -> &'static str {
        match self {
            Self::Clear => "clear",
            Self::BenchedForValidation => "benched_for_validation",
            Self::BenchedForStrikes => "benched_for_strikes",
            Self::Suspended => "suspended",
            Self::Suspect => "suspect",
            Self::Unapproved => "unapproved",
            Self::Expired => "expired",
            Self::Convicted => "convicted",
            Self::Revoked => "revoked",
        }
    }
}
