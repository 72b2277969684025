//! Every way in which a line can break the old rules.

use crate::protocol::InvalidStudy;
use wardround_identity::{Digest, Name};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("no release has raised a cluster to format {0}")]
    UnknownFormat(u32),

    // The roster.
    #[error("the root did not sign this membership for the site {0}")]
    ForgedMembership(Name),
    #[error("{0} is enrolled with a key that was revoked or replaced")]
    RevokedKey(Name),
    #[error("{0} is not enrolled, or was revoked")]
    NotEnrolled(Name),
    #[error("the membership of {0} had ended")]
    MembershipEnded(Name),
    #[error("{0} did not sign this upload")]
    ForgedUpload(Name),
    #[error("the evidence does not show that {0} did anything wrong")]
    Framed(Name),
    #[error("{0} was convicted, and no operator had reinstated it")]
    StillConvicted(Name),
    #[error(
        "{0} is in the sum, although it was revoked, convicted or given a new key before that was opened"
    )]
    ShutOut(Name),

    // Who asked for it.
    #[error("{0} did not sign this act, or was no operator then")]
    UnsignedAct(String),
    #[error("the order of {0} was carried out before, or is for another cluster")]
    ReplayedAct(Name),
    #[error("{0} did not sign this withdrawal")]
    UnsignedWithdrawal(Name),

    // The study and its versions.
    #[error("the root did not sign this charter")]
    ForgedCharter,
    #[error("a study called {0} was started before, so this charter may have been used already")]
    NameReused(Name),
    #[error("the line does not name the study that it is about, or names one although it is about none")]
    WrongStudy,
    #[error("a round begins although the study has the {0} versions that its charter allows")]
    TooManyVersions(u64),
    #[error("the privacy budget that the line calls spent is not what the accepted uploads have cost")]
    WrongEpsilon,
    #[error("the study breaks its charter: {0}")]
    InvalidStudy(InvalidStudy),
    #[error("the study that the line names is not running")]
    NoStudy,
    #[error("{0} is invited, but the study's charter does not name it")]
    NotInStudy(Name),
    #[error("the model {0} is restored, but is not that version of this study")]
    NeverSaved(Digest),
    #[error("the root did not sign this restore for this study and these versions")]
    ForgedRestoration,
    #[error("it names version {found} where version {expected} belongs")]
    WrongVersion { expected: u64, found: u64 },
    #[error("the version's parent is not the version before it")]
    WrongParent,
    #[error("the round's quorum is {found}, but the study's is {least}")]
    QuorumLowered { least: u32, found: u32 },

    // Rounds.
    #[error("round {0} was neither saved nor aborted")]
    RoundAbandoned(u64),
    #[error("the number of round {0} is not above that of the round before")]
    RoundReused(u64),
    #[error("round {0} is not the open round")]
    RoundNotOpen(u64),
    #[error("this cannot happen in a round that is {0}")]
    OutOfPhase(&'static str),
    #[error("{0} was not invited to the round")]
    NotInvited(Name),
    #[error("the upload of {0} was made for another context than the round's")]
    WrongContext(Name),
    #[error("{0} was accepted twice in one round")]
    AcceptedTwice(Name),
    #[error("{0} has no standing acceptance in this round")]
    NotAccepted(Name),
    #[error("{0} is counted twice")]
    CountedTwice(Name),
    #[error("the accepted update of {0} is left out, though it was never voided")]
    Dropped(Name),
    #[error("only {sites} sites are counted, and the quorum is {quorum}")]
    BelowQuorum { sites: usize, quorum: u32 },

    // The retry rule.
    #[error(
        "with the sums opened earlier on its model, the sum of round {0} would isolate one or two sites, or the changes in their records"
    )]
    UnsafeRetry(u64),
    #[error("the root did not sign this waiver for this study and version")]
    ForgedWaiver,
    #[error("a round starts in a cluster that was restored from a backup, without the root's waiver")]
    WaiverMissing,
    #[error("a `versions_lost` line is missing after a restore, is out of place, or has the wrong numbers")]
    WrongGap,
    #[error("sites lose the retry rule's protection before the charter's deadline for the retry has passed")]
    BeforeDeadline,
    #[error(
        "sites lose the retry rule's protection by a deadline, but none applies: only format 6 had one, for a model on which a sum was aborted and none saved"
    )]
    NoDeadline,

    // Inquests.
    #[error("round {0} has not just ended with its seal confirmed, so there can be no inquest on it")]
    GroundlessInquest(u64),
    #[error("version {0} is marked as spoiled, but no inquest into its round has convicted that site")]
    GroundlessMark(u64),
    #[error("no inquest on round {0} is open")]
    InquestNotOpen(u64),
    #[error("{0} owes that inquest no answer")]
    OwesNothing(Name),
    #[error("{0} had not answered an inquest, and nobody had excused it")]
    StillOwes(Name),
}

pub(super) fn ensure(holds: bool, otherwise: Flaw) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(otherwise) }
}
