//! How an upload's narrow values are cut into the tiles, bands and rows of [ring rows](crate::ring). Every site of a round has the same layout.

use std::ops::Range;
use std::sync::Arc;

use crate::hash::Label;

/// The rows of a band. Consecutive values go to different rows, so that each row has a vector lane of its own.
pub(crate) const LANES: usize = 8;
/// The coefficients of a polynomial in `x^32`, such as a row's challenge.
pub(crate) const STEPS: usize = 64;
/// The lines of a tile.
pub(crate) const LINES: usize = 32;
/// The values of a line, which are the columns of a band.
pub(crate) const COLUMNS: usize = STEPS * LANES;
/// The coefficients of a block, which is a polynomial modulo `x^2048 + 1`. No committed vector is longer.
pub(crate) const DEGREE: usize = STEPS * LINES;
/// The values of a tile, which has one block of each row of its band.
pub(crate) const TILE: usize = DEGREE * LANES;
/// The bands whose columns make one committed vector.
pub(crate) const BANDS_IN_VECTOR: usize = DEGREE / COLUMNS;
/// The tiles whose lines make one committed vector.
pub(crate) const TILES_IN_VECTOR: usize = DEGREE / LINES;

/// Consecutive values with one weight. Pieces of equal weight should follow each other, since each change of weight
/// begins a new tile of 16,384 values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Piece {
    /// From 1 to [`Layout::MAX_PIECE`].
    pub values: u32,
    /// What each value is multiplied by in the norm. It is from 1 to `2^62`.
    pub weight: u64,
}

/// The *bands* of an upload's narrow values. A band holds whole pieces, and a sum is checked in whole bands. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    word_bits: u8,
    value_bits: u8,
    digest: [u8; 32],
    values: u64,
    blocks: usize,
    tiles: Arc<[Tile]>,
}

/// Why there is no such layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("ring rows take values of 8 to 24 bits, in words of at least 1 bit that are no wider")]
    Bits,
    #[error("piece {0} must have from 1 to 2^18 values, and a weight from 1 to 2^62")]
    Piece(usize),
    #[error("ring rows take from 1 to 2^32 values in up to 256 bands; put pieces of equal weight together")]
    Size,
}

/// The values that a tile begins with. The rest of it is zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tile {
    pub first: u64,
    pub len: usize,
    /// An empty tile's is zero.
    pub weight: u64,
}

impl Layout {
    pub const MAX_PIECE: u32 = 1 << 18;
    pub const MAX_VALUES: u64 = 1 << 32;
    const MAX_BANDS: usize = 256;

    /// The values are masked, sent and added modulo `2^word_bits`. A site's own must be signed integers of `value_bits`,
    /// or the sum will not open. Both must follow from public facts.
    pub fn new(pieces: &[Piece], word_bits: u8, value_bits: u8) -> Result<Self, LayoutError> {
        if !(8..=24).contains(&value_bits) || !(1..=value_bits).contains(&word_bits) {
            return Err(LayoutError::Bits);
        }
        let is_valid = |piece: &Piece| {
            (1..=Self::MAX_PIECE).contains(&piece.values) && (1..=1 << 62).contains(&piece.weight)
        };
        if let Some(index) = pieces.iter().position(|piece| !is_valid(piece)) {
            return Err(LayoutError::Piece(index));
        }
        let values = pieces.iter().map(|piece| u64::from(piece.values)).sum();
        if !(1..=Self::MAX_VALUES).contains(&values) {
            return Err(LayoutError::Size);
        }
        let blocks = blocks_for(values);
        let mut hasher = Label::RingLayout.hasher(&[&[word_bits, value_bits]]);
        for piece in pieces {
            hasher.update(&piece.values.to_le_bytes()).update(&piece.weight.to_le_bytes());
        }
        Ok(Self {
            word_bits,
            value_bits,
            digest: hasher.finalize().into(),
            values,
            blocks,
            tiles: tiles(pieces, blocks)?.into(),
        })
    }

    pub fn values(&self) -> u64 {
        self.values
    }

    pub fn word_bits(&self) -> u8 {
        self.word_bits
    }

    pub fn value_bits(&self) -> u8 {
        self.value_bits
    }

    pub fn bands(&self) -> usize {
        self.tiles.len() / self.blocks
    }

    /// The indices of a band's values.
    ///
    /// # Panics
    /// If there is no such band.
    pub fn band_values(&self, band: usize) -> Range<u64> {
        let tiles = self.tiles(band);
        tiles[0].first..tiles[self.blocks - 1].first + tiles[self.blocks - 1].len as u64
    }

    /// A hash of all that the layout was made from.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// `J`, the blocks of a row and the tiles of a band. It is a multiple of [`TILES_IN_VECTOR`].
    pub(crate) fn blocks(&self) -> usize {
        self.blocks
    }

    pub(crate) fn rows(&self) -> usize {
        LANES * self.bands()
    }

    pub(crate) fn tiles(&self, band: usize) -> &[Tile] {
        &self.tiles[band * self.blocks..][..self.blocks]
    }

    /// `N²`, the most that the squares of an honest site's values add up to without their weights.
    pub(crate) fn most_squares(&self) -> u128 {
        u128::from(self.values) << (2 * self.value_bits() - 2)
    }
}

/// A row costs a prover about twice what a block of the mixture does, so the cheapest shape has twice as many blocks as rows.
fn blocks_for(values: u64) -> usize {
    let best = (2 * values / DEGREE as u64).isqrt() as usize;
    ((best + TILES_IN_VECTOR / 2) / TILES_IN_VECTOR).max(1) * TILES_IN_VECTOR
}

fn tiles(pieces: &[Piece], blocks: usize) -> Result<Vec<Tile>, LayoutError> {
    let (mut tiles, mut first) = (Vec::<Tile>::new(), 0);
    let end_band = |tiles: &mut Vec<Tile>, first| {
        tiles.resize(tiles.len().next_multiple_of(blocks), Tile { first, len: 0, weight: 0 });
    };
    for &Piece { values, weight } in pieces {
        let mut left = values as usize;
        let mut in_last =
            tiles.last().filter(|last| last.weight == weight).map_or(0, |last| TILE - last.len).min(left);
        if left - in_last > (tiles.len().next_multiple_of(blocks) - tiles.len()) * TILE {
            end_band(&mut tiles, first);
            in_last = 0;
        }
        if let Some(last) = tiles.last_mut() {
            last.len += in_last;
            (first, left) = (first + in_last as u64, left - in_last);
        }
        while left > 0 {
            let len = left.min(TILE);
            tiles.push(Tile { first, len, weight });
            (first, left) = (first + len as u64, left - len);
        }
        if tiles.len() > Layout::MAX_BANDS * blocks {
            return Err(LayoutError::Size);
        }
    }
    end_band(&mut tiles, first);
    Ok(tiles)
}
