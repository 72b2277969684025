//! What a site does with a tensor whose update has only a few distinct values, such as signs.
//!
//! The sites' weights are public, so each combination of such values gives another sum, which shows every site's part.
//! If the charter's `blur` names the tensor, the site *blurs* it: it multiplies each value by a secret factor between 0 and
//! 2. That adds noise of mean zero, which fills the gaps between the values. See `journal/blurring.md`.

use std::collections::BTreeSet;
use std::fmt;

use wardround_encoding::{Trained, VALUES_PER_MAGNITUDE, few_valued_tensors};
use wardround_plan::{LARGEST_BLUR, LIMIT_TOLERANCE, Tensors};
use zeroize::Zeroizing;

use crate::limits::{matches, round_up};
use crate::twins::{Twin, Twins};
use crate::{Base, Change, Layout, Tensor, Update, UpdateLimits};

/// The charter's terms for tensors with few values.
#[derive(Clone, Copy)]
pub struct Blur<'a> {
    /// The names of the tensors that may be blurred, in which `*` matches any text.
    pub patterns: &'a [String],
    pub limits: &'a UpdateLimits,
}

/// What [`Blur::apply`] found in an update.
#[derive(Debug, Default)]
pub struct Blurred {
    /// The names of the tensors that it blurred.
    pub tensors: Vec<String>,
    pub left: Option<FewValues>,
}

/// The tensors that have few values and were not blurred. The encoding's noise cannot hide those.
#[derive(Debug)]
pub struct FewValues {
    first: String,
    obstacle: Obstacle,
    others: usize,
}

/// Why a tensor cannot be blurred.
#[derive(Clone, Copy, Debug)]
enum Obstacle {
    /// Its new values are most likely counts or indices, which noise would spoil.
    WholeNumbers,
    NotNamed,
    /// The noise of a twin with a wider limit could take a value beyond twice its own. Cutting it off would bias the mean.
    NoRoom {
        suggested_limit: f32,
    },
}

/// A tensor is read this many values at a time.
const PIECE: usize = 4096;

impl Blur<'_> {
    /// Blurs the tensors of `update` that need it and allow it. Tensors that have moved alike get the same noise.
    /// All others stay exactly as they are.
    ///
    /// `key` must be secret, and the same in every attempt at one version, or the noise could be averaged away.
    pub fn apply(self, base: &Base, update: &mut Update, key: &[u8; 32]) -> Blurred {
        let mut blurred = Blurred::default();
        let name = |index: usize| base.layout().tensors()[index].name.clone();
        for (index, twins) in self.groups(base, update) {
            let reach = update.changes()[index].peak();
            let members = || twins.iter().map(|twin| twin.tensor);
            let own = self.obstacle(base, update, index, reach).map(|it| (index, it));
            let obstacle =
                own.or_else(|| members().find_map(|it| Some((it, self.obstacle(base, update, it, reach)?))));
            match (obstacle, &mut blurred.left) {
                (None, _) => {
                    let before = (!twins.is_empty()).then(|| update.changes()[index].clone());
                    multiply(&mut update.changes_mut()[index], base, index, key);
                    before.inspect(|before| {
                        twins.iter().for_each(|&twin| add_same_noise(update, index, before, twin))
                    });
                    blurred.tensors.extend([index].into_iter().chain(members()).map(name));
                }
                (Some((index, obstacle)), None) => {
                    blurred.left = Some(FewValues { first: name(index), obstacle, others: 0 })
                }
                (Some(_), Some(left)) => left.others += 1,
            }
        }
        blurred
    }

    /// Whether the tensor with this index would be blurred if its values were few.
    pub fn covers(self, base: &Base, update: &Update, index: usize) -> bool {
        self.obstacle(base, update, index, update.changes()[index].peak()).is_none()
    }

    /// Whether the charter allows blurring this tensor, and it has enough elements for its values to count as few.
    pub fn may_apply_to(self, tensor: &Tensor) -> bool {
        tensor.elements() >= VALUES_PER_MAGNITUDE && self.names(tensor)
    }

    fn names(self, tensor: &Tensor) -> bool {
        self.patterns.iter().any(|pattern| matches(pattern, &tensor.name))
    }

    /// A pattern that matches no tensor, which is most likely a misspelling.
    pub fn unused_pattern(self, layout: &Layout) -> Option<String> {
        let is_unused = |pattern: &&String| !layout.tensors().iter().any(|it| matches(pattern, &it.name));
        self.patterns.iter().find(is_unused).cloned()
    }

    /// The tensors with few values, each with its twins. No tensor is in two groups.
    fn groups(self, base: &Base, update: &Update) -> Vec<(usize, Vec<Twin>)> {
        let (mut twins, mut seen, mut groups) = (Twins::new(base, update), BTreeSet::new(), Vec::new());
        for index in base.few_valued_tensors(self.limits, update) {
            if seen.insert(index) {
                groups.push((
                    index,
                    twins.of(index).into_iter().filter(|twin| seen.insert(twin.tensor)).collect(),
                ));
            }
        }
        groups
    }

    /// `largest_step` is that of the tensor from which the noise is made, which may be this one's twin.
    fn obstacle(self, base: &Base, update: &Update, index: usize, largest_step: f64) -> Option<Obstacle> {
        let tensor = &base.layout().tensors()[index];
        let reach = update.changes()[index].peak() + (LARGEST_BLUR - 1.0) * largest_step;
        let limit = f64::from(self.limits.of(tensor)) * f64::from(LIMIT_TOLERANCE);
        let room = limit * if self.may_apply_to(tensor) { LARGEST_BLUR } else { 1.0 };
        // The step may have been rounded to float32.
        let is_whole = |(old, step): (f64, f64)| {
            (old + step - (old + step).round()).abs() <= f64::from(f32::EPSILON) * step.abs()
        };
        if base.old_values_and_steps(index, update).all(is_whole) {
            Some(Obstacle::WholeNumbers)
        } else if !self.names(tensor) {
            Some(Obstacle::NotNamed)
        } else if reach > room {
            Some(Obstacle::NoRoom { suggested_limit: round_up(reach as f32) })
        } else {
            None
        }
    }
}

