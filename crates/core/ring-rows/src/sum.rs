//! The check that an unmasked sum opens the counted sites' commitments, and the witnesses that it makes.
//!
//! The rows are added up under private random factors, and the one row that results is hashed. A hostile site can aim the
//! sum at the key. So unlike a prover, a node cuts key and row into limbs so short that the transform is always exact.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytemuck::Zeroable;
use fearless_simd::{Simd, dispatch};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use wardround_proofs::parts::{Blinder, Label, Point, Scalar, bases, dot, in_ranges, powers, public_sum};
use wardround_proofs::{self as proofs, AddError, CheckedRange, Seeds, Stopped};

use crate::combine::combined;
use crate::kernel::combination::{Combination, DIGIT_BITS, DIGIT_TILES, Factor};
use crate::kernel::hash::{Hasher, Spectra};
use crate::kernel::{Instructions, Line, TileBuffer};
use crate::key::Key;
use crate::layout::{DEGREE, LANES, LINES, Layout, TILE, Values};
use crate::verifier::Verified;

/// A node hashes so many blocks together, under limbs of the key that have so many bits.
///
/// A transform's error is below `2^-53 (256 + 2 blocks)` times the sum of the blocks' norms, each times its key's. That
/// follows Percival (Mathematics of Computation 72, 2003), with room for our butterflies and for adding up the blocks.
/// Here it is below 0.2, whatever the sum and the key are.
pub(crate) const EXACT_BLOCKS: usize = 64;
pub(crate) const EXACT_LIMB_BITS: u32 = 16;

/// The sum of the counted sites' commitments, to their ring rows and to the rest.
#[derive(Clone)]
pub struct Total {
    layout: Layout,
    context: [u8; 32],
    /// The digest of each site's verified upload.
    sites: BTreeMap<u32, [u8; 32]>,
    rows: Vec<Point>,
    rest: proofs::Total,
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

/// The fact that some bands of one total were checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckedBands {
    total: [u8; 32],
    bands: Range<usize>,
}

/// The fact that every band of a sum, and every row of its rest, opens its commitments. Saving a version should take this.
#[derive(Debug, PartialEq, Eq)]
pub struct CheckedSum(proofs::CheckedSum);

impl Total {
    /// The total of no sites.
    pub fn new(layout: &Layout, rest: &proofs::Layout, context: [u8; 32]) -> Self {
        let rest = proofs::Total::new(rest, context);
        Self {
            layout: layout.clone(),
            context,
            sites: BTreeMap::new(),
            rows: vec![Point::default(); layout.rows()],
            rest,
        }
    }

    pub fn add(&mut self, upload: &Verified) -> Result<(), AddError> {
        if upload.layout.digest() != self.layout.digest() {
            return Err(AddError::OtherRound);
        }
        self.rest.add(&upload.rest)?;
        self.sites.insert(upload.ring_index(), upload.digest);
        self.rows.iter_mut().zip(&upload.rows).for_each(|(sum, row)| *sum += row);
        Ok(())
    }

    /// The total of the same uploads' rest, which checks its own rows.
    pub fn rest(&self) -> &proofs::Total {
        &self.rest
    }

    /// Names the uploads that were added, in whatever order. Replicas can compare it.
    pub fn digest(&self) -> [u8; 32] {
        let sites = Vec::from_iter(self.sites.values().copied());
        Label::RingTotal.digest(&[self.layout.digest(), &self.context, sites.as_flattened()])
    }

    /// Checks some bands of the unmasked sum. It reads each word once, on the current `rayon` pool, and takes its low
    /// `word_bits` as a signed integer. The caller must decode those very words. `opened` has, for each counted site, the
    /// seeds that unmasking has opened. A call costs about as much as verifying two uploads, however few its bands.
    ///
    /// # Panics
    /// If the layout has no such bands.
    pub fn check(
        &self,
        bands: Range<usize>,
        words: &dyn Values,
        opened: &[Seeds],
        rng: &mut dyn CryptoRng,
    ) -> Result<CheckedBands, SumError> {
        self.check_with(Instructions::fastest(), bands, words, opened, rng)
    }

    pub fn check_with(
        &self,
        instructions: Instructions,
        bands: Range<usize>,
        words: &dyn Values,
        opened: &[Seeds],
        rng: &mut dyn CryptoRng,
    ) -> Result<CheckedBands, SumError> {
        let rows = LANES * bands.start..LANES * bands.end;
        let commitments = &self.rows[rows.clone()];
        let mut sites = Vec::from_iter(opened.iter().map(Seeds::ring_index));
        sites.sort_unstable();
        let fit =
            sites.iter().eq(self.sites.keys()) && opened.iter().all(|seeds| *seeds.context() == self.context);
        let blindings =
            Seeds::ring_blindings(opened, rows.clone()).filter(|_| fit).ok_or(SumError::WrongSeeds)?;

        let factors = Vec::from_iter(rows.map(|_| Factor::random(rng)));
        let test = Test {
            layout: &self.layout,
            key: Key::new(&self.layout, &self.context),
            bands: bands.clone(),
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
        if opened == committed {
            Ok(CheckedBands { total: self.digest(), bands })
        } else {
            Err(SumError::DoesNotOpen)
        }
    }

    /// The witness for the whole sum, if `checked` covers every band of this total, and `rest` every row of its rest.
    pub fn checked_sum<'a>(
        &self,
        checked: impl IntoIterator<Item = &'a CheckedBands>,
        rest: impl IntoIterator<Item = &'a CheckedRange>,
    ) -> Option<CheckedSum> {
        let (digest, mut is_checked) = (self.digest(), vec![false; self.layout.bands()]);
        for some in checked.into_iter().filter(|some| some.total == digest) {
            is_checked.get_mut(some.bands.clone())?.fill(true);
        }
        self.rest.checked_sum(rest).filter(|_| !is_checked.contains(&false)).map(CheckedSum)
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

impl CheckedBands {
    pub fn bands(&self) -> Range<usize> {
        self.bands.clone()
    }
}

impl CheckedSum {
    /// It names the round and the counted sites.
    pub fn rest(&self) -> &proofs::CheckedSum {
        &self.0
    }
}

impl fmt::Debug for Total {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Total({} sites, {} ring rows)", self.sites.len(), self.rows.len())
    }
}
