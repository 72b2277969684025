//! The step that the study's server optimizer should take, worked out from the papers and not by the product's code.

use wardround_model::{Adaptive, Optimizer, Real};

/// One element of a mean or a step, and how far the model's number format may take it from that value.
#[derive(Clone, Copy, Debug, Default)]
pub struct Expected {
    pub value: f64,
    pub slack: f64,
}

/// What the optimizer remembers of one element.
#[derive(Clone, Copy)]
pub struct Moments {
    first: f32,
    second: f32,
    /// The slack of the means that are in `first`.
    slack: f32,
}

impl Moments {
    /// The moments of so many elements before the first step. Plain averaging needs none.
    pub fn at_rest(optimizer: Optimizer, elements: usize) -> Vec<Self> {
        let second = match optimizer {
            _ if optimizer == Optimizer::default() => return Vec::new(),
            Optimizer::FedAdam(adaptive) | Optimizer::FedYogi(adaptive) => adaptive.tau.0.powi(2) as f32,
            Optimizer::FedAvg { .. } | Optimizer::FedAvgM { .. } | Optimizer::Nesterov { .. } => 0.0,
        };
        vec![Self { first: 0.0, second, slack: 0.0 }; elements]
    }

    /// Hsu et al. (2019) for FedAvgM, and algorithm 2 of Reddi et al. (2021) for FedAdam and FedYogi.
    pub fn step(&mut self, optimizer: Optimizer, mean: Expected) -> Expected {
        let (second, square) = (f64::from(self.second), mean.value.powi(2));
        match optimizer {
            Optimizer::FedAvg { learning_rate } => self.follow(mean, 0.0, 1.0).times(learning_rate.0),
            Optimizer::FedAvgM { learning_rate, momentum } => {
                self.follow(mean, momentum.0, 1.0).times(learning_rate.0)
            }
            Optimizer::Nesterov { learning_rate, momentum } => {
                let ahead = self.follow(mean, momentum.0, 1.0).times(momentum.0);
                Expected { value: mean.value + ahead.value, slack: mean.slack + ahead.slack }
                    .times(learning_rate.0)
            }
            Optimizer::FedAdam(adaptive) => self.adapt(adaptive, mean, square - second),
            Optimizer::FedYogi(adaptive) => self.adapt(adaptive, mean, square * (square - second).signum()),
        }
    }

    fn follow(&mut self, mean: Expected, kept: f64, taken: f64) -> Expected {
        let value = kept * f64::from(self.first) + taken * mean.value;
        let slack = kept * f64::from(self.slack) + taken * mean.slack;
        (self.first, self.slack) = (value as f32, slack as f32);
        Expected { value, slack }
    }

    fn adapt(&mut self, adaptive: Adaptive, mean: Expected, pull: f64) -> Expected {
        let Adaptive { learning_rate: Real(rate), beta1: Real(beta1), beta2: Real(beta2), tau: Real(tau) } =
            adaptive;
        let second = f64::from(self.second) + (1.0 - beta2) * pull;
        self.second = second as f32;
        self.follow(mean, beta1, 1.0 - beta1).times(rate / (second.sqrt() + tau))
    }
}

impl Expected {
    fn times(self, factor: f64) -> Self {
        Self { value: factor * self.value, slack: factor * self.slack }
    }
}
