//! How far one site may move the model in one round, as the alliance's root signs it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_plan::{ClipNorm, LIMIT_TOLERANCE};

use crate::{Layout, Tensor, Update};

/// The signed limits on one site's update. [`Layout::terms`] hands them to the encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UpdateLimits {
    /// A site whose update moves any weight further than this withdraws from the round.
    pub max_abs_update: f32,
    /// Other values of `max_abs_update`, for the tensors whose names match a pattern. `*` matches any text. If several
    /// patterns match, the longest applies, and of equally long ones the last in alphabetical order.
    pub by_name: BTreeMap<String, f32>,
    pub clip_norm: ClipNorm,
}

/// The tensors of an update that moved further than their limits, the worst first. It says something about the site's
/// records, so it is for the site's own staff only.
#[derive(Clone, Debug, PartialEq)]
pub struct BeyondLimits {
    tensors: Vec<Excess>,
    /// Limits under which this update would pass, with room for other sites and rounds.
    wider: UpdateLimits,
}

#[derive(Clone, Debug, PartialEq)]
struct Excess {
    name: String,
    largest: f32,
    limit: f32,
}

/// The limit on BatchNorm's counter of batches. Beyond this, an update's `f32` could not count by ones.
const COUNTER_LIMIT: f32 = (1 << f32::MANTISSA_DIGITS) as f32;

/// A message names this many tensors, and counts the rest.
const MOST_NAMED: usize = 5;

/// A suggested line has up to this many whole names. Beyond that it has patterns where it can.
const MOST_SPELLED_OUT: usize = 24;

/// A suggested limit is at least this many times the step that one site took, since sites and rounds differ.
const ROOM_FOR_WEIGHTS: f32 = 2.0;
/// A variance goes with the square of a layer's inputs, which differ between hospitals and grow as the model learns.
const ROOM_FOR_STATISTICS: f32 = 100.0;

impl UpdateLimits {
    /// One limit for all tensors, and the default clipping.
    pub fn uniform(max_abs_update: f32) -> Self {
        Self { max_abs_update, by_name: BTreeMap::new(), clip_norm: ClipNorm::default() }
    }

    /// The limits of a study that trains nothing. They are the smallest that can be encoded, and mark the charter as
    /// such a study's. All its tensors are frozen.
    pub fn no_training() -> Self {
        Self { clip_norm: ClipNorm::None, ..Self::uniform(1e-30) }
    }

    /// How far each element of this tensor may move.
    ///
    /// An integer or boolean tensor may be an index or a mask, which one site could otherwise rewrite for all. So it has 0,
    /// and stays fixed, unless the charter names it. BatchNorm's counter is the exception.
    pub fn of(&self, tensor: &Tensor) -> f32 {
        let named = self.pattern_of(tensor).map(|pattern| self.by_name[pattern]);
        match named {
            _ if tensor.dtype.is_float() => named.unwrap_or(self.max_abs_update),
            Some(limit) => limit.floor(),
            None if tensor.name.ends_with("num_batches_tracked") => COUNTER_LIMIT,
            None => 0.0,
        }
    }

    /// Whether every limit is in the range that the encoding can work with.
    pub fn are_encodable(&self) -> bool {
        let mut limits = self.by_name.values().chain([&self.max_abs_update]);
        limits.all(|&limit| (1e-30..=1e30).contains(&f64::from(limit)))
    }

    /// A pattern that matches no tensor, which is most likely a misspelling. Those that `wardround init` writes for
    /// batch normalization are exempt, so that its study suits a model with or without it.
    pub fn unused_pattern(&self, layout: &Layout) -> Option<&str> {
        let is_unused = |pattern: &&str| !layout.tensors().iter().any(|tensor| applies(pattern, tensor));
        let patterns = self.by_name.keys().map(String::as_str);
        patterns.filter(|pattern| !["*running_mean", "*running_var"].contains(pattern)).find(is_unused)
    }

    /// Checks an update as the encoding will, but finds every tensor that moved too far. It passes over NaN.
    pub fn check(&self, layout: &Layout, update: &Update) -> Result<(), BeyondLimits> {
        let (mut steps, mut tensors) = (Vec::new(), Vec::new());
        for (tensor, &peak) in layout.tensors().iter().zip(update.peaks()) {
            let limit = self.of(tensor);
            let largest = peak as f32;
            steps.push((tensor, largest));
            if peak > f64::from(limit) * f64::from(LIMIT_TOLERANCE) {
                tensors.push(Excess { name: tensor.name.clone(), largest, limit });
            }
        }
        tensors.sort_by(|a, b| (b.largest / b.limit).total_cmp(&(a.largest / a.limit)));
        if tensors.is_empty() {
            Ok(())
        } else {
            Err(BeyondLimits { tensors, wider: self.widened_for(&steps) })
        }
    }

