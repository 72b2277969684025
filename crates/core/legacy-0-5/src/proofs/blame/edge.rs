//! Commitments to one row of a mask. An *edge* is the mask between two counted sites, which unmasking never opens.

use serde::{Deserialize, Serialize};

use super::{MaskWords, Question};

use crate::proofs::group::{Blinder, Point, public_row};
use crate::proofs::hash::Label;
use crate::proofs::seeds::{Seed, derived};

/// A hiding commitment to one row of an edge. Two honest ends make the same point, and each signs it.
pub type Edge = [u8; 32];

/// The point `O`, which commits to one row of those masks of a site that unmasking opened. The log keeps it, so that
/// an inquest needs no seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenedMasks(pub [u8; 32]);

impl Question {
    /// For a node or an auditor, who must have checked that `seed` is the one on which the two ends' keys agree.
    pub fn true_edge(&self, seed: &Seed, mask_words: MaskWords) -> Edge {
        self.edge(seed, public_row(&self.mask_row(seed, mask_words)))
    }

    /// `E = <μ, G> - ρ H + ρ′ J`, with the signs of the lower end. `words` is its first term.
    fn edge(&self, seed: &Seed, words: Point) -> Edge {
        let [row_blinding, edge_blinding] =
            [Label::RowBlinding, Label::EdgeBlinding].map(|label| derived(label, seed, self.row.index));
        let point = words - Blinder::H.times(&row_blinding) + Blinder::J.times(&edge_blinding);
        point.compress().0
    }
}
