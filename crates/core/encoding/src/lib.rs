//! Turns real-valued updates into rows of integers, and their sum back into the weighted mean. `spec/encoding.md` is the
//! specification. There is no I/O, clock or source of randomness here.
//!
//! Everyone derives a round's [`Encoding`] from the charter's terms, the plan and the cohort.
//!
//! - A site [prepares](Encoding::survey) its update once for each training, and calls [`Encoding::upload`] for each attempt.
//!   The [`Upload`] gives its true integers to the prover and to [`words_of`].
//! - A node checks each site's proof against [`Encoding::statement`].
//! - The leader calls [`Encoding::review`] on the sum of the size reports. If that gives an [`Opening`], the sum is unmasked.
//!   [`Opening::review_samples`] says whether its words are worth checking against their commitments. Then
//!   [`Encoding::mean`] decodes them, and [`Opening::judge`] says whether the mean may be saved.
//! - [`compact`] rounds the optimizer's step for the download.
//!
//! A study with differential privacy has a [`NoisedEncoding`] in place of all that.
//!
//! Only operations that IEEE 754 rounds exactly are used, in a fixed order, so all machines agree.

pub mod budget;
pub mod compact;
mod encoding;
mod error;
pub mod estimate;
mod few_values;
pub mod floats;
mod grid;
mod mean;
mod measure;
pub mod noise;
mod noised;
mod opening;
mod placement;
mod role;
mod room;
pub mod rounding;
mod scan;
mod survey;
mod turning;
mod upload;

pub use encoding::Encoding;
pub use error::{EncodingError, UpdateError};
pub use few_values::{VALUES_PER_MAGNITUDE, few_valued_tensors};
pub use floats::peak;
pub use mean::Mean;
pub use noised::NoisedEncoding;
pub use opening::{Accepted, Decoded, Exposure, IdleRows, Opening, Repeat, Review};
pub use placement::{bytes_of, width_of, words_of};
pub use scan::Trained;
pub use turning::{Cut, Floats, Piece, plan_for_cohort};
pub use upload::{Clipped, Contribution, Measured, Prepared, SAMPLE_WIDTH, Surveyed, Upload};
