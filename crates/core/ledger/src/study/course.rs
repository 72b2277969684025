//! What the operator has told a study to do: its settings, and whether it is paused or has finished.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;
use wardround_model::Metrics;
use wardround_protocol::numbering::{LAST_STEP_AFTER_A_RESTORE, step_of};
use wardround_protocol::{Event, Settings, Target, Version};

use crate::alliance::audit::Audit;
use crate::format::import;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Course {
    settings: Settings,
    /// New settings, which wait for the round under way to end.
    amendment: Option<Settings>,
    pause_at_version: Option<u64>,
    target_reached_by: Option<u64>,
    /// The study is to end with the round under way.
    is_stopping: bool,
    is_finished: bool,
    /// Every version that has reached a target. The operator has had to resume the study after each.
    at_target: BTreeSet<u64>,
    /// How many versions do not count against `rounds`, since going back has undone them.
    undone: u64,
}

impl Course {
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            amendment: None,
            pause_at_version: None,
            target_reached_by: None,
            is_stopping: false,
            is_finished: false,
            at_target: Default::default(),
            undone: Default::default(),
        }
    }

    pub fn import(old: &import::Study) -> Self {
        Self {
            pause_at_version: old.pause_at_version,
            target_reached_by: old.target_reached_by,
            is_finished: old.finished,
            at_target: old.at_target.clone(),
            undone: old.undone,
            ..Self::new(old.settings.clone())
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The settings that a new round would have. An amendment takes effect only between rounds.
    pub fn next_settings(&self) -> &Settings {
        self.amendment.as_ref().unwrap_or(&self.settings)
    }

    /// The number of the last version, if a study that has got to `newest` is to make so many `rounds`.
    pub fn last_version(&self, newest: Version, rounds: u64, max_rounds: u64) -> u64 {
        let versions = rounds + max_rounds.saturating_sub(rounds).min(self.undone);
        match newest.number - newest.step() {
            0 => versions,
            first => first + versions.min(LAST_STEP_AFTER_A_RESTORE),
        }
    }

    pub fn set_undone(&mut self, versions: u64) {
        self.undone = versions;
    }

    pub fn time_box(&self) -> Duration {
        Duration::from_millis(self.settings.expected_training_ms)
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn target_reached_by(&self) -> Option<u64> {
        self.target_reached_by
    }

    /// The versions that have reached a target, even if the study has gone on since.
    pub fn versions_at_target(&self) -> impl Iterator<Item = u64> {
        self.at_target.iter().copied().chain(self.target_reached_by)
    }

    /// Whether the operator has asked for a pause at this version, or before it.
    pub fn pauses_at(&self, newest: Version) -> bool {
        self.pause_at_version.is_some_and(|version| newest.step() >= step_of(version))
    }

    pub fn pause(&mut self, at_version: u64, by: &Name, audit: &mut Audit) {
        if self.pause_at_version.replace(at_version) != Some(at_version) {
            audit.record(Event::Paused { at_version, by: by.clone() });
        }
    }

    /// Returns whether a pause had been ordered.
    pub fn end_pause(&mut self) -> bool {
        self.pause_at_version.take().is_some()
    }

    /// Returns whether the study was waiting at its target. One that has finished goes on naming the version that reached it.
    pub fn go_past_target(&mut self) -> bool {
        !self.is_finished && self.target_reached_by.take().is_some()
    }

    /// The study has gone back. A version that it has given up no longer holds it at its target.
    pub fn forget_target_unless(&mut self, still_counts: impl Fn(u64) -> bool) {
        self.target_reached_by.take_if(|&mut version| !still_counts(version));
    }

    /// Takes new settings for the next round. They also start a finished study again.
    pub fn amend(&mut self, settings: Settings, by: &Name, audit: &mut Audit) {
        audit.record(Event::Amended { settings: settings.clone(), by: by.clone() });
        self.reopen();
        self.take_settings(settings);
    }

    /// Takes settings for the next round, in place of any others that wait.
    pub fn take_settings(&mut self, settings: Settings) {
        if settings.target != self.settings.target {
            self.target_reached_by = None;
        }
        self.amendment = Some(settings);
    }

    /// Starts a finished study again.
    pub fn reopen(&mut self) {
        if std::mem::take(&mut self.is_finished) {
            self.target_reached_by = None;
        }
    }

    /// Call this only between rounds.
    pub fn apply_amendment(&mut self) {
        if let Some(settings) = self.amendment.take() {
            self.settings = settings;
        }
    }

    /// Takes the pooled figures of this version. Any one site can falsify them under its mask. So a target does not end a
    /// study: it pauses it, and the operator decides.
    pub fn compare_with_target(&mut self, version: u64, metrics: &Metrics, audit: &mut Audit) {
        // An amendment that has waited for this round takes effect now, so its target is the one to meet.
        if self.target_reached_by.is_none() && is_reached(&self.next_settings().target, metrics) {
            self.target_reached_by = Some(version);
            self.at_target.insert(version);
            audit.record(Event::TargetReached { version });
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    pub fn begin_to_stop(&mut self) {
        self.is_stopping = true;
    }

    pub fn finish(&mut self, newest: Version, audit: &mut Audit) {
        self.is_stopping = false;
        if !std::mem::replace(&mut self.is_finished, true) {
            audit.record(Event::StudyFinished { version: newest.number });
        }
    }
}

/// A figure must cover every counted site, since the site that is missing may be the one on which the model fails. And
/// it must meet its goal even if it is off by all of its stated error.
fn is_reached(target: &Target, metrics: &Metrics) -> bool {
    let at_least = |name: &str, goal: Option<u32>, got: Option<u32>| {
        let error = (metrics.error(name).unwrap_or(0.0) * 1e6).round() as u32;
        metrics.has_every_site(name)
            && goal.zip(got).is_some_and(|(goal, got)| got.saturating_sub(error) >= goal)
    };
    let worst_loss = metrics.loss().map(|loss| loss + metrics.error("loss").unwrap_or(0.0));
    let is_loss_low =
        target.loss_millionths.zip(worst_loss).is_some_and(|(goal, got)| got <= goal as f64 / 1e6);
    at_least("auroc", target.auroc_millionths, metrics.auroc_millionths)
        || at_least("auprc", target.auprc_millionths, metrics.auprc_millionths)
        || (is_loss_low && metrics.has_every_site("loss"))
}
