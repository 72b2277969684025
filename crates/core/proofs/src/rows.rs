//! Where integers come from, a row at a time, so that nobody has to hold them all.

use crate::layout::Row;

/// A source of rows of integers. It is asked for each row several times, from many threads and in any order, and must
/// give the same integers each time.
pub trait Rows: Sync {
    /// Writes all of `values`, whose length is `row.len`.
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped>;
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

impl<F: Fn(&Row, &mut [i64]) -> Result<(), Stopped> + Sync> Rows for F {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self(row, values)
    }
}
