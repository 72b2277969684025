//! Which tensors are turned, and which always have words of 64 bits. That follows from the terms alone.

use wardround_plan::{Extent, Terms};

use crate::budget::is_spoiled_by_turning;

/// The most values of a tensor that has 64 bits in any model. The norm of so few swings too widely to be forecast.
const SMALL_TENSOR: usize = 1024;

/// What an array is to the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// A large tensor. It has no integers of its own, since its pieces have them.
    Turned,
    /// A piece in the attempt's width, with a unit that suits its planned level.
    NarrowPiece,
    /// A piece in 64 bits, with the finest unit.
    WidePiece,
    /// It has 64 bits and the finest unit.
    Wide,
    /// An integer tensor. All of those share one bound.
    Counter,
    /// An integer tensor that may not change, an empty one, or a piece without words. It is not sent.
    Fixed,
    /// A named sum, which has a bound of its own.
    Sum,
}

impl Role {
    /// Whether its integers count in the norm of a whole update.
    pub fn is_real(self) -> bool {
        matches!(self, Self::NarrowPiece | Self::WidePiece | Self::Wide)
    }
}

/// The smallest tensors are wide too, up to half of a small model together. That costs about as many bytes as the proof, and a
/// head that only some hospitals train cannot be forecast.
pub(crate) fn roles(terms: &Terms) -> Vec<Role> {
    let values: usize = terms.tensors.iter().map(|tensor| tensor.len).sum();
    let role = |(tensor, extent): (usize, &Extent)| match extent {
        _ if extent.is_fixed() || extent.len == 0 => Role::Fixed,
        _ if !extent.is_real() => Role::Counter,
        _ if values <= terms.small_model || extent.len <= SMALL_TENSOR => Role::Wide,
        _ if terms.exact_tensors.binary_search(&tensor).is_ok() => Role::Wide,
        _ if is_spoiled_by_turning(terms, tensor) => Role::Wide,
        _ => Role::Turned,
    };
    let mut roles = Vec::from_iter(terms.tensors.iter().enumerate().map(role));
    let mut smallest_first = Vec::from_iter((0..roles.len()).filter(|&tensor| roles[tensor] == Role::Turned));
    smallest_first.sort_by_key(|&tensor| terms.tensors[tensor].len);
    let mut wide = 0;
    for tensor in smallest_first {
        wide += terms.tensors[tensor].len;
        if wide <= terms.small_model / 2 {
            roles[tensor] = Role::Wide;
        }
    }
    roles
}
