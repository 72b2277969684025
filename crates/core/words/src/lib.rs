//! Vectors of words that know their width, and are packed by bits.
//!
//! [`Words`] are added, subtracted and masked modulo `2^width` without being unpacked, so narrow words save time as well
//! as bytes. One vector holds one row of an upload, and rows are independent, so an upload of any length can stream.

mod carry;
mod masking;
mod narrow;
mod packing;
mod stream;
mod tally;
mod vector;

pub use masking::Sign;
pub use narrow::read_narrow;
pub use stream::Stream;
pub use vector::{Malformed, Width, Words, add_packed, append_packed};
