//! What a site's own values lose in words that are too narrow for them.
//!
//! A site commits to its true integers, and its masked words hold only their low bits. An answer to an inquest needs the
//! rest too. Most uploads have none.

use std::collections::BTreeMap;
use std::sync::Mutex;

use bytes::Bytes;
use wardround_identity::codec;
use wardround_proofs::Row;
use wardround_secagg::Secrets;
use zeroize::Zeroizing;

/// For each row in which a value does not fit, the encoded [wraps](Row::wraps) of all its values.
#[derive(Default)]
pub(crate) struct Wraps(Mutex<BTreeMap<usize, Zeroizing<Vec<u8>>>>);

/// The same, encrypted under the round's secrets, because the high bits of an update must not reach the disk in the clear.
#[derive(Clone)]
pub(crate) struct SealedWraps(pub Bytes);

impl Wraps {
    /// May be called for any row, more than once and on any thread.
    pub fn note(&self, row: &Row, values: &[i64]) {
        let half = 1u64 << (row.word_bits - 1);
        let bits = values.iter().fold(0, |bits, &value| bits | half.wrapping_add_signed(value));
        if bits.unbounded_shr(row.word_bits.into()) != 0 {
            let wraps = Zeroizing::new(Vec::from_iter(values.iter().map(|&value| row.wraps(value))));
            let encoded = codec::encode(&*wraps).into();
            self.0.lock().expect("no insertion panics").insert(row.index, encoded);
        }
    }

    /// It is empty if every value fits.
    pub fn seal(self, secrets: &Secrets) -> SealedWraps {
        let rows = self.0.into_inner().expect("no insertion panics");
        let rows = Vec::from_iter(rows.iter().map(|(&row, wraps)| (row, &wraps[..])));
        let mut bytes = if rows.is_empty() { Vec::new() } else { codec::encode(&rows) };
        secrets.toggle_wraps_pad(&mut bytes);
        SealedWraps(bytes.into())
    }
}

impl SealedWraps {
    /// Damage gives none or false ones, which the site finds when it checks its answer.
    pub fn of_row(&self, row: &Row, secrets: &Secrets) -> Zeroizing<Vec<i64>> {
        let mut bytes = Zeroizing::new(self.0.to_vec());
        secrets.toggle_wraps_pad(&mut bytes);
        let rows: Vec<(usize, Vec<u8>)> = codec::decode_start(&bytes).unwrap_or_default();
        let rows = BTreeMap::from_iter(rows.into_iter().map(|(row, wraps)| (row, Zeroizing::new(wraps))));
        rows.get(&row.index).and_then(|wraps| codec::decode_start(wraps).ok()).unwrap_or_else(Vec::new).into()
    }
}

#[cfg(test)]
mod tests {
    use wardround_proofs::{Layout, Run};

    use super::*;

    #[test]
    fn only_rows_that_overflow_are_kept_and_only_the_rounds_secrets_read_them() {
        let run = |word_bits| Run { values: 3, word_bits, value_bits: 64, weight: 1 };
        let layout = Layout::new(&[vec![run(8), run(64), run(8), run(8)]], 0).unwrap();
        let [secrets, other] = [[1; 32], [2; 32]].map(Secrets::from_seed);
        let values = [[127, -128, 0], [i64::MAX, i64::MIN, 0], [128, 0, 1 << 40], [0, -129, 0]];
        let sealed = |rows| {
            let wraps = Wraps::default();
            layout.rows().zip(&values).take(rows).for_each(|(row, values)| wraps.note(&row, values));
            wraps.seal(&secrets)
        };
        assert!(sealed(2).0.is_empty());
        let read =
            |secrets| Vec::from_iter(layout.rows().map(|row| sealed(4).of_row(&row, secrets).to_vec()));
        assert_eq!(read(&secrets), [vec![], vec![], vec![1, 0, 1 << 32], vec![0, -1, 0]]);
        assert_ne!(read(&other)[2], [1, 0, 1 << 32]);
    }
}
