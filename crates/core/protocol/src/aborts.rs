//! Why a study's latest rounds were aborted, in words for those who watch it.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

use crate::{AbortReason, WithdrawalCause};

/// The rounds that have been aborted since the newest version was saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aborts {
    pub rounds: u32,
    pub last_reason: AbortReason,
    /// How many sites withdrew from the last of those rounds, for each cause.
    pub withdrawals: BTreeMap<WithdrawalCause, u32>,
    /// The sites that have let two or more of those rounds down, the worst first. They are followed by those that have let
    /// one down, and whose shares two rounds of the study have lacked. Only operators and auditors are told.
    #[serde(default)]
    pub failing: Vec<Name>,
}

/// An outage can make hundreds of sites fail, and the JSON has them all.
const MOST_NAMED: usize = 10;

impl fmt::Display for Aborts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let why = why_aborted(self.last_reason);
        match self.rounds {
            1 => write!(f, "The last round was aborted, because {why}.")?,
            rounds => write!(f, "The last {rounds} rounds were aborted, the latest because {why}.")?,
        }
        self.withdrawals.iter().try_for_each(|(&cause, &sites)| {
            let plural = if sites == 1 { "" } else { "s" };
            write!(f, " {sites} site{plural} withdrew from it {}.", why_withdrawn(cause))
        })?;
        if self.failing.is_empty() {
            return Ok(());
        }
        let named = Vec::from_iter(self.failing.iter().take(MOST_NAMED).map(Name::as_str)).join(", ");
        let others = if self.failing.len() > MOST_NAMED { " and others" } else { "" };
        write!(
            f,
            " Rounds keep failing for want of {named}{others}; have those hospitals read their agents' logs."
        )
    }
}

fn why_aborted(reason: AbortReason) -> &'static str {
    match reason {
        AbortReason::TooFewKeys | AbortReason::TooFewDeals => "too few sites took part in it",
        AbortReason::TooFewUploads => "too few updates arrived",
        AbortReason::WindowRule => "too many neighbouring sites dropped out to unmask safely",
        AbortReason::TooFewConfirmations | AbortReason::TooFewShares => "too few sites helped to unmask it",
        AbortReason::BadShares => "a site dealt false shares of its secrets",
        AbortReason::SharesLost => "every node that held some of its encrypted shares was lost",
        AbortReason::BatchLost => "every disk that held some of its uploads was lost",
        AbortReason::Recalibrate => "its encoding did not fit the updates",
        AbortReason::Garbage => "its sum did not match what the sites had committed to",
        AbortReason::RejectedByValidation => "the validation command rejected its model",
        AbortReason::SiteReturned => {
            "a site that had restarted was let back in, which cost no other its training"
        }
        AbortReason::Revised => "it waited for a site that a revision has taken out of the study",
        AbortReason::SiteShutOut => "one of its sites was revoked or convicted before its sum was opened",
        AbortReason::SomeIdle => {
            "some of its sites did not change the model, and so hid none of their mates; such sites withdraw from the next"
        }
        AbortReason::TooFewMoved => {
            "too few sites changed the model, so its sum could have shown one site's update; have the other \
             trainers take at least one step, with a longer expected_training_s if they run out of time"
        }
        AbortReason::OneSiteOutweighs => {
            "one or two sites had nearly all the weight, at least if the others that weigh most were the ones that did not \
             change the model, so its sum could have shown a site's update; if this goes on, have the root \
             sign a lower max_samples, by `wardround study sign --revises`"
        }
        AbortReason::SitesDisagree => {
            "the sites submitted different values of a tensor that has too few distinct values to be averaged safely; \
             have all trainers work it out alike from task.pooled, or sign a study with accepted_risks = [\"few_values\"]"
        }
        AbortReason::Operator => "an operator ordered that",
    }
}

pub(crate) fn why_withdrawn(cause: WithdrawalCause) -> &'static str {
    match cause {
        WithdrawalCause::TrainerFailed => {
            "after a failure of the trainer, which the site's own log describes"
        }
        WithdrawalCause::WrongShape => "with an update of the wrong shape or number format",
        WithdrawalCause::OutOfRange => {
            "with a NaN or a step beyond max_abs_update, or a named sum beyond its limit; the site's own log names the tensors and suggests limits"
        }
        WithdrawalCause::UpdateLost => "after losing the update in a restart",
        WithdrawalCause::KeysLost => "after losing the round's keys",
        WithdrawalCause::CoordinatorMisbehaved => "after seeing the coordinator break the protocol",
        WithdrawalCause::SameModel => {
            "after training on the same model in another study; start from new weights, or sign a study with \
             accepted_risks = [\"same_model\"]"
        }
        WithdrawalCause::FewValues => {
            "with an update of only a few distinct values, such as signs or a few steps of Adam; the site's log names \
             the tensor. Sign a study with blur = [\"*\"], or else with accepted_risks = [\"few_values\"]"
        }
        WithdrawalCause::Idle => {
            "because the trainer did not change the model, or with named sums changed it only by a few distinct values"
        }
        WithdrawalCause::NoSamples => "because the trainer declared no samples",
        WithdrawalCause::LocalTensorsMissing => "for want of its local tensors",
    }
}
