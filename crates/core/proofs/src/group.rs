//! The bases of all commitments. They are hashed to ristretto255, so nobody knows a relation between them.

use std::sync::OnceLock;

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
pub use curve25519_dalek::{RistrettoPoint as Point, Scalar};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::hash::Label;
use crate::layout::Layout;

/// The length of an encoded point or scalar.
pub const ITEM_BYTES: usize = 32;
/// How many powers of two there are up to the longest row.
pub(crate) const ROW_LENGTHS: usize = Layout::MAX_COLUMNS.ilog2() as usize + 1;

/// The base that a blinding multiplies.
#[derive(Clone, Copy)]
pub enum Blinder {
    /// For uploads.
    H = 0,
    /// For the edges and carries of blame.
    J = 1,
}

/// A fresh blinding with its multiple of the base. It hides one commitment.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct Blinding {
    scalar: Scalar,
    point: Point,
}

impl Blinder {
    pub fn point(self) -> Point {
        self.table().basepoint()
    }

    pub fn times(self, blinding: &Scalar) -> Point {
        self.table() * blinding
    }

    pub fn draw(self, rng: &mut dyn CryptoRng) -> Blinding {
        let scalar = Scalar::random(rng);
        Blinding { scalar, point: self.times(&scalar) }
    }

    fn table(self) -> &'static RistrettoBasepointTable {
        static TABLES: [OnceLock<RistrettoBasepointTable>; 2] = [const { OnceLock::new() }; 2];
        TABLES[self as usize]
            .get_or_init(|| RistrettoBasepointTable::create(&hashed(Label::BlindingBase, self as usize)))
    }
}

impl Blinding {
    /// The blinded point, and its blinding.
    pub fn hide(self, point: Point) -> (Point, Scalar) {
        (point + self.point, self.scalar)
    }
}

/// The bases `G_j` of the first `count` columns. A process derives them once.
pub fn bases(count: usize) -> &'static [Point] {
    static BASES: [OnceLock<Vec<Point>>; ROW_LENGTHS] = [const { OnceLock::new() }; ROW_LENGTHS];
    let all = count.next_power_of_two().max(Layout::MIN_COLUMNS);
    // This must not use the thread pool: while it waited there, its thread could take up a task that needs the bases.
    let derive = || (0..all).map(|column| hashed(Label::ColumnBase, column)).collect();
    &BASES[all.ilog2() as usize].get_or_init(derive)[..count]
}

/// `<values, G>` for a few secret values, in constant time.
pub(crate) fn secret_sum(values: &[Scalar]) -> Point {
    Point::multiscalar_mul(values, bases(values.len()))
}

/// The sum of the products, in a time that depends on the scalars.
pub fn public_sum(terms: &[(Scalar, &Point)]) -> Point {
    /// Shorter sums take more time for each term, and these take about 5% more than the longest.
    const TERMS_PER_THREAD: usize = 1 << 12;
    let sum = |terms: &[(Scalar, &Point)]| {
        Point::vartime_multiscalar_mul(terms.iter().map(|term| term.0), terms.iter().map(|term| term.1))
    };
    if terms.len() <= TERMS_PER_THREAD {
        sum(terms)
    } else {
        terms.par_chunks(TERMS_PER_THREAD).map(sum).sum()
    }
}

/// `<values, G>` for public integers.
pub(crate) fn public_row(values: &[i64]) -> Point {
    // A negative scalar is long, and so slow.
    let part = |is_negative: bool| {
        let terms =
            values.iter().zip(bases(values.len())).filter(|(value, _)| value.is_negative() == is_negative);
        public_sum(&Vec::from_iter(terms.map(|(value, base)| (value.unsigned_abs().into(), base))))
    };
    part(false) - part(true)
}

pub fn random_scalars(count: usize, rng: &mut dyn CryptoRng) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new((0..count).map(|_| Scalar::random(rng)).collect())
}

/// `1, base, base², ...`
pub fn powers(base: Scalar, count: usize) -> Vec<Scalar> {
    std::iter::successors(Some(Scalar::ONE), |power| Some(power * base)).take(count).collect()
}

/// `2^-bits`, for at most 64 bits.
pub(crate) fn inverse_power_of_two(bits: u8) -> Scalar {
    Scalar::from(1u128 << bits).invert()
}

/// The points that `bytes` hold, if each is in its one valid encoding.
pub fn decode_points(bytes: &[u8]) -> Option<Vec<Point>> {
    bytes.chunks(ITEM_BYTES).map(|bytes| CompressedRistretto::from_slice(bytes).ok()?.decompress()).collect()
}

fn hashed(label: Label, index: usize) -> Point {
    let mut bytes = [0; 64];
    label.hasher(&[&(index as u64).to_le_bytes()]).finalize_xof().fill(&mut bytes);
    Point::from_uniform_bytes(&bytes)
}
