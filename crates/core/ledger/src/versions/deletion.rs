//! Deletes the versions that the root's rule does not keep.
//!
//! Without a rule, every version stays. With one, a version stays for as long as any of these reasons names it:
//!
//! | Reason | Its end |
//! |---|---|
//! | It is among the rule's last versions | Later versions |
//! | The rule names it, or it is one in the rule's `every` | A later rule |
//! | It is in the archive | None |
//! | The study [needs](Needs) it | The study says so, or the root gives up even the last version |
//! | A running backup lists it | The backup's end, or its silence |
//!
//! A deleted version keeps its number, its hash and its record of opened sums. It only
//! leaves the files that the replicas must keep. They remove a file once no version of any study names it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{Event, Retention, Version};

use super::Versions;
use super::backups::Backups;
use crate::Rejection;
use crate::alliance::audit::Audit;
use crate::format::import;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Deletions {
    rule: Option<Retention>,
    /// The deleted versions, as the end of each range by its start.
    deleted: BTreeMap<u64, u64>,
    /// The rule has been applied to the earlier versions, so a save looks only at the rest, and at `spared`.
    judged_before: u64,
    /// The versions that the rule would have deleted, but which the study needed or a backup listed.
    spared: BTreeSet<u64>,

    backups: Backups,
    /// The rule was given in another cluster or another history of the log, so the root may have ended it in entries that
    /// are lost. It waits to be given again.
    is_suspended: bool,
    /// The latest backup lists the earlier versions that were not deleted by then.
    backed_up_before: u64,
    /// The deleted versions that some backup lists, in the form of `deleted`.
    only_in_backups: BTreeMap<u64, u64>,
}

/// What the rest of a study has to say about its old versions.
pub(crate) struct Needs {
    /// Those that are the study's result, or that it may have to go back to.
    pub versions: Vec<u64>,
    /// Those that it needs if it goes on and undoes a way back. Only a deletion that was signed for its end takes them.
    pub former_bests: Vec<u64>,
    pub is_finished: bool,
}

impl Deletions {
    pub(super) fn import(old: &import::Deletions) -> Self {
        Self {
            rule: old.rule.clone(),
            deleted: old.deleted.clone(),
            judged_before: old.judged_before,
            spared: old.spared.clone(),
            is_suspended: old.is_suspended,
            backed_up_before: old.backed_up_before,
            only_in_backups: old.only_in_backups.clone(),
            ..Self::default()
        }
    }
}

impl Versions {
    pub fn is_deleted(&self, version: u64) -> bool {
        is_in_ranges(&self.deletions.deleted, version)
    }

