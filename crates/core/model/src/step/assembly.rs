//! Puts the next version's files together from the slices of a step, any range at a time.
//!
//! Slices follow the rows of the sum, in which tensors are grouped by the width of their words. The files have another order.

use std::ops::Range;

use bytes::Bytes;

use super::{Contents, Recipe, Run, StepError, read};
use crate::compact::{Head, is_unchanged};
use crate::moments::StateLayout;
use crate::{Header, Optimizer, ReadRange};

/// Knows where each part of the new files is to be found. It holds none of their bytes.
pub struct Assembly {
    header: Header,
    /// Each is in the order of its file.
    model: Vec<Placed>,
    state: Vec<Placed>,
    step: Vec<Placed>,
    is_compact: bool,
    changed_bytes: usize,
    zeroed_variances: u64,
}

/// Gives a range of the bytes of the slice with this index.
pub type ReadSlice<'a> = &'a dyn Fn(usize, Range<usize>) -> Option<Bytes>;

/// A range of a new file, and the bytes of a slice from which it is made.
#[derive(Clone)]
struct Placed {
    in_file: Range<usize>,
    slice: usize,
    in_slice: Range<usize>,
}

impl Assembly {
    /// `header` is the parent's, in the view of its averaged tensors. It fails unless the slices cover each element once.
    pub fn new<'a>(
        optimizer: &Optimizer,
        header: Header,
        recipe: &Recipe,
        slices: impl Iterator<Item = &'a Contents> + Clone,
    ) -> Result<Self, StepError> {
        check_cover(&header, slices.clone().flat_map(|contents| &contents.runs))?;
        let (ties, layout) =
            (Vec::from_iter(header.layout().ties()), StateLayout::new(optimizer, header.layout()));
        let (mut model, mut state, mut step) = (Vec::new(), Vec::new(), Vec::new());
        let (mut changed_bytes, mut zeroed_variances) = (0, 0);
        for (slice, contents) in slices.enumerate() {
            let mut at = 0;
            for Run { tensor, elements, step_len } in contents.runs.iter().filter(|run| run.step_len > 0) {
                let in_slice = at..at + *step_len as usize;
                let copies = ties.iter().filter(|(_, source)| source == tensor).map(|(copy, _)| copy);
                for &tensor in copies.chain([tensor]) {
                    let in_file = header.bytes_of(tensor, elements.clone());
                    changed_bytes +=
                        if is_unchanged(elements.len(), in_slice.len()) { 0 } else { in_file.len() };
                    model.push(Placed { in_file, slice, in_slice: in_slice.clone() });
                }
                at = in_slice.end;
            }
            let start = end_of(&step);
            step.push(Placed { in_file: start..start + at, slice, in_slice: 0..at });
            for run in &contents.runs {
                let in_file = layout.bytes_of(run.tensor, run.elements.clone());
                let in_slice = at..at + in_file.len();
                at = in_slice.end;
                state.extend((!in_file.is_empty()).then_some(Placed { in_file, slice, in_slice }));
            }
            zeroed_variances = contents.zeroed_variances.saturating_add(zeroed_variances);
        }
        model.sort_by_key(|placed| placed.in_file.start);
        state.sort_by_key(|placed| placed.in_file.start);
        Ok(Self {
            header,
            model,
            state,
            step,
            is_compact: recipe.is_compact,
            changed_bytes,
            zeroed_variances,
        })
    }

    /// FedAvg has no state.
    pub fn state_len(&self) -> Option<usize> {
        Some(end_of(&self.state)).filter(|&len| len > 0)
    }

    /// The length of the compact step, if it is worth downloading in place of a model of this length.
    pub fn step_len(&self, model_len: usize) -> Option<usize> {
        Some(end_of(&self.step)).filter(|&len| self.is_compact && len < model_len)
    }

    /// About how many of the model's bytes differ from its parent's.
    pub fn changed_bytes(&self) -> usize {
        self.changed_bytes
    }

    /// How many elements of running variances the mean would have taken below zero. They are zero in the model.
    pub fn zeroed_variances(&self) -> u64 {
        self.zeroed_variances
    }

    pub fn model(
        &self,
        range: Range<usize>,
        parent: &mut impl ReadRange,
        slices: ReadSlice,
    ) -> Result<Vec<u8>, StepError> {
        let (mut bytes, layout) = (read(parent, range.clone())?, self.header.layout());
        for (placed, in_piece, in_range) in overlapping(&self.model, &range) {
            let piece = slices(placed.slice, placed.in_slice.clone()).ok_or(StepError::Unreadable)?;
            let (head, body) = piece.split_first_chunk().ok_or(StepError::Misfit)?;
            let head = Head::read(head, layout).map_err(|_| StepError::Misfit)?;
            let dtype = layout.tensors()[head.tensor].dtype;
            let apply = |values: &mut [u8]| head.apply(body, dtype, values).map_err(|_| StepError::Misfit);
            // A copy of a tied tensor is made from the old values of its source.
            let source = self.header.bytes_of(head.tensor, head.elements.clone());
            if source == placed.in_file && in_piece.len() == source.len() {
                apply(&mut bytes[in_range])?;
            } else {
                let mut values = read(parent, source)?;
                apply(&mut values)?;
                bytes[in_range].copy_from_slice(values.get(in_piece).ok_or(StepError::Misfit)?);
            }
        }
        Ok(bytes)
    }

    pub fn state(&self, range: Range<usize>, slices: ReadSlice) -> Result<Vec<u8>, StepError> {
        copy(&self.state, range, slices)
    }

    pub fn step(&self, range: Range<usize>, slices: ReadSlice) -> Result<Vec<u8>, StepError> {
        copy(&self.step, range, slices)
    }
}

