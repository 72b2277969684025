//! Computes `Σ x_j G_j` in ristretto255 for several rows of integers at once, with one row in each vector lane.
//!
//! Only provers run this. Verifiers use `curve25519-dalek` alone, and a prover verifies its own proof before it sends
//! it. So a fault here can stop a site, but can neither make a false proof pass nor get the site convicted.
//! `journal/proof-speed.md` has the figures that justify a kernel of our own.
#![allow(unsafe_code, reason = "vector instructions that are chosen at run time cannot be called without it")]
#![cfg_attr(not(target_arch = "x86_64"), allow(unused, reason = "no other processor has a kernel"))]

/// Repeats a block for each value, so that every index into an array of registers is a constant.
macro_rules! unrolled {
    ($name:ident in [$($value:literal)*] $body:block) => { $({ let $name: usize = $value; $body })* };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
mod field;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod point;
mod ristretto;
mod sums;

use field::Entry;
pub use sums::digit;

/// A set of vector instructions that this processor has. Only [`Kernel::available`] makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kernel(Instructions);

/// The multiples of some bases by each digit's worth, in the form that a kernel adds fastest.
pub struct Table {
    kernel: Kernel,
    columns: usize,
    window: u32,
    entries: Vec<Entry>,
}

impl Kernel {
    /// The kernels that this processor can run, the fastest first.
    pub fn available() -> Vec<Self> {
        let mut kernels = Vec::new();
        #[cfg(target_arch = "x86_64")]
        {
            if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512ifma") {
                kernels.push(Self(Instructions::Ifma));
            }
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
                kernels.push(Self(Instructions::Avx2));
            }
        }
        kernels
    }

    pub fn name(self) -> &'static str {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => "ifma",
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => "avx2",
        }
    }
}

impl Table {
    /// For digits of `window` bits. Each base must be a valid encoding, or the sums mean nothing.
    ///
    /// # Panics
    /// If `window` is not from 2 to 15, or there are no bases or more than 2^20.
    pub fn new(kernel: Kernel, bases: &[[u8; 32]], window: u32) -> Self {
        assert!((2..=15).contains(&window) && (1..=1 << 20).contains(&bases.len()));
        let entries = match kernel.0 {
            // SAFETY: a `Kernel` exists only for instructions that the processor has.
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => unsafe { ifma::entries(bases, window) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { avx2::entries(bases, window) },
        };
        Self { kernel, columns: bases.len(), window, entries }
    }

    /// The encoding of `Σ x_j G_j` for each row. Every value must fit in `digits × window` signed bits.
    ///
    /// The number of additions does not depend on the values, but the addresses and the branches do.
    ///
    /// # Panics
    /// If `rows` is not a whole number of rows, or `digits` is more than 64 bits need.
    pub fn sums(&self, rows: &[i64], digits: u32) -> Vec<[u8; 32]> {
        assert!(rows.len().is_multiple_of(self.columns) && digits <= 64u32.div_ceil(self.window));
        match self.kernel.0 {
            // SAFETY: a `Kernel` exists only for instructions that the processor has.
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => unsafe { ifma::sums(self, rows, digits) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { avx2::sums(self, rows, digits) },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Ifma,
    #[cfg(target_arch = "x86_64")]
    Avx2,
}
