//! The check that an unmasked sum opens the counted sites' commitments.
//!
//! The rows are added up under private random factors, and the one row that results is hashed. A hostile site can aim the
//! sum at the key. So unlike a prover, a node cuts key and row into limbs so short that the transform is always exact.

use std::ops::Range;

use crate::parts::{Blinder, Point, Scalar, bases, dot, in_ranges, powers, public_sum};
use crate::{Seeds, Stopped};
use bytemuck::Zeroable;
use fearless_simd::{Simd, dispatch};
use rand::CryptoRng;
use wardround_planted::{Bug, is_planted};

use crate::bands::{DEGREE, LANES, LINES, Layout, TILE};
use crate::ring::combine::combined;
use crate::ring::kernel::combination::{Combination, DIGIT_BITS, DIGIT_TILES, Factor};
use crate::ring::kernel::hash::{Hasher, Spectra};
use crate::ring::kernel::{Instructions, Line, TileBuffer};
use crate::ring::key::Key;
use crate::ring::values::Values;
use crate::verifier::RingCommitments;

/// A node hashes so many blocks together, under limbs of the key that have so many bits.
///
/// A transform's error is below `2^-53 (256 + 2 blocks)` times the sum of the blocks' norms, each times its key's. That
/// follows Percival (Mathematics of Computation 72, 2003), with room for our butterflies and for adding up the blocks.
/// Here it is below 0.2, whatever the sum and the key are.
pub(crate) const EXACT_BLOCKS: usize = 64;
pub(crate) const EXACT_LIMB_BITS: u32 = 16;

/// The sum of the counted sites' commitments to their ring rows.
#[derive(Clone)]
pub struct Total {
    layout: Layout,
    context: [u8; 32],
    /// The bands whose commitments are added up.
    bands: Range<usize>,
    rows: Vec<Point>,
}

/// Why a sum must not be saved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SumError {
    /// A value wrapped, or a site or a node is at fault. Ring rows cannot tell which.
    #[error("the sum does not open its commitments; repeat the round in 64-bit words")]
    DoesNotOpen,
    #[error("the seeds are not those that this round's unmasking opened; pass one set for each counted site")]
    WrongSeeds,
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

impl Total {
    /// The total of no sites in these bands.
    pub fn of_bands(layout: &Layout, bands: Range<usize>, context: [u8; 32]) -> Self {
        let rows = vec![Point::default(); LANES * bands.len()];
        Self { layout: layout.clone(), context, bands, rows }
    }

    /// Adds nothing if the upload lacks these bands. The caller has compared the layouts and the sites.
    pub fn add(&mut self, upload: &RingCommitments) -> Option<()> {
        let skipped = (LANES * self.bands.start).checked_sub(upload.first_row)?;
        let rows = upload.rows.get(skipped..skipped + self.rows.len())?;
        self.rows.iter_mut().zip(rows).for_each(|(sum, row)| *sum += row);
        Some(())
    }

    /// The total of both totals' sites, which are in the same bands.
    pub fn and(mut self, other: Self) -> Self {
        self.rows.iter_mut().zip(other.rows).for_each(|(sum, row)| *sum += row);
        self
    }

    /// Checks some bands of the unmasked sum. It reads each word once, on the current `rayon` pool, and takes its low
    /// `word_bits` as a signed integer. The caller must decode those very words. `opened` has, for each counted site, the
    /// seeds that unmasking has opened. A call costs about as much as verifying two uploads, however few its bands.
    ///
    /// # Panics
    /// If this total has no such bands.
    pub fn check(
        &self,
        instructions: Instructions,
        bands: Range<usize>,
        words: &dyn Values,
        opened: &[Seeds],
        rng: &mut dyn CryptoRng,
    ) -> Result<(), SumError> {
        if bands.is_empty() {
            return Ok(());
        }
        let rows = LANES * bands.start..LANES * bands.end;
        let commitments = &self.rows[rows.start - LANES * self.bands.start..][..rows.len()];
        let blindings = Seeds::ring_blindings(opened, rows.clone());
        let blindings = blindings.ok_or(SumError::WrongSeeds)?;

        let factors = Vec::from_iter(rows.map(|_| Factor::random(rng)));
        let test = Test {
            layout: &self.layout,
            key: Key::new(&self.layout, &self.context),
            bands,
            factors: &factors,
            words,
        };
        let ranges: Result<Vec<_>, _> = in_ranges(
            self.layout.blocks() / EXACT_BLOCKS,
            EXACT_BLOCKS * TILE,
            |groups| dispatch!(instructions.level, simd => test.hash(simd, groups)),
        );
        let (ranges, factors) = (ranges?, Vec::from_iter(factors.iter().map(|factor| factor.scalar())));
        let hash = (0..DEGREE).map(|power| ranges.iter().map(|hash| hash[power]).sum());
        let opened = public_sum(&Vec::from_iter(hash.zip(bases(DEGREE))))
            + Blinder::H.times(&dot(&factors, &blindings));
        let committed = public_sum(&Vec::from_iter(factors.iter().copied().zip(commitments)));
        if opened == committed || is_planted(Bug::SumNotChecked) {
            Ok(())
        } else {
            Err(SumError::DoesNotOpen)
        }
    }
}

/// One test of some bands.
struct Test<'a> {
    layout: &'a Layout,
    key: Key,
    bands: Range<usize>,
    /// One for each of their rows.
    factors: &'a [Factor],
    words: &'a dyn Values,
}

impl Test<'_> {
    /// What some groups of blocks add to the hash of the rows' combination.
    fn hash(&self, simd: impl Simd, groups: Range<usize>) -> Result<Vec<Scalar>, Stopped> {
        let (mut sum, mut buffer, mut digits) =
            (Combination::new(), TileBuffer::new(), vec![Line::zeroed(); DIGIT_TILES * LINES]);
        let mut hashes = vec![0; DIGIT_TILES * TILE];
        for blocks in groups.map(|group| EXACT_BLOCKS * group..EXACT_BLOCKS * (group + 1)) {
            let spectra = Spectra::new(simd, blocks.clone(), self.key.bits, EXACT_LIMB_BITS, |block| {
                self.key.block(block)
            });
            let mut hashers = [(); DIGIT_TILES].map(|()| Hasher::new(simd, &spectra));
            for block in blocks {
                let tiles = self.bands.clone().map(|band| &self.layout.tiles(band)[block]);
                for (tile, factors) in tiles.zip(self.factors.chunks(LANES)).filter(|(tile, _)| tile.len > 0)
                {
                    buffer.read(self.words, tile)?;
                    sum.add(simd, &buffer.0, self.layout.word_bits(), factors);
                }
                sum.take(simd, &mut digits);
                hashers
                    .iter_mut()
                    .zip(digits.chunks(LINES))
                    .for_each(|(hasher, tile)| hasher.add(simd, block, tile));
            }
            let more = hashers.iter_mut().flat_map(|hasher| hasher.take(simd));
            hashes.iter_mut().zip(more).for_each(|(sum, more): (&mut i128, _)| *sum += more);
        }
        Ok(combined(
            &Vec::from_iter(hashes.chunks(DEGREE)),
            &powers(Scalar::from(1u32 << DIGIT_BITS), DIGIT_TILES * LANES),
        ))
    }
}
