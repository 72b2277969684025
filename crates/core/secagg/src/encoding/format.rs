//! The choice between the two encodings, and what the coordinator does alike with either.

use std::ops::Range;

use super::grid::Grid;
use super::{BaseModel, Calibration, Encoding, NoisedEncoding, Review, Verdict, Weights, Width};
use crate::inquest::{Bounds, Shape};

/// The encoding of a round's uploads. The study's charter decides which kind it is.
#[derive(Clone, Debug)]
pub enum UploadFormat {
    /// The format without differential privacy. Its scales are learned from the sites' size histograms.
    Learned(Encoding),
    Noised(NoisedEncoding),
}

impl UploadFormat {
    pub fn shape(&self) -> Shape {
        match self {
            Self::Learned(encoding) => encoding.shape(),
            Self::Noised(encoding) => encoding.shape(),
        }
    }

    /// The length of an upload.
    pub fn words(&self) -> usize {
        self.shape().words()
    }

    /// The last words of an upload, which are unmasked before the rest.
    pub fn histogram_words(&self) -> Range<usize> {
        self.shape().histogram_words()
    }

    pub fn width(&self) -> Width {
        match self {
            Self::Learned(encoding) => encoding.width(),
            Self::Noised(encoding) => {
                Width { words: self.words() as u64, parameters: encoding.terms().values, doubled: None }
            }
        }
    }

    /// What a site of this weight must prove of its words in an inquest.
    pub fn bounds(&self, weight: u32) -> Bounds {
        match self {
            Self::Learned(encoding) => encoding.bounds(weight),
            Self::Noised(encoding) => encoding.bounds(),
        }
    }

    /// The L2 norm to which the charter has every update clipped in this round, if it asks for that.
    pub fn clip(&self) -> Option<f64> {
        match self {
            Self::Learned(encoding) => encoding.clip(),
            Self::Noised(encoding) => Some(encoding.terms().clip),
        }
    }

    /// For each tensor, the most by which rounding can move one element of the `counted` sites' mean. It is `None` in a
    /// study with noise, whose mean has no such bound.
    pub fn most_rounding(&self, counted: Weights) -> Option<Vec<f64>> {
        let Self::Learned(encoding) = self else { return None };
        // Each site is off by less than one of the finest steps.
        let steps = f64::from(counted.sites) / encoding.scales.cohort.share(counted.total);
        let most = |grid: &Grid| if grid.is_fixed() { 0.0 } else { steps / grid.steps_per_unit() };
        Some(encoding.grids.iter().map(most).collect())
    }

    /// See [`Encoding::review_histograms`].
    pub fn review_histograms(&self, histograms: &[u32], counted: Weights, colluders: u32) -> Review {
        match self {
            Self::Learned(encoding) => encoding.review_histograms(histograms, counted, colluders),
            Self::Noised(_) => Review::Open(Calibration::default()),
        }
    }

    /// See [`Encoding::decode`].
    pub fn decode(&self, base: &impl BaseModel, sum: Vec<u32>, counted: Weights, colluders: u32) -> Verdict {
        match self {
            Self::Learned(encoding) => encoding.decode_on(base, sum, counted, colluders),
            Self::Noised(encoding) => encoding.decode(sum, counted.sites),
        }
    }
}
