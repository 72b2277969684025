//! The server optimizers and their settings.

use serde::{Deserialize, Serialize};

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
    /// FedAdam and FedYogi only. Default 0.9.
    pub beta1: Option<f64>,
    /// FedAdam and FedYogi only. Default 0.99.
    pub beta2: Option<f64>,
    /// FedAdam and FedYogi only. Default 0.001; smaller is more adaptive.
    pub tau: Option<f64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum OptimizerError {
    #[error("there is no optimizer called `{0}`; use FedAvg, FedAvgM, FedAdam or FedYogi")]
    UnknownName(String),
    #[error("the optimizer's `{key}` is {value}; make it {allowed}")]
    OutOfRange { key: &'static str, value: f64, allowed: &'static str },
    #[error("{optimizer} has no `{key}`; remove it, or name an optimizer that has one")]
    Unused { optimizer: &'static str, key: &'static str },
}

impl Optimizer {
    pub fn name(&self) -> &'static str {
        match self {
            Self::FedAvg { .. } => "FedAvg",
            Self::FedAvgM { .. } => "FedAvgM",
            Self::FedAdam(_) => "FedAdam",
            Self::FedYogi(_) => "FedYogi",
        }
    }

    /// Every hyperparameter, by its name in the `[optimizer]` table.
    pub fn settings(&self) -> Vec<(&'static str, Real)> {
        match *self {
            Self::FedAvg { learning_rate } => vec![("learning_rate", learning_rate)],
            Self::FedAvgM { learning_rate, momentum } => {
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
            "fedavgm" => Optimizer::FedAvgM {
                learning_rate: positive("learning_rate", self.learning_rate, 1.0)?,
                momentum: decay("momentum", unread.momentum.take(), 0.9)?,
            },
            "fedadam" => Optimizer::FedAdam(unread.take_adaptive()?),
            "fedyogi" => Optimizer::FedYogi(unread.take_adaptive()?),
            _ => return Err(OptimizerError::UnknownName(name.to_owned())),
        };
        let Self { momentum, beta1, beta2, tau, .. } = unread;
        let unread = [("momentum", momentum), ("beta1", beta1), ("beta2", beta2), ("tau", tau)];
        match unread.into_iter().find(|(_, value)| value.is_some()) {
            Some((key, _)) => Err(OptimizerError::Unused { optimizer: optimizer.name(), key }),
            None => Ok(optimizer),
        }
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
