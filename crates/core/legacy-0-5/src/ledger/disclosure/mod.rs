//! Which sums and figures may be opened without showing one site's part.

pub mod combined_figures;
pub mod opened_sums;
pub mod runs;
pub mod shown_figures;
