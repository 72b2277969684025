//! Whether the nodes hold more late in a run than early in it.

use std::fmt;

use serde::Serialize;

use super::costs::median;
use crate::runner::{Footprint, Held};

/// The medians of the footprints in a run's second quarter, and in its last. The first quarter is left out, because
/// caches fill in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Growth {
    pub rss_mb: [f64; 2],
    pub open_files: [f64; 2],
}

impl Growth {
    /// `None` with fewer than four footprints, or if the nodes ran on other machines.
    pub fn of(footprints: &[Footprint]) -> Option<Self> {
        let quarter = footprints.len() / 4;
        let medians = |figure: fn(&Held) -> f64| {
            let from =
                |start: usize| median(footprints[start..][..quarter].iter().map(|it| figure(&it.node)));
            Some([from(quarter).filter(|early| *early > 0.0)?, from(footprints.len() - quarter)?])
        };
        Some(Self { rss_mb: medians(|it| it.rss_mb)?, open_files: medians(|it| it.open_files as f64)? })
    }

    pub fn factor(self) -> f64 {
        [self.rss_mb, self.open_files].map(|[early, late]| late / early).into_iter().fold(0.0, f64::max)
    }
}

impl fmt::Display for Growth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rss_mb: [early_mb, late_mb], open_files: [early, late] } = self;
        write!(
            f,
            "the largest node went from {early_mb:.0} to {late_mb:.0} MB, and from {early} to {late} open files"
        )
    }
}
