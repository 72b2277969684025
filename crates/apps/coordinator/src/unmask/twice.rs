//! Guards a sum whose rotation one node has undone. No commitment covers it any more, and all replicas' steps are made from it.

use wardround_proofs::{Stopped, Values};

/// The values that share a checksum.
const PIECE: usize = 1024;

/// A vector that was computed twice. Every read of the second result is compared with the checksums of the first.
pub(super) struct Twice<V> {
    values: V,
    len: usize,
    checksums: Vec<u64>,
}

impl<V: Values> Twice<V> {
    /// Only one of the results is held at a time.
    pub fn compute(len: usize, compute: impl Fn() -> Result<V, Stopped>) -> Result<Self, Stopped> {
        let (first, mut piece, mut checksums) = (compute()?, [0.0; PIECE], Vec::new());
        for start in (0..len).step_by(PIECE) {
            let piece = &mut piece[..PIECE.min(len - start)];
            first.read(start, piece)?;
            checksums.push(checksum(piece));
        }
        drop(first);
        Ok(Self { values: compute()?, len, checksums })
    }
}

impl<V: Values> Values for Twice<V> {
    fn read(&self, first: usize, values: &mut [f64]) -> Result<(), Stopped> {
        let start = first - first % PIECE;
        let mut pieces = vec![0.0; (first + values.len()).next_multiple_of(PIECE).min(self.len) - start];
        self.values.read(start, &mut pieces)?;
        values.copy_from_slice(&pieces[first - start..][..values.len()]);
        let mut pairs = pieces.chunks(PIECE).zip(&self.checksums[start / PIECE..]);
        if pairs.all(|(piece, &expected)| checksum(piece) == expected) { Ok(()) } else { Err(Stopped) }
    }
}

/// Any change to one value changes it. The rotation keeps two flipped signs from cancelling.
fn checksum(values: &[f64]) -> u64 {
    values.iter().fold(0, |sum: u64, value| sum.rotate_left(1).wrapping_add(value.to_bits()))
}