/// Multiplies each value by its secret factor. Each element has one factor for a step up, and another for a step down.
///
/// Added noise that is the same in two attempts would cancel in their difference, and leave the few values again. Here the
/// noise cancels only where the value does too.
///
/// A buffer may be a kind of variance, and so may any tensor without negative values. There the factor stays so near to 1
/// that no element is taken below zero.
fn multiply(change: &mut Change, base: &Base, index: usize, key: &[u8; 32]) {
    let tensor = &base.layout().tensors()[index];
    let (name, mut olds) = (&tensor.name, vec![f64::INFINITY; PIECE.min(change.len())]);
    let mut random = Zeroizing::new(blake3::Hasher::new_keyed(key).update(name.as_bytes()).finalize_xof());
    let mut words = Zeroizing::new(vec![[[0; 8]; 2]; PIECE.min(change.len())]);
    let blurred = |value: f64, (words, &old): (&[[u8; 8]; 2], &f64)| {
        let word = u64::from_le_bytes(words[usize::from(value < 0.0)]);
        let (factor, new) = (LARGEST_BLUR * (word as f64 / u64::MAX as f64), old + value);
        if (0.0..-value).contains(&new) { value - new * (factor - 1.0) } else { value * factor }
    };
    let keeps_signs = tensor.needs_exact_elements() || tensor.is_buffer || base.all(tensor, |old| old >= 0.0);
    for first in (0..change.len()).step_by(PIECE) {
        random.fill(words.as_flattened_mut().as_flattened_mut());
        if keeps_signs {
            base.read(index, first, &mut olds[..PIECE.min(change.len() - first)]);
        }
        match change {
            Change::Float32(values) => {
                for (value, own) in values[first..].iter_mut().zip(words.iter().zip(&olds)) {
                    *value = blurred((*value).into(), own) as f32;
                }
            }
            Change::Float64(values) => {
                for (value, own) in values[first..].iter_mut().zip(words.iter().zip(&olds)) {
                    *value = blurred(*value, own);
                }
            }
        }
    }
}

