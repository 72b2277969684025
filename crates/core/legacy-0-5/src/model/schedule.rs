//! The schedule of the server's learning rate.

use std::f64::consts::PI;

use serde::{Deserialize, Serialize};

/// The factor by which each round multiplies the optimizer's learning rate. It rises to 1, and then falls.
///
/// It depends only on the number of versions made so far, so there is no state for a leader or a backup to lose.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// The rounds in which the factor rises in equal steps. It is 1 in the round after them.
    pub warmup_rounds: u64,
    pub decay: Decay,
    /// How many rounds it then takes to reach `final_factor`. With `None`, it takes the rest of the charter's rounds.
    pub decay_rounds: Option<u64>,
    pub final_factor: f64,
}

/// The curve along which the rate falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decay {
    Constant,
    Linear,
    /// Loshchilov and Hutter, 2017, without restarts.
    Cosine,
    Exponential,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadSchedule {
    #[error(
        "optimizer.final_factor is the share of the learning rate that the schedule ends with; make it from 0 to 1"
    )]
    FinalFactor,
    #[error("optimizer.warmup_rounds must be fewer than the study's rounds, and decay_rounds at least 1")]
    Rounds,
    #[error(
        "the schedule would take the learning rate to 0 before the study ends; raise optimizer.final_factor"
    )]
    ReachesZero,
}

impl Schedule {
    /// The factor of the round that begins when a study of at most `max_rounds` versions has made `step` of them.
    pub fn factor(&self, step: u64, max_rounds: u64) -> f64 {
        let Some(decayed) = step.checked_sub(self.warmup_rounds) else {
            return (step as f64 + 1.0) / (self.warmup_rounds as f64 + 1.0);
        };
        let rounds = self.decay_rounds.unwrap_or(max_rounds.saturating_sub(self.warmup_rounds)).max(1);
        let (done, last) = (decayed.min(rounds) as f64 / rounds as f64, self.final_factor);
        // Every replica must make the same bytes, and the system's own functions differ in their last bits.
        match self.decay {
            Decay::Constant => 1.0,
            Decay::Linear => last + (1.0 - last) * (1.0 - done),
            Decay::Cosine => last + (1.0 - last) * (1.0 + libm::cos(PI * done)) / 2.0,
            Decay::Exponential => libm::pow(last, done),
        }
    }

    /// A rate of 0 is refused, because the next round would open another sum on the very same model.
    pub fn check(&self, max_rounds: u64) -> Result<(), BadSchedule> {
        if !(0.0..=1.0).contains(&self.final_factor) {
            Err(BadSchedule::FinalFactor)
        } else if self.warmup_rounds >= max_rounds || self.decay_rounds == Some(0) {
            Err(BadSchedule::Rounds)
        } else if self.factor(max_rounds - 1, max_rounds) == 0.0 {
            Err(BadSchedule::ReachesZero)
        } else {
            Ok(())
        }
    }
}
