//! The ways in which a coordinator can be caught lying.

use serde::Serialize;
use wardround_identity::Name;
use wardround_protocol::privacy::BadPrivacy;
use wardround_protocol::{ForbiddenChange, Version};
use wardround_secagg::{HolderIndex, RingIndex};

/// Exactly how the coordinator broke the protocol. No crash, delay or lost message can cause any of these.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Misbehaviour {
    #[error("it sent an invitation to round {round}, which is not the round under way")]
    ReplayedRound { round: u64 },
    #[error("it sent two different invitations to one round")]
    SecondInvitation,
    #[error("the study's charter is not signed by the alliance's root key")]
    UnsignedCharter,
    #[error("it asked for more than the {max} versions that the charter allows")]
    TooManyVersions { max: u64 },
    #[error("it asked for a scoring round, which the charter does not have")]
    UnsignedScoring,
    #[error("it named other studies than the charter does as the source of the local tensors")]
    UnsignedLocalTensors,
    #[error("the charter's terms for showing single hospitals' figures are unsound: {0}")]
    UnsoundDisclosure(wardround_protocol::BadShownSites),
    #[error("its invitation has a team that would not hide its sites: {0}")]
    UnsoundTeams(wardround_disclosure::Unfit),
    #[error("its invitation has other teams or weights than the lead's mandate")]
    TeamsAgainstMandate,
    #[error(
        "its invitation gives {site} no team, or another weight than the site has dealt or the charter allows"
    )]
    WeightAgainstTeam { site: Name },
    #[error("it sealed a set that is not made of whole teams: {0}")]
    BrokenTeam(wardround_disclosure::NotWhole),
    #[error("the round's quorum of {quorum} is below the charter's least, {least}")]
    QuorumBelowCharter { quorum: u32, least: u32 },
    #[error("a quorum of {quorum} hides nobody from {colluders} colluding site(s)")]
    QuorumTooSmall { quorum: u32, colluders: u32 },
    #[error("the round's time box of {told_ms} ms is below the charter's least training time, {least_ms} ms")]
    TrainingBelowCharter { told_ms: u64, least_ms: u64 },
    #[error("it extended the time box by {told_ms} ms, but the charter allows at most {most_ms} ms")]
    DeadlineBeyondCharter { told_ms: u64, most_ms: u64 },
    #[error("it gave the trainer settings that the root did not sign: {0}")]
    SettingsAgainstCharter(ForbiddenChange),
    #[error("it runs a study whose privacy terms do not hold: {0}")]
    UnsoundPrivacy(BadPrivacy),
    #[error("version 0 is not the charter's first model")]
    WrongFirstModel,
    #[error("it named a model of {bytes} bytes, and the charter's has {signed}")]
    WrongModelSize { bytes: u64, signed: u64 },
    #[error("it sent a model whose tensor names, shapes or number formats are not the charter's")]
    WrongLayout,
    #[error(
        "it sent a model whose header, frozen tensors or local tensors are not those that the charter signs"
    )]
    WrongFixedPart,
    #[error("it named version {} as the newest, after version {}", told.number, seen.number)]
    VersionWentBack { seen: Version, told: Version },
    #[error("version {} had the hash {}, and now has {}", seen.number, seen.hash, told.hash)]
    VersionChanged { seen: Version, told: Version },
    #[error("it invited this site to round {joined}, and now says that its newest round is {newest}")]
    RoundWentBack { joined: u64, newest: u64 },
    #[error("it asked for the updates of a training that is over, or has not begun")]
    WrongTraining,
    #[error("it asked for this site's update again, but with another model, other settings or another team")]
    TrainingChanged,
    #[error("it asked for the same updates again after the last seal that the protocol allows")]
    TooManySeals,
    #[error("it would count another update of {site} than a seal of the same training has counted")]
    SecondUpdate { site: Name },
    #[error("it would clip the same updates otherwise than in the sum that it has opened")]
    ClippedOtherwise,

    #[error("it sent a notice before the one that it builds on")]
    OutOfOrder,
    #[error("the root key did not certify {site} as a site")]
    InventedSite { site: Name },
    #[error("the membership of {site} has ended")]
    FormerSite { site: Name },
    #[error("the charter does not name {site} among the study's sites")]
    SiteOfAnotherStudy { site: Name },
    #[error("{site} appears twice, by name or by key")]
    RepeatedSite { site: Name },

    #[error("the committee has {size} holders, and needs from {least} to {most}")]
    CommitteeSize { size: usize, least: u32, most: u32 },
    #[error("the committee is not in order of names")]
    UnsortedCommittee,
    #[error("{site} did not sign its keys for this study and round")]
    ForgedKeys { site: Name },
    #[error("no deal can be made to the committee: it has an invalid key, or too few holders")]
    UnusableCommittee,
    #[error("it named two different committees for one round")]
    SecondCommittee,

    #[error("the context does not belong to the invitation that this site was given")]
    ContextAgainstInvitation,
    #[error("the context names another committee than the one that this site was shown")]
    ContextAgainstCommittee,
    #[error("it named two different contexts for one round")]
    SecondContext,
    #[error("a cohort of {size} is below the quorum, or above what a round may invite")]
    CohortSize { size: u32 },
    #[error("the ring is neither complete nor the one that the quorum and the colluders call for")]
    WrongRing,
    #[error("the weights are not the cohort's, or not within the charter's cap")]
    WrongWeights,
    #[error("one of the counted sites outweighs the rest, so their sum would show its update")]
    LopsidedSum,
    #[error("no encoding fits the model, the charter and the weights")]
    UnusableEncoding,
    #[error("{site} did not sign its dealing for this study and round")]
    ForgedDealing { site: Name },
    #[error("{site} dealt to another committee")]
    DealtElsewhere { site: Name },

    #[error("it gave this site the ring index of {site}")]
    WrongRingIndex { site: Name },
    #[error("it gave this site two places on one ring")]
    SecondPlace,
    #[error("the neighbours are not those of this site's place on the ring")]
    WrongNeighbours,
    #[error("ring index {ring_index} is not proved to be in the cohort")]
    NotInCohort { ring_index: RingIndex },
    #[error("the neighbour at ring index {ring_index} has an invalid mask key")]
    InvalidMaskKey { ring_index: RingIndex },

    #[error("it asked this site to hold shares without a holder index on the committee")]
    NotAHolder,
    #[error("the cohort or its encrypted shares are not those of the context")]
    WrongCohort,
    #[error("the cohort is not in the order that its own hash sets")]
    ChosenOrder,
    #[error("the ciphertext from {site} is not the one that it dealt to this holder")]
    ForgedShares { site: Name },

    #[error("the seal does not have one entry for each place on the ring")]
    SealSize,
    #[error("the seal must have a valid key for its side if the study adds noise, and only then")]
    SealSide,
    #[error("an inquest asks about another side than the one that the seal fixed")]
    OtherSide,
    #[error("the seal counts {counted} sites, which is below the quorum of {quorum}")]
    SealBelowQuorum { counted: usize, quorum: u32 },
    #[error("the seal counts an upload that {site} did not sign in this context")]
    ForgedUpload { site: Name },
    #[error("the absent sites leave gaps on the ring through which colluders could isolate others")]
    WindowRule,
    #[error("it asked this holder to confirm two different sets, which could open both shares of a site")]
    SecondSeal,
    #[error("it asked for shares on the word of {signed} distinct holders, and needs {threshold}")]
    TooFewConfirmations { signed: usize, threshold: u32 },
    #[error("holder {holder_index} did not confirm this set")]
    ForgedConfirmation { holder_index: HolderIndex },

    #[error("it asked this site to answer for a set that does not count it")]
    NotCounted,
    #[error("it asked about two different rows of one upload")]
    SecondRow,
    #[error("what it says that this site's upload proved is not what it did")]
    OtherStatement,
    #[error("it asked about a row that uploads do not have")]
    NoSuchRow,
    #[error(
        "it asked for the mask with ring index {ring_index}, which has signed nothing that contradicts this site"
    )]
    FalseDispute { ring_index: RingIndex },
}

impl Misbehaviour {
    /// Whether it takes back a saved version or a round. Sitting out one round does not mend that, so the agent stops.
    pub fn rewrites_history(&self) -> bool {
        matches!(
            self,
            Self::VersionWentBack { .. } | Self::VersionChanged { .. } | Self::RoundWentBack { .. }
        )
    }
}

pub(super) fn require(holds: bool, otherwise: Misbehaviour) -> Result<(), Misbehaviour> {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Why a site gives up both its roles in a round.
pub(super) enum SitOut {
    /// The round holds keys under this site's name, and the site does not have their secrets.
    KeysLost,
    Misbehaved(Misbehaviour),
}

impl From<Misbehaviour> for SitOut {
    fn from(lie: Misbehaviour) -> Self {
        Self::Misbehaved(lie)
    }
}
