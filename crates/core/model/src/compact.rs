//! A version as a *compact step* from the one before, for sites on thin links.
//!
//! The step is rounded before it is applied, so whoever has the parent and the step gets the very same bits. It lists the
//! averaged tensors in layout order, each after one byte that gives its [`Form`]. See `journal/compact-steps.md`.

use bytes::Bytes;
use wardround_encoding::compact;

use crate::{Layout, Model, Tensor};

/// How a compact step holds one tensor.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Form {
    /// Its new bytes follow.
    Whole,
    /// The blocks of [`compact::round`] follow.
    Rounded { error: f64 },
    /// It is a copy of a tied tensor, and nothing follows.
    Tied,
}

/// The elements that are worked on at a time. They are whole blocks, and stay in a core's cache from one pass to the next.
pub(crate) const PIECE: usize = 32 * compact::BLOCK;

const WHOLE: u8 = 0;
const ROUNDED: u8 = 1;
const TIED: u8 = 2;

impl Model {
    /// The next version's file, made in this one's memory if nothing else shares it. It is `None` if `step` does not fit this
    /// model. A step that fits may still be false, so check the file against its hash.
    pub fn after_compact_step(self, mut step: &[u8]) -> Option<Bytes> {
        let (bytes, layout, ranges) = self.into_parts();
        let mut file = bytes.try_into_mut().unwrap_or_else(|shared| shared[..].into());
        let (mut change, mut old) = (Vec::new(), Vec::new());
        for (tensor, range) in layout.tensors().iter().zip(&ranges) {
            let values = &mut file[range.clone()];
            match *step.split_off_first()? {
                WHOLE => values.copy_from_slice(step.split_off(..values.len())?),
                ROUNDED => {
                    for piece in values.chunks_mut(PIECE * tensor.dtype.size()) {
                        change.resize(piece.len() / tensor.dtype.size(), 0.0);
                        compact::read(&mut step, &mut change).ok()?;
                        (*piece).clone_into(&mut old);
                        tensor.dtype.add(&old, &change, piece);
                    }
                }
                TIED => {}
                _ => return None,
            }
        }
        for (copy, source) in layout.ties() {
            file.copy_within(ranges[source].clone(), ranges[copy].start);
        }
        step.is_empty().then(|| file.freeze())
    }
}

/// Each tensor's form, given the share of its norm by which its step may be rounded. It is `None` if a compact step would
/// save too little to be worth the rounding.
pub(crate) fn forms(layout: &Layout, errors: &[f64]) -> Option<Vec<Form>> {
    let form = |(tensor, &error): (&Tensor, &f64)| {
        let may_round = tensor.is_trained() && !tensor.needs_exact_elements() && error > 0.0;
        let rounded = Form::Rounded { error };
        if may_round && rounded.likely_bytes(tensor) < tensor.byte_len() { rounded } else { Form::Whole }
    };
    let mut forms = Vec::from_iter(layout.tensors().iter().zip(errors).map(form));
    layout.ties().for_each(|(copy, _)| forms[copy] = Form::Tied);
    let likely: usize = forms.iter().zip(layout.tensors()).map(|(form, it)| form.likely_bytes(it)).sum();
    (4 * likely < 3 * layout.tensors().iter().map(Tensor::byte_len).sum::<usize>()).then_some(forms)
}

/// The step from `base` to the `next` file, unless it has turned out no shorter than that. `rounded` has the bytes of all
/// pieces in order, each with its tensor's index.
pub(crate) fn join<'a>(
    base: &Model,
    next: &[u8],
    forms: &[Form],
    rounded: impl Iterator<Item = (usize, &'a [u8])>,
) -> Option<Vec<u8>> {
    let (mut step, mut rounded) = (Vec::new(), rounded.peekable());
    for (index, form) in forms.iter().enumerate() {
        match form {
            Form::Whole => {
                step.push(WHOLE);
                step.extend(&next[base.tensor_range(index)]);
            }
            Form::Rounded { .. } => step.push(ROUNDED),
            Form::Tied => step.push(TIED),
        }
        while let Some((_, bytes)) = rounded.next_if(|&(tensor, _)| tensor == index) {
            step.extend(bytes);
        }
    }
    (step.len() < next.len()).then_some(step)
}

impl Form {
    fn likely_bytes(self, tensor: &Tensor) -> usize {
        match self {
            Self::Whole => tensor.byte_len(),
            Self::Rounded { error } => compact::likely_bytes(tensor.elements(), error),
            Self::Tied => 0,
        }
    }
}
