//! The coordinator's stable reasons for saying no. Their names are part of the API and of the audit log.

use serde::{Deserialize, Serialize};

/// Why a request was refused. Each refusal is in the audit log before its sender hears of it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error("the alliance did not issue this credential; use a kit from this alliance")]
    UnknownCredential,
    #[error("the certificate has expired; renew it")]
    CertificateExpired,
    #[error("the membership has ended; ask the alliance for a new one")]
    MembershipEnded,
    #[error("the credential was revoked; contact the alliance's operator")]
    Revoked,
    #[error("the site is not on the roster; ask the operator to add it")]
    NotEnrolled,
    #[error("this kit's role may not do that; use a kit with the right role")]
    Forbidden,
    #[error("the message names another site than its sender")]
    WrongSender,
    #[error("the signature is not the sender's")]
    BadSignature,
    #[error("the request is not a valid message; check that agent and coordinator run the same release")]
    Malformed,
    #[error("the site is not invited to this round; wait for an invitation")]
    NotInvited,
    #[error("the site did not deal its shares in time for this round; wait for the next")]
    NotInCohort,
    #[error("no round of that number is taking uploads")]
    WrongRound,
    #[error("the round had closed; wait for the next")]
    Late,
    #[error("the upload was masked for another cohort, model or encoding")]
    WrongContext,
    #[error("the site has already sent something else in its place")]
    Duplicate,
    #[error("the site has withdrawn from this round")]
    Withdrawn,
    #[error(
        "the round does without this update, because with it the sum could expose a site; wait for the next"
    )]
    LeftOut,
    #[error("the body is shorter or longer than it must be")]
    WrongSize,
    #[error("the bytes do not match their signed hash")]
    HashMismatch,
    #[error("the body arrived too slowly; send it again on a better link")]
    TooSlow,
    #[error(
        "the site was convicted of spoiling a round, as the audit log shows; only an operator can reinstate it"
    )]
    Convicted,
    #[error(
        "no such study has started, or its charter does not name this site or reader; ask the alliance which studies are yours"
    )]
    NotInStudy,
    #[error(
        "the upload's proof does not hold; check this machine's memory, and tell the alliance's operator"
    )]
    FalseProof,
    #[error(
        "a node's kit lists this member as revoked in its revoked.json, from before a restore or from another cluster of \
         this root; the audit log's line `revoked_in_kit` names the node. A revocation is for good, so have the root issue \
         a kit under a new name"
    )]
    RevokedInKit,
}

/// Why a round ended without a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AbortReason {
    TooFewKeys,
    TooFewDeals,
    TooFewUploads,
    /// The uploads left gaps on the ring that colluders could have used.
    WindowRule,
    TooFewConfirmations,
    TooFewShares,
    /// A dealer's shares did not recover its secret.
    BadShares,
    /// Every disk that held a sealed batch was lost. That takes more disks than the cluster is built to lose.
    BatchLost,
    /// No node that answers has some of the cohort's encrypted shares, so the holders cannot be given theirs.
    SharesLost,
    /// The plan did not suit the updates. The next round has a better one.
    Recalibrate,
    /// The sum did not open the sites' commitments, and no wrap explains that.
    Garbage,
    /// The operator's validation command rejected the model.
    RejectedByValidation,
    Operator,
    /// A sealed site was revoked, convicted or given a new key before the sum was opened.
    SiteShutOut,
    /// Too few of the counted sites changed the model, so the sum could have shown one site's update.
    TooFewMoved,
    /// One counted site had nine tenths of the weight without the second heaviest's, so the sum would have shown its update.
    OneSiteOutweighs,
    /// The sites of a study with named sums differ on a tensor that one of them could send only as a copy.
    SitesDisagree,
    /// Some sites did not change the model while others did, so the sum was one without them, and not over whole teams.
    SomeIdle,
    /// The round waited for a site that a revision takes out of the study.
    Revised,
    /// A site has restarted, and can still deliver in time. The next attempt lets it in, and nobody else trains again.
    SiteReturned,
}

/// The body of every error response, as `application/problem+json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Problem {
    pub detail: String,
    /// Set if this is a verdict. Without it the request may be tried again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Refusal>,
    /// The audit line that records the refusal.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seq: Option<u64>,
}