    /// Whether a study could still go on from this version, if need be after the restore of a backup.
    pub fn can_come_back(&self, version: u64) -> bool {
        !self.is_deleted(version) || is_in_ranges(&self.deletions.only_in_backups, version)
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

    /// Whether the study has a rule that deletes nothing until it is given again, after a restore, a forced start or a power cut.
    pub fn is_rule_suspended(&self) -> bool {
        self.deletions.is_suspended
    }

    /// Whether the next entry would end a backup.
    pub fn has_silent_backup(&self, now: Time) -> bool {
        self.deletions.backups.is_any_silent(now)
    }

    /// Takes a rule that the root has signed for this study.
    pub(crate) fn retain(
        &mut self,
        signed: Signed<Retention>,
        by: &Name,
        needs: &Needs,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let rule = signed.body.clone();
        rule.check().map_err(Rejection::BeyondLimits)?;
        match &self.deletions.rule {
            Some(present) if *present == rule && self.is_rule_suspended() => {}
            Some(present) if *present == rule => return Ok(()),
            Some(present) if present.signed_at >= rule.signed_at => return Err(Rejection::OlderRetention),
            _ => {}
        }
        if let Some(version) = rule.finished_at {
            if !needs.is_finished || version != self.newest().number {
                return Err(Rejection::NotFinishedAt(version));
            }
            // A mistyped number would cost the version that was meant.
            if let Some(&unknown) = rule.versions.iter().find(|&&kept| self.numbered(kept).is_none()) {
                return Err(Rejection::NoSuchVersion(unknown));
            }
        }
        audit.record(Event::DeletionAllowed { rule: signed, by: by.clone() });
        (self.deletions.rule, self.deletions.judged_before) = (Some(rule.clone()), 0);
        self.deletions.is_suspended = false;
        self.deletions.spared.clear();
        self.delete_by(&rule, needs, audit);
        Ok(())
    }

    /// Applies the standing rule after a save.
    pub(crate) fn delete_old(&mut self, needs: &Needs, audit: &mut Audit) {
        if let Some(rule) = self.standing_rule().cloned() {
            self.delete_by(&rule, needs, audit);
        }
    }

    /// Deletes the versions whose last reason has ended. Any entry may have ended one.
    pub(crate) fn delete_due(&mut self, needs: &Needs, audit: &mut Audit) {
        self.deletions.backups.end_silent(audit.at);
        // A permission that became void when the study went on stays so, even if the study stops at the same version again.
        let was_for_its_end = self.deletions.rule.iter().any(|rule| rule.finished_at.is_some());
        if was_for_its_end && !needs.is_finished {
            self.deletions.spared.clear();
        }
        let mut due = self.given_up(needs);
        due.retain(|&version| !self.deletions.backups.list(version));
        self.delete(due, audit);
    }

    /// The versions that are kept only because a backup lists them.
    pub(crate) fn given_up(&self, needs: &Needs) -> BTreeSet<u64> {
        let Some(rule) = self.rule_in_force(needs) else { return BTreeSet::new() };
        let may_return = |version| rule.finished_at.is_none() && needs.former_bests.contains(&version);
        let is_needed = |version| rule.last > 0 && (needs.versions.contains(&version) || may_return(version));
        let has_reason = |it| is_needed(it) || rule.keeps_for_good(it) || self.is_in_archive(it);
        self.deletions.spared.iter().copied().filter(|&version| !has_reason(version)).collect()
    }

    /// The backup's snapshot is taken a moment after this entry, so it may have one more version.
    pub(crate) fn begin_backup(&mut self, id: u64, needs: &Needs, audit: &Audit) {
        let newest = self.newest().number;
        let given_up = self.given_up(needs);
        self.deletions.backups.begin(id, audit.at, newest + 2, given_up);
        self.deletions.backed_up_before = newest + 2;
    }

    pub(crate) fn prolong_backup(&mut self, id: u64, at: Time) {
        self.deletions.backups.prolong(id, at);
    }

    pub(crate) fn end_backup(&mut self, id: u64) {
        self.deletions.backups.end(id);
    }

    /// Goes on in a cluster that was restored from a backup, which lacks the versions that were [given up](Self::given_up).
    pub(crate) fn resume_from_backup(&mut self, needs: &Needs, audit: &mut Audit) {
        self.deletions.backups = Backups::default();
        self.delete_due(needs, audit);
        self.suspend_rule(needs);
    }

    /// When the rule was signed, unless it is suspended.
    pub(super) fn rule_signed_at(&self) -> Option<Time> {
        self.deletions.rule.as_ref().filter(|_| !self.is_rule_suspended()).map(|rule| rule.signed_at)
    }

    /// No save deletes an earlier version than this one, unless it is [spared](Self::spared) now.
    pub(super) fn first_unjudged(&self) -> u64 {
        self.standing_rule().map_or(self.newest().number + 1, |_| self.deletions.judged_before)
    }

    pub(super) fn spared(&self) -> impl Iterator<Item = Version> {
        self.deletions.spared.iter().filter_map(|&number| self.numbered(number))
    }

    /// A rule that will delete nothing more is left alone, so that nobody is asked to give it again.
    pub(crate) fn suspend_rule(&mut self, needs: &Needs) {
        let deletes_at_saves = self.standing_rule().is_some_and(|rule| rule.every != Some(1));
        self.deletions.is_suspended |= deletes_at_saves || !self.given_up(needs).is_empty();
    }

    fn standing_rule(&self) -> Option<&Retention> {
        self.deletions.rule.as_ref().filter(|rule| rule.finished_at.is_none() && !self.is_rule_suspended())
    }

    /// The permission to delete a finished study's versions is void if the study goes on.
    fn rule_in_force(&self, needs: &Needs) -> Option<&Retention> {
        let fits = |rule: &&Retention| needs.is_finished && rule.finished_at == Some(self.newest().number);
        self.standing_rule().or(self
            .deletions
            .rule
            .as_ref()
            .filter(fits)
            .filter(|_| !self.is_rule_suspended()))
    }

    /// The number with which the last `count` versions begin.
    fn first_of_the_last(&self, count: u64) -> u64 {
        let index = (self.list.len() as u64).saturating_sub(count) as usize;
        self.list.get(index).map_or(self.newest().number + 1, |version| version.number)
    }

    /// Judges the versions that are no longer among the rule's last.
    fn delete_by(&mut self, rule: &Retention, needs: &Needs, audit: &mut Audit) {
        let before = self.first_of_the_last(rule.last);
        let from = mem::replace(&mut self.deletions.judged_before, before);
        let mut old = mem::take(&mut self.deletions.spared);
        old.extend(
            self.since(from).iter().map(|version| version.number).take_while(|&number| number < before),
        );
        old.retain(|&it| !(rule.keeps_for_good(it) || self.is_deleted(it) || self.is_in_archive(it)));
        self.deletions.spared = old;
        self.delete_due(needs, audit);
    }

    fn delete(&mut self, versions: BTreeSet<u64>, audit: &mut Audit) {
        let mut ranges = BTreeMap::new();
        for version in versions {
            self.deletions.spared.remove(&version);
            add_to_ranges(&mut ranges, version);
            add_to_ranges(&mut self.deletions.deleted, version);
            if version < self.deletions.backed_up_before {
                add_to_ranges(&mut self.deletions.only_in_backups, version);
            }
        }
        for (from, before) in ranges {
            audit.record(Event::Deleted { from, before });
        }
        if self.is_erased() {
            self.drop_working_files();
        }
    }
}

fn is_in_ranges(ranges: &BTreeMap<u64, u64>, number: u64) -> bool {
    ranges.range(..=number).next_back().is_some_and(|(_, &end)| number < end)
}

/// Adds a number that is in none of the ranges, and joins those that then touch.
fn add_to_ranges(ranges: &mut BTreeMap<u64, u64>, number: u64) {
    let end = ranges.remove(&(number + 1)).unwrap_or(number + 1);
    let below = ranges.range(..number).next_back().filter(|(_, end)| **end == number);
    ranges.insert(below.map_or(number, |(&start, _)| start), end);
}
