//! The check that an unmasked sum opens the counted sites' commitments, and the witnesses that it makes.
//!
//! The rows are added up under private random factors, and the one row that results is hashed. A hostile site can aim the
//! sum at the key. So unlike a prover, a node cuts key and row into limbs so short that the transform is always exact.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use fearless_simd::{Simd, dispatch};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use wardround_proofs::parts::{
    Blinder, Combination, Factor, Label, Point, Scalar, Wide, bases, dot, in_ranges, powers, public_sum,
};
use wardround_proofs::{self as proofs, AddError, Seeds, Stopped};

use crate::kernel::fold::bits;
use crate::kernel::hash::{Hasher, Spectra};
use crate::kernel::{Instructions, TileBuffer};
use crate::key::{Key, bits_of};
use crate::layout::{DEGREE, LANES, LINES, Layout, TILE, Values};
use crate::opening::combined;
use crate::verifier::Verified;

/// The sum of the counted sites' commitments to their ring rows. The rest of the uploads has [its own](proofs::Total).
#[derive(Clone)]
pub struct Total {
    layout: Layout,
    context: [u8; 32],
    /// The digest of each site's verified upload.
    sites: BTreeMap<u32, [u8; 32]>,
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
    pub fn new(layout: &Layout, context: [u8; 32]) -> Self {
        Self {
            layout: layout.clone(),
            context,
            sites: BTreeMap::new(),
            rows: vec![Point::default(); layout.rows()],
        }
    }

    pub fn add(&mut self, upload: &Verified) -> Result<(), AddError> {
        if (upload.context, upload.layout.digest()) != (self.context, self.layout.digest()) {
            return Err(AddError::OtherRound);
        }
        if self.sites.contains_key(&upload.ring_index()) {
            return Err(AddError::Twice(upload.ring_index()));
        }
        self.sites.insert(upload.ring_index(), upload.digest);
        self.rows.iter_mut().zip(&upload.rows).for_each(|(sum, row)| *sum += row);
        Ok(())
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

        let factors = Vec::from_iter(rows.map(|_| rng.random::<u128>()));
        let test = Test {
            layout: &self.layout,
            key: Key::new(&self.layout, &self.context),
            bands: bands.clone(),
            factors: &factors,
            words,
        };
        let hashes: Result<Vec<_>, _> = in_ranges(
            self.layout.blocks() / LANES,
            (4 + bands.len()) * LANES * TILE,
            |groups| dispatch!(instructions.level, simd => test.hash(simd, LANES * groups.start..LANES * groups.end)),
        );
        let hashes = hashes?;
        let hash = (0..DEGREE).map(|power| hashes.iter().map(|hash| hash[power]).sum());
        let opened = public_sum(&Vec::from_iter(hash.zip(bases(DEGREE))))
            + Blinder::H.times(&dot(&factors, &blindings));
        let committed =
            public_sum(&Vec::from_iter(factors.iter().copied().map(Scalar::from).zip(commitments)));
        if opened == committed {
            Ok(CheckedBands { total: self.digest(), bands })
        } else {
            Err(SumError::DoesNotOpen)
        }
    }

    /// The witness for the whole sum, if `checked` covers every band of this total and `rest` is of the same sites.
    pub fn checked_sum<'a>(
        &self,
        checked: impl IntoIterator<Item = &'a CheckedBands>,
        rest: proofs::CheckedSum,
    ) -> Option<CheckedSum> {
        let (digest, mut is_checked) = (self.digest(), vec![false; self.layout.bands()]);
        for some in checked.into_iter().filter(|some| some.total == digest) {
            is_checked.get_mut(some.bands.clone())?.fill(true);
        }
        let is_same = *rest.context() == self.context && rest.counted().iter().eq(self.sites.keys());
        (is_same && !is_checked.contains(&false)).then_some(CheckedSum(rest))
    }
}

/// One test of some bands.
struct Test<'a> {
    layout: &'a Layout,
    key: Key,
    bands: Range<usize>,
    /// One for each of their rows.
    factors: &'a [u128],
    words: &'a dyn Values,
}

