//! The loops that touch every value. Each is written once, and compiled for every set of vector instructions.
//!
//! They multiply in 64-bit floats, which all of those sets can do quickly. Every result is an exact integer, so all sets
//! give the same. No branch or address depends on a value. Integer sums wrap and do not panic, because a faulty source
//! may give other values at each reading. The proof then fails.
#![allow(
    clippy::needless_range_loop,
    reason = "loops of a constant length unroll, so that arrays stay in registers"
)]

pub(crate) mod combination;
pub(crate) mod fold;
pub(crate) mod hash;
pub(crate) mod mixture;
pub(crate) mod products;
pub(crate) mod projection;
mod transform;
mod vectors;

use fearless_simd::Level;
pub(crate) use vectors::{Line, TileBuffer, signed_digit};

/// A set of vector instructions that this processor has. Only tests and measurements need to choose one.
#[derive(Clone, Copy, Debug)]
pub struct Instructions {
    pub(crate) level: Level,
    name: &'static str,
}

impl Instructions {
    /// The fastest first. The last is the one that every processor of this kind has.
    pub fn available() -> Vec<Self> {
        let named = |name| move |level| Self { level, name };
        #[cfg(target_arch = "x86_64")]
        let optional = [
            Level::new().as_avx512().map(Level::Avx512).map(named("avx512")),
            Level::new().as_avx2().map(Level::Avx2).map(named("avx2")),
        ];
        #[cfg(not(target_arch = "x86_64"))]
        let optional = [None];
        let baseline =
            named(if cfg!(target_arch = "aarch64") { "neon" } else { "baseline" })(Level::baseline());
        optional.into_iter().flatten().chain([baseline]).collect()
    }

    pub fn fastest() -> Self {
        Self::available()[0]
    }

    pub fn name(self) -> &'static str {
        self.name
    }
}
