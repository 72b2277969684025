//! Committed noise, for differential privacy. Noise has a far larger norm than an update, so a hostile site could hide
//! poison in its place. It must therefore commit to its noise before it can know the round's [rotation](crate::Rotation).

use std::fmt;

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::commit::{self, Committed, Engine, ProveError};
use crate::group::{Scalar, random_scalars};
use crate::layout::Row;
use crate::noise_signs::NoiseSigns;
use crate::norm::{self, Witness};
use crate::rows::{Rows, Stopped};
use crate::seeds::Seeds;
use crate::side::Side;
use crate::statement::Statement;
use crate::transcript::Writer;
use crate::verifier::NoisePledge;

/// One upload's noise, with its commitments and the proof of its norm. The same noise in two sums would cancel, so this
/// cannot be cloned, and adding an update consumes it.
pub struct CommittedNoise<N> {
    noise: N,
    proven: ProvenNoise,
}

/// An update with its noise.
pub struct Noised<N, U> {
    noise: N,
    pub(crate) signs: NoiseSigns,
    pub(crate) update: U,
    pub(crate) proven: ProvenNoise,
}

/// The limit for so many values of discrete Gaussian noise under a weight of 1. It is at least the square of
/// `deviation × (√values + 12)`, which honest noise exceeds with a chance below 2^-100.
pub fn noise_limit(deviation: u32, values: u64) -> u128 {
    let values = u128::from(values);
    u128::from(deviation).pow(2).saturating_mul(values + (24 * 24 * values).isqrt() + 1 + 12 * 12)
}

impl<N: Rows> CommittedNoise<N> {
    /// Commits to freshly drawn `noise`, and proves its norm. This needs nothing of the round, so it can be done ahead.
    pub fn new(statement: &Statement, noise: N, rng: &mut dyn CryptoRng) -> Result<Self, ProveError> {
        Ok(Self { proven: ProvenNoise::new(statement, &noise, rng)?, noise })
    }

    /// What the site's dealing must sign.
    pub fn pledge(&self) -> NoisePledge {
        self.proven.pledge
    }

    /// `update` is clipped, rotated and rounded. `seeds` are those that will mask and prove the result.
    pub fn with_update<U: Rows>(self, update: U, seeds: &Seeds) -> Noised<N, U> {
        Noised { noise: self.noise, signs: NoiseSigns::of(seeds), update, proven: self.proven }
    }
}

impl<N: Rows, U: Rows> Noised<N, U> {
    /// The integers that the site masks on this side.
    pub fn side(&self, side: Side) -> impl Rows {
        move |row: &Row, values: &mut [i64]| -> Result<(), Stopped> {
            let mut noise = Zeroizing::new(vec![0; row.len]);
            self.noise.read(row, &mut noise)?;
            self.update.read(row, values)?;
            let sign: i64 = self.signs.apply(row.index, if side == Side::Plus { 1 } else { -1 });
            for (value, noise) in values.iter_mut().zip(noise.iter()) {
                *value = value.wrapping_add(noise.wrapping_mul(sign));
            }
            Ok(())
        }
    }
}

impl<N> fmt::Debug for CommittedNoise<N> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("CommittedNoise(redacted)")
    }
}

impl<N, U> fmt::Debug for Noised<N, U> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Noised(redacted)")
    }
}

pub(crate) struct ProvenNoise {
    pub statement: Statement,
    pub pledge: NoisePledge,
    pub blindings: Zeroizing<Vec<Scalar>>,
    pub commitments: Vec<u8>,
    pub proof: Vec<u8>,
}

impl ProvenNoise {
    fn new(statement: &Statement, noise: &dyn Rows, rng: &mut dyn CryptoRng) -> Result<Self, ProveError> {
        let (engine, layout) = (Engine::fastest(), statement.layout());
        let limit = statement.noise_limit().ok_or(ProveError::OtherStatement)?;
        let blindings = random_scalars(layout.row_count(), rng);
        let Committed { bytes: commitments, squares, bounds } =
            commit::Prepared::new(engine, layout, &[limit], rng).commit(noise, &blindings)?;
        let witness = Witness {
            rows: &Vec::from_iter(layout.rows()),
            values: noise,
            bounds: &bounds,
            blindings: &blindings,
            unused: limit.checked_sub(squares[0]).ok_or(ProveError::OverLimit)?,
            limit_blinding: Scalar::ZERO,
        };
        let pledge = NoisePledge::of(statement, &commitments);
        let mut writer = Writer::new(pledge.hasher());
        norm::Prepared::new(engine, statement.shape(0, limit), rng).prove(&mut writer, &witness, rng)?;
        Ok(Self { statement: statement.clone(), pledge, blindings, commitments, proof: writer.finish() })
    }
}
