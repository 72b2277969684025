//! Checks that some rows of an aggregator's sum are the sum of the rows that its sites signed.

use std::ops::Range;

use wardround_identity::Digest;
use wardround_protocol::{Slice, UploadFormat};

use crate::resources::pieces::place_of;

/// A slice has up to 1 KiB beyond each end of its range, and the paths to those ends.
const SLICE_FRAME_BYTES: usize = 8 << 10;

/// The marks and the metrics.
pub fn uncommitted_rows(format: &UploadFormat) -> Range<usize> {
    format.samples_row()..format.rows().end
}

pub fn most_slice_bytes(format: &UploadFormat, rows: Range<usize>) -> usize {
    place_of(format, 0, rows).len() * 17 / 16 + SLICE_FRAME_BYTES
}

/// Whether `sum` has the bytes of these rows, and each slice shows them for the words with its hash, and those add up to it.
pub fn adds_up<'a>(
    format: &UploadFormat,
    rows: Range<usize>,
    sum: &[u8],
    parts: impl IntoIterator<Item = (&'a Digest, &'a Slice)>,
) -> bool {
    let mut total = vec![0; place_of(format, 0, rows.clone()).len()];
    for (hash, slice) in parts {
        let Some(bytes) = slice.open(hash, format.bytes_of(rows.clone())) else { return false };
        format.add(rows.clone(), &mut total, &bytes);
    }
    // The bits after a row's last word mean nothing, and a site may have set them.
    let words = |bytes: &[u8], row| format.words(row, &bytes[place_of(format, rows.start, row..row + 1)]);
    sum.len() == total.len()
        && rows.clone().all(|row| words(sum, row).as_bytes() == words(&total, row).as_bytes())
}
