//! One test of many rows under private random factors, and the search for a bad row if it fails.

use std::ops::Range;

use curve25519_dalek::traits::IsIdentity;
use rand::{CryptoRng, RngExt};
use wardround_planted::{Bug, is_planted};
use zeroize::Zeroizing;

use super::{SumError, Total};
use crate::group::{Blinder, Scalar, bases, public_sum};
use crate::layout::Row;
use crate::math::{Combination, Factor, dot};
use crate::rows::{Rows, Stopped, in_ranges, read_padded};
use crate::seeds::Seeds;

/// Rows that a thread reads together.
const BLOCK: usize = 4;

/// A row under test.
struct Tested {
    row: Row,
    factor: u128,
    blinding: Scalar,
}

/// `words` must give signed integers, and stop at a row that has changed since it was first read.
pub(super) fn check(
    total: &Total,
    rows: Range<usize>,
    words: &dyn Rows,
    opened: &[Seeds],
    rng: &mut dyn CryptoRng,
) -> Result<(), SumError> {
    let mut rows = under_test(total, rows, opened, rng);
    if opens(total, &rows, words)? {
        return Ok(());
    }
    // The search finds the first bad row. A cheat must not escape blame by also wrapping an earlier one.
    rows.sort_by_key(|tested| total.can_wrap(&tested.row));
    let mut suspects = &rows[..];
    while suspects.len() > 1 {
        // The errors of the halves add up to that of the whole, so one test serves both.
        let (left, right) = suspects.split_at(suspects.len() / 2);
        suspects = if opens(total, left, words)? { right } else { left };
    }
    // A bit that flipped in the first reading shows in the second.
    let row = suspects[0].row;
    words.read(&row, &mut vec![0; row.len])?;
    Err(if total.can_wrap(&row) {
        SumError::MayHaveWrapped { row: row.index }
    } else {
        SumError::Spoiled { row: row.index }
    })
}

/// The same test without the search.
pub(super) fn all_open(
    total: &Total,
    rows: Range<usize>,
    words: &dyn Rows,
    opened: &[Seeds],
    rng: &mut dyn CryptoRng,
) -> Result<bool, Stopped> {
    opens(total, &under_test(total, rows, opened, rng), words)
}

fn under_test(total: &Total, rows: Range<usize>, opened: &[Seeds], rng: &mut dyn CryptoRng) -> Vec<Tested> {
    let layout = &total.layout;
    let blindings: Vec<Zeroizing<_>> = in_ranges(rows.len(), layout.columns(), |some| {
        Seeds::blindings(opened, layout, rows.start + some.start..rows.start + some.end)
    });
    let tested = |(row, &of_masks): (usize, &Scalar)| Tested {
        row: layout.row(row),
        factor: rng.random::<u128>().max(1),
        blinding: of_masks + total.offsets[row - total.range.start],
    };
    rows.zip(blindings.iter().flat_map(|some| some.iter())).map(tested).collect()
}

/// Whether `Σ c_r (C_r - <T_r, G> - ρ_r H)` is the identity, as it is if all these rows open their commitments.
fn opens(total: &Total, rows: &[Tested], words: &dyn Rows) -> Result<bool, Stopped> {
    let columns = total.layout.columns();
    let (factors, blindings): (Vec<_>, Vec<_>) =
        rows.iter().map(|tested| (tested.factor, tested.blinding)).unzip();
    let sums: Result<Vec<_>, _> = in_ranges(rows.len(), columns, |range| {
        let (mut sum, mut scratch) = (Combination::new(columns), vec![0; BLOCK * columns]);
        for (rows, factors) in rows[range.clone()].chunks(BLOCK).zip(factors[range].chunks(BLOCK)) {
            for (Tested { row, .. }, padded) in rows.iter().zip(scratch.chunks_mut(columns)) {
                read_padded(words, row, padded)?;
            }
            sum.add(&scratch[..rows.len() * columns], &Factor::all(factors));
        }
        Ok(sum)
    });
    let opened =
        Vec::from_iter(Combination::total(sums?).into_iter().map(|sum| sum.scalar()).zip(bases(columns)));
    let committed = Vec::from_iter(
        rows.iter().map(|tested| (tested.factor.into(), &total.rows[tested.row.index - total.range.start])),
    );
    let error = public_sum(&committed) - public_sum(&opened) - Blinder::H.times(&dot(&factors, &blindings));
    Ok(error.is_identity() || is_planted(Bug::SumNotChecked))
}
