//! A site's side of an upload: commit to the integers, and prove the norm of all of them together.

mod offsets;
mod passes;
mod quotient;
mod steps;

use std::fmt;

use fearless_simd::dispatch;
use offsets::Offsets;
pub(crate) use passes::{Hashed, MOST_KEPT, Matrix};
use rand::CryptoRng;
use wardround_proofs::parts::{Blinder, OwnShare, Point, Scalar, Share, Writer, in_ranges};
use wardround_proofs::{self as proofs, Engine, ProveError, Proven, Rows, Seeds, Stopped};
use zeroize::Zeroizing;

use crate::kernel::Instructions;
use crate::kernel::hash::Spectra;
use crate::key::{Key, hash_bits, provers_limb_bits};
use crate::layout::{TILE, Values};
use crate::statement::Statement;
use crate::verifier::{Upload, share_digest};

/// The round's key, and all the randomness of one upload's proof. A site can make it while it trains.
///
/// Two proofs from the same randomness would reveal the update. So this cannot be stored, proving consumes it, and it
/// cannot be cloned:
///
/// ```compile_fail,E0277
/// fn twice(prover: &wardround_ring_rows::Prover) -> wardround_ring_rows::Prover {
///     Clone::clone(prover)
/// }
/// ```
pub struct Prover {
    statement: Statement,
    context: [u8; 32],
    instructions: Instructions,
    key: Key,
    spectra: Spectra,
    offsets: Offsets,
    steps: steps::Prepared,
    rest: proofs::Prover,
    pub(crate) most_kept: usize,
}

/// What the first pass over a band's values leaves. It is as secret as they are.
pub struct CommittedBand {
    band: usize,
    hashed: Hashed,
    /// Each row's commitment, without its blinding.
    points: Zeroizing<Vec<Point>>,
}

impl Prover {
    /// `context` must hash all that anybody else can choose about the update, together with fresh randomness of the site's own.
    pub fn prepare(statement: &Statement, context: [u8; 32], rng: &mut dyn CryptoRng) -> Self {
        Self::prepare_with(Instructions::fastest(), Engine::fastest(), statement, context, rng)
    }

    pub fn prepare_with(
        instructions: Instructions,
        engine: Engine,
        statement: &Statement,
        context: [u8; 32],
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let layout = statement.layout();
        let (key, limb_bits) = (Key::new(layout, &context), provers_limb_bits(layout));
        Self {
            statement: statement.clone(),
            context,
            instructions,
            key,
            spectra: dispatch!(instructions.level, simd => Spectra::new(simd, 0..layout.blocks(), key.bits, limb_bits, |block| key.block(block))),
            offsets: Offsets::new(engine, hash_bits(layout), rng),
            steps: steps::Prepared::new(engine, layout, rng),
            rest: proofs::Prover::prepare_with(engine, statement.rest(), rng),
            most_kept: MOST_KEPT,
        }
    }

    /// What it was prepared for.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// The first pass over one band. It reads each of the band's values once, in order and on the calling thread. So
    /// the source can also mask and send them while they are in the cache. Bands can be committed side by side.
    ///
    /// # Panics
    /// If the layout has no such band.
    pub fn commit_band(&self, band: usize, values: &dyn Values) -> Result<CommittedBand, Stopped> {
        let hashed = self.matrix(values).hash(band, &self.spectra)?;
        Ok(CommittedBand { band, points: self.offsets.commit(hashed.hashes.iter().copied()).into(), hashed })
    }

    /// The first pass over all bands, on the current `rayon` pool.
    pub fn commit(&self, values: &dyn Values) -> Result<Vec<CommittedBand>, Stopped> {
        let layout = self.statement.layout();
        let ranges: Result<Vec<Vec<_>>, _> = in_ranges(layout.bands(), layout.blocks() * TILE, |bands| {
            bands.map(|band| self.commit_band(band, values)).collect::<Result<_, _>>()
        });
        Ok(ranges?.into_iter().flatten().collect())
    }

