//! A round's mean update, in parts that can be read apart from each other.

use wardround_plan::PieceSize;
use wardround_proofs::Stopped;

/// The mean of a round's updates. It is cut into *strips*, which are pieces or rows of the sum, and which cover each
/// element of each tensor once. The cuts follow from the encoding alone, so no result depends on who reads which strip.
pub trait Mean: Sync {
    /// Gives `take` each run of the strip's values, with its tensor and the index of its first element there. It returns
    /// what [`Opening::judge`](crate::Opening::judge) needs to know of them.
    fn read(
        &self,
        strip: usize,
        take: &mut dyn FnMut(usize, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped>;
}

impl<F> Mean for F
where
    F: Fn(usize, &mut dyn FnMut(usize, usize, &[f64])) -> Result<Vec<PieceSize>, Stopped> + Sync,
{
    fn read(
        &self,
        strip: usize,
        take: &mut dyn FnMut(usize, usize, &[f64]),
    ) -> Result<Vec<PieceSize>, Stopped> {
        self(strip, take)
    }
}
