//! Where integers come from, a row at a time, so that nobody has to hold them all.

use std::ops::Range;

use multiversion::multiversion;
use rayon::prelude::*;

use crate::layout::Row;

/// A source of rows of integers. It is asked for each row several times, from many threads and in any order, and must
/// give the same integers each time.
pub trait Rows: Sync {
    /// Writes all of `values`, whose length is `row.len`.
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped>;

    /// The same integers of a [narrow](Row::is_narrow) row, in 32 bits. One that does not fit keeps its low 24 bits, and is at
    /// least `2^30`, so it never looks small. A source that has a quicker way should override this.
    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        let mut wide = vec![0; values.len()];
        self.read(row, &mut wide)?;
        narrow(&wide, values);
        Ok(())
    }
}

#[multiversion(targets("x86_64+avx512f+avx512dq+avx512vl", "x86_64+avx2"))]
fn narrow(wide: &[i64], values: &mut [i32]) {
    for (value, &wide) in values.iter_mut().zip(wide) {
        let low = wide as i32;
        *value = if i64::from(low) == wide { low } else { low & 0xff_ffff | 1 << 30 };
    }
}

/// A source gave up, because its work was cancelled or it could not read. The source itself keeps the reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the source of the rows stopped")]
pub struct Stopped;

/// All the values of an upload, in order.
impl Rows for Vec<i64> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        values.copy_from_slice(&self[row.first_value as usize..][..row.len]);
        Ok(())
    }
}

impl Rows for &dyn Rows {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        (**self).read(row, values)
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        (**self).read_narrow(row, values)
    }
}

impl<F: Fn(&Row, &mut [i64]) -> Result<(), Stopped> + Sync> Rows for F {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self(row, values)
    }
}

/// Reads a row into the start of `padded`, and fills the rest with zeros.
pub(crate) fn read_padded(source: &dyn Rows, row: &Row, padded: &mut [i64]) -> Result<(), Stopped> {
    let (values, padding) = padded.split_at_mut(row.len);
    padding.fill(0);
    source.read(row, values)
}

/// Waking a thread costs more than a pass over fewer values than this.
const VALUES_PER_THREAD: usize = 1 << 15;

/// Cuts `0..count` into ranges, works on them side by side, and returns the results in order. Each item stands for
/// `values_each` values. A small job stays on the calling thread.
pub fn in_ranges<T: Send, All: FromIterator<T>>(
    count: usize,
    values_each: usize,
    work: impl Fn(Range<usize>) -> T + Sync,
) -> All {
    let worthwhile = (count * values_each / VALUES_PER_THREAD).min(count);
    if worthwhile <= 1 {
        return All::from_iter([work(0..count)]);
    }
    // Twice as many ranges as threads, so that a thread which shares its core holds up the others less.
    let ranges = worthwhile.min(2 * rayon::current_num_threads());
    let range = |index: usize| count * index / ranges..count * (index + 1) / ranges;
    All::from_iter((0..ranges).into_par_iter().map(|index| work(range(index))).collect::<Vec<_>>())
}

/// Group number `index`, if `0..count` is cut into groups of `size`.
pub(crate) fn group(index: usize, size: usize, count: usize) -> Range<usize> {
    index * size..count.min((index + 1) * size)
}
