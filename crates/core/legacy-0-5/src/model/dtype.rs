//! Element types, and arithmetic on their little-endian bytes.

use serde::{Deserialize, Serialize};

/// The type of a tensor's elements. Charters sign a type by its position here, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DType {
    F32,
    F64,
    F16,
    BF16,
    I8,
    I16,
    I32,
    I64,
    U8,
    U16,
    U32,
    U64,
    Bool,
    /// A type without arithmetic here. Such a tensor must be frozen, and its bytes are carried along as they are.
    Opaque(Opaque),
}

/// The other types of safetensors: complex numbers, and floats of 8 bits or fewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Opaque {
    C64,
    F8E4M3,
    F8E4M3Fnuz,
    F8E5M2,
    F8E5M2Fnuz,
    F8E8M0,
    F6E2M3,
    F6E3M2,
    F4,
}

// Always by way of f32: `from_f64` rounds once or twice depending on the processor.
