//! The prover's three passes over its values.

use crate::Stopped;
use crate::parts::norm::pairs;
use crate::parts::{Scalar, Wide, dot, in_ranges, powers};
use bytemuck::Zeroable;
use fearless_simd::{Simd, dispatch};

use crate::bands::{DEGREE, LINES, Layout, TILE, Tile};
use crate::ring::folds::ARITY;
use crate::ring::kernel::fold::{Factors, LIMB_BITS, LIMBS, fold_to_limbs, fold_to_scalars};
use crate::ring::kernel::hash::{Hasher, Spectra};
use crate::ring::kernel::mixture::Mixer;
use crate::ring::kernel::products::Products;
use crate::ring::kernel::projection::{Choices, Projection};
use crate::ring::kernel::{Instructions, Line, TileBuffer};
use crate::ring::values::Values;

/// A site's values, which are read from their source again for every pass.
#[derive(Clone, Copy)]
pub(crate) struct Matrix<'a> {
    pub instructions: Instructions,
    pub layout: &'a Layout,
    pub values: &'a dyn Values,
}

/// What the first pass makes of one band.
pub(crate) struct Hashed {
    /// Each row's hash.
    pub hashes: Vec<i128>,
    /// The first fold's products, under the tiles' squared weights and without them.
    pub weighted: Vec<i128>,
    pub plain: Vec<i128>,
    /// The sum of the weighted squares, or `u128::MAX` if that is less.
    pub squares: u128,
    pub was_clamped: bool,
}

/// What the second pass makes of one band.
pub(crate) struct Projected {
    /// Each test's sum of each column.
    pub sums: Vec<i64>,
    /// For each group of the second fold, the products of its cells.
    pub products: Vec<Vec<Scalar>>,
    /// The limbs of each group's cells, if there was room to keep them.
    kept: Vec<Vec<Line>>,
}

/// The first fold's cells are kept for this many groups, which take 128 MiB and hold 153 million values. Those of later
/// groups are computed again from the values.
pub(crate) const MOST_KEPT: usize = (128 << 20) / (ARITY * LIMBS * size_of::<Line>());