    /// These limits, with room for each tensor's largest step. A new charter is costly, so the first try must do for
    /// all sites. Running statistics are therefore widened in all layers at once, and by far.
    fn widened_for(&self, steps: &[(&Tensor, f32)]) -> Self {
        let is_beyond = |limits: &Self, tensor, largest| largest > limits.of(tensor) * LIMIT_TOLERANCE;
        let (statistics, others): (Vec<_>, Vec<_>) =
            steps.iter().copied().partition(|(tensor, _)| tensor.statistic().is_some());
        let mut wider = self.clone();
        if statistics.iter().any(|&(tensor, largest)| is_beyond(self, tensor, largest)) {
            for (tensor, largest) in statistics {
                let limit = round_up(ROOM_FOR_STATISTICS * largest).max(self.of(tensor));
                wider.raise(tensor, pattern_for(tensor), limit);
            }
        }
        let others = Vec::from_iter(others.into_iter().filter(|&(it, largest)| is_beyond(self, it, largest)));
        for &(tensor, largest) in &others {
            let limit = round_up(ROOM_FOR_WEIGHTS * largest);
            if others.len() > MOST_NAMED && tensor.dtype.is_float() && self.pattern_of(tensor).is_none() {
                wider.max_abs_update = wider.max_abs_update.max(limit);
            } else {
                wider.raise(tensor, tensor.name.clone(), limit);
            }
        }
        wider
    }

    /// Gives the tensor at least this limit, under `pattern` or under a longer one that applies to it already.
    fn raise(&mut self, tensor: &Tensor, pattern: String, limit: f32) {
        let longer = self.pattern_of(tensor).filter(|other| other.len() >= pattern.len());
        let entry = self.by_name.entry(longer.map_or(pattern, String::from)).or_default();
        *entry = entry.max(limit);
    }

    /// The longest pattern that applies to the tensor.
    fn pattern_of(&self, tensor: &Tensor) -> Option<&str> {
        let matching = self.by_name.keys().filter(|pattern| applies(pattern, tensor));
        matching.max_by_key(|pattern| pattern.len()).map(String::as_str)
    }
}

impl Layout {
    /// A short list of patterns that match just the tensors with these `names`, for a line that a message suggests.
    pub fn patterns_for(&self, names: &[&str]) -> Vec<String> {
        let mut unnamed_endings = BTreeSet::new();
        let ending = |name: &'_ str| Some(format!("*.{}", name.rsplit_once('.')?.1));
        let named = BTreeSet::from_iter(names.iter().copied());
        for tensor in self.tensors().iter().filter(|it| !named.contains(it.name.as_str())) {
            unnamed_endings.extend(ending(&tensor.name));
        }
        let pattern = |name: &&str| {
            let shared =
                ending(name).filter(|it| names.len() > MOST_SPELLED_OUT && !unnamed_endings.contains(it));
            shared.unwrap_or_else(|| (*name).to_owned())
        };
        BTreeSet::from_iter(names.iter().map(pattern)).into_iter().collect()
    }
}

impl BeyondLimits {
    /// What to set in `study.toml`, in full sentences.
    pub fn advice(&self) -> String {
        let entry = |(pattern, limit): (&String, &f32)| format!(", {pattern:?} = {limit:?}");
        let entries: String = self.wider.by_name.iter().map(entry).collect();
        format!(
            "If such steps are normal, as they are for running statistics, the study needs a new charter with \
             `max_abs_update = {{ default = {:?}{entries} }}`, where `*` in a name matches any text. \
             Otherwise lower the learning rate.",
            self.wider.max_abs_update
        )
    }
}

impl fmt::Display for BeyondLimits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |Excess { name, largest, limit }: &Excess| {
            let rounded = format!("{largest:.4e}").parse().unwrap_or(*largest);
            format!("`{name}` moved by {rounded} (limit {limit})")
        };
        let named: Vec<_> = self.tensors.iter().take(MOST_NAMED).map(describe).collect();
        write!(f, "the update is beyond the study's max_abs_update: {}", named.join(", "))?;
        match self.tensors.len() - named.len() {
            0 => Ok(()),
            more => write!(f, ", and {more} more"),
        }
    }
}

/// Whether `pattern` names this tensor. One that ends in `*`, such as `encoder.*`, is meant for a layer's weights, so it
/// does not release the integer tensors among them.
fn applies(pattern: &str, tensor: &Tensor) -> bool {
    matches(pattern, &tensor.name) && (tensor.dtype.is_float() || !pattern.ends_with('*'))
}

/// Whether `name` matches `pattern`, in which `*` stands for any text and all else for itself.
pub(crate) fn matches(pattern: &str, name: &str) -> bool {
    let Some((start, rest)) = pattern.split_once('*') else { return pattern == name };
    let (middle, end) = rest.rsplit_once('*').unwrap_or(("", rest));
    let Some(inner) = name.strip_prefix(start).and_then(|name| name.strip_suffix(end)) else { return false };
    middle.split('*').try_fold(inner, |text, part| Some(text.split_once(part)?.1)).is_some()
}

/// A pattern for one running statistic in all layers.
fn pattern_for(tensor: &Tensor) -> String {
    let statistic = tensor.statistic().unwrap_or(&tensor.name);
    let usual = format!("*.{statistic}");
    if matches(&usual, &tensor.name) { usual } else { format!("*{statistic}*") }
}

/// The first of ..., 0.3, 1, 3, 10, 30, ... that is at least `value`.
pub(crate) fn round_up(value: f32) -> f32 {
    let round_numbers =
        (-30..30).flat_map(|power| [1.0, 3.0].map(|digit| (digit * 10f64.powi(power)) as f32));
    round_numbers.into_iter().find(|limit| *limit >= value).unwrap_or(value)
}
