//! *Copies*: how sites that all submit the same values of a tensor get them back exactly.
//!
//! An algorithm with named sums keeps its state in the model, and every site works out the same next state. A mean would
//! change its last digits. So each site also sends the tensor's new bytes, [blinded](blinding), as one more sum.
//! If they all agree, those bytes take the place of the mean.

mod blinding;

use std::collections::BTreeMap;

use bytes::Bytes;
use wardround_encoding::{UpdateError, noise};
use wardround_plan::{LIMIT_TOLERANCE, NamedSum, Tensors};
use zeroize::Zeroizing;

use self::blinding::words_for;
use crate::{Base, Blur, Change, Header, Layout, ReadRange, Tensor, Trained, Update, UpdateLimits};

/// The tensors of which sites send copies.
#[derive(Clone, Debug, Default)]
pub struct Copies {
    tensors: Vec<Copied>,
    may_hold_back: bool,
    /// The index of a tensor that may not be held back all the same.
    contested: Option<usize>,
}

/// Why the sum of the copies allows no version.
pub(crate) enum CopyError {
    Misfit,
    Unreadable,
    /// The sites differ on a tensor, and some have held it back.
    Disagreement {
        name: String,
        tensor: u32,
        held_back_by: u32,
    },
}

#[derive(Clone, Debug)]
struct Copied {
    /// Its index among the averaged tensors.
    index: usize,
    tensor: Tensor,
    limit: f64,
}

/// A copy takes over five times its tensor's bytes in an upload, so only the smallest tensors have one, up to this in all.
const MOST_BYTES: usize = 1 << 20;

impl Copies {
    /// If sites `may_hold_back`, any one of them can have every round aborted. So allow that only where each is needed anyway.
    pub fn new(averaged: &Layout, limits: &UpdateLimits, may_hold_back: bool) -> Self {
        let copied = |(index, tensor): (usize, &Tensor)| Copied {
            index,
            tensor: tensor.clone(),
            limit: limits.of(tensor).into(),
        };
        let mut all = Vec::from_iter(averaged.tensors().iter().enumerate().map(copied));
        all.retain(|it| it.limit > 0.0 && it.tensor.elements() > 0);
        all.sort_by_key(|it| it.tensor.byte_len());
        let mut bytes = 0usize;
        all.retain(|it| {
            bytes = bytes.saturating_add(it.tensor.byte_len());
            bytes <= MOST_BYTES
        });
        Self { tensors: all, may_hold_back, contested: None }
    }

    /// The same copies for a round in which no site may hold back the averaged tensor with this index.
    pub fn contesting(self, tensor: Option<u32>) -> Self {
        Self { contested: tensor.map(|index| index as usize), ..self }
    }

    pub fn names(&self) -> Vec<String> {
        self.tensors.iter().map(|it| it.tensor.name.clone()).collect()
    }

    /// Appends a site's copies to its sums. `base` is the view of the averaged tensors, and `secret` is new each time.
    ///
    /// A tensor that may not go into a mean, because its values are few or whole, is *held back*: its update becomes zero,
    /// and only its copy is sent. That shows nothing unless all sites agree on it. A tensor that will be blurred may go
    /// into the mean, and its copy has no noise.
    pub fn add_to(
        &self,
        trained: &mut Trained,
        base: &Base,
        blur: Blur,
        accepts_few_values: bool,
        secret: &[u8; 32],
    ) {
        let mut given = std::mem::take(&mut trained.new_values);
        let new_bytes = |it: &Copied| {
            Zeroizing::new(given.remove(&it.tensor.name).unwrap_or_else(|| it.after(&trained.update, base)))
        };
        let copies = Vec::from_iter(self.tensors.iter().map(new_bytes));
        let held_back = self.hold_back(&mut trained.update, base, blur, accepts_few_values);
        let (mut words, mut random) = (Vec::new(), blake3::Hasher::new_keyed(secret).finalize_xof());
        for (it, bytes) in self.tensors.iter().zip(copies) {
            words.push(f64::from(held_back.contains(&it.index)));
            blinding::blind(&bytes, &mut random, &mut words);
        }
        trained.sums.push(words);
    }

    /// The sum that carries them. Each copy follows one word that says whether its tensor was held back.
    pub fn array(&self) -> NamedSum {
        NamedSum { len: self.tensors.iter().map(Copied::words).sum(), limit: blinding::LIMIT }
    }

    /// The new bytes of the tensors on which all sites agree, by their indices in `averaged`.
    pub(crate) fn agreed(
        &self,
        mut sums: &[f64],
        averaged: &Header,
        model: &mut impl ReadRange,
    ) -> Result<BTreeMap<usize, Bytes>, CopyError> {
        let mut agreed = BTreeMap::new();
        for it in &self.tensors {
            let own = sums.split_off(..it.words()).ok_or(CopyError::Misfit)?;
            let old = model.read(averaged.bytes_of_tensor(it.index)).map_err(|_| CopyError::Unreadable)?;
            match blinding::read(&own[1..], old.len()).filter(|new| it.allows(&old, new)) {
                Some(new) if new != old => _ = agreed.insert(it.index, new.into()),
                None if self.may_hold_back && own[0] != 0.0 => {
                    let (name, tensor) = (it.tensor.name.clone(), it.index as u32);
                    return Err(CopyError::Disagreement { name, tensor, held_back_by: own[0] as u32 });
                }
                _ => {}
            }
        }
        Ok(agreed)
    }

    fn hold_back(
        &self,
        update: &mut Update,
        base: &Base,
        blur: Blur,
        accepts_few_values: bool,
    ) -> Vec<usize> {
        let is_allowed = |index: &usize| {
            self.may_hold_back
                && self.contested != Some(*index)
                && self.tensors.iter().any(|it| it.index == *index)
        };
        let (extents, mut held_back) = (base.layout().extents(blur.limits), Vec::new());
        if !accepts_few_values {
            let few_valued = base.few_valued_tensors(blur.limits, update).into_iter().filter(is_allowed);
            held_back.extend(few_valued.filter(|&index| !blur.covers(base, update, index)));
        }
        loop {
            let changes = std::mem::take(update).into_changes().into_iter().enumerate();
            let or_zeros = |(index, change): (usize, Change)| {
                if held_back.contains(&index) { Change::Float32(vec![0.0; change.len()]) } else { change }
            };
            *update = changes.map(or_zeros).collect();
            match noise::check_update(&extents, wardround_encoding::Trained { update, base }) {
                Err(UpdateError::WholeNumbers { tensor }) if is_allowed(&tensor) => held_back.push(tensor),
                _ => return held_back,
            }
        }
    }
}

impl Copied {
    fn words(&self) -> usize {
        1 + words_for(self.tensor.byte_len())
    }

    /// The new bytes, for a trainer that has sent only its update.
    fn after(&self, update: &Update, base: &Base) -> Vec<u8> {
        let [mut values, mut steps] = [(); 2].map(|()| vec![0.0; self.tensor.elements()]);
        base.read(self.index, 0, &mut values);
        update.read(self.index, 0, &mut steps);
        values.iter_mut().zip(steps).for_each(|(value, step)| *value += step);
        self.tensor.dtype.bytes_of(&values)
    }

    /// No proof covers a copy, so the node holds it to the limit. NaN fails this too.
    fn allows(&self, old: &[u8], new: &[u8]) -> bool {
        let [old, new] = [old, new].map(|bytes| self.tensor.dtype.values(bytes));
        old.iter().zip(new).all(|(old, new)| (new - old).abs() <= self.limit * f64::from(LIMIT_TOLERANCE))
    }
}
