//! What a site needs to answer for a row whose words may be too narrow for its values.
//!
//! A site commits to its true integers, and its masked words hold only their low bits. An answer needs the high bits too.
//! Under a lying coordinator's plan those are nearly the whole update, so they never reach the disk. The site keeps its update in
//! memory until the round ends, and works out the one row in question again.

use std::sync::{Arc, Mutex};

use wardround_proofs::Row;
use zeroize::Zeroizing;

use crate::mask::Witness;

/// The source of one row's [wraps](Row::wraps). All clones share it.
#[derive(Clone, Default)]
pub(crate) struct Wraps(Arc<Mutex<Option<Source>>>);

enum Source {
    Update(Arc<Witness>),
    Row(usize, Zeroizing<Vec<i64>>),
}

impl Wraps {
    pub fn of_update(witness: Arc<Witness>) -> Self {
        Self(Arc::new(Mutex::new(Some(Source::Update(witness)))))
    }

    /// The first call lets the update go, so later ones must name the same row. The work is the same whether or not any value
    /// wraps. `None` after a reboot.
    pub fn of_row(&self, row: &Row) -> Option<Zeroizing<Vec<i64>>> {
        let mut source = self.0.lock().ok()?;
        let (index, wraps) = match source.take()? {
            Source::Row(index, wraps) => (index, wraps),
            Source::Update(witness) => {
                let mut values = Zeroizing::new(vec![0; row.len]);
                witness.read_planned(row, &mut values).ok()?;
                values.iter_mut().for_each(|value| *value = row.wraps(*value));
                (row.index, values)
            }
        };
        *source = Some(Source::Row(index, wraps.clone()));
        (index == row.index).then_some(wraps)
    }
}
