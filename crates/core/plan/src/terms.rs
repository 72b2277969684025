//! The encoding's inputs that stay fixed for a whole study. They follow from the charter and the model's layout.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::classes::{Class, root};

/// The `precision` of a study that signs none.
pub const DEFAULT_PRECISION: f64 = 0.001;

/// The values of `precision` that a study may sign. Below these, the rounding of an update to float32 would matter.
pub const PRECISIONS: RangeInclusive<f64> = 1e-5..=0.3;

/// The `outlier_factor` of a study that signs none. `journal/bugs/one-site-reverses-the-step.md` has the measurements.
pub const DEFAULT_OUTLIER_FACTOR: u32 = 4;

/// The values of `outlier_factor` that a study may sign. Charters of releases up to 0.5.0 have the largest.
pub const OUTLIER_FACTORS: RangeInclusive<u32> = 2..=45;

/// The least `tau` that a study may sign. An adaptive optimizer divides the smallest updates by it. This is a thousand steps
/// of a float32 weight of 0.01, and each site adds noise of up to half such a step.
pub const LEAST_TAU: f64 = 1e-6;

/// The most values of a model in which all tensors have 64 bits.
pub const SMALL_MODEL: usize = 100_000;

/// A trainer that keeps to the limit can still pass it by the rounding of `new - old`, so this much is allowed.
pub const LIMIT_TOLERANCE: f32 = 1.0001;

/// The most that blurring multiplies a value by.
pub const LARGEST_BLUR: f64 = 2.0;

/// What a study's charter and model say about its updates.
#[derive(Clone, Debug, PartialEq)]
pub struct Terms {
    pub tensors: Vec<Extent>,
    pub sums: Vec<NamedSum>,
    /// The limit of a tensor that the charter does not name. In the norm of a whole update, a tensor with ten times this
    /// limit counts a tenth, so that statistics in large units do not drown out the weights.
    pub default_limit: f64,
    pub clip_norm: ClipNorm,
    /// Under [`ClipNorm::Outliers`], an update that is over this many times as long as the rest is clipped.
    pub outlier_factor: u32,
    /// The relative L2 error that each tensor's step may have.
    pub precision: f64,
    pub optimizer: OptimizerKind,
    /// The indices, in order, of the tensors in which every element matters, such as running variances. They have 64 bits
    /// whatever their size, and their steps are not rounded.
    pub exact_tensors: Vec<usize>,
    /// The indices, in order, of the tensors that a site may blur.
    pub blurred_tensors: Vec<usize>,
    /// The length of each tensor's rows. A long row that no site moved stays exactly as it is. It may be empty.
    pub row_lens: Vec<usize>,
    /// [`SMALL_MODEL`]. Tests lower it, to plan a model that is quick to encode.
    pub small_model: usize,
    /// A sum may be opened even if one site outweighs the rest. Three sites must still have moved.
    pub allows_dominant_site: bool,
    /// Set if sites vote on the best version.
    pub ballot: Option<BallotPart>,
}

/// The last part of an upload, which holds the site's vote. The encoding only leaves room for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BallotPart {
    pub values: u64,
    /// No value's magnitude is above `2^(value_bits - 1)`.
    pub value_bits: u8,
    /// The most that their squares may add up to.
    pub limit: u128,
}

/// An array that is summed as it is, with no weights, clipping or noise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NamedSum {
    pub len: usize,
    /// The signed limit on each value at one site.
    pub limit: f64,
}

/// The fixed unit of a study with differential privacy, as its charter signs it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct NoiseScale {
    /// The L2 norm to which a site's update is clipped.
    pub clip: f64,
    /// The units in that norm.
    pub update_units: u64,
    /// The deviation of one site's noise in each value, in units.
    pub noise_units: u32,
    /// The most sites in a sum.
    pub most_sites: u32,
}

/// What the server's optimizer does to the rounding errors in a mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OptimizerKind {
    /// FedAvg scales them with the step.
    Plain,
    /// FedAvgM carries them into later steps.
    Momentum,
    /// FedAdam and FedYogi also magnify those of the small elements.
    Adaptive,
}

/// All that the encoding needs to know about a tensor.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub len: usize,
    /// The study's signed limit on each element of an update. No plan loosens it. An integer tensor that must
    /// stay fixed has 0.
    pub limit: f64,
    pub format: Format,
}

