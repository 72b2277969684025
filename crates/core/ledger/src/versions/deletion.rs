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
use wardround_protocol::{Event, Retention, Version};

use super::Versions;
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

impl Versions {
    pub fn is_deleted(&self, version: u64) -> bool {
        self.deletions.deleted.range(..=version).next_back().is_some_and(|(_, &end)| version < end)
    }

    /// Whether even the newest version is deleted. Such a study has finished for good.
    pub fn is_erased(&self) -> bool {
        self.is_deleted(self.newest().number)
    }

    /// At most how many more versions the replicas will keep when the study ends with this one.
    pub(crate) fn to_come(&self, last_version: u64) -> u64 {
        let left = last_version.saturating_sub(self.newest().number);
        let kept = |rule: &Retention| {
            let for_good = rule.every.map_or(0, |every| left.div_ceil(every));
            rule.last.saturating_add(for_good).saturating_add(rule.versions.len() as u64)
        };
        self.standing_rule().map_or(left, kept).min(left)
    }

    /// Takes a rule that the root has signed for this study. It spares the `notable` versions, unless it deletes the last
    /// version too.
    pub(crate) fn retain(
        &mut self,
        signed: Signed<Retention>,
        by: &Name,
        is_finished: bool,
        notable: &[u64],
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let rule = signed.body.clone();
        rule.check().map_err(Rejection::BeyondLimits)?;
        match &self.deletions.rule {
            Some(present) if *present == rule => return Ok(()),
            Some(present) if present.signed_at >= rule.signed_at => return Err(Rejection::OlderRetention),
            _ => {}
        }
        if let Some(version) = rule.finished_at {
            if !is_finished || version != self.newest().number {
                return Err(Rejection::NotFinishedAt(version));
            }
            // A mistyped number would cost the version that was meant.
            if let Some(&unknown) = rule.versions.iter().find(|&&kept| self.numbered(kept).is_none()) {
                return Err(Rejection::NoSuchVersion(unknown));
            }
        }
        audit.record(Event::DeletionAllowed { rule: signed, by: by.clone() });
        (self.deletions.rule, self.deletions.judged_before) = (Some(rule.clone()), 0);
        self.deletions.spared.clear();
        self.delete_by(&rule, notable, audit);
        if self.is_erased() {
            self.drop_working_files();
        }
        Ok(())
    }

    /// Applies the standing rule. A version that is no longer `notable` is deleted now.
    pub(crate) fn delete_old(&mut self, notable: &[u64], audit: &mut Audit) {
        if let Some(rule) = self.standing_rule().cloned() {
            self.delete_by(&rule, notable, audit);
        }
    }

    /// The backup's snapshot is taken a moment after this entry, so it may have one more version.
    pub(crate) fn note_backup(&mut self, at: Time, notable: &[u64]) {
        let first = self.first_of_the_last(self.standing_rule().map_or(1, |rule| rule.last));
        // A better version may come before the backup has fetched the one that its snapshot calls the best.
        let first = notable.iter().copied().fold(first, u64::min);
        self.deletions.backup = Some((at, first..self.newest().number + 2));
    }

    pub(super) fn rule_signed_at(&self) -> Option<Time> {
        self.deletions.rule.as_ref().map(|rule| rule.signed_at)
    }

    /// No save deletes an earlier version than this one, unless it is [spared](Self::spared) now.
    pub(super) fn first_unjudged(&self) -> u64 {
        self.standing_rule().map_or(self.newest().number + 1, |_| self.deletions.judged_before)
    }

    pub(super) fn spared(&self) -> impl Iterator<Item = Version> {
        self.deletions.spared.iter().filter_map(|&number| self.numbered(number))
    }

    fn standing_rule(&self) -> Option<&Retention> {
        self.deletions.rule.as_ref().filter(|rule| rule.finished_at.is_none())
    }

    /// The number with which the last `count` versions begin.
    fn first_of_the_last(&self, count: u64) -> u64 {
        let index = (self.list.len() as u64).saturating_sub(count) as usize;
        self.list.get(index).map_or(self.newest().number + 1, |version| version.number)
    }

    fn is_spared(&self, version: u64, rule: &Retention, notable: &[u64], now: Time) -> bool {
        let is_in_backup = (self.deletions.backup.iter())
            .any(|(began, versions)| now.since(*began) < BACKUP_TIME && versions.contains(&version));
        // No save follows a finished study's deletion, so what that spared for a backup would stay for good.
        (is_in_backup && rule.finished_at.is_none()) || (rule.last > 0 && notable.contains(&version))
    }

    fn delete_by(&mut self, rule: &Retention, notable: &[u64], audit: &mut Audit) {
        let before = self.first_of_the_last(rule.last);
        let from = mem::replace(&mut self.deletions.judged_before, before);
        let mut due = mem::take(&mut self.deletions.spared);
        due.extend(
            self.since(from).iter().map(|version| version.number).take_while(|&number| number < before),
        );
        due.retain(|&it| !(rule.keeps_for_good(it) || self.is_deleted(it) || self.is_in_archive(it)));
        let mut deleted_now = BTreeMap::new();
        for version in due {
            if self.is_spared(version, rule, notable, audit.at) {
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
