//! Groups uploads by where their words are.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::slot::{Accumulator, Slot};
use crate::store::batches::blob::Blob;

/// One of the things that a sum is made of: an upload, or an accumulator.
pub struct Part {
    pub blob: Arc<Blob>,
    pub slots: Vec<Arc<Slot>>,
    accumulator: Option<Arc<Accumulator>>,
}

impl Part {
    /// The parts that hold these uploads, each once. An accumulator brings its other uploads along.
    pub fn all_of<'a>(slots: impl IntoIterator<Item = &'a Arc<Slot>>) -> Vec<Self> {
        let mut seen = BTreeSet::new();
        slots.into_iter().filter_map(Self::of).filter(|part| seen.insert(part.blob.key)).collect()
    }

    /// There is none once the upload, or another in its accumulator, is closed.
    fn of(slot: &Arc<Slot>) -> Option<Self> {
        let accumulator = slot.accumulator();
        let (blob, slots) = match &accumulator {
            None => (slot.blob.clone(), vec![slot.clone()]),
            Some(it) => (it.blob.clone(), it.all_slots()?),
        };
        slots.iter().all(|slot| !slot.is_closed()).then_some(Self { blob, slots, accumulator })
    }

    pub fn is_in_memory(&self) -> bool {
        self.blob.spool.is_in_memory()
    }

    pub fn holds_memory(&self) -> bool {
        self.is_in_memory() && (self.accumulator.is_some() || self.slots[0].is_in_memory())
    }

    /// Call it when the blob is on the disk.
    pub fn give_up_memory(&self) {
        match &self.accumulator {
            Some(accumulator) => *accumulator.memory.lock() = None,
            None => self.slots[0].give_up_memory(),
        }
    }
}
