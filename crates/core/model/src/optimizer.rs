//! The server optimizers and their settings.

use serde::{Deserialize, Serialize};

use crate::{Decay, Schedule};

/// How the mean update becomes the next version. Build one from [`OptimizerSettings`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Optimizer {
    /// McMahan et al., 2017.
    FedAvg { learning_rate: Real },
    /// Hsu et al., 2019.
    FedAvgM { learning_rate: Real, momentum: Real },
    /// Reddi et al., 2021, algorithm 2, which has no bias correction.
    FedAdam(Adaptive),
    /// As `FedAdam`, with a second moment that changes additively.
    FedYogi(Adaptive),
    /// `FedAvgM` with Nesterov's look ahead, in the form that PyTorch's SGD has.
    Nesterov { learning_rate: Real, momentum: Real },
}

/// The hyperparameters that FedAdam and FedYogi share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adaptive {
    pub learning_rate: Real,
    pub beta1: Real,
    pub beta2: Real,
    pub tau: Real,
}

/// A float that is compared by its bits, so that it can be part of replicated state.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Real(pub f64);

/// The `[optimizer]` table of a study file. An empty table means plain averaging.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerSettings {
    /// `FedAvg` (the default), `FedAvgM`, `FedAdam` or `FedYogi`, in any case.
    pub name: Option<String>,
    /// Default 1 for FedAvg and FedAvgM, 0.01 for FedAdam and FedYogi.
    pub learning_rate: Option<f64>,
    /// FedAvgM only. Default 0.9.
    pub momentum: Option<f64>,
    /// FedAvgM only. Default false.
    pub nesterov: bool,
    /// FedAdam and FedYogi only. Default 0.9.
    pub beta1: Option<f64>,
    /// FedAdam and FedYogi only. Default 0.99.
    pub beta2: Option<f64>,
    /// FedAdam and FedYogi only. Default 0.001; smaller is more adaptive.
    pub tau: Option<f64>,
    /// How the learning rate falls. Default: it does not.
    pub schedule: Option<Decay>,
    /// Default 0.
    pub warmup_rounds: u64,
    /// Default: all the rounds after the warm-up.
    pub decay_rounds: Option<u64>,
    /// The share of the learning rate to which it falls. Default 0.
    pub final_factor: Option<f64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OptimizerError {
    #[error("there is no optimizer called `{0}`; use FedAvg, FedAvgM, FedAdam or FedYogi")]
    UnknownName(String),
    #[error("the optimizer's `{key}` is {value}; make it {allowed}")]
    OutOfRange { key: &'static str, value: f64, allowed: &'static str },
    #[error("{optimizer} has no `{key}`; remove it, or name an optimizer that has one")]
    Unused { optimizer: &'static str, key: &'static str },
    #[error(
        "decay_rounds and final_factor need a schedule; set it to \"cosine\", \"linear\" or \"exponential\""
    )]
    NoDecay,
}

impl Optimizer {
    pub fn name(&self) -> &'static str {
        match self {
            Self::FedAvg { .. } => "FedAvg",
            Self::FedAvgM { .. } => "FedAvgM",
            Self::FedAdam(_) => "FedAdam",
            Self::FedYogi(_) => "FedYogi",
            Self::Nesterov { .. } => "FedAvgM with Nesterov momentum",
        }
    }

    /// The same optimizer, with its learning rate multiplied by `factor`.
    pub fn with_rate_times(mut self, factor: f64) -> Self {
        let (Self::FedAvg { learning_rate }
        | Self::FedAvgM { learning_rate, .. }
        | Self::Nesterov { learning_rate, .. }
        | Self::FedAdam(Adaptive { learning_rate, .. })
        | Self::FedYogi(Adaptive { learning_rate, .. })) = &mut self;
        learning_rate.0 *= factor;
        self
    }

    /// Every hyperparameter, by its name in the `[optimizer]` table.
    pub fn settings(&self) -> Vec<(&'static str, Real)> {
        match *self {
            Self::FedAvg { learning_rate } => vec![("learning_rate", learning_rate)],
            Self::FedAvgM { learning_rate, momentum } | Self::Nesterov { learning_rate, momentum } => {
                vec![("learning_rate", learning_rate), ("momentum", momentum)]
            }
            Self::FedAdam(adaptive) | Self::FedYogi(adaptive) => {
                let Adaptive { learning_rate, beta1, beta2, tau } = adaptive;
                vec![("learning_rate", learning_rate), ("beta1", beta1), ("beta2", beta2), ("tau", tau)]
            }
        }
    }
}

