//! Finds the sums that would be little more than one site's update, although they count a quorum of sites.

use super::histograms::{self, WHOLE_ROW};
use super::{UploadFormat, Weights};
use crate::histogram_rows::CELLS;
use crate::inquest::{HistogramRow, HistogramRows};

/// Why a sum must stay closed.
#[derive(Clone, Debug, PartialEq)]
pub enum Exposure {
    /// Only one or two sites changed the model. A hostile site could feign that by cancelling the others' size reports,
    /// and an inquest on these rows would convict it.
    TooFewMoved(HistogramRows),
    /// One site has nine tenths of the weight, or more.
    OneSiteOutweighs,
}

/// A sum of fewer updates than this is one site's, or gives either of two sites the other's.
const LEAST_MOVERS: u32 = 3;

impl UploadFormat {
    /// Judges the unmasked sum of the `counted` sites' size histograms. A sum of zeros shows nothing, and neither does one
    /// with noise.
    pub fn exposure(&self, histograms: &[u32], counted: Weights) -> Option<Exposure> {
        let Self::Learned(_) = self else { return None };
        match histograms::read(histograms, counted.sites).ok()?[WHOLE_ROW].above(0) {
            0 => None,
            1..LEAST_MOVERS => {
                Some(Exposure::TooFewMoved(HistogramRows::first_of([HistogramRow::new(WHOLE_ROW, 0..CELLS)])))
            }
            _ => counted.is_lopsided().then_some(Exposure::OneSiteOutweighs),
        }
    }
}
