//! What is on record of the sites' terms in the sums that were opened on one model, and the retry rule that follows.
//!
//! The ledger and the verifier of the audit log keep the same record, and so ask the same rule.

use std::collections::{BTreeMap, BTreeSet};

use crate::plan::{ClippedSites, is_lopsided};
use crate::secagg::retry::{OpenedUpdates, Rule, UpdateSums, Updates, WeightHistory};
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

use crate::protocol::{Charter, OtherWork, Risk, capped};

/// The terms of one model's opened sums, in the order of their sets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OpenedTerms {
    pub sums: Vec<OpenedSum>,
    /// How many of them had been opened when a version was last saved on this model.
    pub saved: u32,
    /// How many had been opened when the study last left this model, by a new version or by going back.
    pub left: u32,
    /// By their indices, the sums in which some site noted something of its training.
    pub other_work: BTreeMap<u32, OtherWork>,
}

/// What decided each site's term in one sum, as far as the nodes know it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OpenedSum {
    Recorded {
        /// Where its sites' declared weights are in the study's `WeightHistory`.
        period: u32,
        cap: Option<u32>,
        /// How many of the sites with a weight did not move. In a scoring round that is all of them. Format 8 did not count
        /// them, so a retry's count is taken for that of a sum which it had opened and not saved.
        idle: Option<u32>,
        training: Training,
    },
    /// An older release has kept only the set.
    Unrecorded {
        /// Release 0.2.0 or 0.3.0 may have cut one tensor of an outlier, by any amount.
        may_be_cut: bool,
    },
}

/// How the sites of one sum were told to train, and which of them were clipped.
///
/// Another learning rate scales every update but the clipped ones, which stay at the bound. So two such sums can be combined
/// into the clipped sites' part, or into the others'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Training {
    /// The hash of the trainers' settings, cut short.
    settings: [u8; 16],
    /// `None` until the size reports have shown it. It then stands for the same as in the sum that it is compared with.
    pub clipped: Option<ClippedSites>,
}

/// The next sum on a model, as far as it is known.
pub struct NextSum<T> {
    /// What each site that might be counted has declared.
    pub weights: BTreeMap<T, u32>,
    pub cap: Option<u32>,
    /// `None` until the size reports have shown it.
    pub idle: Option<u32>,
    pub training: Training,
    /// `None` until the sites have trained.
    pub other_work: Option<OtherWork>,
    /// It makes no version.
    pub is_scoring: bool,
}

/// What a version means for the count of eras. Both passes through a model must file their sums on it in one era, however
/// many steps of zeros each has made before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum StepKind {
    #[default]
    Ordinary,
    /// Its sum is zero, like all others of its era. So that era is passed over from now on.
    Still,
    /// Its sum is zero, and an earlier one of its era was not. So the study stays in that era.
    Postponed,
}

impl StepKind {
    /// For the last of an era's sums, given how many sites each had and how many of those were `idle`.
    pub fn of(idle: &[u32], sites: impl IntoIterator<Item = usize>, charter: &Charter) -> Self {
        let has_moved = Vec::from_iter(idle.iter().zip(sites).map(|(&idle, sites)| (idle as usize) < sites));
        if !charter.skips_steps_of_zeros() || has_moved.last() != Some(&false) {
            Self::Ordinary
        } else if has_moved.contains(&true) {
            Self::Postponed
        } else {
            Self::Still
        }
    }
}

impl Training {
    pub fn new(trainer_settings: &str) -> Self {
        let hash = Digest::of(trainer_settings.as_bytes());
        Self { settings: *hash.as_bytes().first_chunk().expect("a digest has 32 bytes"), clipped: None }
    }

    pub fn clipping(self, clipped: ClippedSites) -> Self {
        Self { clipped: Some(clipped), ..self }
    }
}

impl OpenedTerms {
    /// The study goes on from another version. Any later sum on this model belongs to a repeated step, and is no mere retry.
    pub fn leave(&mut self) {
        self.left = self.sums.len() as u32;
    }

    /// Whether the sites may train otherwise for the `next` sum than for the one at this index. They may in any repeated
    /// step, since `task.step` is another by then, and perhaps their code.
    pub fn may_train_otherwise(&self, index: usize, next: Training) -> bool {
        let OpenedSum::Recorded { training, .. } = self.sums[index] else { return false };
        index < self.left as usize || training.settings != next.settings
    }

    /// Whether other training may scale some updates of the sum at this index in the `next`, while clipping holds others.
    pub fn may_be_rescaled(&self, index: usize, next: Training) -> bool {
        let OpenedSum::Recorded { training, .. } = self.sums[index] else { return false };
        let (then, now) = (training.clipped.or(next.clipped), next.clipped.or(training.clipped));
        (then != now || now == Some(ClippedSites::Mixed)) && self.may_train_otherwise(index, next)
    }

