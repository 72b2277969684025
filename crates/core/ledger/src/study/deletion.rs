//! Deletes the versions that the root's rule does not keep.
//!
//! A deleted version keeps its number, its hash and its record of opened sums, so the retry rule forgets nothing. It only
//! leaves the files that the replicas must keep. They remove a file once no version of any study names it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{Event, Retention};

use super::{Shared, Study};
use crate::Rejection;
use crate::audit::Audit;

/// How long a backup may take to fetch its versions.
const BACKUP_TIME: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deletions {
    rule: Option<Retention>,
    /// The deleted versions, as the end of each range by its start.
    deleted: BTreeMap<u64, u64>,
    /// The rule has been applied to the earlier versions, so a save looks only at the rest, and at `spared`.
    judged_before: u64,
    /// The versions that the rule would have deleted, but which were still needed.
    spared: BTreeSet<u64>,
    /// When the last backup began, and the recent versions that it may still be fetching.
    backup: Option<(Time, Range<u64>)>,
}

impl Study {
    pub fn is_deleted(&self, version: u64) -> bool {
        self.deletions.deleted.range(..=version).next_back().is_some_and(|(_, &end)| version < end)
    }

    /// Whether even the newest version is deleted. Such a study has finished for good.
    pub fn is_erased(&self) -> bool {
        self.is_deleted(self.newest().number)
    }

    /// At most how many more versions the replicas will keep when the study ends.
    pub fn versions_to_come(&self) -> u64 {
        let left = self.last_version().saturating_sub(self.newest().number);
        let kept = |rule: &Retention| {
            let for_good = rule.every.map_or(0, |every| left.div_ceil(every));
            rule.last.saturating_add(for_good).saturating_add(rule.versions.len() as u64)
        };
        self.standing_rule().map_or(left, kept).min(left)
    }

    pub(super) fn retain(
        &mut self,
        signed: Signed<Retention>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let rule = signed.verify(&shared.authority.root).ok().filter(|rule| rule.study == self.digest);
        let rule = rule.ok_or(Rejection::ForeignRetention)?.clone();
        rule.check().map_err(Rejection::BeyondLimits)?;
        match &self.deletions.rule {
            Some(present) if *present == rule => return Ok(()),
            Some(present) if present.signed_at >= rule.signed_at => return Err(Rejection::OlderRetention),
            _ => {}
        }
        if let Some(version) = rule.finished_at {
            if !self.finished || version != self.newest().number {
                return Err(Rejection::NotFinishedAt(version));
            }
            // A mistyped number would cost the version that was meant.
            if let Some(&unknown) = rule.versions.iter().find(|&&kept| self.version(kept).is_none()) {
                return Err(Rejection::NoSuchVersion(unknown));
            }
        }
        shared.audit.record(Event::DeletionAllowed { rule: signed, by: by.clone() });
        (self.deletions.rule, self.deletions.judged_before) = (Some(rule.clone()), 0);
        self.deletions.spared.clear();
        self.delete_by(&rule, shared.audit);
        if self.is_erased() {
            (self.optimizer_state, self.compact_step, self.recalled) = Default::default();
        }
        Ok(())
    }

    pub(super) fn delete_old_versions(&mut self, audit: &mut Audit) {
        if let Some(rule) = self.standing_rule().cloned() {
            self.delete_by(&rule, audit);
        }
    }

    /// The backup's snapshot is taken a moment after this entry, so it may have one more version.
    pub(crate) fn note_backup(&mut self, at: Time) {
        let first = self.first_of_the_last(self.standing_rule().map_or(1, |rule| rule.last));
        // A better version may come before the backup has fetched the one that its snapshot calls the best.
        let first = self.notable_versions().fold(first, u64::min);
        self.deletions.backup = Some((at, first..self.newest().number + 2));
    }

    /// The old versions that are the study's result, or that it may have to go back to. No rule deletes these, unless it
    /// deletes the last version too. One that leaves this list is deleted at the next save.
    fn notable_versions(&self) -> impl Iterator<Item = u64> {
        let last_unspoiled = self.spoiled().filter(|it| it.waits).map(|it| it.version.saturating_sub(1));
        [self.target_reached_by, self.best().map(|best| best.version), last_unspoiled].into_iter().flatten()
    }

    fn standing_rule(&self) -> Option<&Retention> {
        self.deletions.rule.as_ref().filter(|rule| rule.finished_at.is_none())
    }

    /// The number with which the last `count` versions begin.
    fn first_of_the_last(&self, count: u64) -> u64 {
        let index = (self.versions.len() as u64).saturating_sub(count) as usize;
        self.versions.get(index).map_or(self.newest().number + 1, |version| version.number)
    }

    fn is_spared(&self, version: u64, rule: &Retention, now: Time) -> bool {
        let is_in_backup = (self.deletions.backup.iter())
            .any(|(began, versions)| now.since(*began) < BACKUP_TIME && versions.contains(&version));
        // No save follows a finished study's deletion, so what that spared for a backup would stay for good.
        (is_in_backup && rule.finished_at.is_none())
            || (rule.last > 0 && self.notable_versions().any(|notable| notable == version))
    }

    fn delete_by(&mut self, rule: &Retention, audit: &mut Audit) {
        let before = self.first_of_the_last(rule.last);
        let from = mem::replace(&mut self.deletions.judged_before, before);
        let unjudged = &self.versions[self.versions.partition_point(|version| version.number < from)..];
        let mut due = mem::take(&mut self.deletions.spared);
        due.extend(unjudged.iter().map(|version| version.number).take_while(|&number| number < before));
        due.retain(|&it| !(rule.keeps_for_good(it) || self.is_deleted(it) || self.is_in_archive(it)));
        let mut deleted_now = BTreeMap::new();
        for version in due {
            if self.is_spared(version, rule, audit.at) {
                self.deletions.spared.insert(version);
            } else {
                add_to_ranges(&mut deleted_now, version);
                add_to_ranges(&mut self.deletions.deleted, version);
            }
        }
        for (from, before) in deleted_now {
            audit.record(Event::Deleted { from, before });
        }
    }
}

/// Adds a number that is in none of the ranges, and joins those that then touch.
fn add_to_ranges(ranges: &mut BTreeMap<u64, u64>, number: u64) {
    let end = ranges.remove(&(number + 1)).unwrap_or(number + 1);
    let below = ranges.range(..number).next_back().filter(|(_, end)| **end == number);
    ranges.insert(below.map_or(number, |(&start, _)| start), end);
}
