//! What the simulator must know of a round's uploads in order to follow one.

use wardround_protocol::{Context, UploadFormat, WordRow};
use wardround_words::Words;

#[derive(Clone, Default)]
pub struct Shape {
    /// The length of the words and the trailer together.
    pub body_bytes: u64,
    /// The rows that hold the words which go into the record.
    first_rows: Vec<WordRow>,
}

const RECORDED_WORDS: usize = 32;

/// Whether an attempt only measures the levels of the large tensors. Their words come in the next.
pub fn has_only_samples(format: &UploadFormat, context: &Context) -> bool {
    context.plan.words == wardround_plan::Words::Samples
        && format.planned().is_some_and(|encoding| !encoding.cut().pieces().is_empty())
}

impl Shape {
    /// For a site that dealt this weight.
    pub fn of(format: &UploadFormat, weight: u32) -> Self {
        let first_rows = format.rows().map(|row| format.row(row)).scan(0, |before, row| {
            let is_needed = *before < RECORDED_WORDS;
            *before += row.len;
            is_needed.then_some(row)
        });
        Self { body_bytes: format.body_bytes(weight), first_rows: first_rows.collect() }
    }

    /// The first words of a body that begins with `piece`. Each is scaled to 32 bits, so that the checker need not know
    /// its width.
    pub fn first_words(&self, piece: &[u8]) -> Vec<u32> {
        let of_row = |row: &WordRow| {
            let (len, bits) = (row.len.min(RECORDED_WORDS), row.width.bits());
            let bytes = piece.get(row.bytes.start as usize..)?.get(..row.width.bytes(len))?;
            let words = Words::from_bytes(row.width, len, bytes).ok()?.to_signed();
            Some(words.into_iter().map(move |word| (word << (64 - bits) >> 32) as u32))
        };
        self.first_rows.iter().filter_map(of_row).flatten().take(RECORDED_WORDS).collect()
    }
}
