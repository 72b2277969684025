//! Every way in which an export can be wrong.

use std::io;

use wardround_identity::{Digest, Name};
use wardround_protocol::InvalidStudy;

#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    /// `line` counts from 1, as editors do, so in a sound export it is `seq + 1`.
    #[error("line {line}: {flaw}")]
    Rejected { line: u64, flaw: Flaw },
    #[error("it holds no receipt and no checkpoint line; give a site's receipts or an earlier export")]
    NoEvidence,
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    // The lines and their tree.
    #[error("the line has no newline at its end, or is absurdly long")]
    Unfinished,
    #[error("this is not a line that this release can read: {0}")]
    Unreadable(String),
    #[error(transparent)]
    BeyondMandate(#[from] wardround_protocol::BeyondMandate),
    #[error("a study of the lead {0} goes on although she has been revoked")]
    RevokedLead(Name),
    #[error("the study has no mandate, or that has not ended")]
    MandateGoesOn,
    #[error("the line is not spelled as the coordinator writes it, so it was edited or reformatted")]
    NotCanonical,
    #[error(
        "seq is {found} where {expected} belongs, so lines were dropped, repeated, moved or filtered out"
    )]
    OutOfSequence { expected: u64, found: u64 },
    #[error(
        "the checkpoint is not signed by a cluster key of this root; check that this is the right root key"
    )]
    CheckpointSignature,
    #[error(
        "the checkpoint does not match the lines above it: something from line {from_line} on was changed"
    )]
    CheckpointRoot { from_line: u64 },
    #[error("the checkpoint does not repeat the time of the line above")]
    CheckpointTime,
    #[error(
        "the export does not end with a checkpoint, so nobody vouches for its last lines; export it again"
    )]
    NoFinalCheckpoint,
    #[error(
        "the checkpoint is signed by the cluster key of key epoch {found}, where that of {current} belongs"
    )]
    WrongEpoch { current: u32, found: u32 },
    #[error("the root did not sign this rotation, or its key is no newer than the one before")]
    ForgedRotation,
    #[error(
        "the root signed this rotation for a log with a checkpoint that is not above it: the rotation was moved, or \
         the log was rewritten"
    )]
    MovedRotation,
    #[error(
        "the export ends under the cluster key of key epoch {found}, which key epoch {newest} has replaced, so the \
         holder of a retired node's kit could have made it; export again, and give this one with --against"
    )]
    RetiredKey { found: u32, newest: u32 },
    #[error(
        "the line is withheld, as in a site's export; verify that with a site's --kit, or export the whole log with an \
         auditor's"
    )]
    Withheld,

    // The log's format.
    #[error(
        "a log is founded only on its first line, and migrated only once, from the old format that it is in"
    )]
    MisplacedFormat,
    /// A line that release 0.2.0 or 0.3.0 wrote breaks the rules of its own format.
    #[error(transparent)]
    ByRulesOf0_3(wardround_legacy::audit::Flaw),
    /// The same for release 0.4.0 or 0.5.0.
    #[error(transparent)]
    ByRulesOf0_5(wardround_legacy_0_5::audit::flaw::Flaw),

    // Evidence from elsewhere.
    #[error("the line is withheld, although a receipt shows that it accepts the site's own update")]
    ReceiptWithheld,
    #[error("the receipt's line is not in the tree that its checkpoint signs")]
    ReceiptPath,
    #[error(
        "the coordinator also signed another root for the first {size} lines: the log was rewritten or forked"
    )]
    Forked { size: u64 },
    #[error("the export ends here, but the coordinator has signed for {size} lines: it is older, or was cut")]
    Truncated { size: u64 },
    #[error(
        "a cluster key that this log shows as replaced signed for another log of {size} lines. Either the coordinator \
         has dropped lines from after the root's checkpoint of {anchored} lines, or someone used a retired node's kit. \
         Only if you know the second to be true, pass --waive-retired-keys"
    )]
    RetiredKeyDisagrees { size: u64, anchored: u64 },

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
    #[error("the study may not take this revision: {0}")]
    BadRevision(String),
    #[error("{0} did not sign this approval, or it is for no revision that needs one")]
    ForgedConsent(Name),
    #[error("{0} had not approved the revision")]
    Unapproved(Name),
    #[error("a study called {0} was started before, so this charter may have been used already")]
    NameReused(Name),
    #[error("the line does not name the study that it is about, or names one although it is about none")]
    WrongStudy,
    #[error("a round begins although the study has the {0} versions that its charter allows")]
    TooManyVersions(u64),
    #[error(
        "a round only scores a version, but the charter has no such round, or the version is not the newest"
    )]
    WrongScoring,
    #[error("the study trains on although its patience has run out, or says that it has run out too early")]
    WrongPatience,
    #[error(
        "a vote is not on the version that the last round evaluated, or is against one that was never the best"
    )]
    WrongVote,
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

    // What a sum may show.
    #[error(
        "the sum of round {0} was clipped to another norm than an earlier one on its model, which could show a site"
    )]
    ClippedOtherwise(u64),
    #[error("version {0} does not name the code of the charter in force")]
    OtherCode(u64),
    #[error("round {0} asks for the updates of a training that is over")]
    TrainingReused(u64),
    #[error("the update of {0} has no tag, or is not the one that a seal of the same training has counted")]
    SecondUpdate(Name),
    #[error("the sum of round {0} was opened although one of its sites outweighs the rest")]
    LopsidedSum(u64),
    #[error("{0} has two different weights in one round")]
    TwoWeights(Name),
    #[error("it deletes versions, or allows that, beyond what the root has signed for this study")]
    UnsignedDeletion,
    #[error("the root did not sign this waiver for this study and version")]
    ForgedWaiver,
    #[error("a round starts in a cluster that was restored from a backup, without the root's waiver")]
    WaiverMissing,
    #[error("a `versions_lost` line is missing after a restore, is out of place, or has the wrong numbers")]
    WrongGap,

    // Inquests.
    #[error("round {0} has not just ended on a spoiled sum, so there can be no inquest on it")]
    GroundlessInquest(u64),
    #[error("a node is blamed for round {0}, although not every counted site has answered")]
    NodeBlamedUnheard(u64),
    #[error("no inquest on round {0} is open")]
    InquestNotOpen(u64),
    #[error("{0} owes that inquest no answer")]
    OwesNothing(Name),
    #[error("{0} still owed its replies to inquests, and nobody had excused it")]
    StillOwes(Name),
    #[error("{0} is excused although it has not sat out a suspension")]
    ExcusedEarly(Name),
    #[error("the teams would not hide their sites: {0}")]
    UnsoundTeams(String),
    #[error("the round is not over whole teams: {0}")]
    BrokenTeam(wardround_disclosure::NotWhole),
}

impl From<serde_json::Error> for Flaw {
    fn from(error: serde_json::Error) -> Self {
        // The parser saw a single line, and may quote a hostile one.
        let problem = error.to_string().replace(" at line 1 column ", " at column ");
        Self::Unreadable(problem.chars().filter(|letter| !letter.is_control()).take(200).collect())
    }
}

pub(super) fn ensure(holds: bool, otherwise: Flaw) -> Result<(), Flaw> {
    if holds { Ok(()) } else { Err(otherwise) }
}
