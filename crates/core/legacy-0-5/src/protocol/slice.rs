//! Evidence about a part of some bytes whose plain BLAKE3 hash is known, such as one row of an upload.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The chunks of 1 KiB that hold a range of bytes, with their path in the BLAKE3 tree. This is a slice of the Bao format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice(Bytes);