fn check_cover<'a>(header: &Header, runs: impl Iterator<Item = &'a Run>) -> Result<(), StepError> {
    let (mut runs, lengths) = (Vec::from_iter(runs), header.layout().lengths());
    runs.sort_by_key(|run| run.elements.start);
    let (mut covered, mut is_copy) = (vec![0; lengths.len()], vec![false; lengths.len()]);
    header.layout().ties().for_each(|(copy, _)| is_copy[copy] = true);
    for Run { tensor, elements, step_len } in runs {
        let follows = covered.get(*tensor) == Some(&elements.start) && !elements.is_empty();
        if !follows || is_copy[*tensor] != (*step_len == 0) {
            return Err(StepError::Misfit);
        }
        covered[*tensor] = elements.end;
    }
    if covered == lengths { Ok(()) } else { Err(StepError::Misfit) }
}

fn copy(file: &[Placed], range: Range<usize>, slices: ReadSlice) -> Result<Vec<u8>, StepError> {
    let mut bytes = Vec::with_capacity(range.len());
    for (Placed { slice, in_slice, .. }, in_piece, _) in overlapping(file, &range) {
        let wanted = in_slice.start + in_piece.start..in_slice.start + in_piece.end;
        bytes.extend_from_slice(&slices(*slice, wanted).ok_or(StepError::Unreadable)?);
    }
    Ok(bytes)
}

/// Each piece that overlaps `range`, with the place of the overlap in the piece and in the range.
fn overlapping<'a>(
    file: &'a [Placed],
    range: &'a Range<usize>,
) -> impl Iterator<Item = (&'a Placed, Range<usize>, Range<usize>)> {
    let skipped = file.partition_point(|placed| placed.in_file.end <= range.start);
    file[skipped..].iter().take_while(|placed| placed.in_file.start < range.end).map(|placed| {
        let (start, end) = (placed.in_file.start.max(range.start), placed.in_file.end.min(range.end));
        let from = |first: usize| start - first..end - first;
        (placed, from(placed.in_file.start), from(range.start))
    })
}

fn end_of(file: &[Placed]) -> usize {
    file.last().map_or(0, |placed| placed.in_file.end)
}
