//! Privacy loss, counted in zero-concentrated differential privacy (zCDP; Bun and Steinke, 2016).
//!
//! The losses of several uploads add up, even if the coordinator chooses each round after seeing the earlier ones, and
//! the site stops when its total reaches a limit (Feldman and Zrnic, 2021). People are shown epsilon and delta instead.
//!
//! The replicated log holds results from here, so logarithms come from `libm`, which gives the same on every machine.

use std::ops::Mul;

use serde::{Deserialize, Serialize};

/// A privacy loss: the parameter rho of zCDP.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rho(pub f64);

/// The conversion gets this share of delta. The rest pays for the rare events that `docs/privacy.md` lists.
const SHARE_OF_DELTA: f64 = 0.999;

/// How many steps each search takes. That is enough to reach the precision of a float.
const SEARCH_STEPS: usize = 120;

impl Rho {
    /// The loss from one sum that has Gaussian noise of deviation `sigma`, and that one unit can move by `sensitivity`.
    pub fn of_gaussian(sensitivity: f64, sigma: f64) -> Self {
        Self(sensitivity * sensitivity / (2.0 * sigma * sigma))
    }

    /// The epsilon that this loss amounts to at `delta` (Canonne, Kamath and Steinke, 2020, corollary 13).
    pub fn epsilon(self, delta: f64) -> f64 {
        if self.0 == 0.0 {
            return 0.0;
        }
        // Every Rényi order gives a true bound, so an inexact search can only overstate epsilon.
        let bound = |log_excess: f64| {
            let excess = libm::exp(log_excess);
            let order = 1.0 + excess;
            order * self.0 - libm::log1p(1.0 / excess) - libm::log(SHARE_OF_DELTA * delta * order) / excess
        };
        let (mut low, mut high) = (-20.0, 20.0);
        for _ in 0..SEARCH_STEPS {
            let third = (high - low) / 3.0;
            if bound(low + third) < bound(high - third) { high -= third } else { low += third }
        }
        bound(low).max(0.0)
    }
}

impl Mul<u64> for Rho {
    type Output = Self;

    fn mul(self, times: u64) -> Self {
        Self(self.0 * times as f64)
    }
}
