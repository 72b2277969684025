//! Deletes the versions that the root's rule does not keep.
//!
//! Without a rule, every version stays. With one, a version stays for as long as any of these reasons names it:
//!
//! | Reason | Its end |
//! |---|---|
//! | It is among the rule's last versions | Later versions |
//! | The rule names it, or it is one in the rule's `every` | A later rule |
//! | It is in the archive | None |
//! | The study needs it | The study says so, or the root gives up even the last version |
//! | A running backup lists it | The backup's end, or its silence |
//!
//! A deleted version keeps its number, its hash and its record of opened sums, so the retry rule forgets nothing. It only
//! leaves the files that the replicas must keep. They remove a file once no version of any study names it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use crate::protocol::release::Format;
use crate::protocol::{Event, Retention};
use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Signed, Time};

use super::Versions;
use super::backups::Backups;
use crate::ledger::Rejection;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::format::format_8::{LastBackup, Since9};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deletions {
    pub rule: Option<Retention>,
    /// The deleted versions, as the end of each range by its start.
    pub deleted: BTreeMap<u64, u64>,
    /// The rule has been applied to the earlier versions, so a save looks only at the rest, and at `spared`.
    pub judged_before: u64,
    /// The versions that the rule would have deleted, but which the study needed or a backup listed.
    pub spared: BTreeSet<u64>,
    #[serde(rename = "backup")]
    pub backup_of_format_8: LastBackup,
    pub backups: Since9<Backups>,
    /// The cluster was restored, and the root may have ended the rule after the backup. So it waits to be given again.
    pub is_suspended: Since9<bool>,
    /// The latest backup lists the earlier versions that were not deleted by then.
    pub backed_up_before: Since9<u64>,
    /// The deleted versions that some backup lists, in the form of `deleted`.
    pub only_in_backups: Since9<BTreeMap<u64, u64>>,
}

/// What the rest of a study has to say about its old versions.
pub struct Needs {
    /// Those that are the study's result, or that it may have to go back to.
    pub versions: Vec<u64>,
    /// Those that it needs if it goes on and undoes a way back. Only a deletion that was signed for its end takes them.
    pub former_bests: Vec<u64>,
    pub is_finished: bool,
}

impl Versions {
    pub fn is_deleted(&self, version: u64) -> bool {
        is_in_ranges(&self.deletions.deleted, version)
    }

    /// Whether even the newest version is deleted. Such a study has finished for good.
    pub fn is_erased(&self) -> bool {
        self.is_deleted(self.newest().number)
    }

    /// Whether the study has a rule that deletes nothing until it is given again, after a restore or a forced start.
    pub fn is_rule_suspended(&self) -> bool {
        *self.deletions.is_suspended
    }

    /// Takes a rule that the root has signed for this study.
    pub fn retain(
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
        *self.deletions.is_suspended = false;
        self.deletions.spared.clear();
        self.delete_by(&rule, needs, audit);
        Ok(())
    }

    /// Applies the standing rule after a save.
    pub fn delete_old(&mut self, needs: &Needs, audit: &mut Audit) {
        if let Some(rule) = self.standing_rule().cloned() {
            self.delete_by(&rule, needs, audit);
        }
    }

    /// Deletes the versions whose last reason has ended. Any entry may have ended one.
    pub fn delete_due(&mut self, needs: &Needs, audit: &mut Audit) {
        self.deletions.backups.end_silent(audit.at);
        // A permission that became void when the study went on stays so, even if the study stops at the same version again.
        let was_for_its_end = self.deletions.rule.iter().any(|rule| rule.finished_at.is_some());
        if was_for_its_end && !needs.is_finished && !audit.format.is_8() {
            self.deletions.spared.clear();
        }
        let mut due = self.given_up(needs, audit.format);
        due.retain(|&version| !self.deletions.backups.list(version));
        self.delete(due, audit);
    }

