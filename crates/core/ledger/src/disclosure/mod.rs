//! Which sums and figures may be opened without showing one site's part.

pub(crate) mod combined_figures;
pub(crate) mod opened_sums;
pub(crate) mod runs;
pub(crate) mod shown_figures;
pub(crate) mod teams;