impl Default for Optimizer {
    /// Plain averaging: the next version is the weighted mean of the sites' weights.
    fn default() -> Self {
        Self::FedAvg { learning_rate: Real(1.0) }
    }
}

impl OptimizerSettings {
    /// Fills in the defaults, and refuses a setting that is out of range or would be ignored.
    pub fn validate(&self) -> Result<Optimizer, OptimizerError> {
        let mut unread = self.clone();
        let name = self.name.as_deref().unwrap_or("FedAvg");
        let optimizer = match name.to_ascii_lowercase().as_str() {
            "fedavg" => {
                Optimizer::FedAvg { learning_rate: positive("learning_rate", self.learning_rate, 1.0)? }
            }
            "fedavgm" => {
                let learning_rate = positive("learning_rate", self.learning_rate, 1.0)?;
                let momentum = decay("momentum", unread.momentum.take(), 0.9)?;
                if std::mem::take(&mut unread.nesterov) {
                    Optimizer::Nesterov { learning_rate, momentum }
                } else {
                    Optimizer::FedAvgM { learning_rate, momentum }
                }
            }
            "fedadam" => Optimizer::FedAdam(unread.take_adaptive()?),
            "fedyogi" => Optimizer::FedYogi(unread.take_adaptive()?),
            _ => return Err(OptimizerError::UnknownName(name.to_owned())),
        };
        let Self { momentum, nesterov, beta1, beta2, tau, .. } = unread;
        let unread = [("momentum", momentum), ("beta1", beta1), ("beta2", beta2), ("tau", tau)];
        match unread
            .into_iter()
            .find_map(|(key, value)| value.and(Some(key)))
            .or(nesterov.then_some("nesterov"))
        {
            Some(key) => Err(OptimizerError::Unused { optimizer: optimizer.name(), key }),
            None => Ok(optimizer),
        }
    }

    /// `None` if the learning rate is the same in every round. [`Schedule::check`] checks the numbers.
    pub fn schedule(&self) -> Result<Option<Schedule>, OptimizerError> {
        let &Self { warmup_rounds, decay_rounds, final_factor, .. } = self;
        let decay = self.schedule.unwrap_or(Decay::Constant);
        if decay == Decay::Constant && (decay_rounds.is_some() || final_factor.is_some()) {
            return Err(OptimizerError::NoDecay);
        }
        let schedule =
            Schedule { warmup_rounds, decay, decay_rounds, final_factor: final_factor.unwrap_or(0.0) };
        Ok((decay != Decay::Constant || warmup_rounds > 0).then_some(schedule))
    }

    fn take_adaptive(&mut self) -> Result<Adaptive, OptimizerError> {
        Ok(Adaptive {
            learning_rate: positive("learning_rate", self.learning_rate, 0.01)?,
            beta1: decay("beta1", self.beta1.take(), 0.9)?,
            beta2: decay("beta2", self.beta2.take(), 0.99)?,
            tau: positive("tau", self.tau.take(), 1e-3)?,
        })
    }
}

impl PartialEq for Real {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_bits() == other.0.to_bits()
    }
}

impl Eq for Real {}

fn positive(key: &'static str, value: Option<f64>, default: f64) -> Result<Real, OptimizerError> {
    match value.unwrap_or(default) {
        value if value > 0.0 && value.is_finite() => Ok(Real(value)),
        value => Err(OptimizerError::OutOfRange { key, value, allowed: "a finite number above 0" }),
    }
}

fn decay(key: &'static str, value: Option<f64>, default: f64) -> Result<Real, OptimizerError> {
    match value.unwrap_or(default) {
        value if (0.0..1.0).contains(&value) => Ok(Real(value)),
        value => Err(OptimizerError::OutOfRange { key, value, allowed: "at least 0 and below 1" }),
    }
}
