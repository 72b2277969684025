//! The record of the sums and figures that a study has opened. The crate `wardround_disclosure` has the rules for both.

pub(crate) mod opened_sums;
pub(crate) mod runs;
pub(crate) mod shown_figures;
pub(crate) mod teams;
