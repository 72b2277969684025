//! One test of many rows under private random factors, and the search for the bad rows if it fails.

use std::ops::Range;

use curve25519_dalek::traits::IsIdentity;
use rand::{CryptoRng, RngExt};
use wardround_planted::{Bug, is_planted};
use zeroize::Zeroizing;

use super::source::{self, Hashes, read_again, read_first};
use super::wraps::{Repairs, Unwrapper};
use super::{SumError, Total};
use crate::group::{Blinder, Point, Scalar, bases, public_sum};
use crate::layout::Row;
use crate::math::{Combination, Factor, dot};
use crate::rows::{Rows, Stopped, in_ranges};
use crate::seeds::Seeds;

/// Rows that a thread reads together.
const BLOCK: usize = 4;

/// A row under test.
struct Tested {
    row: Row,
    factor: u128,
    blinding: Scalar,
}

pub(super) fn check(
    total: &Total,
    rows: Range<usize>,
    words: &dyn Rows,
    opened: &[Seeds],
    rng: &mut dyn CryptoRng,
) -> Result<(Hashes, Repairs), SumError> {
    let layout = &total.layout;
    let blindings: Vec<Zeroizing<_>> = in_ranges(rows.len(), layout.columns(), |some| {
        Seeds::blindings(opened, layout, rows.start + some.start..rows.start + some.end)
    });
    let tested = |(row, &of_masks): (usize, &Scalar)| Tested {
        row: layout.row(row),
        factor: rng.random::<u128>().max(1),
        blinding: of_masks + total.offsets[row - total.range.start],
    };
    let mut rows = Vec::from_iter(rows.zip(blindings.iter().flat_map(|some| some.iter())).map(tested));
    // The search goes from left to right. A cheat must not escape blame by also wrapping an earlier row.
    rows.sort_by_key(|tested| total.can_wrap(&tested.row));

    let (error, mut hashes) = error_of(total, &rows, words)?;
    let (mut repairs, mut unwrapper) = (Repairs::new(), None);
    let mut suspects = vec![(&rows[..], error)];
    while let Some((rows, error)) = suspects.pop() {
        if error.is_identity() || is_planted(Bug::SumNotChecked) {
            continue;
        }
        let [Tested { row, factor, .. }] = rows else {
            // The errors of the halves add up to that of the whole, so one test serves both.
            let (left, right) = rows.split_at(rows.len() / 2);
            let (left_error, left_hashes) = error_of(total, left, words)?;
            if let Some((&row, _)) = left_hashes.iter().find(|(row, hash)| hashes[row] != **hash) {
                return Err(SumError::Changed { row });
            }
            suspects.extend([(right, error - left_error), (left, left_error)]);
            continue;
        };
        let mut values = vec![0; row.len];
        read_again(words, &hashes, row, &mut values)?;
        if !total.can_wrap(row) {
            return Err(SumError::Spoiled { row: row.index });
        }
        let unwrapper = unwrapper.get_or_insert_with(|| Unwrapper::new(layout.columns()));
        let repair = unwrapper.repair(row, &values, error * Scalar::from(*factor).invert());
        let repair = repair.filter(|_| repairs.len() < Total::MOST_REPAIRED_ROWS);
        let repair = repair.ok_or(SumError::MayHaveWrapped { row: row.index })?;
        source::repair(&mut values, &repair)?;
        hashes.insert(row.index, source::hash_of(&values));
        repairs.insert(row.index, repair);
    }
    Ok((hashes, repairs))
}

/// `Σ c_r (C_r - <T_r, G> - ρ_r H)`, which is the identity if all these rows open their commitments.
fn error_of(total: &Total, rows: &[Tested], words: &dyn Rows) -> Result<(Point, Hashes), Stopped> {
    let columns = total.layout.columns();
    let (factors, blindings): (Vec<_>, Vec<_>) =
        rows.iter().map(|tested| (tested.factor, tested.blinding)).unzip();
    let ranges: Result<(Vec<_>, Vec<_>), _> = in_ranges(rows.len(), columns, |range| {
        let (mut sum, mut hashes, mut scratch) =
            (Combination::new(columns), Vec::new(), vec![0; BLOCK * columns]);
        for (rows, factors) in rows[range.clone()].chunks(BLOCK).zip(factors[range].chunks(BLOCK)) {
            for (Tested { row, .. }, padded) in rows.iter().zip(scratch.chunks_mut(columns)) {
                hashes.push((row.index, read_first(words, row, padded)?));
            }
            sum.add(&scratch[..rows.len() * columns], &Factor::all(factors));
        }
        Ok((sum, hashes))
    });
    let (sums, hashes) = ranges?;
    let opened =
        Vec::from_iter(Combination::total(sums).into_iter().map(|sum| sum.scalar()).zip(bases(columns)));
    let committed = Vec::from_iter(
        rows.iter().map(|tested| (tested.factor.into(), &total.rows[tested.row.index - total.range.start])),
    );
    let error = public_sum(&committed) - public_sum(&opened) - Blinder::H.times(&dot(&factors, &blindings));
    Ok((error, hashes.into_iter().flatten().collect()))
}
