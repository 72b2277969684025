//! Which of a model's tensors are averaged, which are frozen, and which stay at each site.
//!
//! Every version is a whole model, but a round works on a view of it that has only the averaged tensors. So the
//! encoding, the optimizer and compact steps need not know that there are others. See `journal/frozen-and-local.md`.

use serde::{Deserialize, Serialize};

/// The signed choice of tensors, by patterns of names in which `*` matches any text. By default all are averaged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TensorTerms {
    /// The only tensors that are trained. If the list is not empty, all others are frozen.
    pub trainable: Vec<String>,
    pub frozen: Vec<String>,
    /// The tensors that each site trains for itself. This list takes precedence over the other two lists.
    pub local: Vec<String>,
    /// How many bytes at the start of the file are the same in every version: the header, and the frozen and local
    /// tensors. A site downloads them once. It is 0 if all tensors are averaged.
    pub fixed_bytes: u64,
}
