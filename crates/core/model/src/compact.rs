//! A version as a *compact step* from the one before. Replicas exchange it, and sites download it in place of the file.
//!
//! The step is rounded before it is applied, so whoever has the parent and the step gets the very same bits. It is a
//! sequence of independent *pieces*, each for a run of one averaged tensor's elements. They come in no particular order, and
//! cover each element once. A copy of a tied tensor has none. See `journal/compact-steps.md`.
//!
//! | Bytes, little-endian | Content of a piece |
//! |---|---|
//! | 4 | The tensor's index among the averaged ones |
//! | 8 | The index of its first element in that tensor |
//! | 4 | The number of elements, from 1 to 65,536 |
//! | 1 | 0 if their new bytes follow, 1 if the blocks of [`compact::round`] do, 2 if they stay as they are, and 3 if a [`Seed`] of 8 bytes and those blocks follow |
//! | 4 | The length of what follows |

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use wardround_encoding::compact::{self, Damaged};

use crate::unbiased::Seed;
use crate::{DType, Layout, Tensor};

/// How a compact step holds one tensor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Form {
    Whole,
    Rounded {
        error: f64,
    },
    /// It is a copy of a tied tensor.
    Tied,
}

/// The start of a piece.
#[derive(Clone)]
pub(crate) struct Head {
    pub tensor: usize,
    pub elements: Range<usize>,
    content: u8,
    pub body_len: usize,
}

/// The elements that are worked on at a time. They are whole blocks, and stay in a core's cache from one pass to the next.
pub(crate) const PIECE: usize = 32 * compact::BLOCK;

const MOST_ELEMENTS: usize = wardround_proofs::Layout::MAX_COLUMNS;
const WHOLE: u8 = 0;
const ROUNDED: u8 = 1;
const UNCHANGED: u8 = 2;
const ROUNDED_WITH_SEED: u8 = 3;

/// Each tensor's form, given the share of its norm by which its step may be rounded, and whether that makes a step worth
/// downloading. If it would save too little, nothing is rounded.
pub(crate) fn forms(layout: &Layout, errors: Option<&[f64]>) -> (Vec<Form>, bool) {
    let form = |(index, tensor): (usize, &Tensor)| {
        let error = errors.map_or(0.0, |errors| errors[index]);
        let may_round = tensor.is_trained() && !tensor.needs_exact_elements() && error > 0.0;
        let rounded = Form::Rounded { error };
        if may_round && rounded.likely_bytes(tensor) < tensor.byte_len() { rounded } else { Form::Whole }
    };
    let mut all = Vec::from_iter(layout.tensors().iter().enumerate().map(form));
    layout.ties().for_each(|(copy, _)| all[copy] = Form::Tied);
    let likely: usize = all.iter().zip(layout.tensors()).map(|(form, it)| form.likely_bytes(it)).sum();
    let is_worth_it = 4 * likely < 3 * layout.tensors().iter().map(Tensor::byte_len).sum::<usize>();
    if errors.is_none() || is_worth_it { (all, errors.is_some()) } else { forms(layout, None) }
}

/// How many elements the pieces of a step cover.
pub(crate) fn elements_in_step(layout: &Layout) -> usize {
    layout.parameters() - layout.ties().map(|(copy, _)| layout.tensors()[copy].elements()).sum::<usize>()
}

/// Rounds the `change` to a tensor's elements from `first` on, and appends it to `step` as a piece. A tensor in half precision
/// needs the `seed` by which its new values are rounded.
pub(crate) fn write_rounded(
    tensor: usize,
    first: usize,
    change: &mut [f64],
    error: f64,
    seed: Option<Seed>,
    step: &mut Vec<u8>,
) {
    let start = step.len();
    step.extend([0; Head::LEN]);
    step.extend(seed.iter().flat_map(|seed| seed.0.to_le_bytes()));
    compact::round(change, error, step);
    let (elements, body_len) = (first..first + change.len(), step.len() - start - Head::LEN);
    let content = if seed.is_some() { ROUNDED_WITH_SEED } else { ROUNDED };
    Head { tensor, elements, content, body_len }.write(&mut step[start..]);
}

/// Appends a piece to `step` that turns the `old` bytes of these elements into the `new` ones.
pub(crate) fn write_whole(tensor: usize, elements: Range<usize>, old: &[u8], new: &[u8], step: &mut Vec<u8>) {
    let (content, body) = if old == new { (UNCHANGED, &[][..]) } else { (WHOLE, new) };
    Head { tensor, elements, content, body_len: body.len() }.write(&mut *step);
    step.extend(body);
}

impl Head {
    pub const LEN: usize = 21;

    /// It fails unless the layout has such elements.
    pub fn read(bytes: &[u8; Self::LEN], layout: &Layout) -> Result<Self, Damaged> {
        let mut bytes = &bytes[..];
        let (tensor, first) = (bytes.get_u32_le() as usize, bytes.get_u64_le() as usize);
        let (len, content, body_len) =
            (bytes.get_u32_le() as usize, bytes.get_u8(), bytes.get_u32_le() as usize);
        let room = layout.tensors().get(tensor).ok_or(Damaged)?.elements().saturating_sub(first);
        let fits = (1..=room.min(MOST_ELEMENTS)).contains(&len)
            && body_len <= size_of::<Seed>() + compact::most_bytes(len);
        if fits { Ok(Self { tensor, elements: first..first + len, content, body_len }) } else { Err(Damaged) }
    }

    /// Whether the piece is sound and leaves its elements as they are, so that they need not be read.
    pub fn changes_nothing(&self) -> bool {
        self.content == UNCHANGED && self.body_len == 0
    }

    /// Turns the old bytes of the piece's elements into the new ones.
    pub fn apply(&self, mut body: &[u8], dtype: DType, values: &mut [u8]) -> Result<(), Damaged> {
        match self.content {
            WHOLE => values.copy_from_slice(body.split_off(..values.len()).ok_or(Damaged)?),
            ROUNDED | ROUNDED_WITH_SEED => {
                let seed = (self.content == ROUNDED_WITH_SEED).then(|| body.try_get_u64_le().map(Seed));
                let seed = seed.transpose().map_err(|_| Damaged)?;
                let (mut change, mut old) = ([0.0; compact::BLOCK], [0; size_of::<f64>() * compact::BLOCK]);
                let firsts = self.elements.clone().step_by(compact::BLOCK);
                for (block, first) in values.chunks_mut(compact::BLOCK * dtype.size()).zip(firsts) {
                    let change = &mut change[..block.len() / dtype.size()];
                    compact::read(&mut body, change)?;
                    let old = &mut old[..block.len()];
                    old.copy_from_slice(block);
                    if let Some(seed) = seed {
                        dtype.round_without_bias(old, change, first, seed);
                    }
                    dtype.add(old, change, block);
                }
            }
            UNCHANGED => {}
            _ => return Err(Damaged),
        }
        if body.is_empty() { Ok(()) } else { Err(Damaged) }
    }

    fn write(&self, mut bytes: impl BufMut) {
        bytes.put_u32_le(self.tensor as u32);
        bytes.put_u64_le(self.elements.start as u64);
        bytes.put_u32_le(self.elements.len() as u32);
        bytes.put_u8(self.content);
        bytes.put_u32_le(self.body_len as u32);
    }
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