    /// Proves the statement about `values` and `rest`, which are the site's true integers before any modulus or mask.
    /// `bands` has every band in order. `class` is the one that the site's size report names, if the rest has one.
    ///
    /// It reads the values twice more, and those after the first 153 million three times, on the current `rayon` pool. It
    /// verifies its own result, so a fault on the site's machine gives an error and not evidence against the site.
    ///
    /// A value beyond the layout's bits is no error, since a site that gave up would tell on its update. The site then
    /// proves the clamped values under random blindings. Nobody can tell that from its upload, but no sum with it opens.
    pub fn prove(
        self,
        bands: Vec<CommittedBand>,
        values: &dyn Values,
        seeds: &Seeds,
        class: Option<usize>,
        rest: &dyn Rows,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        let (statement, layout) = (&self.statement, self.statement.layout());
        if *seeds.context() != self.context || !bands.iter().map(|band| band.band).eq(0..layout.bands()) {
            return Err(ProveError::OtherStatement);
        }
        let blindings = blindings(&bands, seeds, rng)?;
        let points = bands.iter().flat_map(|band| band.points.iter()).zip(blindings.iter());
        let mut own = Vec::from_iter(
            points.flat_map(|(point, blinding)| (point + Blinder::H.times(blinding)).compress().0),
        );
        let squares = bands.iter().map(|band| band.hashed.squares).fold(0, u128::saturating_add);
        let (commitment, blinding) = Blinder::H.draw(rng).hide(Point::mul_base(&squares.into()));
        own.extend(commitment.compress().0);

        let share = OwnShare {
            public: Share { commitment, digest: share_digest(statement, &own) },
            squares,
            blinding,
        };
        let Proven { mut commitments, mut proof } =
            self.rest.prove_sharing(&share, seeds, class, rest, rng)?;
        commitments.extend(own);
        let upload = Upload {
            statement,
            context: self.context,
            ring_index: seeds.ring_index(),
            commitments: &commitments,
            proof: &[],
        };
        let mut writer = Writer::new(upload.hasher().update(&proof).clone());
        let witness = steps::Witness {
            matrix: Matrix { instructions: self.instructions, layout, values },
            key: &self.key,
            spectra: &self.spectra,
            bands: &Vec::from_iter(bands.into_iter().map(|band| band.hashed)),
            blindings: &blindings,
            share_blinding: share.blinding,
            most_kept: self.most_kept,
        };
        self.steps.prove(&witness, &mut writer, rng)?;
        proof.extend(writer.finish());
        Upload { proof: &proof, ..upload }.verify().map_err(|_| ProveError::Faulty)?;
        Ok(Proven { commitments, proof })
    }

    fn matrix<'a>(&'a self, values: &'a dyn Values) -> Matrix<'a> {
        Matrix { instructions: self.instructions, layout: self.statement.layout(), values }
    }
}

/// Each row's blinding. It is that of the masks, unless a value was clamped. No branch depends on that.
fn blindings(
    bands: &[CommittedBand],
    seeds: &Seeds,
    rng: &mut dyn CryptoRng,
) -> Result<Zeroizing<Vec<Scalar>>, ProveError> {
    let rows = bands.iter().map(|band| band.points.len()).sum();
    // Unmasking opens the other seeds, so only those with neighbours keep a commitment hidden.
    let of_masks =
        Seeds::ring_blindings(std::slice::from_ref(seeds), 0..rows).filter(|_| seeds.has_neighbours());
    let mut blindings = of_masks.ok_or(ProveError::MissingSeeds)?;
    let was_clamped = Scalar::from(bands.iter().fold(0, |any, band| any | u8::from(band.hashed.was_clamped)));
    blindings.iter_mut().for_each(|blinding| *blinding += was_clamped * Scalar::random(rng));
    Ok(blindings)
}

impl fmt::Debug for Prover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Prover(redacted)")
    }
}

impl fmt::Debug for CommittedBand {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CommittedBand({}, redacted)", self.band)
    }
}
