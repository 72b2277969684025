//! What a study has learned about the size of whole updates, and so how it clips them.

use serde::{Deserialize, Serialize};

use crate::plan::classes::Class;

/// With the charter, this alone decides how an update is clipped. The cohort has no part in that, so two attempts with one
/// `Clipping` clip the same update alike. It is small enough to keep for every version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clipping {
    /// A site whose whole update is in a higher class is an *outlier*. `None` until some sites have moved.
    pub bound: Option<Class>,
    pub median: Option<Median>,
    /// A sum that clipped an outlier has been opened on this model. Two sums that differ only in how one site was clipped
    /// would reveal its update, so `bound` stays until the next version. Only the alliance's root may have this cleared.
    pub is_fixed: bool,
}

/// The median norm of the sites' whole updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Median {
    pub class: Class,
    /// How far the median lies from that class's lower edge to its upper one, in 255ths.
    pub position: u8,
}

/// Which of a sum's updates were clipped, as far as its size reports show that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClippedSites {
    Nobody,
    /// Some may have been clipped, and others not.
    Mixed,
    /// Every site that moved.
    All,
}

impl Clipping {
    /// The clipping for a sum on a model that has had one opened, before a restore or in an aborted round. `earlier` is how
    /// that one was clipped. The two sums must be clipped alike, or their difference could be one site's update.
    pub fn retracing(self, earlier: Self) -> Self {
        if earlier.is_fixed {
            return earlier;
        }
        // That sum clipped nobody, so this one must not either.
        Self {
            bound: self.bound.zip(earlier.bound).map(|(now, then)| now.max(then)),
            median: earlier.median,
            ..self
        }
    }
}
