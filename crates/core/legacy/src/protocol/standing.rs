//! How far a study trusts each of its sites, and its sites as a whole. The ledger works both out.

use serde::{Deserialize, Serialize};

use crate::protocol::Refusal;

/// Where an enrolled site stands in a study. If several apply, the site has the last of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// Nothing is held against the site, and it is invited in its turn.
    Clear,
    /// The site was in every sum that `--validate` rejected. It takes turns with other such sites to sit out.
    BenchedForValidation,
    /// The site was in every sum of garbage that no inquest could explain. It takes turns with other such sites to sit out.
    BenchedForGarbage,
    /// The site's proofs for two lost rounds rest on masks that no neighbour has confirmed. It sits out while the study
    /// has sites to spare.
    BenchedForStrikes,
    /// The site owes a proof to an inquest that honest sites can bring about. It is invited only if the study cannot go
    /// on without it.
    Suspended,
    /// The site owes a proof to an inquest into sabotage, and is not invited until it gives one.
    Suspect,
    /// The site's membership has ended.
    Expired,
    /// The site's own signed messages prove that it broke the protocol.
    Convicted,
    /// An operator has removed it.
    Revoked,
}

/// How a study runs its rounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    #[default]
    Normal,
    /// A round was lost to garbage, and nobody has been convicted for it. Updates are encoded more coarsely, so that
    /// garbage either convicts its sender or starts a search for it.
    Strict,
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
            | Self::BenchedForGarbage
            | Self::BenchedForStrikes
            | Self::Suspended
            | Self::Suspect => None,
        }
    }

    /// Whether the ledger lets a leader invite the site. This is a safety rule. Which of these sites the leader does
    /// invite is policy.
    pub fn may_be_invited(self) -> bool {
        self.refusal().is_none() && self != Self::Suspect
    }
}
