//! Sizes of sums and of their errors, which can lie far below the least float64.

use serde::{Deserialize, Serialize};

/// A lifted size, to within 3%: the exponent and the first five bits of its float64. Replicated state holds no floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Size(pub u16);
