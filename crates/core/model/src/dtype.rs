//! Element types, and arithmetic on their little-endian bytes.

use half::{bf16, f16};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::halves;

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

/// Calls a function that is generic over [`Element`], so that its loop is compiled once for each type.
/// An opaque tensor counts as plain bytes.
macro_rules! for_element {
    ($dtype:expr, $function:ident($($argument:expr),*)) => {
        match $dtype {
            DType::F32 => $function::<4, f32>($($argument),*),
            DType::F64 => $function::<8, f64>($($argument),*),
            DType::F16 => $function::<2, f16>($($argument),*),
            DType::BF16 => $function::<2, bf16>($($argument),*),
            DType::I8 => $function::<1, i8>($($argument),*),
            DType::I16 => $function::<2, i16>($($argument),*),
            DType::I32 => $function::<4, i32>($($argument),*),
            DType::I64 => $function::<8, i64>($($argument),*),
            DType::U8 | DType::Opaque(_) => $function::<1, u8>($($argument),*),
            DType::U16 => $function::<2, u16>($($argument),*),
            DType::U32 => $function::<4, u32>($($argument),*),
            DType::U64 => $function::<8, u64>($($argument),*),
            DType::Bool => $function::<1, bool>($($argument),*),
        }
    };
}

impl DType {
    /// Bytes in one element, rounded up.
    pub fn size(self) -> usize {
        self.bits().div_ceil(8)
    }

    pub(crate) fn bits(self) -> usize {
        match self {
            Self::Opaque(Opaque::F4) => 4,
            Self::Opaque(Opaque::F6E2M3 | Opaque::F6E3M2) => 6,
            Self::F16 | Self::BF16 | Self::I16 | Self::U16 => 16,
            Self::F32 | Self::I32 | Self::U32 => 32,
            Self::F64 | Self::I64 | Self::U64 | Self::Opaque(Opaque::C64) => 64,
            Self::I8 | Self::U8 | Self::Bool | Self::Opaque(_) => 8,
        }
    }

    pub fn is_opaque(self) -> bool {
        matches!(self, Self::Opaque(_))
    }

    pub fn is_float(self) -> bool {
        matches!(self, Self::F32 | Self::F64 | Self::F16 | Self::BF16)
    }

    /// Writes `new - old` for a tensor, or any run of its elements. The bytes need no alignment.
    ///
    /// # Panics
    /// If `new` or `old` does not hold exactly `update.len()` elements.
    pub fn difference(self, new: &[u8], old: &[u8], update: &mut [f32]) {
        assert!(new.len() == old.len() && new.len() == update.len() * self.size(), "lengths differ");
        for_element!(self, difference(new, old, update))
    }

    /// The values in `bytes`, for checking and reporting.
    pub fn values(self, bytes: &[u8]) -> Vec<f64> {
        let mut values = vec![0.0; bytes.len() / self.size()];
        self.read(bytes, &mut values);
        values
    }

    /// Fills `values` from the start of `bytes`.
    pub(crate) fn read(self, bytes: &[u8], values: &mut [f64]) {
        for_element!(self, read(bytes, values))
    }

    /// The nearest values that this type has.
    pub(crate) fn bytes_of(self, values: &[f64]) -> Vec<u8> {
        let mut bytes = vec![0; values.len() * self.size()];
        self.add(&bytes.clone(), values, &mut bytes);
        bytes
    }

    pub(crate) fn all_finite(self, bytes: &[u8]) -> bool {
        for_element!(self, all_finite(bytes))
    }

    /// Writes `old + change`, rounded to this type and held within its finite range.
    pub(crate) fn add(self, old: &[u8], change: &[f64], new: &mut [u8]) {
        for_element!(self, add(old, change, new))
    }
}

fn difference<const N: usize, E: Element<N>>(new: &[u8], old: &[u8], update: &mut [f32]) {
    for ((update, &new), &old) in update.iter_mut().zip(new.as_chunks().0).zip(old.as_chunks().0) {
        *update = E::minus(new, old);
    }
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn read<const N: usize, E: Element<N>>(bytes: &[u8], values: &mut [f64]) {
    values.iter_mut().zip(bytes.as_chunks().0).for_each(|(value, &element)| *value = E::value(element));
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn all_finite<const N: usize, E: Element<N>>(bytes: &[u8]) -> bool {
    // No early exit, so that the loop uses vector instructions.
    bytes.as_chunks().0.iter().fold(true, |finite, &element| finite & E::value(element).is_finite())
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add<const N: usize, E: Element<N>>(old: &[u8], change: &[f64], new: &mut [u8]) {
    for ((new, &old), &change) in new.as_chunks_mut().0.iter_mut().zip(old.as_chunks().0).zip(change) {
        // Adding zero would turn -0.0 into 0.0, and a frozen tensor must keep its bits.
        *new = std::hint::select_unpredictable(change == 0.0, old, E::plus(old, change));
    }
}

trait Element<const N: usize> {
    fn value(bytes: [u8; N]) -> f64;
    fn plus(old: [u8; N], change: f64) -> [u8; N];
    fn minus(new: [u8; N], old: [u8; N]) -> f32 {
        (Self::value(new) - Self::value(old)) as f32
    }
}

macro_rules! float_element {
    ($float:ty, $size:literal, $widen:expr, $narrow:expr) => {
        impl Element<$size> for $float {
            #[inline(always)]
            fn value(bytes: [u8; $size]) -> f64 {
                $widen(Self::from_le_bytes(bytes)).into()
            }
            #[inline(always)]
            fn plus(old: [u8; $size], change: f64) -> [u8; $size] {
                let largest = Self::value(Self::MAX.to_le_bytes());
                $narrow((Self::value(old) + change).clamp(-largest, largest)).to_le_bytes()
            }
        }
    };
}

float_element!(f64, 8, |value: f64| value, |value: f64| value);
float_element!(f32, 4, |value: f32| value, |value| value as f32);
// Always by way of f32: `from_f64` rounds once or twice depending on the processor.
float_element!(f16, 2, halves::widen_float16, |value| halves::to_float16(value as f32));
float_element!(bf16, 2, halves::widen_bfloat16, |value| halves::to_bfloat16(value as f32));

/// Integers go by way of `i128`, as `f64` would lose the low bits of a large counter.
macro_rules! integer_elements {
    ($($integer:ty: $size:literal),*) => {$(
        impl Element<$size> for $integer {
            fn value(bytes: [u8; $size]) -> f64 {
                Self::from_le_bytes(bytes) as f64
            }
            fn plus(old: [u8; $size], change: f64) -> [u8; $size] {
                let sum = i128::from(Self::from_le_bytes(old)).saturating_add(change.round() as i128);
                (sum.clamp(Self::MIN.into(), Self::MAX.into()) as Self).to_le_bytes()
            }
            fn minus(new: [u8; $size], old: [u8; $size]) -> f32 {
                (i128::from(Self::from_le_bytes(new)) - i128::from(Self::from_le_bytes(old))) as f32
            }
        }
    )*};
}

integer_elements!(i8: 1, i16: 2, i32: 4, i64: 8, u8: 1, u16: 2, u32: 4, u64: 8);

impl Element<1> for bool {
    fn value([byte]: [u8; 1]) -> f64 {
        f64::from(byte != 0)
    }
    fn plus(old: [u8; 1], change: f64) -> [u8; 1] {
        [u8::from(Self::value(old) + change.round() > 0.0)]
    }
}
