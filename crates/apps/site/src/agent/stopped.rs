//! Why an agent stops before its study ends. Trouble that may pass is never among the reasons.

use std::io;
use std::path::PathBuf;

use wardround_client::failover::ShutOut;
use wardround_identity::{Digest, KitError, Name, Role};
use wardround_protocol::release::UnknownFormat;
use wardround_protocol::{Charter, Refusal};
use wardround_trainer::Failure;

use crate::budget::BudgetError;
use crate::policy::AgainstPolicy;

#[derive(Debug, thiserror::Error)]
pub enum Stopped {
    #[error("this is a kit for the role of {0}; pass a site's kit")]
    NotASite(Role),
    #[error("the kit lists no nodes; add the coordinator's addresses to its cluster.toml")]
    NoNodes,
    #[error(
        "the coordinator has the study {study} with the charter {charter}, but this agent works only \
         for {approved} with the charter that the hospital approved. To take part, get that charter from the alliance, \
         run `wardround approve CHARTER`, and start the agent with `--study {study}`. If the alliance announced no such \
         study, tell it"
    )]
    NotApproved { study: Name, charter: Digest, approved: Name },
    #[error(
        "the hospital's approval of {0} was withdrawn or replaced; to take part again, approve the study's charter \
         and start the agent again"
    )]
    ApprovalWithdrawn(Name),
    #[error(
        "this study is no run of the series {0}; start an agent of its own for it, with its name as --study"
    )]
    NotInSeries(Name),
    #[error("the site cannot tell whether its study is still approved: {0}")]
    ApprovalUnreadable(KitError),
    #[error("the agent was asked to stop between two rounds")]
    BetweenRounds,
    /// It has the charter in force, if that is known.
    #[error("the study goes on under a charter with another trainer")]
    OtherTrainer(Option<Box<Charter>>),
    #[error(transparent)]
    Budget(#[from] BudgetError),
    #[error(transparent)]
    Policy(#[from] AgainstPolicy),
    #[error(transparent)]
    UnfitTrainer(Failure),
    #[error("the coordinator has shut this site out: {0}")]
    ShutOut(Refusal),
    #[error("the site cannot keep its state, and may not go on without: {0}")]
    Disk(#[from] io::Error),
    #[error("{0} belongs to another site, study or alliance; give each agent a state folder of its own")]
    ForeignState(PathBuf),
    #[error("{0} {1}")]
    UnknownFormat(PathBuf, UnknownFormat),
    #[error("{0} is damaged; remove it, and the site will sit out the round under way")]
    DamagedState(PathBuf),
    #[error(
        "THE COORDINATOR REWROTE HISTORY: {what}. Give {} to the alliance's auditor; \
         the site will not run again until that file is moved away. If the alliance confirms that it restored a backup, \
         or that a stolen node has been shut out, use `wardround enrol accept-restore`",
        evidence.display()
    )]
    HistoryRewritten { what: String, evidence: PathBuf },
}

impl Stopped {
    /// Whether a restart cannot help, so that the site will neither finish its round nor answer an inquest.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub(super) fn is_final(&self) -> bool {
        match self {
            Self::NotApproved { .. }
            | Self::NotInSeries(_)
            | Self::ApprovalWithdrawn(_)
            | Self::Budget(_)
            | Self::Policy(_)
            | Self::UnfitTrainer(_)
            | Self::ShutOut(_)
            | Self::HistoryRewritten { .. } => true,
            Self::NotASite(_)
            | Self::NoNodes
            | Self::BetweenRounds
            | Self::OtherTrainer(_)
            | Self::ApprovalUnreadable(_)
            | Self::Disk(_)
            | Self::ForeignState(_)
            | Self::UnknownFormat(..)
            | Self::DamagedState(_) => false,
        }
    }
}

impl From<ShutOut> for Stopped {
    fn from(ShutOut(reason): ShutOut) -> Self {
        Self::ShutOut(reason)
    }
}