impl Test<'_> {
    /// What some blocks add to the hash of the rows' combination.
    fn hash(&self, simd: impl Simd, blocks: Range<usize>) -> Result<Vec<Scalar>, Stopped> {
        let sum_bits =
            u128::BITS + bits_of(self.factors.len() as u128) + u32::from(self.layout.word_bits()) + 1;
        let (key_limb_bits, bands_of_limbs) = exact_limbs(blocks.len(), self.key.bits, sum_bits);
        let limb_bits = sum_bits.div_ceil(LANES as u32 * bands_of_limbs);
        let spectra =
            Spectra::new(simd, blocks.clone(), self.key.bits, key_limb_bits, |block| self.key.block(block));
        let mut hashers = Vec::from_iter((0..bands_of_limbs).map(|_| Hasher::new(simd, &spectra)));

        // Raising each limb by half its range makes the whole number positive, so that its bits are the limbs.
        let (worths, half) =
            (powers(Scalar::from(1u32 << limb_bits), LANES * hashers.len()), 1 << (limb_bits - 1));
        let raise = Scalar::from(half as u32) * worths.iter().sum::<Scalar>();
        let mut tile = TileBuffer::new();
        for block in blocks {
            let raised = Vec::from_iter(
                self.combination(block, &mut tile)?.into_iter().map(|sum| sum.scalar() + raise),
            );
            for (index, hasher) in hashers.iter_mut().enumerate() {
                for (place, sum) in raised.iter().enumerate() {
                    for (lane, limb) in tile.0[place / (DEGREE / LINES)].0[place % (DEGREE / LINES) * LANES..]
                        [..LANES]
                        .iter_mut()
                        .enumerate()
                    {
                        *limb = bits(sum, (LANES * index + lane) * limb_bits as usize, limb_bits) - half;
                    }
                }
                hasher.add(simd, block, &tile.0);
            }
        }
        let hashes = Vec::from_iter(hashers.iter_mut().flat_map(|hasher| hasher.take(simd)));
        Ok(combined(&Vec::from_iter(hashes.chunks(DEGREE)), &worths))
    }

    /// The sum of one block of each row under its factor, in the order of a tile.
    fn combination(&self, block: usize, tile: &mut TileBuffer) -> Result<Vec<Wide>, Stopped> {
        let (mut sum, mut rows) = (Combination::new(DEGREE), vec![0; TILE]);
        let spare = 32 - self.layout.word_bits();
        for (band, factors) in self.bands.clone().zip(self.factors.chunks(LANES)) {
            let place = &self.layout.tiles(band)[block];
            if place.len > 0 {
                tile.read(self.words, place)?;
                for (index, words) in tile.0.iter().flat_map(|line| line.0.as_chunks::<LANES>().0).enumerate()
                {
                    (0..LANES).for_each(|lane| {
                        rows[lane * DEGREE + index] = i64::from(words[lane] << spare >> spare)
                    });
                }
                sum.add(&rows, &Factor::all(factors));
            }
        }
        Ok(sum.take())
    }
}

/// The bits of the key's limbs, and how many bands of limbs the row needs, so that a hash of so many blocks is exact.
///
/// A transform's error is below `2^-53 (256 + 2 blocks)` times the sum of the blocks' norms, each times its key's. That
/// follows Percival (Mathematics of Computation 72, 2003), with room for our butterflies and for adding up the blocks.
pub(crate) fn exact_limbs(blocks: usize, key_bits: u32, row_bits: u32) -> (u32, u32) {
    let both = 53 - bits_of((blocks * DEGREE * (256 + 2 * blocks)) as u128);
    let choices = (1..=8).filter_map(|bands: u32| {
        let row_limb_bits = row_bits.div_ceil(LANES as u32 * bands);
        Some((both.checked_sub(row_limb_bits).filter(|&bits| bits > 1)?, bands))
    });
    // A band's transform takes 15 multiplications for each value, and each limb of the key takes 2 and its own transform.
    let cost = |&(key_limb_bits, bands): &(u32, u32)| {
        bands * 15 + key_bits.div_ceil(key_limb_bits) * (2 * bands + 6)
    };
    choices.min_by_key(cost).expect("a layout has at most 2,048 blocks")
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