/// Adds to a twin the noise that has turned `before` into the update of the tensor with this index.
fn add_same_noise(update: &mut Update, index: usize, before: &Change, twin: Twin) {
    let [after, other] =
        update.changes_mut().get_disjoint_mut([index, twin.tensor]).expect("a twin is another tensor");
    let value = |change: &Change, place: usize| match change {
        Change::Float32(values) => f64::from(values[place]),
        Change::Float64(values) => values[place],
    };
    let noise = |place| value(after, twin.place_in_other(place)) - value(before, twin.place_in_other(place));
    match other {
        Change::Float32(values) => {
            (0..).zip(values).for_each(|(place, value)| *value = (f64::from(*value) + noise(place)) as f32)
        }
        Change::Float64(values) => (0..).zip(values).for_each(|(place, value)| *value += noise(place)),
    }
}

impl Base {
    /// The tensors of `update`, which was trained on this model, that could be read from a sum because their values are few.
    ///
    /// Running statistics are passed over. They look so in any ResNet, while all channels decay from their first value.
    /// So is a tensor that moves as one, since it tells no more than a tensor with a single element does.
    pub(crate) fn few_valued_tensors(&self, limits: &UpdateLimits, update: &Update) -> Vec<usize> {
        let mut tensors = few_valued_tensors(&self.layout().extents(limits), Trained { update, base: self });
        tensors.retain(|&index| {
            !self.layout().tensors()[index].is_statistic() && !self.moves_as_one(index, update)
        });
        tensors
    }

    /// Whether all of a tensor's elements move by the same amount, or to the same value, apart from rounding.
    fn moves_as_one(&self, tensor: usize, update: &Update) -> bool {
        let (mut first, mut agree) = (None, [true; 2]);
        for (old, step) in self.old_values_and_steps(tensor, update) {
            let (first_old, first_step) = *first.get_or_insert((old, step));
            let rounding = f64::from(f32::EPSILON) * (old.abs() + first_old.abs() + 2.0 * first_step.abs());
            agree[0] &= (step - first_step).abs() <= rounding;
            agree[1] &= ((old + step) - (first_old + first_step)).abs() <= rounding;
        }
        agree.contains(&true)
    }

    pub(crate) fn old_values_and_steps(
        &self,
        tensor: usize,
        update: &Update,
    ) -> impl Iterator<Item = (f64, f64)> {
        let len = self.layout().tensors()[tensor].elements();
        (0..len).step_by(PIECE).flat_map(move |first| {
            let [mut old, mut steps] = [(); 2].map(|()| vec![0.0; PIECE.min(len - first)]);
            self.read(tensor, first, &mut old);
            update.read(tensor, first, &mut steps);
            old.into_iter().zip(steps)
        })
    }
}

impl FewValues {
    /// What to change, in full sentences.
    pub fn advice(&self) -> String {
        let name = &self.first;
        let remedy = match self.obstacle {
            Obstacle::NotNamed => format!(
                "A few steps of Adam do this, and so do signs and quantized weights. Put `blur = [\"*\"]` at the top of \
                 study.toml, or `blur = [{name:?}]` for this tensor alone, and sites will hide such a tensor with noise \
                 of mean zero."
            ),
            Obstacle::NoRoom { suggested_limit } => format!(
                "It cannot be blurred, since it must get the noise of a tensor with larger steps, and max_abs_update \
                 leaves no room for that. Raise this tensor's max_abs_update to {suggested_limit:?} in study.toml, or lower the learning rate."
            ),
            Obstacle::WholeNumbers => "Its values are whole numbers, which blurring would spoil. If they are counts or \
                indices, give the tensor an integer type in the study's `model`, and name it in max_abs_update."
                .into(),
        };
        format!("{remedy} To send it as it is, the alliance must sign accepted_risks = [\"few_values\"].")
    }
}

impl Blurred {
    /// A sentence for the site's own staff, if any tensor was blurred.
    pub fn describe(&self) -> Option<String> {
        let (first, others) = self.tensors.split_first()?;
        Some(format!("{}, which this site blurs, as the charter says", few_values_in(first, others.len())))
    }
}

impl fmt::Display for FewValues {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let found = few_values_in(&self.first, self.others);
        write!(f, "{found}, so any member could read this site's part from a sum")
    }
}

fn few_values_in(first: &str, others: usize) -> String {
    let more = if others > 0 { format!(" and {others} more tensor(s)") } else { String::new() };
    format!("the update has only a few distinct values in `{}`{more}", first.escape_debug())
}