impl Matrix<'_> {
    /// The first pass, which reads a band's values once and in order.
    pub fn hash(&self, band: usize, key: &Spectra) -> Result<Hashed, Stopped> {
        dispatch!(self.instructions.level, simd => self.hash_with(simd, band, key))
    }

    /// The second pass, which projects each band and makes the first fold.
    pub fn project(&self, tests: &[u128], e: &[u128], most_kept: usize) -> Result<Vec<Projected>, Stopped> {
        let (choices, factors) = (Vec::from_iter(tests.chunks(LINES).map(Choices::new)), short_factors(e));
        let project = |band: usize| {
            let keep = most_kept.saturating_sub(band * self.layout.blocks() / ARITY);
            dispatch!(self.instructions.level, simd => self.project_with(simd, band, &choices, &factors, keep))
        };
        self.side_by_side(self.layout.bands(), self.layout.blocks(), project)
    }

    /// Each group's cell after the second fold, band by band.
    pub fn fold_again(
        &self,
        projected: &[Projected],
        first: &[u128],
        second: &[u128],
    ) -> Result<Vec<Vec<Wide>>, Stopped> {
        let (first, worths) = (short_factors(first), limb_worths());
        let factors =
            second.iter().flat_map(|&e| worths[..LIMBS].iter().map(move |worth| Scalar::from(e) * worth));
        let (factors, groups) = (Factors::new(&Vec::from_iter(factors)), self.layout.blocks() / ARITY);
        self.side_by_side(self.layout.bands() * groups, 2, |index| {
            let (band, group) = (index / groups, index % groups);
            let tiles = &self.layout.tiles(band)[ARITY * group..][..ARITY];
            dispatch!(self.instructions.level, simd => match projected[band].kept.get(group) {
                Some(limbs) => Ok(fold_to_scalars(simd, limbs, &factors)),
                None => {
                    let limbs = self.fold_group(simd, tiles, &first, &mut TileBuffer::new(), |_, _| ())?;
                    Ok(fold_to_scalars(simd, &limbs, &factors))
                }
            })
        })
    }

    /// The third pass, which gives each block of the mixture.
    pub fn mix(&self, mixers: &[Line]) -> Result<Vec<[i64; DEGREE]>, Stopped> {
        let ranges: Result<Vec<_>, _> =
            in_ranges(self.layout.blocks(), self.layout.bands() * TILE, |blocks| {
                dispatch!(self.instructions.level, simd => {
                    let (mut mixer, mut buffer) = (Mixer::new(simd, mixers), TileBuffer::new());
                    let block = |block: usize| {
                        for band in 0..self.layout.bands() {
                            let tile = &self.layout.tiles(band)[block];
                            if tile.len > 0 {
                                self.read(simd, tile, &mut buffer)?;
                                mixer.add(simd, band, &buffer.0);
                            }
                        }
                        Ok(mixer.take(simd))
                    };
                    blocks.map(block).collect::<Result<Vec<_>, _>>()
                })
            });
        Ok(ranges?.concat())
    }

    fn hash_with(&self, simd: impl Simd, band: usize, key: &Spectra) -> Result<Hashed, Stopped> {
        let (mut hasher, mut products, mut buffer) =
            (Hasher::new(simd, key), Products::new(simd, LINES), TileBuffer::new());
        let zeros = vec![0i128; pairs(LINES).count()];
        let (mut weighted, mut plain, mut squares, mut was_clamped) = (zeros.clone(), zeros, 0u128, false);
        let tiles = self.layout.tiles(band);
        for (block, tile) in tiles.iter().enumerate().filter(|(_, tile)| tile.len > 0) {
            was_clamped |= self.read(simd, tile, &mut buffer)?;
            hasher.add(simd, block, &buffer.0);
            products.add(simd, &buffer.0);
            if tiles.get(block + 1).is_none_or(|next| next.weight != tile.weight) {
                let (matrix, weight) = (products.take(simd), u128::from(tile.weight).pow(2));
                for (place, (a, b)) in pairs(LINES).enumerate() {
                    plain[place] += matrix[a * LINES + b];
                    weighted[place] = weighted[place]
                        .wrapping_add(matrix[a * LINES + b].wrapping_mul(weight.cast_signed()));
                }
                let trace: i128 = matrix.iter().step_by(LINES + 1).sum();
                squares = squares.saturating_add(trace.cast_unsigned().saturating_mul(weight));
            }
        }
        Ok(Hashed { hashes: hasher.take(simd), weighted, plain, squares, was_clamped })
    }

    fn project_with(
        &self,
        simd: impl Simd,
        band: usize,
        choices: &[Choices],
        factors: &Factors,
        keep: usize,
    ) -> Result<Projected, Stopped> {
        let (mut projection, mut buffer) =
            (Projection::new(simd, self.layout.value_bits()), TileBuffer::new());
        let (mut of_limbs, worths) = (Products::new(simd, ARITY * LIMBS), limb_worths());
        let (mut products, mut kept) = (Vec::new(), Vec::new());
        for (tiles, choices) in self.layout.tiles(band).chunks(ARITY).zip(choices.chunks(ARITY)) {
            let limbs = self.fold_group(simd, tiles, factors, &mut buffer, |index, tile| {
                projection.add(simd, tile, &choices[index])
            })?;
            if tiles[0].len > 0 {
                of_limbs.add(simd, &limbs);
            }
            products.push(cells_products(&of_limbs.take(simd), &worths));
            if kept.len() < keep {
                kept.push(limbs);
            }
        }
        Ok(Projected { sums: projection.take(simd), products, kept })
    }

    /// The limbs of the cells that the first fold makes of some tiles. `also` sees each tile while it is in the cache.
    fn fold_group(
        &self,
        simd: impl Simd,
        tiles: &[Tile],
        factors: &Factors,
        buffer: &mut TileBuffer,
        mut also: impl FnMut(usize, &[Line]),
    ) -> Result<Vec<Line>, Stopped> {
        let mut limbs = vec![Line::zeroed(); ARITY * LIMBS];
        for (index, (tile, limbs)) in tiles.iter().zip(limbs.chunks_mut(LIMBS)).enumerate() {
            if tile.len > 0 {
                self.read(simd, tile, buffer)?;
                also(index, &buffer.0);
                fold_to_limbs(simd, &buffer.0, factors, limbs);
            }
        }
        Ok(limbs)
    }

    fn read(&self, simd: impl Simd, tile: &Tile, buffer: &mut TileBuffer) -> Result<bool, Stopped> {
        buffer.read_clamped(simd, self.values, tile, self.layout.value_bits())
    }

    /// Does `count` jobs, each of which is as long as a pass over so many tiles.
    fn side_by_side<T: Send>(
        &self,
        count: usize,
        tiles_each: usize,
        job: impl Fn(usize) -> Result<T, Stopped> + Sync,
    ) -> Result<Vec<T>, Stopped> {
        let ranges: Result<Vec<Vec<T>>, _> =
            in_ranges(count, tiles_each * TILE, |some| some.map(&job).collect::<Result<_, _>>());
        Ok(ranges?.into_iter().flatten().collect())
    }
}

fn short_factors(e: &[u128]) -> Factors {
    Factors::new(&Vec::from_iter(e.iter().copied().map(Scalar::from)))
}

/// What a limb is worth, or a product of two.
fn limb_worths() -> Vec<Scalar> {
    powers(Scalar::from(1u32 << LIMB_BITS), 2 * LIMBS - 1)
}

/// The products of a group's cells, from those of their limbs.
fn cells_products(of_limbs: &[i128], worths: &[Scalar]) -> Vec<Scalar> {
    let product = |(a, b): (usize, usize)| {
        let mut by_worth = [0; 2 * LIMBS - 1];
        for (limb, row) in of_limbs.chunks(ARITY * LIMBS).skip(a * LIMBS).take(LIMBS).enumerate() {
            by_worth[limb..]
                .iter_mut()
                .zip(&row[b * LIMBS..][..LIMBS])
                .for_each(|(sum, product)| *sum += product);
        }
        dot(&by_worth, worths)
    };
    pairs(ARITY).map(product).collect()
}