    /// The versions that are kept only because a backup lists them.
    pub fn given_up(&self, needs: &Needs, format: Format) -> BTreeSet<u64> {
        let Some(rule) = self.rule_in_force(needs) else { return BTreeSet::new() };
        let may_return = |version| rule.finished_at.is_none() && needs.former_bests.contains(&version);
        let is_needed = |version| rule.last > 0 && (needs.versions.contains(&version) || may_return(version));
        let has_reason = |it| is_needed(it) || rule.keeps_for_good(it, format) || self.is_in_archive(it);
        self.deletions.spared.iter().copied().filter(|&version| !has_reason(version)).collect()
    }

    /// The backup's snapshot is taken a moment after this entry, so it may have one more version.
    pub fn begin_backup(&mut self, id: u64, needs: &Needs, audit: &Audit) {
        let newest = self.newest().number;
        if audit.format.is_8() {
            let first = self.first_of_the_last(self.standing_rule().map_or(1, |rule| rule.last));
            self.deletions.backup_of_format_8.note(audit.at, first, &needs.versions, newest);
        } else {
            let given_up = self.given_up(needs, audit.format);
            self.deletions.backups.begin(id, audit.at, newest + 2, given_up);
            *self.deletions.backed_up_before = newest + 2;
        }
    }

    pub fn prolong_backup(&mut self, id: u64, at: Time) {
        self.deletions.backups.prolong(id, at);
    }

    pub fn end_backup(&mut self, id: u64) {
        self.deletions.backups.end(id);
    }

    /// Goes on in a cluster that was restored from a backup, which lacks the versions that were given up.
    pub fn resume_from_backup(&mut self, needs: &Needs, audit: &mut Audit) {
        *self.deletions.backups = Backups::default();
        self.delete_due(needs, audit);
        self.suspend_rule();
    }

    /// `is_restored` says that the study has not gone on since its cluster was restored.
    pub fn begin_format_9(&mut self, is_finished: bool, is_restored: bool, at: Time) {
        if let Some(before) = self.deletions.backup_of_format_8.take() {
            self.deletions.backups.begin(0, at, before, BTreeSet::new());
        }
        // Format 8 did not record which versions its finished backups list.
        *self.deletions.backed_up_before = self.newest().number + 1;
        if is_restored {
            self.suspend_rule();
        }
        // A waiver could give a deleted last version a new number, under which it counted as kept.
        let (newest, copy) = (self.newest().number, self.returns().last().copied());
        let is_renumbered = copy.is_some_and(|it| it.version == newest && self.is_deleted(it.from_version));
        let deletes_all =
            |rule: &Retention| rule.last == 0 && rule.finished_at == copy.map(|it| it.from_version);
        if is_finished && is_renumbered && !self.is_erased() && self.deletions.rule.iter().any(deletes_all) {
            add_to_ranges(&mut self.deletions.deleted, newest);
        }
    }

    pub fn suspend_rule(&mut self) {
        *self.deletions.is_suspended |= self.standing_rule().is_some();
    }

    fn standing_rule(&self) -> Option<&Retention> {
        self.deletions.rule.as_ref().filter(|rule| rule.finished_at.is_none() && !self.is_rule_suspended())
    }

    /// The permission to delete a finished study's versions is void if the study goes on.
    fn rule_in_force(&self, needs: &Needs) -> Option<&Retention> {
        let fits = |rule: &&Retention| needs.is_finished && rule.finished_at == Some(self.newest().number);
        self.standing_rule().or(self.deletions.rule.as_ref().filter(fits))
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
        old.retain(|&it| {
            !(rule.keeps_for_good(it, audit.format) || self.is_deleted(it) || self.is_in_archive(it))
        });
        self.deletions.spared = old;
        if audit.format.is_8() {
            let mut due = self.given_up(needs, audit.format);
            due.retain(|&version| !self.deletions.backup_of_format_8.holds(version, rule, audit.at));
            self.delete(due, audit);
        } else {
            self.delete_due(needs, audit);
        }
    }

    fn delete(&mut self, versions: BTreeSet<u64>, audit: &mut Audit) {
        let mut ranges = BTreeMap::new();
        for version in versions {
            self.deletions.spared.remove(&version);
            add_to_ranges(&mut ranges, version);
            add_to_ranges(&mut self.deletions.deleted, version);
            if version < *self.deletions.backed_up_before {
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
