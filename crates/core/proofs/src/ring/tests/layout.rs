//! Tiles and bands, and the sizes that follow from them.

use rand::RngExt;

use super::round::*;
use crate::bands::LayoutError;
use crate::bands::{DEGREE, TILE};
use crate::ring::key::{bits_of, hash_bits, key_bits, mixture_bits, mixture_limit, provers_limb_bits};
use crate::ring::*;

pub fn of_size(bits: u32, value_bits: u8) -> Layout {
    let piece = Piece { values: Layout::MAX_PIECE.min(1 << bits.min(18)), weight: 1 };
    Layout::new(&vec![piece; 1 << bits.saturating_sub(18)], value_bits, value_bits).unwrap()
}

#[test]
fn tiles_hold_all_values_in_order_under_their_weights_and_no_piece_lies_in_two_bands() {
    let rng = &mut rng(1);
    for _ in 0..200 {
        let piece = |_| Piece {
            values: (rng.random_range(0..Layout::MAX_PIECE) >> rng.random_range(0..4)) + 1,
            weight: rng.random_range(1..3),
        };
        let pieces = Vec::from_iter((0..100).map(piece));
        let layout = Layout::new(&pieces, 8, 8).unwrap();
        let tiles = Vec::from_iter((0..layout.bands()).flat_map(|band| layout.tiles(band)));
        assert!(
            tiles
                .windows(2)
                .all(|pair| pair[0].first + pair[0].len as u64 == pair[1].first && pair[0].len <= TILE)
        );
        let mut first = 0;
        for piece in pieces {
            let end = first + u64::from(piece.values);
            let mut own = tiles
                .iter()
                .filter(|tile| tile.len > 0 && tile.first < end && first < tile.first + tile.len as u64);
            assert!(own.all(|tile| tile.weight == piece.weight));
            assert!(
                (0..layout.bands())
                    .map(|band| layout.band_values(band))
                    .any(|band| band.start <= first && end <= band.end)
            );
            first = end;
        }
        assert_eq!(layout.band_values(layout.bands() - 1).end, first);
    }
}

#[test]
fn a_layout_beyond_the_limits_is_refused() {
    let one =
        |values, weight| Layout::new(&[Piece { values: 1, weight: 1 }, Piece { values, weight }], 8, 8).err();
    let bad = [one(0, 1), one(Layout::MAX_PIECE + 1, 1), one(1, 0), one(1, (1 << 62) + 1)];
    assert_eq!(bad, [Some(LayoutError::Piece(1)); 4]);
    let bits = [(0, 8), (7, 7), (9, 8), (24, 25)]
        .map(|(word, value)| Layout::new(&short_pieces(1), word, value).err());
    assert_eq!(bits, [Some(LayoutError::Bits); 4]);
    let too_many = vec![Piece { values: Layout::MAX_PIECE, weight: 1 }; (1 << 14) + 1];
    let scattered = Vec::from_iter((0..256 * 64 + 1).map(|index| Piece { values: 1, weight: 1 + index % 2 }));
    assert_eq!(
        [&[][..], &too_many, &scattered].map(|pieces| Layout::new(pieces, 8, 8).err()),
        [Some(LayoutError::Size); 3]
    );
}

/// The block size that lattice reduction needs for a collision of this norm, by the usual core-SVP formula.
fn block_size(key_bits: u32, norm_bits: f64) -> f64 {
    use std::f64::consts::{E, PI};
    let log_delta =
        |size: f64| ((PI * size).powf(1.0 / size) * size / (2.0 * PI * E)).log2() / (2.0 * size - 2.0);
    let finds =
        |&size: &f64| 2.0 * (DEGREE as f64 * f64::from(key_bits) * log_delta(size)).sqrt() <= norm_bits;
    (60..4000).map(f64::from).find(finds).unwrap()
}

#[test]
fn at_every_size_the_key_resists_2_to_the_128_steps_and_all_numbers_fit() {
    let scattered =
        Vec::from_iter((0..1 << 19).map(|index| Piece { values: 1 << 13, weight: 1 + index % 2 }));
    let sizes = (0..=32).flat_map(|bits| [8, 13, 19, 24].map(|value_bits| of_size(bits, value_bits)));
    for layout in sizes.chain([Layout::new(&scattered, 24, 24).unwrap()]) {
        let norm_bits = 10.0 + (mixture_limit(&layout) as f64).log2() / 2.0;
        assert!(
            0.292 * block_size(key_bits(&layout), norm_bits) >= 128.0
                && f64::from(key_bits(&layout)) > norm_bits
        );
        assert!(hash_bits(&layout) < 120 && mixture_bits(&layout) <= 38 && provers_limb_bits(&layout) >= 10);
        // The quotient is the difference of two sums of independent terms.
        let of_mixture = key_bits(&layout) + bits_of(mixture_limit(&layout)).div_ceil(2) + 3;
        assert!(
            of_mixture.max(hash_bits(&layout) + mixture_bits(&layout) - u32::from(layout.value_bits())) < 128
        );
        // The quotient's limbs are no larger than values.
        assert!(mixture_bits(&layout).div_ceil(4) <= layout.value_bits().into());
        assert!(public(&layout, 1).proof_bytes() < 1 << 20);
    }
}
