//! What a site's trainer is given in a round, and what it gives back.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use wardround_privacy::Privacy;

use crate::{Ballot, Base, Evaluation, MetricTerms, SumTerms, Update};

/// One round's work.
pub struct Task {
    /// The name of the study.
    pub study: String,
    /// The version that `model` is.
    pub version: u64,
    /// The round that began the training. All sites of a sum are told the same, in whichever attempt they are called.
    pub round: u64,
    /// How often all sites have been called on this version before.
    pub earlier_trainings: u32,
    /// The most versions that the study may save. It is the signed number, so that no operator can bend a trainer's schedule.
    pub rounds: u64,
    /// The last version of this study that counted the site. A trainer that carries state between rounds can tell by this
    /// that it has lost some.
    pub last_counted: Option<u64>,
    /// Each version that is a copy of an earlier one, with the number of that one, oldest first.
    pub returns: Vec<(u64, u64)>,
    /// The round only scores the model. The agent sends the evaluation, and drops all else that the trainer gives it.
    pub is_scoring: bool,
    /// The counts of samples that give the weight with which the site joined the round. A trainer that has declared another
    /// gets no task.
    pub samples: RangeInclusive<u64>,
    /// The whole file, in a view of the tensors that the trainer may change. Those that it leaves out are frozen or pooled.
    pub model: Base,
    /// The names of the tensors in `model` that stay at this site.
    pub local: Vec<String>,
    /// The study's optimizer could take tied weights apart, unless the model's header notes the tie.
    pub needs_noted_ties: bool,
    /// The study's settings for trainers, as a JSON object.
    pub settings_json: String,
    /// What is left of the round's time box, counted from the moment at which the trainer is called. See [`Task::time_allowed`].
    pub time_left: Option<Duration>,
    /// The charter's least training time, counted from the moment at which the trainer starts on the task.
    pub least_time: Duration,
    /// Set in a study with differential privacy. If its unit is the patient, only clipped gradients are an update.
    pub privacy: Option<Privacy>,
    /// The metrics that the trainer should report.
    pub metrics: MetricTerms,
    /// The named sums that the trainer must add to.
    pub sums: SumTerms,
    /// The names of the tensors of which the agent sends [copies](crate::Copies).
    pub copied: Vec<String>,
}

impl Task {
    /// How long a trainer may take that starts after the task has `waited` for it. `None` if the round sets no time.
    ///
    /// A coordinator can cause that wait, by keeping the trainer busy with a round that it then aborts.
    pub fn time_allowed(&self, waited: Duration) -> Option<Duration> {
        self.time_left.map(|left| left.saturating_sub(waited).max(self.least_time))
    }
}

/// One site's result, still unmasked. It has no `Debug`, so it cannot end up in a log.
#[derive(Default)]
pub struct Trained {
    /// Every value is finite.
    pub update: Update,
    /// How the task's model, before training, did on this site's records.
    pub evaluation: Option<Evaluation>,
    /// The site's vote on the task's model. The agent fills it in.
    pub ballot: Ballot,
    /// The new bytes of the task's local tensors, in layout order. Without them, their part of `update` has to do.
    pub local: Option<Vec<u8>>,
    /// The values of each named sum, in the order of their names. The agent appends its copies.
    pub sums: Vec<Vec<f64>>,
    /// The new bytes of the task's copied tensors, by name. Without them, their part of `update` has to do.
    pub new_values: BTreeMap<String, Vec<u8>>,
    /// The agent has [blurred](crate::Blur) a tensor of the update.
    pub is_blurred: bool,
}
