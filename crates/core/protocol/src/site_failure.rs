//! Why a hospital gives a study no updates. Only the words of these fixed lists leave it, and never any text.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::WithdrawalCause;
use crate::aborts::why_withdrawn;
use crate::release::Release;

/// Why a hospital's agent cannot begin its work for a study.
///
/// The agent reports any error that ends its work for a study. To give that error one of these causes, add it as a
/// context, as in `check(code).context(StartFailure::ChangedCode)`. Do so only for what no trainer can have influenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum StartFailure {
    #[error("a package or a program that the trainer needs is missing")]
    MissingPackage,
    #[error("a file that the trainer needs is missing or cannot be used")]
    File,
    #[error("the trainer ran out of memory, or was killed, as it started")]
    Memory,
    #[error("the trainer cannot use the GPU")]
    Gpu,
    #[error("the trainer's code is not what the charter names")]
    ChangedCode,
    #[error("the hospital has not approved the study's charter")]
    NotApproved,
    #[error("the hospital's policy forbids the study")]
    Policy,
    #[error("the hospital has named no trainer for the study")]
    NoTrainer,
    /// This is also all that is said of a trainer which has ever been given a model. It may have kept something of that
    /// model, and whoever crafted it could then learn about a patient from the way in which the trainer fails.
    #[error("the trainer does not start, and its output at the hospital says why")]
    TrainerFailed,
    #[error("the agent has stopped its work, and its log says why")]
    AgentStopped,
}

/// What an agent tells the nodes about the studies for which it cannot poll.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AgentReport {
    pub release: Release,
    /// `None` says that nothing keeps the agent from that study.
    pub studies: Vec<(Name, Option<StartFailure>)>,
    /// Whether the hospital has approved no other study. Only an agent for all studies says so.
    pub has_approved_no_other: bool,
}

/// A site that is failing in a study now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailingSite {
    pub site: Name,
    pub failure: SiteFailure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteFailure {
    Start {
        cause: StartFailure,
    },
    /// It has withdrawn from so many rounds since it last delivered an update, the latest for this cause.
    Round {
        cause: WithdrawalCause,
        rounds: u32,
    },
}

impl SiteFailure {
    /// Whether somebody should act. One withdrawal may be chance, such as a reboot.
    pub fn is_lasting(self) -> bool {
        !matches!(self, Self::Round { rounds: ..=1, .. })
    }
}

impl FailingSite {
    /// A sentence for each kind of failure, which names the sites that have it.
    pub fn describe_all<'a>(failing: impl IntoIterator<Item = &'a Self>) -> Vec<String> {
        let mut groups = Vec::<(SiteFailure, Vec<&str>)>::new();
        for Self { site, failure } in failing {
            match groups.iter_mut().find(|(known, _)| known == failure) {
                Some((_, sites)) => sites.push(site.as_str()),
                None => groups.push((*failure, vec![site.as_str()])),
            }
        }
        let describe = |(failure, sites): (SiteFailure, Vec<&str>)| {
            let (named, others) = sites.split_at(sites.len().min(MOST_NAMED));
            let others =
                if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
            format!("{}{others}: {failure}", named.join(", "))
        };
        groups.into_iter().map(describe).collect()
    }
}

/// One bad package can fail at hundreds of sites, and the JSON has them all.
const MOST_NAMED: usize = 10;

impl fmt::Display for SiteFailure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Start { cause } => cause.fmt(f),
            Self::Round { cause, rounds: 1 } => write!(f, "withdrew from a round {}", why_withdrawn(cause)),
            Self::Round { cause, rounds } => {
                write!(f, "withdrew from {rounds} rounds, the latest {}", why_withdrawn(cause))
            }
        }
    }
}
