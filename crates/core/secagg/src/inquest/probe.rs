//! What one inquest examines. That is chosen when the round has ended, from all that was projected of each upload.

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::projection::{ROWS_PER_BALLOT, VOTE_ROWS};
use super::{Projection, Projections, Projector, Shape};
use crate::Masks;
use crate::encoding::BALLOT_WORDS;

/// The two ballots, by index, in which each site must prove that it cast exactly one vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballots(pub [u32; 2]);

/// The words that an inquest asks about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    pub ballots: Ballots,
    /// Whether it asks about the update too. That costs more, and is possible only if the round's sum was opened.
    pub update: bool,
}

/// The linear map from an upload's words to the rows of one inquest.
#[derive(Clone, Copy)]
pub struct Probe {
    pub(super) projector: Projector,
    pub(super) scope: Scope,
}

impl Ballots {
    /// The first two of `ballots`, or its only one twice.
    pub(crate) fn first_of(ballots: Vec<usize>) -> Self {
        Self([0, 1].map(|turn| ballots[turn.min(ballots.len() - 1)] as u32))
    }
}

impl Scope {
    /// Whether its ballots exist. An answer about any other words could show something of them.
    pub fn fits(&self, shape: Shape) -> bool {
        self.ballots.0.iter().all(|&ballot| (ballot as usize) < shape.ballots())
    }
}

impl Projections {
    /// The rows in `scope`. All others are zero.
    fn select(&self, scope: Scope) -> Projection {
        let mut projection = if scope.update { self.update } else { Projection::default() };
        let ballots =
            scope.ballots.0.map(|ballot| self.ballots.get(ballot as usize).copied().unwrap_or_default());
        projection.rows_mut()[VOTE_ROWS].copy_from_slice(ballots.as_flattened());
        projection
    }
}

impl Projector {
    pub fn probe(self, scope: Scope) -> Probe {
        Probe { projector: self, scope }
    }
}

impl Probe {
    /// An upload's projection, less the open masks that `cancel` cancels. For an honest site, only its masks with
    /// counted neighbours keep this from being small.
    pub fn residue(&self, upload: &Projections, cancel: &Masks) -> Projection {
        upload.select(self.scope) + self.project_masks(cancel)
    }

    /// The same from the upload's words, for the site that still has them.
    pub fn residue_of_words(&self, upload: &[u32], cancel: &Masks) -> Projection {
        let words = |first: usize, part: &mut [u32]| {
            part.iter_mut()
                .zip(upload.get(first..).unwrap_or_default())
                .for_each(|(word, from)| *word = *from);
            cancel.apply(first, part);
        };
        self.project(words)
    }

    pub(super) fn project_masks(&self, masks: &Masks) -> Projection {
        self.project(|first, part| masks.apply(first, part))
    }

    /// `fill` writes the words from a given index on into a slice of zeros. It is asked only for those in scope.
    fn project(&self, fill: impl Fn(usize, &mut [u32])) -> Projection {
        let Projector { shape, block: block_words, .. } = self.projector;
        let mut projection = Projection::default();
        if self.scope.update {
            let (mut sketch, words) = (self.projector.sketch(), shape.update_words());
            let mut block = Zeroizing::new(vec![0; block_words.min(words)]);
            for first in (0..words).step_by(block_words) {
                let block = &mut block[..block_words.min(words - first)];
                block.fill(0);
                fill(first, block);
                sketch.absorb(block);
            }
            projection = sketch.update_rows();
        }
        let rows = projection.rows_mut()[VOTE_ROWS].as_chunks_mut::<ROWS_PER_BALLOT>().0;
        for (rows, ballot) in rows.iter_mut().zip(self.scope.ballots.0) {
            let mut words = Zeroizing::new([0; BALLOT_WORDS]);
            fill(shape.vote_words().start + ballot as usize * BALLOT_WORDS, &mut *words);
            *rows = self.projector.ballot_rows(ballot as usize, &words);
        }
        projection
    }
}
