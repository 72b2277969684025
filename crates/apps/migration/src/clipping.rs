//! What is kept of an old calibration: how whole updates were clipped. The size classes are the same in both releases.

use serde::Deserialize;
use wardround_legacy_0_5::plan::classes::{Class, TOP_CLASS};
use wardround_legacy_0_5::plan::{Clipping, Median};

/// The fields of the frozen `Clipping` that still matter.
#[derive(Deserialize)]
pub(crate) struct OldClipping {
    bound: Class,
    median: Option<Median>,
    /// The bounds on single tensors, if an opened sum clipped any site.
    fixed: Option<Vec<Class>>,
}

impl OldClipping {
    pub fn converted(&self) -> Clipping {
        let bound = (self.bound < TOP_CLASS).then_some(self.bound);
        Clipping { bound, median: self.median, is_fixed: self.fixed.is_some() }
    }

    /// Whether the sum may have cut one tensor of some site. No site does that now, so the same sites would make a sum that
    /// differs from it by the part that was cut.
    pub fn may_have_cut_a_tensor(&self) -> bool {
        self.fixed.iter().flatten().any(|&bound| bound < TOP_CLASS)
    }
}
