//! Finds the sums that would be little more than one site's update, although they count a quorum of sites.

use super::histograms::{self, WHOLE_ROW};
use super::{UploadFormat, is_lopsided};
use crate::histogram_rows::CELLS;
use crate::inquest::{HistogramRow, HistogramRows};

/// Why a sum must stay closed.
#[derive(Clone, Debug, PartialEq)]
pub enum Exposure {
    /// Too few sites changed the model to hide the heaviest one's update. A hostile site could feign that by cancelling the
    /// others' size reports, and an inquest on these rows would convict it.
    TooFewMoved(HistogramRows),
    /// The weights [are lopsided](is_lopsided), however many sites moved.
    OneSiteOutweighs,
}

impl UploadFormat {
    /// Judges the unmasked sum of the size histograms of the sites with these weights. A sum of zeros shows nothing, and
    /// neither does one with noise.
    pub fn exposure(&self, histograms: &[u32], mut weights: Vec<u32>) -> Option<Exposure> {
        let Self::Learned(_) = self else { return None };
        // The holders would not open such a sum, and cannot know whether it is zero.
        if is_lopsided(weights.iter().copied()) {
            return Some(Exposure::OneSiteOutweighs);
        }
        let movers = histograms::read(histograms, weights.len() as u32).ok()?[WHOLE_ROW].above(0) as usize;
        if movers == 0 {
            return None;
        }
        // Nobody knows which sites moved. At worst they are the heaviest one and the lightest ones.
        weights.sort_unstable();
        let at_worst = weights[..movers - 1].iter().chain(weights.last()).copied();
        let rows = HistogramRows::first_of([HistogramRow::new(WHOLE_ROW, 0..CELLS)]);
        is_lopsided(at_worst).then_some(Exposure::TooFewMoved(rows))
    }
}
