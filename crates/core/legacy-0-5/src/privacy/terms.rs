//! A study's privacy terms, and the integer scale that follows from them.
//!
//! Updates and noise are whole numbers of *steps*. The root signs the numbers of steps, and each site checks that they
//! keep the promise.

use serde::{Deserialize, Serialize};

use crate::privacy::Rho;

/// What the noise hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    /// Whether a hospital sent anything but zeros. The agent clips the whole update, so any trainer works.
    Hospital,
    /// Whether one patient is in a hospital's records. The trainer clips each patient's gradient.
    Patient,
}

/// The privacy terms in a charter.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Privacy {
    pub unit: Unit,
    /// Over the whole study.
    pub epsilon: f64,
    pub delta: f64,
    /// The largest L2 norm of a hospital's update, or of a patient's gradient.
    pub clip: f64,
    /// After this many uploads a site sends noise alone.
    pub uploads: u32,
    /// The length of an update.
    pub values: u64,
    /// The fewest honest sites in an opened sum. Each adds one share of the noise.
    pub honest_sites: u32,
    /// The most sites whose sum fits in a word.
    pub most_sites: u32,
    /// The most that a site contributes, in clips. It is 1 for hospitals. For patients it is the study's `max_samples`,
    /// and a site's update is its sum of gradients divided by this.
    pub clips_per_site: u32,
    /// The integer scale: the steps in one clip.
    pub clip_steps: u32,
    /// The deviation of one site's noise in each value, in steps.
    pub noise_steps: u32,
}

/// Why privacy terms cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BadPrivacy {
    #[error("in [privacy], epsilon must be from 0.01 to 10000; usual values are 1 to 8")]
    Epsilon,
    #[error("in [privacy], delta must be from 1e-10 to 0.01; keep it below one over the number of patients")]
    Delta,
    #[error("in [privacy], clip must be a number from 1e-20 to 1e20, such as the norm of a typical update")]
    Clip,
    #[error("in [privacy], uploads must be from 1 to 100000; leave it out for one in each round")]
    Uploads,
    #[error(
        "the noise for this budget is too large to be sent beside the update; train fewer parameters or \
         fewer rounds, raise the quorum, or lower max_samples"
    )]
    DoesNotFit,
    #[error("the charter's noise does not give its epsilon; sign the study again with this release")]
    TooLittleNoise,
}

/// A sum of discrete Gaussians is not quite a discrete Gaussian. At this deviation the difference is below 1e-1000
/// (Kairouz et al., theorem 11).
const LEAST_NOISE_STEPS: u32 = 16;

/// Rounding exceeds `Privacy::sensitivity_steps` with a probability of `exp(-12^2 / 2)`, which is below 1e-31.
const ROUNDING_DEVIATIONS: f64 = 12.0;
/// Twice the relative error of the 32-bit floats in which a trainer hands over its sum, with room for our own arithmetic.
const FLOAT_ERROR: f64 = 1.0 / (1u32 << 22) as f64;

/// Up to this many steps in an update, a float64 has enough fractional digits for unbiased rounding.
const MOST_UPDATE_STEPS: u64 = 1 << 40;
/// A site keeps its noise in 32 bits, which then hold 32 deviations.
const MOST_NOISE_STEPS: u32 = 1 << 26;
/// The most that the proven norms of all sites' updates and noise may add up to. A word of 64 bits holds four times that.
const MOST_TOTAL_NORM: f64 = (1u64 << 61) as f64;
/// A site proves that the norm of its noise is at most this many deviations above the usual one.
const NOISE_DEVIATIONS: f64 = 12.0;

impl Privacy {
    /// Whether the terms keep their promise if `honest_sites` are in every sum. A site checks this at each invitation.
    pub fn check(&self, honest_sites: u32) -> Result<(), BadPrivacy> {
        self.check_ranges()?;
        let clips_are_sound =
            self.clips_per_site == 1 || self.unit == Unit::Patient && self.clips_per_site > 0;
        if !(clips_are_sound && self.clip_steps > 0 && self.most_sites > 0 && self.fits()) {
            return Err(BadPrivacy::DoesNotFit);
        }
        let is_enough = (1..=honest_sites).contains(&self.honest_sites)
            && self.noise_steps >= LEAST_NOISE_STEPS
            && self.epsilon_after(self.uploads.into()) <= self.epsilon;
        if is_enough { Ok(()) } else { Err(BadPrivacy::TooLittleNoise) }
    }

    /// What a site has spent after signing so many uploads. Those beyond the terms' number hold only noise.
    pub fn epsilon_after(&self, uploads: u64) -> f64 {
        (self.own_cost() * uploads.min(self.uploads.into())).epsilon(self.delta)
    }

    /// How far one unit can move a sum after rounding (Kairouz et al., proposition 22).
    pub fn sensitivity_steps(&self) -> f64 {
        let clip = f64::from(self.clip_steps) + FLOAT_ERROR * self.update_steps() as f64;
        let spread = self.root() / 2.0;
        (clip * clip + spread * spread + ROUNDING_DEVIATIONS * (clip + spread)).sqrt()
    }

    /// The largest norm of a site's update before rounding, in steps.
    fn update_steps(&self) -> u64 {
        u64::from(self.clips_per_site) * u64::from(self.clip_steps)
    }

    fn own_cost(&self) -> Rho {
        let sigma = f64::from(self.noise_steps) * f64::from(self.honest_sites).sqrt();
        Rho::of_gaussian(self.sensitivity_steps(), sigma)
    }

    fn root(&self) -> f64 {
        (self.values as f64).sqrt()
    }

    fn fits(&self) -> bool {
        let noise = f64::from(self.noise_steps) * (self.root() + NOISE_DEVIATIONS);
        let of_site = self.update_steps() as f64 + self.root() + noise;
        self.update_steps() <= MOST_UPDATE_STEPS
            && self.noise_steps <= MOST_NOISE_STEPS
            && f64::from(self.most_sites) * of_site <= MOST_TOTAL_NORM
    }

    fn check_ranges(&self) -> Result<(), BadPrivacy> {
        let rules = [
            ((0.01..=1e4).contains(&self.epsilon), BadPrivacy::Epsilon),
            ((1e-10..=0.01).contains(&self.delta), BadPrivacy::Delta),
            ((1e-20..=1e20).contains(&self.clip), BadPrivacy::Clip),
            ((1..=100_000).contains(&self.uploads), BadPrivacy::Uploads),
        ];
        rules.into_iter().try_for_each(|(holds, otherwise)| if holds { Ok(()) } else { Err(otherwise) })
    }
}
