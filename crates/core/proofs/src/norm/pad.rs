//! The pad `Y`, under which a prover shows its projection.

use rand::CryptoRng;
use rand::distr::{Distribution, Uniform};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::Shape;
use crate::commit::Engine;
use crate::group::Scalar;
use crate::math::{TESTS, Wide, dot, fold};
use crate::rows::Stopped;
use crate::transcript::{Challenges, Writer};

/// Random integers, with a commitment to each row. They may hide one projection only.
#[derive(Zeroize, ZeroizeOnDrop)]
pub struct Pad {
    values: Vec<i128>,
    blindings: Vec<Scalar>,
    commitments: Vec<[u8; 32]>,
}

/// Values within their limit have this many pads rejected with a chance below 2^-128. Other values could have all
/// rejected, so the last pad is used in any case. That makes a false proof, which its prover's own check then stops.
const MOST_PADS: usize = 13;

impl Pad {
    pub fn new(engine: Engine, shape: &Shape, rng: &mut dyn CryptoRng) -> Self {
        let half = shape.half_box() + shape.reach;
        let uniform = Uniform::new(-half, half).expect("the box is not empty");
        let values = Vec::from_iter((0..shape.tests * TESTS).map(|_| uniform.sample(rng)));
        let points = engine.committer(TESTS).random_long_rows(&values, 8 * shape.entry_bytes as u32 + 1);
        let hidden = points.into_iter().map(|point| shape.blinder.draw(rng).hide(point));
        let (commitments, blindings) = hidden.map(|(point, blinding)| (point.compress().0, blinding)).unzip();
        Self { values, blindings, commitments }
    }

    /// Writes the pad's commitments, lets `project` draw its tests, and writes the projection plus the pad. If that leaves
    /// the box, it starts again with a new pad. The chance of that does not depend on the values.
    /// Returns what else `project` made, and what was written.
    pub fn cover<T>(
        &mut self,
        engine: Engine,
        shape: &Shape,
        writer: &mut Writer,
        rng: &mut dyn CryptoRng,
        mut project: impl FnMut(&mut Challenges) -> Result<(Vec<i128>, T), Stopped>,
    ) -> Result<(T, Vec<i128>), Stopped> {
        let mut tries = 1..MOST_PADS;
        loop {
            let mut draft = writer.draft();
            draft.bytes(self.commitments.as_flattened());
            let (mut w, rest) = project(&mut draft.challenges)?;
            w.iter_mut().zip(&self.values).for_each(|(entry, &pad)| *entry = entry.wrapping_add(pad));
            let shown = -shape.half_box()..shape.half_box();
            if w.iter().all(|entry| shown.contains(entry)) || tries.next().is_none() {
                draft.integers(&w, shape.entry_bytes);
                *writer = draft;
                return Ok((rest, w));
            }
            *self = Self::new(engine, shape, rng);
        }
    }

    /// `αᵀ Y`, and the blinding of its commitment.
    pub fn folded(&self, alpha: &[u128]) -> (Vec<Wide>, Scalar) {
        (fold(&Vec::from_iter(self.values.chunks(TESTS)), alpha), dot(alpha, &self.blindings))
    }
}
