//! A study's privacy terms, and the integer scale that follows from them.
//!
//! Updates and noise are whole numbers of *steps*. The root signs the numbers of steps, and each site checks that they
//! keep the promise.

use std::str::FromStr;
use std::{fmt, iter};

use serde::{Deserialize, Serialize};
use wardround_plan::NoiseScale;

use crate::Rho;

/// What the noise hides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Unit {
    /// Whether a hospital sent anything but zeros. The agent clips the whole update, so any trainer works.
    Hospital,
    /// Whether one patient is in a hospital's records. The trainer clips each patient's gradient.
    Patient,
}

/// The `[privacy]` table of a study file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    pub unit: Unit,
    pub epsilon: f64,
    pub delta: f64,
    /// The largest L2 norm of a hospital's update, or of a patient's gradient.
    pub clip: f64,
    /// The most uploads of one hospital that hold more than noise. Default: one for each version, and 5% more for
    /// rounds that are aborted.
    pub uploads: Option<u32>,
}

/// What the noise depends on, beside the [`Request`].
#[derive(Clone, Copy, Debug)]
pub struct StudySize {
    /// The length of an update.
    pub values: u64,
    pub versions: u64,
    pub invite: u32,
    /// The least quorum, less the colluders.
    pub honest_sites: u32,
    pub max_samples: u32,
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
/// The deviation is rounded up to whole steps. At this many, that adds at most 0.1% to the noise.
const FINE_NOISE_STEPS: f64 = 1024.0;
/// With this many steps in a clip for each root of the update's length, rounding adds under 0.5% to the sensitivity.
const FINE_STEPS_PER_ROOT: f64 = 16.0;
/// A scale is refused if rounding makes the sensitivity more than this many clips.
const MOST_SENSITIVITY: f64 = 1.5;

/// Rounding exceeds [`Privacy::sensitivity_steps`] with a probability of `exp(-12^2 / 2)`, which is below 1e-31.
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
    /// Chooses the scale and the noise. The scale is the coarsest that costs no accuracy, if that fits in a word.
    pub fn new(request: Request, size: StudySize) -> Result<Self, BadPrivacy> {
        let usual_uploads = size.versions.saturating_add(size.versions.div_ceil(20));
        let terms = Self {
            unit: request.unit,
            epsilon: request.epsilon,
            delta: request.delta,
            clip: request.clip,
            uploads: request.uploads.unwrap_or(usual_uploads.try_into().unwrap_or(u32::MAX)),
            values: size.values,
            honest_sites: size.honest_sites.max(1),
            most_sites: size.invite.saturating_mul(2).max(1),
            clips_per_site: if request.unit == Unit::Patient { size.max_samples.max(1) } else { 1 },
            clip_steps: 0,
            noise_steps: 0,
        };
        terms.check_ranges()?;
        // The margin covers the rounding of floats, when the cost of each upload is added up again.
        let per_upload = (1.0 - 1e-9) * Rho::within(terms.epsilon, terms.delta).0 / f64::from(terms.uploads);
        let noise_per_step = (2.0 * per_upload * f64::from(terms.honest_sites)).sqrt().recip();
        let fine = (FINE_STEPS_PER_ROOT * terms.root().max(256.0)).max(FINE_NOISE_STEPS / noise_per_step);
        let with_steps = |steps: f64| {
            let terms = Self { clip_steps: steps as u32, ..terms };
            let noise_steps = (noise_per_step * terms.sensitivity_steps()).ceil() as u32;
            Self { noise_steps: noise_steps.max(LEAST_NOISE_STEPS), ..terms }
        };
        iter::successors(Some(fine), |steps| Some(0.98 * steps))
            .map(with_steps)
            .take_while(|it| it.sensitivity_steps() <= MOST_SENSITIVITY * f64::from(it.clip_steps))
            .find(Self::fits)
            .ok_or(BadPrivacy::DoesNotFit)
    }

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

    /// Whether these terms were made for `request`.
    pub fn answers(&self, request: &Request) -> bool {
        let Request { unit, epsilon, delta, clip, uploads } = *request;
        (unit, epsilon, delta, clip) == (self.unit, self.epsilon, self.delta, self.clip)
            && uploads.is_none_or(|uploads| uploads == self.uploads)
    }

    /// What one upload costs a hospital whose budget is for `unit`. Noise for patients does not hide a hospital.
    pub fn cost(&self, unit: Unit) -> Option<Rho> {
        match (self.unit, unit) {
            (Unit::Patient, Unit::Hospital) => None,
            // One patient can reverse a hospital's update, which moves the sum by two clips.
            (Unit::Hospital, Unit::Patient) => Some(self.own_cost() * 4),
            _ => Some(self.own_cost()),
        }
    }

    /// What a site has spent after signing so many uploads. Those beyond the terms' number hold only noise.
    pub fn epsilon_after(&self, uploads: u64) -> f64 {
        (self.own_cost() * uploads.min(self.uploads.into())).epsilon(self.delta)
    }

    /// The deviation of the noise in each value of a sum of so many sites, in clips.
    pub fn noise_in_clips(&self, sites: u32) -> f64 {
        f64::from(self.noise_steps) * f64::from(sites).sqrt() / f64::from(self.clip_steps)
    }

    /// How far one unit can move a sum after rounding (Kairouz et al., proposition 22).
    pub fn sensitivity_steps(&self) -> f64 {
        let clip = f64::from(self.clip_steps) + FLOAT_ERROR * self.update_steps() as f64;
        let spread = self.root() / 2.0;
        (clip * clip + spread * spread + ROUNDING_DEVIATIONS * (clip + spread)).sqrt()
    }

    /// The steps for each unit of a site's update.
    pub fn scale(&self) -> f64 {
        self.update_steps() as f64 / self.clip
    }

    /// What the encoding must know of these terms. Its units are the steps.
    pub fn noise_scale(&self) -> NoiseScale {
        NoiseScale {
            clip: self.clip,
            update_units: self.update_steps(),
            noise_units: self.noise_steps,
            most_sites: self.most_sites,
        }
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

impl fmt::Display for Unit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Hospital => "hospital",
            Self::Patient => "patient",
        })
    }
}

impl FromStr for Unit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "hospital" => Ok(Self::Hospital),
            "patient" => Ok(Self::Patient),
            _ => Err("the unit is `hospital` or `patient`"),
        }
    }
}
