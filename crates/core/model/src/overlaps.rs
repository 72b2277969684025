//! Finds a tensor of a first model that may be a transpose or a slice of another.
//!
//! The first values of a slice's first row stand side by side somewhere in its source, and so do those of a transpose's
//! first column. So one pass over the model, in search of every tensor's *start*, finds both. A tensor with more axes
//! is recognized in any order of them by a sum over its values.

use std::collections::{BTreeSet, HashMap};
use std::io;

use crate::{Base, Stored, Tensor};

/// The values of a start. Even in bfloat16, so many random ones do not come twice by chance.
const START_VALUES: usize = 8;
/// A start with fewer distinct values is more likely a constant or a mask.
const LEAST_DISTINCT: usize = 6;
const FILTER_BITS: u32 = 20;
const MIXER: u64 = 0x9E37_79B9_7F4A_7C15;

/// Two cheap hashes of a tensor's values.
#[derive(Default)]
struct Sums {
    in_any_order: u64,
    in_order: u64,
}

impl Base {
    /// A tensor of this view that starts with a run of another's values, and that other. Tensors of the same shape that
    /// start alike do not count, since [`Self::possible_tie`] compares those in full. `matters` is as it is there.
    pub fn possible_overlap(
        &self,
        matters: impl Fn(&Tensor, &Tensor) -> bool,
    ) -> io::Result<Option<[String; 2]>> {
        let tensors =
            Vec::from_iter(self.tensors().filter(|(it, _)| it.dtype.is_float() && it.copy_of.is_none()));
        let (mut starts, mut filter) = (HashMap::<_, Vec<_>>::new(), vec![false; 1 << FILTER_BITS]);
        for (tensor, range) in &tensors {
            for stride in BTreeSet::from([1, tensor.shape.last().copied().unwrap_or(1)]) {
                if let Some(start) = self.start_of(tensor, range.start, stride)? {
                    filter[slot(&start)] = true;
                    starts.entry(start).or_default().push((*tensor, stride));
                }
            }
        }
        let mut by_values = HashMap::new();
        for (source, range) in tensors {
            let mut sums = Sums::default();
            let (size, mut held, mut found) = (source.dtype.size(), Vec::new(), None);
            let is_other = |&&(it, stride): &&(&Tensor, usize)| {
                it.name != source.name
                    && matters(it, source)
                    && it.elements() <= source.elements()
                    && (stride > 1 || it.shape != source.shape)
            };
            self.file().visit(range.clone(), &mut |piece| {
                piece.chunks(size).for_each(|value| sums.add(value));
                held.extend_from_slice(piece);
                let runs = held.windows(START_VALUES * size).step_by(size);
                let mut likely = runs.filter(|run| filter[slot(run)]);
                found = found.or_else(|| likely.find_map(|run| starts.get(run)?.iter().find(is_other)));
                held.drain(..held.len().saturating_sub((START_VALUES - 1) * size));
            })?;
            if let Some((part, _)) = found {
                return Ok(Some([part.name.clone(), source.name.clone()]));
            }
            if self.start_of(source, range.start, 1)?.is_some()
                && let Some((other, in_order)) = by_values.insert(sums.in_any_order, (source, sums.in_order))
                && in_order != sums.in_order
                && matters(other, source)
            {
                return Ok(Some([source.name.clone(), other.name.clone()]));
            }
        }
        Ok(None)
    }

    /// The bytes of the first values that lie `stride` apart in the tensor at this offset, if they are varied enough.
    fn start_of(&self, tensor: &Tensor, offset: u64, stride: usize) -> io::Result<Option<Vec<u8>>> {
        if tensor.elements() <= (START_VALUES - 1) * stride {
            return Ok(None);
        }
        let size = tensor.dtype.size();
        let mut start = vec![0; START_VALUES * size];
        for (index, value) in start.chunks_mut(size).enumerate() {
            self.read_at(offset + (index * stride * size) as u64, value)?;
        }
        Ok((BTreeSet::from_iter(start.chunks(size)).len() >= LEAST_DISTINCT).then_some(start))
    }
}

impl Sums {
    fn add(&mut self, value: &[u8]) {
        let bits = value.iter().fold(0, |bits: u64, &byte| bits << 8 | u64::from(byte)).wrapping_mul(MIXER);
        self.in_any_order = self.in_any_order.wrapping_add(bits ^ bits >> 32);
        self.in_order = self.in_order.wrapping_add(self.in_any_order);
    }
}

/// A cheap hash, which spares nearly all runs the lookup.
fn slot(run: &[u8]) -> usize {
    let first = u64::from_le_bytes(*run.first_chunk().expect("a run has eight values"));
    (first.wrapping_mul(MIXER) >> (u64::BITS - FILTER_BITS)) as usize
}
