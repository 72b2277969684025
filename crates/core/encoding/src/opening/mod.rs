//! The coordinator's side. It decides from the size reports alone whether a sum may be opened, and then decodes and judges it.

mod bound;
mod decode;
mod histogram;
mod pieces;
mod verdict;

pub use decode::{Decoded, IdleRows};
pub use verdict::Accepted;
use wardround_plan::{Forecast, RepeatCause, Turnout, Weights, Words, is_lopsided};
use wardround_proofs::Layout;

use crate::encoding::Encoding;
use histogram::Histogram;

/// What the sum of a round's size reports amounts to.
#[derive(Debug)]
pub enum Review<'a> {
    /// Unmask the updates.
    Open(Opening<'a>),
    Repeat(Repeat),
    KeepClosed(Exposure),
    /// These are not one report from each counted site. A row that opens its commitments is never so.
    Malformed,
}

/// The plan did not suit the updates. Abort the round, and have the sites send them again.
#[derive(Clone, Debug, PartialEq)]
pub struct Repeat {
    pub cause: RepeatCause,
    pub next: Forecast,
}

/// Why a sum would be little more than one site's update, although it counts a quorum of sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// Only one or two sites changed the model.
    TooFewMoved,
    /// The weights [are lopsided](is_lopsided), or could be without the sites that did not move. A lower cap mends that.
    OneSiteOutweighs,
}

/// A sum that the size reports allow to be opened. Only [`Encoding::review`] makes one.
#[derive(Debug)]
pub struct Opening<'a> {
    encoding: &'a Encoding,
    forecast: Forecast,
    histogram: Histogram,
    counted: Weights,
    turnout: Turnout,
}

impl Encoding {
    /// Judges `reports`, the sum of the last row, from the counted sites that have these `weights`. Asking again with
    /// [`Opening::forecast`] gives the same opening.
    ///
    /// # Panics
    /// If this encoding was not made from the forecast's plan.
    pub fn review(
        &self,
        forecast: &Forecast,
        reports: &[i64],
        weights: &[u32],
        colluders: u32,
    ) -> Review<'_> {
        self.review_with_resting(forecast, reports, weights, colluders, 0)
    }

    /// The same if so many of the sites are known to be idle, and the caller has checked that the others hide each other.
    pub fn review_with_resting(
        &self,
        forecast: &Forecast,
        reports: &[i64],
        weights: &[u32],
        colluders: u32,
        resting: usize,
    ) -> Review<'_> {
        let is_wide = [&forecast.plan, &self.plan].map(|plan| plan.words == Words::Wide);
        assert_eq!(is_wide[0], is_wide[1], "the forecast is not that of this round");
        let tolerated = self.terms.clip_norm.outliers(colluders);
        let Some(histogram) = Histogram::read(reports, weights.len(), tolerated) else {
            return Review::Malformed;
        };
        let counted = Weights::of(weights.iter().copied());
        let trainers = Vec::from_iter(weights.iter().copied().filter(|&weight| weight > 0));
        let histogram = histogram.without_smallest(weights.len() - trainers.len());
        let turnout = forecast.planner.turnout.then(weights, self.cohort);
        let mut opening = Opening { encoding: self, forecast: forecast.clone(), histogram, counted, turnout };
        if let Some(repeat) = opening.repeat_for_clipping() {
            Review::Repeat(repeat)
        } else if let Some(exposure) = self.exposure(&trainers, opening.histogram.movers() as usize, resting)
        {
            Review::KeepClosed(exposure)
        } else if let Some(repeat) = opening.repeat_for_outlier() {
            Review::Repeat(repeat)
        } else {
            opening.forecast.plan.clipping.is_fixed |= opening.outliers() > 0;
            opening.forecast.outliers.is_settled = true;
            Review::Open(opening)
        }
    }

    fn exposure(&self, weights: &[u32], movers: usize, resting: usize) -> Option<Exposure> {
        let mut weights =
            if self.terms.allows_dominant_site { vec![1; weights.len()] } else { weights.to_vec() };
        // A lower cap helps any three sites, and no fewer.
        let exposure =
            |sites: usize| if sites < 3 { Exposure::TooFewMoved } else { Exposure::OneSiteOutweighs };
        // The holders would not open such a sum, and cannot know whether it is zero.
        if is_lopsided(weights.iter().copied()) {
            return Some(exposure(weights.len()));
        }
        // Without tensors no update can show, whatever the size reports say. Nor can one if the idle sites are known.
        if self.terms.tensors.is_empty() || movers + resting == weights.len() {
            return None;
        }
        // A sum of zeros shows nothing.
        let other_movers = movers.checked_sub(1)?;
        // Nobody knows which sites moved. At worst they are the heaviest one and the lightest ones.
        weights.sort_unstable();
        let at_worst = weights[..other_movers].iter().chain(weights.last()).copied();
        is_lopsided(at_worst).then_some(exposure(movers))
    }
}

impl Opening<'_> {
    /// The forecast to commit with the decision to open. Any later attempt on this model then clips as this one did.
    pub fn forecast(&self) -> &Forecast {
        &self.forecast
    }

    /// The rows of the sum.
    pub fn layout(&self) -> &Layout {
        self.encoding.layout()
    }

    /// How many of the sites that have a weight did not move the model.
    pub fn idle_sites(&self) -> u32 {
        self.histogram.sites() - self.histogram.movers()
    }

    /// How many sites were clipped as outliers.
    pub fn outliers(&self) -> u32 {
        self.histogram.above(self.encoding.outlier_class)
    }

    /// The counted share of the cohort's weight. A sum of sites with no weight is all zeros, and any share will do for it.
    fn share(&self) -> f64 {
        self.encoding.cohort.share(self.counted.total.max(1))
    }
}
