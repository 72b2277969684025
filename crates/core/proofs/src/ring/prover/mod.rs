//! A site's side of an upload: commit to the integers, and prove the norm of all of them together.

mod offsets;
mod passes;
mod quotient;
mod steps;

use crate::parts::{Blinder, OwnShare, Point, Scalar, Share, Writer};
use crate::{Engine, ProveError, Proven, Rows, Seeds, Stopped};
use fearless_simd::dispatch;
use offsets::Offsets;
pub(crate) use passes::{Hashed, MOST_KEPT, Matrix};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::Zeroizing;

use crate::ring::kernel::Instructions;
use crate::ring::kernel::hash::Spectra;
use crate::ring::key::{Key, hash_bits, provers_limb_bits};
use crate::row_prover::RowProver;

use crate::ring::statement::Statement;
use crate::ring::values::Values;
use crate::ring::verifier::{Upload, share_digest};

/// All the randomness of one upload's proof. Two proofs from it would reveal the update, so proving consumes it.
pub struct Prover {
    statement: Statement,
    instructions: Instructions,
    offsets: Offsets,
    steps: steps::Prepared,
    rest: RowProver,
    pub(crate) most_kept: usize,
}

/// What the first pass over a band's values leaves. It is as secret as they are.
struct CommittedBand {
    hashed: Hashed,
    /// Each row's commitment, without its blinding.
    points: Zeroizing<Vec<Point>>,
}

impl Prover {
    pub fn prepare_with(
        instructions: Instructions,
        engine: Engine,
        statement: &Statement,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let layout = statement.layout();
        Self {
            statement: statement.clone(),
            instructions,
            offsets: Offsets::new(engine, hash_bits(layout), rng),
            steps: steps::Prepared::new(engine, layout, rng),
            rest: RowProver::prepare(engine, statement.rest(), rng),
            most_kept: MOST_KEPT,
        }
    }

    /// The first pass, which hashes each band and commits to its hashes.
    fn commit(&self, matrix: Matrix, spectra: &Spectra) -> Result<Vec<CommittedBand>, Stopped> {
        let commit = |band: usize| {
            let hashed = matrix.hash(band, spectra)?;
            Ok(CommittedBand { points: self.offsets.commit(hashed.hashes.iter().copied()).into(), hashed })
        };
        (0..matrix.layout.bands()).into_par_iter().map(commit).collect()
    }

    /// Proves the statement about `values` and `rest`, which are the site's true integers before any modulus or mask.
    /// `class` is the one that the site's size report names, if the rest has one.
    ///
    /// It reads the values three times, and those after the first 153 million four times, on the current `rayon` pool. It
    /// verifies its own result, so a fault on the site's machine gives an error and not evidence against the site.
    ///
    /// A value beyond the layout's bits is no error, since a site that gave up would tell on its update. The site then
    /// proves the clamped values under random blindings. Nobody can tell that from its upload, but no sum with it opens.
    pub fn prove(
        self,
        values: &dyn Values,
        seeds: &Seeds,
        class: Option<usize>,
        rest: &dyn Rows,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        let (statement, layout) = (&self.statement, self.statement.layout());
        let (context, matrix) =
            (*seeds.context(), Matrix { instructions: self.instructions, layout, values });
        let (key, limb_bits) = (Key::new(layout, &context), provers_limb_bits(layout));
        let spectra = dispatch!(self.instructions.level, simd => Spectra::new(simd, 0..layout.blocks(), key.bits, limb_bits, |block| key.block(block)));
        let bands = self.commit(matrix, &spectra)?;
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
            context,
            ring_index: seeds.ring_index(),
            commitments: &commitments,
            proof: &[],
        };
        let mut writer = Writer::new(upload.hasher().update(&proof).clone());
        let witness = steps::Witness {
            matrix,
            key: &key,
            spectra: &spectra,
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