    /// Whether format 8 opened and lost the sum at this index, and no retry has moved since. That format had no work notes,
    /// so the retry's are taken for its own.
    pub fn awaits_notes(&self, index: u32) -> bool {
        index >= self.left
            && matches!(self.sums.get(index as usize), Some(OpenedSum::Recorded { idle: None, .. }))
    }

    /// The sites whose own training may set their updates apart in the difference of the sum at this index and the `next`.
    /// `weights` are those of the earlier sum, by enrolment number.
    ///
    /// Three such sites of like weights are taken to hide each other.
    pub fn worked_otherwise(
        &self,
        index: u32,
        weights: &BTreeMap<u32, u32>,
        next: Option<&OtherWork>,
    ) -> BTreeSet<u32> {
        let usual = OtherWork::default();
        let then = if self.awaits_notes(index) { next } else { self.other_work.get(&index) };
        let then = then.unwrap_or(&usual);
        let differing = || weights.iter().filter(|&(&site, _)| then.may_differ(next, site));
        if !is_lopsided(differing().map(|(_, &weight)| weight)) {
            return BTreeSet::new();
        }
        differing().map(|(&site, _)| site).collect()
    }

    /// Adds the weighing of updates to the `rule` for these opened `sets`. `number` gives a site's number in the `history`.
    pub fn weigh<T: Ord + Copy>(
        &self,
        rule: Rule<T>,
        sets: impl Iterator<Item = BTreeSet<T>>,
        (history, number): (&WeightHistory, impl Fn(T) -> Option<u32>),
        next: NextSum<T>,
        charter: &Charter,
    ) -> Rule<T> {
        if !charter.has_exact_updates() {
            return rule;
        }
        let mut earlier_step = None;
        let sum = |(index, (terms, sites)): (u32, (&OpenedSum, BTreeSet<T>))| match *terms {
            OpenedSum::Recorded { period, cap, idle, .. } => {
                let weigh = |&site: &T| Some((site, capped(history.weight(number(site)?, period)?, cap)));
                let has_new_blur = |site: &T| {
                    !charter.blur.is_empty()
                        && number(*site).is_some_and(|it| history.has_new_key_since(it, period))
                };
                let is_rescaled = self.may_be_rescaled(index as usize, next.training);
                let sum = Updates::new(sites.iter().filter_map(weigh).collect(), idle);
                let by_number =
                    sum.weights.iter().filter_map(|(&site, &weight)| Some((number(site)?, weight)));
                let apart = self.worked_otherwise(index, &by_number.collect(), next.other_work.as_ref());
                let is_apart = |site: &T| number(*site).is_some_and(|it| apart.contains(&it));
                let altered = sites
                    .iter()
                    .copied()
                    .filter(|site| is_rescaled || has_new_blur(site) || is_apart(site))
                    .collect();
                // A sum of zeros that was not saved has led nowhere.
                if !sum.is_zero() || index + 1 == self.saved && !sum.weights.is_empty() {
                    earlier_step = Some((sites, sum.is_zero()));
                }
                let is_repeated = index < self.left;
                (!sum.is_zero()).then_some(OpenedUpdates::Known(Updates { is_repeated, altered, ..sum }))
            }
            OpenedSum::Unrecorded { may_be_cut } => Some(OpenedUpdates::Unknown {
                sites,
                largest_term: (!may_be_cut).then_some(charter.max_weight),
            }),
        };
        let sums = (0..).zip(self.sums.iter().zip(sets)).filter_map(sum);
        let mut sums = UpdateSums::new(sums, charter.accepts(Risk::DominantSite));
        let may_drift = !next.is_scoring && !charter.keeps_its_sites() && !charter.skips_steps_of_zeros();
        if let Some((sites, was_zero)) = earlier_step.filter(|_| may_drift) {
            sums = sums.in_step_with(sites, was_zero);
        }
        let weights =
            next.weights.into_iter().map(|(site, weight)| (site, capped(weight, next.cap))).collect();
        rule.weighing(sums, weights, next.idle)
    }
}

impl Charter {
    /// Whether a step of zeros that is made on only one of two passes through a model is left out of the count of eras.
    ///
    /// Sites key their blur by their own count, which has every step, so a study that blurs must wait instead. A study that
    /// keeps its sites has the same ones in every era, wherever its sums are filed.
    fn skips_steps_of_zeros(&self) -> bool {
        self.has_exact_updates() && self.blur.is_empty() && !self.keeps_its_sites()
    }

    /// Whether its sums hold updates that no noise protects.
    pub fn has_exact_updates(&self) -> bool {
        self.trains() && self.privacy.is_none()
    }
}
