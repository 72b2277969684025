//! The mathematics of blame, which examines one row of a spoiled sum. The ledger keeps the replies, and draws the verdict.

mod answer;
mod edge;

pub use answer::{Answer, Case, Judged, NoAnswer};
pub use edge::{Edge, OpenedMasks};

use zeroize::Zeroizing;

use crate::layout::{Layout, Row};
use crate::seeds::Seed;
use crate::side::Side;

/// The one row of a round that every counted site is asked about. A site must answer about one row in a round at most.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    layout: Layout,
    context: [u8; 32],
    row: Row,
    side: Option<Side>,
}

/// Writes the words that a seed's mask has in one row, before any sign. Only the low `word_bits` of each count.
pub type MaskWords<'a> = &'a (dyn Fn(&Seed, &Row, &mut [u64]) + Sync);

/// A reply that is about another question, or other facts. It says nothing for or against its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the reply is not about this inquest's round, row, sites and facts")]
pub struct NotEvidence;

impl Question {
    /// There is none if the layout has no such row, or has ring rows.
    pub fn new(layout: &Layout, context: [u8; 32], row: usize) -> Option<Self> {
        (row < layout.row_count() && !layout.has_ring_rows()).then(|| Self {
            layout: layout.clone(),
            context,
            row: layout.row(row),
            side: None,
        })
    }

    /// The question about this side of a noised row. All seeds that it is given must be [on that side](crate::Seeds::on).
    pub fn on(self, side: Option<Side>) -> Self {
        Self { side, ..self }
    }

    pub fn row(&self) -> &Row {
        &self.row
    }

    /// A mask's row `μ` as signed integers, padded with zeros.
    fn mask_row(&self, seed: &Seed, mask_words: MaskWords) -> Zeroizing<Vec<i64>> {
        let asked = self.side.map_or(0..self.row.len, |side| side.words(self.row.len));
        let mut words = Zeroizing::new(vec![0; asked.start + self.layout.columns()]);
        mask_words(seed, &self.row, &mut words[..asked.end]);
        Vec::from_iter(words[asked.start..].iter().map(|&word| self.row.signed(word))).into()
    }
}
