//! The tensors of a saved version whose steps may miss `precision`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// At most so many tensors are named, each with so many characters, so that the audit line stays short.
const MOST_NAMES: usize = 32;
const LONGEST_NAME: usize = 200;

/// Tensors for whose steps no unit is fine enough. The study does not wait for them, since any site can cause that in a
/// tensor that the others leave alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unresolved {
    pub count: u32,
    /// The names of the first ones.
    pub tensors: Vec<String>,
}

impl Unresolved {
    /// `None` if there are no names.
    pub fn of<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> Option<Self> {
        let count = names.len() as u32;
        let tensors = names.take(MOST_NAMES).map(|name| name.chars().take(LONGEST_NAME).collect()).collect();
        (count > 0).then_some(Self { count, tensors })
    }
}

impl fmt::Display for Unresolved {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.tensors.iter().map(|name| format!("`{}`", name.escape_debug())));
        f.write_str(&names.join(", "))?;
        match (self.count as usize).saturating_sub(names.len()) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}