/// The number format of a tensor in the model's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Bfloat16,
    Float16,
    Float32,
    Float64,
    /// Counters and flags. They have no part in the norm of a whole update, and are never clipped.
    Integer,
}

/// Which updates are scaled down before they are averaged. The alliance's root signs this, because it changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClipNorm {
    /// Clips only updates that are far larger than the rest, and at most as many as there may be colluders.
    #[default]
    Outliers,
    /// Clips each whole update, to the median L2 norm of those that the last version counted, which is kept from
    /// `floor` to `ceiling`.
    Median { floor: f32, ceiling: f32 },
    /// Clips each whole update, to this L2 norm.
    Fixed(f32),
    /// Clips no update, so the step is the plain weighted mean.
    None,
}

impl Terms {
    /// The terms for tensors of these lengths in float32, with one limit and all the defaults.
    pub fn uniform(lengths: impl IntoIterator<Item = usize>, limit: f64) -> Self {
        Self {
            tensors: lengths.into_iter().map(|len| Extent { len, limit, format: Format::Float32 }).collect(),
            sums: Vec::new(),
            default_limit: limit,
            clip_norm: ClipNorm::default(),
            outlier_factor: DEFAULT_OUTLIER_FACTOR,
            precision: DEFAULT_PRECISION,
            optimizer: OptimizerKind::Plain,
            exact_tensors: Vec::new(),
            blurred_tensors: Vec::new(),
            row_lens: Vec::new(),
            small_model: SMALL_MODEL,
            allows_dominant_site: false,
            ballot: None,
        }
    }

    /// What a tensor is divided by in the norm of a whole update: its limit over the default limit.
    pub fn scale(&self, tensor: usize) -> f64 {
        self.tensors[tensor].limit / self.default_limit
    }

    /// The largest magnitude in this tensor of what a site sends, and so of the mean. The limit applies before the blur, since
    /// cutting a blurred value off would bias the mean.
    pub fn largest_value(&self, tensor: usize) -> f64 {
        let is_blurred = self.blurred_tensors.binary_search(&tensor).is_ok();
        self.tensors[tensor].limit * if is_blurred { LARGEST_BLUR } else { 1.0 }
    }

    /// The norm of a whole update that has the [largest value](Self::largest_value) everywhere.
    pub fn largest_norm(&self) -> f64 {
        let real: usize = self.tensors.iter().filter(|it| it.is_real()).map(|it| it.len).sum();
        let blurred: usize = self.blurred_tensors.iter().map(|&it| self.tensors[it].len).sum();
        self.default_limit * root(real + (LARGEST_BLUR * LARGEST_BLUR - 1.0) as usize * blurred)
    }

    /// The `outlier_factor` as the nearest number of size classes.
    pub fn outlier_gap(&self) -> Class {
        // Each class doubles the square of a size, and 7/5 is about half a class.
        (u128::from(self.outlier_factor).pow(2) * 7 / 5).max(1).ilog2() as Class
    }
}

impl Extent {
    pub fn is_real(&self) -> bool {
        self.format != Format::Integer
    }

    pub fn is_fixed(&self) -> bool {
        !self.is_real() && self.limit == 0.0
    }

    /// The largest magnitude of an element once its noise is added. An integer keeps all its noise even at the limit,
    /// because a flag that changes is always at its limit.
    pub fn reach(&self) -> f64 {
        if self.is_real() { self.limit } else { self.limit + 0.5 }
    }
}

impl ClipNorm {
    /// The median, with no floor and no ceiling.
    pub const MEDIAN: Self = Self::Median { floor: 0.0, ceiling: f32::MAX };

    /// Whether its numbers are finite, are in order, and leave a norm above zero.
    pub fn is_valid(self) -> bool {
        let is_norm = |norm: f32| norm.is_normal() && norm > 0.0;
        match self {
            Self::Median { floor, ceiling } => is_norm(ceiling) && (0.0..=ceiling).contains(&floor),
            Self::Fixed(norm) => is_norm(norm),
            Self::Outliers | Self::None => true,
        }
    }

    /// Whether it has one norm for all updates, which ordinary ones may well exceed.
    pub fn applies_to_all(self) -> bool {
        matches!(self, Self::Median { .. } | Self::Fixed(_))
    }

    /// How many sites may be far larger than the rest without moving the learned bound.
    pub fn outliers(self, colluders: u32) -> u32 {
        if self == Self::None { 0 } else { colluders }
    }
}
