//! Puts the next version's files together from the slices of a step, while those are still arriving.
//!
//! Slices follow the rows of the sum, in which tensors are grouped by the width of their words. The files have another order.
//! So each file is cut into *spans*, and a span is handed out as soon as its last slice has come.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

use super::{Contents, Recipe, Run, StepError, read};
use crate::compact::Head;
use crate::moments::StateLayout;
use crate::{Header, Optimizer, ReadRange, Stored};

/// Knows what each span still lacks. `S` is where the bytes of a slice are kept.
pub struct Assembly<S> {
    header: Header,
    /// Each tied tensor's source, with its copy.
    ties: BTreeSet<(usize, usize)>,
    copies: BTreeSet<usize>,
    state_layout: StateLayout,
    model: Spans<S>,
    state: Spans<S>,
    /// The slices' parts of the compact step by their places, unless no site is to download it.
    step: Option<BTreeMap<(usize, usize), S>>,
    runs: Vec<Run>,
    zeroed_variances: u64,
}

/// The spans that a slice has completed.
pub struct Ready<S> {
    pub model: Vec<Span<S>>,
    pub state: Vec<Span<S>>,
}

/// What is known once every slice has come.
pub struct Assembled<S> {
    /// All spans of the compact step, if it is worth downloading in place of the model.
    pub step: Option<Vec<Span<S>>>,
    /// How many elements of running variances the mean would have taken below zero. They are zero in the model.
    pub zeroed_variances: u64,
}

/// A range of a new file, with all that it is made from.
pub struct Span<S> {
    pub range: Range<usize>,
    pieces: Vec<Placed<S>>,
}

/// A range of a new file, and the bytes of a slice from which it is made.
#[derive(Clone)]
struct Placed<S> {
    in_file: Range<usize>,
    slice: S,
    in_slice: Range<usize>,
}

/// One file's spans, each with the number of bytes that it still lacks.
struct Spans<S> {
    size: usize,
    len: usize,
    each: Vec<(usize, Vec<Placed<S>>)>,
}

/// A compact step mostly stays in memory, and long spans get huge pages there.
const SPANS_PER_STEP_SPAN: usize = 4;

impl<S: Stored + Clone> Assembly<S> {
    /// `header` is the parent's, in the view of its averaged tensors. The files are cut into spans of `size` bytes. It also
    /// returns those spans of the model that no step changes.
    pub fn new(
        optimizer: &Optimizer,
        header: Header,
        recipe: &Recipe,
        model_len: usize,
        size: usize,
    ) -> (Self, Vec<Span<S>>) {
        let (layout, state_len) = (header.layout(), optimizer.state_len(header.layout()));
        let averaged = (0..layout.tensors().len()).map(|tensor| header.bytes_of_tensor(tensor));
        let model = Spans::new(size, model_len, averaged);
        let fixed = (0..model.each.len()).filter(|&span| model.each[span].0 == 0);
        let fixed = fixed.map(|span| Span { range: model.range_of(span), pieces: Vec::new() }).collect();
        let assembly = Self {
            ties: layout.ties().map(|(copy, source)| (source, copy)).collect(),
            copies: layout.ties().map(|(copy, _)| copy).collect(),
            state_layout: StateLayout::new(optimizer, layout),
            model,
            state: Spans::new(size, state_len, Some(0..state_len)),
            step: recipe.is_compact.then(BTreeMap::new),
            runs: Vec::new(),
            zeroed_variances: 0,
            header,
        };
        (assembly, fixed)
    }

    /// Takes a slice. They may come in any order, but their `place`s must sort as their strips do.
    pub fn add(
        &mut self,
        place: (usize, usize),
        contents: Contents,
        step: S,
        state: S,
    ) -> Result<Ready<S>, StepError> {
        let (mut ready, mut in_step, mut in_state) =
            (Ready { model: Vec::new(), state: Vec::new() }, 0..0, 0..0);
        for Run { tensor, elements, len: step_len } in &contents.runs {
            let known = self.header.layout().tensors().get(*tensor).ok_or(StepError::Misfit)?;
            let is_copy = self.copies.contains(tensor);
            if elements.is_empty() || elements.end > known.elements() || is_copy != (*step_len == 0) {
                return Err(StepError::Misfit);
            }
            in_step = in_step.end..in_step.end + *step_len as usize;
            let copies = self.ties.range((*tensor, 0)..(tensor + 1, 0)).map(|(_, copy)| copy);
            for &tensor in copies.chain((!is_copy).then_some(tensor)) {
                let in_file = self.header.bytes_of(tensor, elements.clone());
                self.model.add(
                    Placed { in_file, slice: step.clone(), in_slice: in_step.clone() },
                    &mut ready.model,
                )?;
            }
            let in_file = self.state_layout.bytes_of(*tensor, elements.clone());
            in_state = in_state.end..in_state.end + in_file.len();
            self.state.add(
                Placed { in_file, slice: state.clone(), in_slice: in_state.clone() },
                &mut ready.state,
            )?;
        }
        self.step.as_mut().map(|slices| slices.insert(place, step));
        self.zeroed_variances = self.zeroed_variances.saturating_add(contents.zeroed_variances);
        self.runs.extend(contents.runs);
        Ok(ready)
    }

