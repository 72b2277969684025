//! Packs rows of integers into an upload's words, and masks them.

use std::convert::Infallible;
use std::ops::Range;

use bytes::Bytes;
use rayon::prelude::*;
use wardround_encoding::{width_of, words_of};
use wardround_planted::{Bug, is_planted};
use wardround_proofs::{Noised, Rows, Seeds, Side};
use wardround_protocol::{Placed, Placement, UploadFormat};
use wardround_secagg::{InvalidMaskKey, Masks, Secrets};
use wardround_words::Words;

/// One site's masks, with the format of the words that they cover.
///
/// This checks nothing, and one set of masks must cover only one update. The state machine sees to both.
pub struct Body {
    pub(crate) format: UploadFormat,
    pub(crate) masks: Masks,
}

/// The bytes that one thread packs and masks at a time. A smaller upload stays on the calling thread.
const PART_BYTES: u64 = 1 << 18;

impl Body {
    pub fn new(
        format: &UploadFormat,
        placement: &Placement,
        secrets: &Secrets,
    ) -> Result<Self, InvalidMaskKey> {
        Ok(Self { format: format.clone(), masks: masks_of(placement, secrets)? })
    }

    /// The seeds that blind the commitments to these words.
    pub fn seeds(&self) -> Seeds {
        self.masks.seeds()
    }

    /// All the masked words. Only one row for each thread is ever held unmasked.
    ///
    /// # Panics
    /// If `integers` stops, or if the samples or the metrics do not fit the format.
    pub fn words(&self, integers: &dyn Rows, samples: &Words, metrics: &Words) -> Bytes {
        self.whole(|rows, bytes| self.mask(integers, [samples, metrics], rows, bytes))
    }

    /// The same for a study with differential privacy.
    pub fn noised_words(&self, noised: &Noised<impl Rows, impl Rows>) -> Bytes {
        self.whole(|rows, bytes| self.mask_noised(noised, rows, bytes))
    }

    /// Fills `bytes` with these rows of [`Self::words`].
    pub(crate) fn mask(
        &self,
        integers: &dyn Rows,
        [samples, metrics]: [&Words; 2],
        rows: Range<usize>,
        bytes: &mut [u8],
    ) {
        let (format, layout) = (&self.format, self.format.layout());
        let masker = self.masks.masker(layout);
        let masked_row = |index: usize| {
            let mut words = match index {
                _ if index == format.samples_row() => samples.clone(),
                _ if index == format.metrics_row() => metrics.clone(),
                _ => words_of(integers, &layout.row(index)).expect("the integers are in memory"),
            };
            if !is_planted(Bug::UploadNotMasked) {
                masker.apply(index, &mut words);
            }
            words
        };
        pack(rows.map(masked_row), bytes);
    }

    /// The same for a study with differential privacy. Each row has both sides, under different words of the pairwise
    /// masks and under different masks of the site's own.
    pub(crate) fn mask_noised(
        &self,
        noised: &Noised<impl Rows, impl Rows>,
        rows: Range<usize>,
        bytes: &mut [u8],
    ) {
        let (format, layout) = (&self.format, self.format.layout());
        let sides = Side::BOTH.map(|side| (side, self.masks.clone().on(Some(side)).masker(layout)));
        let masked_row = |index: usize| {
            if index >= layout.row_count() {
                return Words::zeros(format.row(index).width, 0);
            }
            let (row, mut masked) = (layout.row(index), Vec::new());
            for (side, masker) in &sides {
                let mut words = words_of(&noised.side(*side), &row).expect("the integers are in memory");
                if !is_planted(Bug::UploadNotMasked) {
                    masker.apply_from(index, side.words(row.len).start, &mut words);
                }
                masked.extend(words.to_signed());
            }
            Words::from_signed(width_of(&row), &masked)
        };
        pack(rows.map(masked_row), bytes);
    }

    fn whole(&self, mask: impl Fn(Range<usize>, &mut [u8]) + Sync) -> Bytes {
        let mut bytes = vec![0; self.format.word_bytes() as usize];
        let Ok(()) =
            in_parallel::<Infallible>(&self.format, self.format.rows(), &mut bytes, |rows, bytes| {
                mask(rows, bytes);
                Ok(())
            });
        bytes.into()
    }
}

/// Has `mask` fill the `bytes` of these rows, in parts.
pub(crate) fn in_parallel<E: Send>(
    format: &UploadFormat,
    rows: Range<usize>,
    mut bytes: &mut [u8],
    mask: impl Fn(Range<usize>, &mut [u8]) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let mut parts = Vec::new();
    for rows in format.split(rows, PART_BYTES) {
        let range = format.bytes_of(rows.clone());
        let room = bytes.split_off_mut(..(range.end - range.start) as usize);
        parts.push((rows, room.expect("the rows fill their bytes")));
    }
    parts.into_par_iter().try_for_each(|(rows, room)| mask(rows, room))
}

fn pack(rows: impl Iterator<Item = Words>, mut bytes: &mut [u8]) {
    for words in rows {
        let room = bytes.split_off_mut(..words.as_bytes().len());
        room.expect("the rows fill their bytes").copy_from_slice(words.as_bytes());
    }
}

pub(crate) fn masks_of(placement: &Placement, secrets: &Secrets) -> Result<Masks, InvalidMaskKey> {
    let key = |placed: &Placed| (placed.ring_index, placed.member.dealing.body.mask_key);
    let keys = Vec::from_iter(placement.neighbours.iter().map(key));
    secrets.masks(placement.context.digest().as_bytes(), placement.own.ring_index, &keys)
}
