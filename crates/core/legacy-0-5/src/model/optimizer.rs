//! The server optimizers and their settings.

use serde::{Deserialize, Serialize};

/// How the mean update becomes the next version. Build one from `OptimizerSettings`.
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

impl PartialEq for Real {
    fn eq(&self, other: &Self) -> bool {
        self.0.to_bits() == other.0.to_bits()
    }
}

impl Eq for Real {}
