//! Keeps tied weights equal: one tensor that a model has under several names, such as an embedding and a head.
//!
//! Each name's mean has rounding or noise of its own, and a server's learning rate above 2 would magnify the difference
//! with every version. So the first model's header says which names are copies, and a step makes each from its source.

use std::collections::BTreeMap;

use crate::{Layout, Tensor};

/// The key in a file's metadata for a JSON object that gives each copy's name the name of its source.
pub(crate) const TIES_KEY: &str = "wardround.tied";

/// Marks the copies among `tensors`, given the text under [`TIES_KEY`]. `None` if that does not fit them.
pub(crate) fn note(tensors: &mut [Tensor], text: &str) -> Option<()> {
    let ties: BTreeMap<String, String> = serde_json::from_str(text).ok()?;
    let position =
        |tensors: &[Tensor], name: &String| tensors.binary_search_by(|tensor| tensor.name.cmp(name)).ok();
    for (copy, source) in &ties {
        let (copy, original) = (position(tensors, copy)?, &tensors[position(tensors, source)?]);
        let is_alike = (&tensors[copy].shape, tensors[copy].dtype) == (&original.shape, original.dtype);
        if !is_alike || ties.contains_key(source) {
            return None;
        }
        tensors[copy].copy_of = Some(source.clone());
    }
    Some(())
}

impl Layout {
    /// The index of each copy, with that of its source.
    pub(crate) fn ties(&self) -> impl Iterator<Item = (usize, usize)> {
        let tensors = self.tensors().iter().enumerate();
        tensors.filter_map(|(copy, tensor)| Some((copy, self.position(tensor.copy_of.as_ref()?)?)))
    }
}