    /// It fails unless the slices have covered each element once.
    pub fn finish(mut self) -> Result<Assembled<S>, StepError> {
        let lengths = self.header.layout().lengths();
        let mut covered = vec![0; lengths.len()];
        self.runs.sort_by_key(|run| run.elements.start);
        let mut follows =
            |run: &Run| mem::replace(&mut covered[run.tensor], run.elements.end) == run.elements.start;
        if !self.runs.iter().all(&mut follows) || covered != lengths {
            return Err(StepError::Misfit);
        }
        let slices = Vec::from_iter(self.step.unwrap_or_default().into_values());
        let (len, mut step) = (slices.iter().map(|slice| slice.size() as usize).sum(), Vec::new());
        let (mut spans, mut in_file) =
            (Spans::new(SPANS_PER_STEP_SPAN * self.model.size, len, Some(0..len)), 0..0);
        for slice in slices {
            in_file = in_file.end..in_file.end + slice.size() as usize;
            spans.add(Placed { in_file: in_file.clone(), slice, in_slice: 0..in_file.len() }, &mut step)?;
        }
        let step = (1..self.model.len).contains(&len).then_some(step);
        Ok(Assembled { step, zeroed_variances: self.zeroed_variances })
    }
}

impl<S: Stored> Span<S> {
    /// Fills `bytes`, which must be as long, with a span of the model.
    pub fn apply(
        self,
        header: &Header,
        parent: &mut impl ReadRange,
        bytes: &mut [u8],
    ) -> Result<(), StepError> {
        parent.read_into(self.range.start, bytes).map_err(|_| StepError::Unreadable)?;
        let mut piece = Vec::new();
        for placed in &self.pieces {
            let (in_piece, in_span) = placed.overlap(&self.range);
            piece.resize(placed.in_slice.len(), 0);
            placed.read(0, &mut piece)?;
            let (head, body) = piece.split_first_chunk().ok_or(StepError::Misfit)?;
            let head = Head::read(head, header.layout()).map_err(|_| StepError::Misfit)?;
            let dtype = header.layout().tensors()[head.tensor].dtype;
            let apply = |values: &mut [u8]| head.apply(body, dtype, values).map_err(|_| StepError::Misfit);
            // A copy of a tied tensor is made from the old values of its source.
            let source = header.bytes_of(head.tensor, head.elements.clone());
            if source == placed.in_file && in_piece.len() == source.len() {
                apply(&mut bytes[in_span])?;
            } else {
                let mut values = read(parent, source)?;
                apply(&mut values)?;
                bytes[in_span].copy_from_slice(values.get(in_piece).ok_or(StepError::Misfit)?);
            }
        }
        Ok(())
    }

    /// The same for a span of the optimizer's state, or of the compact step.
    pub fn copy(self, bytes: &mut [u8]) -> Result<(), StepError> {
        for placed in &self.pieces {
            let (in_piece, in_span) = placed.overlap(&self.range);
            placed.read(in_piece.start, &mut bytes[in_span])?;
        }
        Ok(())
    }
}

impl<S: Stored> Placed<S> {
    /// Where this piece overlaps a span: within the piece, and within the span.
    fn overlap(&self, span: &Range<usize>) -> (Range<usize>, Range<usize>) {
        let Range { start, end } = overlap(&self.in_file, span);
        let from = |first: usize| start - first..end - first;
        (from(self.in_file.start), from(span.start))
    }

    fn read(&self, skipped: usize, bytes: &mut [u8]) -> Result<(), StepError> {
        self.slice.read_at((self.in_slice.start + skipped) as u64, bytes).map_err(|_| StepError::Unreadable)
    }
}

impl<S: Clone> Spans<S> {
    fn new(size: usize, len: usize, awaited: impl IntoIterator<Item = Range<usize>>) -> Self {
        let mut spans = Self { size, len, each: vec![(0, Vec::new()); len.div_ceil(size)] };
        for range in awaited {
            for span in spans.within(&range) {
                spans.each[span].0 += overlap(&range, &spans.range_of(span)).len();
            }
        }
        spans
    }

    fn add(&mut self, piece: Placed<S>, ready: &mut Vec<Span<S>>) -> Result<(), StepError> {
        for span in self.within(&piece.in_file) {
            let range = self.range_of(span);
            let (lacking, pieces) = &mut self.each[span];
            *lacking = lacking.checked_sub(overlap(&piece.in_file, &range).len()).ok_or(StepError::Misfit)?;
            pieces.push(piece.clone());
            if *lacking == 0 {
                ready.push(Span { range, pieces: mem::take(pieces) });
            }
        }
        Ok(())
    }

    fn within(&self, range: &Range<usize>) -> Range<usize> {
        if range.is_empty() { 0..0 } else { range.start / self.size..range.end.div_ceil(self.size) }
    }

    fn range_of(&self, span: usize) -> Range<usize> {
        span * self.size..self.len.min((span + 1) * self.size)
    }
}

fn overlap(one: &Range<usize>, other: &Range<usize>) -> Range<usize> {
    one.start.max(other.start)..one.end.min(other.end)
}
