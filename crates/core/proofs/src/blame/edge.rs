//! Commitments to one row of a mask. An *edge* is the mask between two counted sites, which unmasking never opens.

use std::collections::BTreeSet;
use std::slice;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{MaskWords, Question};
use crate::commit::Engine;
use crate::group::{Blinder, Point, public_row};
use crate::hash::Label;
use crate::rows::{group, in_ranges};
use crate::seeds::{Seed, Seeds, derived};

/// A hiding commitment to one row of an edge. Two honest ends make the same point, and each signs it.
pub type Edge = [u8; 32];

/// The point `O`, which commits to one row of those masks of a site that unmasking opened. The log keeps it, so that
/// an inquest needs no seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedMasks(pub(super) [u8; 32]);

impl Question {
    /// For a node. `opened` has the seeds of one counted site that unmasking opened. There is no result if they are of
    /// another round, or lack this row's self mask or report mask.
    pub fn opened_masks(&self, opened: &Seeds, mask_words: MaskWords) -> Option<OpenedMasks> {
        let rows = self.row.index..self.row.index + 1;
        (opened.context == self.context && opened.cover(&self.layout, &rows)).then(|| {
            let blinding = Seeds::blindings(slice::from_ref(opened), &self.layout, rows)[0];
            let point = public_row(&self.opened_row(opened, mask_words)) - Blinder::H.times(&blinding);
            OpenedMasks(point.compress().0)
        })
    }

    /// For a site that cannot [answer](Self::answer), as when it has lost its upload. Its signed edges still keep a
    /// neighbour from hiding behind it. There is no result if a seed is missing.
    pub fn edges(
        &self,
        seeds: &Seeds,
        counted_neighbours: &BTreeSet<u32>,
        mask_words: MaskWords,
    ) -> Option<Vec<Edge>> {
        // No proof checks these before they are signed, so they do not come from the vector kernel.
        self.edges_with(Engine::portable(), seeds, counted_neighbours, mask_words)
    }

    /// For a node or an auditor, who must have checked that `seed` is the one on which the two ends' keys agree.
    pub fn true_edge(&self, seed: &Seed, mask_words: MaskWords) -> Edge {
        self.edge(seed, public_row(&self.mask_row(seed, mask_words)))
    }

    /// The sum of some masks modulo the words, as signed integers.
    pub(super) fn opened_row(&self, opened: &Seeds, mask_words: MaskWords) -> Vec<i64> {
        let mut sums = vec![0i64; self.row.len];
        for mask in opened.masks(&self.layout, self.row.index) {
            let apply = if mask.is_added { i64::wrapping_add } else { i64::wrapping_sub };
            sums.iter_mut()
                .zip(self.mask_row(mask.seed, mask_words).iter())
                .for_each(|(sum, &word)| *sum = apply(*sum, word));
        }
        sums.into_iter().map(|sum| self.row.signed(sum.cast_unsigned())).collect()
    }

    pub(super) fn edges_with(
        &self,
        engine: Engine,
        seeds: &Seeds,
        neighbours: &BTreeSet<u32>,
        mask_words: MaskWords,
    ) -> Option<Vec<Edge>> {
        /// The widest kernel has this many lanes.
        const GROUP: usize = 8;
        let pairs: Option<Vec<_>> = neighbours.iter().map(|&other| Some(seeds.pair(other)?.seed)).collect();
        let pairs = pairs.filter(|_| seeds.context == self.context)?;
        let columns = self.layout.columns();
        let edges = |index: usize| {
            let pairs = &pairs[group(index, GROUP, pairs.len())];
            let mut rows = Zeroizing::new(Vec::with_capacity(GROUP * columns));
            pairs.iter().for_each(|seed| rows.extend(self.mask_row(seed, mask_words).iter()));
            let points = engine.committer(columns).random_rows(&rows, self.row.word_bits.into());
            pairs.iter().zip(points).map(|(seed, point)| self.edge(seed, point))
        };
        let ranges: Vec<Vec<_>> = in_ranges(pairs.len().div_ceil(GROUP), GROUP * columns, |groups| {
            groups.flat_map(edges).collect()
        });
        Some(ranges.concat())
    }

    /// `E = <μ, G> - ρ H + ρ′ J`, with the signs of the lower end. `words` is its first term.
    fn edge(&self, seed: &Seed, words: Point) -> Edge {
        let [row_blinding, edge_blinding] =
            [Label::RowBlinding, Label::EdgeBlinding].map(|label| derived(label, seed, self.row.index));
        let point = words - Blinder::H.times(&row_blinding) + Blinder::J.times(&edge_blinding);
        point.compress().0
    }
}
