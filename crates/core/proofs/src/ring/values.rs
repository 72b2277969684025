//! Where the integers of ring rows come from, and how a whole upload's rows and statement are read as theirs.

use std::sync::Mutex;

use zeroize::Zeroizing;

use crate::layout::{Layout, Row};
use crate::rows::{Rows, Stopped};
use crate::statement::Statement;

/// A source of integers. It is asked for each several times, from many threads, and must always give the same.
pub trait Values: Sync {
    /// Writes the values from index `first` on, counted through all pieces. They have one weight, and are at most 16,384.
    fn read(&self, first: u64, values: &mut [i32]) -> Result<(), Stopped>;
}

/// All the values of an upload, in order.
impl Values for Vec<i32> {
    fn read(&self, first: u64, values: &mut [i32]) -> Result<(), Stopped> {
        values.copy_from_slice(&self[first as usize..][..values.len()]);
        Ok(())
    }
}

impl<F: Fn(u64, &mut [i32]) -> Result<(), Stopped> + Sync> Values for F {
    fn read(&self, first: u64, values: &mut [i32]) -> Result<(), Stopped> {
        self(first, values)
    }
}

impl Statement {
    /// The same statement as ring rows take it, if its layout has any.
    pub(crate) fn in_ring_rows(&self) -> Option<super::Statement> {
        let split = self.layout().split()?;
        let rest = Statement::new(&split.rest, self.limits().clone()).expect("it has the same parts");
        Some(super::Statement::new(&split.bands, &rest))
    }
}

/// The rows of a whole layout, read as the tiles of its bands and as the rows of its rest.
pub(crate) struct Sources<'a> {
    whole: &'a Layout,
    rows: &'a dyn Rows,
    /// The row that each thread has read last, by its index. The rest's next rows are most likely in it too.
    last_read: Vec<Mutex<Option<LastRead>>>,
}

type LastRead = (usize, Zeroizing<Vec<i64>>);

impl<'a> Sources<'a> {
    pub fn new(whole: &'a Layout, rows: &'a dyn Rows) -> Self {
        Self { whole, rows, last_read: (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect() }
    }
}

impl Values for Sources<'_> {
    fn read(&self, first: u64, values: &mut [i32]) -> Result<(), Stopped> {
        self.rows.read_narrow(&self.whole.row(self.whole.row_at(first)), values)
    }
}

impl Rows for Sources<'_> {
    fn read(&self, of_rest: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        let first = of_rest.first_value + self.whole.split().ok_or(Stopped)?.bands.values();
        let row = self.whole.row(self.whole.row_at(first));
        if row.len == of_rest.len {
            return self.rows.read(&row, values);
        }
        // The lock is not held while the source works, which may run other jobs on this thread.
        let slot = &self.last_read[rayon::current_thread_index().unwrap_or(0) % self.last_read.len()];
        let last = slot.lock().map_err(|_| Stopped)?.take();
        let all = match last.filter(|(index, _)| *index == row.index) {
            Some((_, all)) => all,
            None => {
                let mut all = Zeroizing::new(vec![0; row.len]);
                self.rows.read(&row, &mut all)?;
                all
            }
        };
        values.copy_from_slice(&all[(first - row.first_value) as usize..][..of_rest.len]);
        *slot.lock().map_err(|_| Stopped)? = Some((row.index, all));
        Ok(())
    }
}
