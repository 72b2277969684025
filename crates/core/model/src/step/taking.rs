//! The second pass of a step, in which each run of the mean becomes a piece of the compact step and of the new state.

use std::ops::Range;

use wardround_encoding::Mean;

use super::{
    Contents, Parent, Recipe, Run, ServerStep, Slice, StepError, Stepped, for_each_run, read, sent_mean,
};
use crate::compact::{Form, PIECE, write_rounded, write_whole};
use crate::moments::{Moments, all_finite};
use crate::{ReadRange, is_pooled};

/// Writes the pieces of one slice.
struct Taker<'a, R> {
    server: &'a ServerStep,
    recipe: &'a Recipe,
    parent: &'a mut Parent<R>,
    state: &'a mut Vec<u8>,
    step: Vec<u8>,
    contents: Contents,
    change: Vec<f64>,
    moments: Moments,
}

impl ServerStep {
    /// The slice of these strips, for one replica to [complete](Self::complete).
    pub fn take<R: ReadRange>(
        &self,
        recipe: &Recipe,
        mean: &dyn Mean,
        strips: Range<usize>,
        parent: &mut Parent<R>,
    ) -> Result<Slice, StepError> {
        let mut no_state = Vec::new();
        let mut taker = Taker::new(self, recipe, parent, &mut no_state);
        for_each_run(mean, strips, |array, first, mean| {
            let Some(tensor) = self.places.tensor_of(array) else { return Ok(()) };
            for (first, mean) in (first..).step_by(PIECE).zip(mean.chunks(PIECE)) {
                if self.optimizer.has_state() {
                    taker.pass_on(tensor, first, mean);
                } else {
                    taker.step(tensor, first, mean)?;
                }
            }
            Ok(())
        })?;
        let Stepped { contents, step } = taker.finish();
        Ok(Slice { contents, bytes: step })
    }

    /// A slice's pieces of the compact step. Its part of the optimizer's new state replaces the bytes in `state`.
    pub fn complete<R: ReadRange>(
        &self,
        recipe: &Recipe,
        Slice { contents, bytes }: Slice,
        parent: &mut Parent<R>,
        state: &mut Vec<u8>,
    ) -> Result<Stepped, StepError> {
        state.clear();
        if !self.optimizer.has_state() {
            return Ok(Stepped { contents, step: bytes });
        }
        let (mut taker, mut unread, mut mean) = (Taker::new(self, recipe, parent, state), &bytes[..], vec![]);
        for Run { tensor, elements, len } in contents.runs {
            let known = self.header.layout().tensors().get(tensor).map_or(0, |it| it.elements());
            if elements.end > known || !(1..=PIECE).contains(&elements.len()) {
                return Err(StepError::Misfit);
            }
            mean.resize(elements.len(), 0.0);
            sent_mean::read(unread.split_off(..len as usize).ok_or(StepError::Misfit)?, &mut mean)?;
            taker.step(tensor, elements.start, &mean)?;
        }
        Ok(taker.finish())
    }
}

impl<'a, R: ReadRange> Taker<'a, R> {
    fn new(
        server: &'a ServerStep,
        recipe: &'a Recipe,
        parent: &'a mut Parent<R>,
        state: &'a mut Vec<u8>,
    ) -> Self {
        let (step, contents, change, moments) = Default::default();
        Self { server, recipe, parent, state, step, contents, change, moments }
    }

    /// Writes the mean itself, for the receiver to step.
    fn pass_on(&mut self, tensor: usize, first: usize, mean: &[f64]) {
        let (start, narrow_below) = (self.step.len(), self.recipe.narrow_below.get(tensor));
        sent_mean::write(mean, narrow_below.copied().unwrap_or(0.0), &mut self.step);
        self.note(tensor, first..first + mean.len(), start);
    }

    fn step(&mut self, index: usize, first: usize, mean: &[f64]) -> Result<(), StepError> {
        let (server, start, change) = (self.server, self.step.len(), &mut self.change);
        let (tensor, elements) = (&server.header.layout().tensors()[index], first..first + mean.len());
        let &(form, floor) = self.recipe.tensors.get(index).ok_or(StepError::Misfit)?;
        let not_finite = || StepError::NotFinite { name: tensor.name.clone() };
        server.read_moments(index, elements.clone(), self.parent, &mut self.moments)?;
        mean.clone_into(change);
        if tensor.is_trained() {
            server.optimizer.advance(change, &mut self.moments.values);
        }
        self.moments.store(tensor, self.state);
        if !all_finite(change) {
            return Err(not_finite());
        }
        match form {
            Form::Rounded { error } => {
                let seed = tensor.dtype.is_half().then_some(server.seed);
                write_rounded(index, first, change, error, seed, &mut self.step);
            }
            Form::Whole => {
                let old = read(&mut self.parent.model, server.header.bytes_of(index, elements.clone()))?;
                if let Some(floor) = floor {
                    self.contents.zeroed_variances += floor.hold(&tensor.dtype.values(&old), mean, change);
                }
                let (mut new, size) = (vec![0; old.len()], tensor.dtype.size());
                match self.recipe.agreed.get(&index) {
                    Some(all) => new.copy_from_slice(
                        all.get(first * size..elements.end * size).ok_or(StepError::Misfit)?,
                    ),
                    None if is_pooled(&tensor.name) => new = tensor.dtype.bytes_of(mean),
                    None => {
                        tensor.dtype.round_without_bias(&old, change, first, server.seed);
                        tensor.dtype.add(&old, change, &mut new);
                    }
                }
                if !tensor.dtype.all_finite(&new) {
                    return Err(not_finite());
                }
                write_whole(index, elements.clone(), &old, &new, &mut self.step);
            }
            Form::Tied => {}
        }
        self.note(index, elements, start);
        Ok(())
    }

    /// Lists the bytes from `start` on as those of these elements.
    fn note(&mut self, tensor: usize, elements: Range<usize>, start: usize) {
        self.contents.runs.push(Run { tensor, elements, len: (self.step.len() - start) as u32 });
    }

    fn finish(mut self) -> Stepped {
        self.step.shrink_to_fit();
        Stepped { contents: self.contents, step: self.step.into() }
    }
}
