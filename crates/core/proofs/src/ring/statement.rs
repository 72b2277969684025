//! What one site must prove. All of it is public.

use crate as proofs;
use crate::parts::norm::Shape;
use crate::parts::{Blinder, ITEM_BYTES, Label, TESTS};

use crate::bands::{BANDS_IN_VECTOR, COLUMNS, DEGREE, LINES, Layout, TILES_IN_VECTOR};
use crate::ring::folds::later_folds;
use crate::ring::key::mixture_limit;
use crate::ring::opening;

/// A layout of narrow values, and the statement about the *rest* of the upload, such as its 64-bit runs and its size
/// report. The narrow values' weighted squares count towards the limit of the rest's first part.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    layout: Layout,
    rest: proofs::Statement,
}

impl Statement {
    /// The rest has no noise.
    pub fn new(layout: &Layout, rest: &proofs::Statement) -> Self {
        Self { layout: layout.clone(), rest: rest.clone() }
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn rest(&self) -> &proofs::Statement {
        &self.rest
    }

    /// A hash of both layouts and the limits.
    pub fn digest(&self) -> [u8; 32] {
        Label::RingStatement.digest(&[self.layout.digest(), &self.rest.digest()])
    }

    /// The exact length of an upload's commitments. Those of the rest come first.
    pub fn commitment_bytes(&self) -> usize {
        self.rest.commitment_bytes() + ITEM_BYTES * (self.layout.rows() + 1)
    }

    /// The exact length of an upload's proof. That of the rest comes first.
    pub fn proof_bytes(&self) -> usize {
        let (layout, folds) = (&self.layout, 1 + later_folds(&self.layout).iter().sum::<usize>());
        let points = 1 + folds + TESTS + 2 * layout.column_vectors() + layout.blocks() + 1;
        let vectors = folds + 2 * layout.column_vectors() + layout.line_vectors() + 2;
        self.rest.proof_bytes()
            + ITEM_BYTES * points
            + TESTS * TESTS * layout.projection_shape().entry_bytes
            + layout.mixture_shape().proof_bytes()
            + layout.squares_shape().proof_bytes()
            + opening::proof_bytes(vectors)
    }
}

impl Layout {
    /// The committed vectors that it takes to hold a number for each column.
    pub(crate) fn column_vectors(&self) -> usize {
        self.bands().div_ceil(BANDS_IN_VECTOR)
    }

    /// The same for each line.
    pub(crate) fn line_vectors(&self) -> usize {
        self.blocks() / TILES_IN_VECTOR
    }

    /// The pad and the box for the projection of all values. A shape counts a row of slack, which they do not have.
    pub(crate) fn projection_shape(&self) -> Shape {
        Shape::new(Blinder::H, COLUMNS * self.bands(), LINES * self.blocks() - 1, self.most_squares())
    }

    /// The shape of a norm proof without rows, which shows that the values' squares leave some of `N²`.
    pub(crate) fn squares_shape(&self) -> Shape {
        Shape::new(Blinder::H, proofs::Layout::MIN_COLUMNS, 0, self.most_squares())
    }

    /// The shape of the mixture's norm proof.
    pub(crate) fn mixture_shape(&self) -> Shape {
        Shape::new(Blinder::H, DEGREE, self.blocks(), mixture_limit(self))
    }
}
