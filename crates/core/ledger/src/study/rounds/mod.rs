//! A study's open round, and what its earlier rounds have left behind.

mod attempts;
mod contested;
mod failures;
mod times;
mod training;
mod uploads;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};
use wardround_protocol::numbering::round_after_restore;
use wardround_protocol::{AbortReason, Cursor, Event, Invitation, Refusal, SiteMessage, Stage};

pub(crate) use self::attempts::{Attempts, MISSES_OF_A_FAILING_SITE, USUAL_ATTEMPTS};
use self::failures::Failures;
use self::times::Times;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::round::participation::{Part, ParticipationBySite};
use crate::{Deadline, NewVersion, NodeId, Round, format::import};

/// How far a restore moves the round number at once. It then moves further by the clock.
const ROUNDS_SKIPPED: u64 = 1_000_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rounds {
    /// It is dropped when it ends, and its shares with it.
    open: Option<Round>,
    last: u64,
    deadline: Deadline,
    attempts: Attempts,
    participation: ParticipationBySite,
    failures: Failures,
    records_counted_thousandths: Option<u32>,
    times: Times,
    barred_aggregators: BTreeSet<NodeId>,
}

impl Rounds {
    pub fn import(old: &import::Study) -> Self {
        Self {
            last: old.last_round,
            participation: old.sites.clone().into(),
            records_counted_thousandths: old.records_counted_thousandths,
            times: Times::import(old),
            barred_aggregators: old.barred_aggregators.clone(),
            ..Self::default()
        }
    }

    /// The round under way.
    pub fn open(&self) -> Option<&Round> {
        self.open.as_ref()
    }

    pub fn open_mut(&mut self) -> Option<&mut Round> {
        self.open.as_mut()
    }

    /// The number of the latest round. Each attempt has a number of its own, from 1.
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn has_ended(&self, round: u64) -> bool {
        round < self.last || round == self.last && self.open.is_none()
    }

    pub fn cursor(&self) -> Cursor {
        let stage = self.open.as_ref().map_or(Stage::Ended, Round::stage);
        let voidings = self.open.as_ref().and_then(Round::intake).map_or(0, |intake| intake.voidings);
        Cursor { round: self.last, stage, voidings }
    }

    /// What the leader has set for the next rounds.
    pub fn deadline(&self) -> Deadline {
        self.deadline
    }

    pub fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = deadline;
    }

    pub fn attempts(&self) -> &Attempts {
        &self.attempts
    }

    pub fn participation(&self) -> &ParticipationBySite {
        &self.participation
    }

    pub fn failure_of(&self, site: &Name) -> Option<wardround_protocol::SiteFailure> {
        self.failures.of(site, self.open())
    }

    /// The counted sites' share of the weight in the last saved round's cohort.
    pub fn records_counted(&self) -> Option<f64> {
        Some(f64::from(self.records_counted_thousandths?) / 1000.0)
    }

    pub fn times(&self) -> &Times {
        &self.times
    }

    /// Whether the message is worth an entry. It is not if it comes too late, or if the log has it already.
    pub fn screen(&self, sender: &Name, message: &SiteMessage) -> Result<bool, Refusal> {
        match (message.round().cmp(&self.last), &self.open) {
            (Ordering::Greater, _) => Err(Refusal::WrongRound),
            (Ordering::Equal, Some(round)) if round.invited.contains(sender) => round.screen(sender, message),
            (Ordering::Equal, Some(_)) => Err(Refusal::NotInvited),
            _ => Ok(false),
        }
    }

    /// The lowest number that the training of the open round, or of any later one, can have.
    pub fn oldest_training(&self) -> u64 {
        match (&self.open, &self.attempts.training) {
            (Some(round), _) => round.invitation.training.number,
            (None, Some(kept)) => kept.told.number,
            (None, None) => self.last + 1,
        }
    }

    /// Opens a round. It goes on with the last round's training if that can serve, whatever the invitation says.
    pub fn begin(&mut self, mut invitation: Invitation, sites: BTreeSet<Name>, audit: &mut Audit) {
        match self.attempts.training.as_ref().and_then(|kept| kept.continued_by(&invitation)) {
            Some(continued) => invitation = continued,
            None => invitation.training.earlier = self.attempts.begin_training(),
        }
        self.last = invitation.round;
        audit.record(Event::Invited {
            round: invitation.round,
            base_version: invitation.base.number,
            quorum: invitation.quorum,
            sites: sites.iter().cloned().collect(),
            training: Some(invitation.training.number).filter(|&first| first < invitation.round),
        });
        self.open = Some(Round::new(invitation, self.deadline.beyond_quorum, sites, audit));
    }

    /// Ends the open round, which has made this version from the `counted` sites. They are sorted.
    pub fn end_with_version(
        &mut self,
        counted: &[Name],
        new: &NewVersion,
        shared: &mut Shared,
    ) -> Option<Round> {
        let ended = self.end_in_success(counted, shared)?;
        self.participation.note_version(counted, new.version.number);
        self.records_counted_thousandths = ended.records_counted_thousandths();
        self.times.note_saved(ended.began, shared.audit.at, new.slowest);
        Some(ended)
    }

    /// Ends the open round, and forgets the failed attempts before it.
    pub fn end_in_success(&mut self, counted: &[Name], shared: &mut Shared) -> Option<Round> {
        let ended = self.open.take()?;
        let lasted = shared.audit.at.since(ended.began) + self.earlier_attempts_lasted();
        self.forget_attempts();
        Some(self.end(ended, counted, lasted, shared))
    }

    /// Aborts the round of this number, and returns it, if it is under way. The caller writes the audit line.
    pub fn abort(&mut self, round: u64, reason: AbortReason, shared: &mut Shared) -> Option<Round> {
        if round != self.last {
            return None;
        }
        let ended = self.open.take()?;
        let (lasted, earlier) = (shared.audit.at.since(ended.began), self.earlier_attempts_lasted());
        self.attempts.note_abort(&ended, reason, lasted);
        self.times.measured_from = None;
        let lost = if self.attempts.training.is_some() { Duration::ZERO } else { earlier + lasted };
        Some(self.end(ended, &[], lost, shared))
    }

    /// Leaves the open round out of a backup, since it holds shares, and returns its number.
    pub fn strip_for_backup(&mut self) -> Option<u64> {
        self.open.take().map(|round| round.number())
    }

    /// Aborts a round that a backup or a migration has left out.
    pub fn abort_stripped(&mut self, round: u64, audit: &mut Audit) {
        audit.record(Event::Aborted { round, reason: AbortReason::Operator });
        self.participation.count_uploads_of(round);
    }

    /// Moves the numbers on, as the first step of a restore from a backup.
    pub fn skip_for_restore(&mut self) {
        self.last += ROUNDS_SKIPPED;
        // The backup may lack some of its seals.
        self.attempts.training = None;
    }

    /// Goes on above every round that was played before this time, also in an earlier restore of the same backup.
    pub fn skip_all_before(&mut self, restored_at: Time) {
        self.last = round_after_restore(self.last, restored_at);
    }

    /// The study has a new newest version, on which no round has failed yet.
    pub fn forget_attempts(&mut self) {
        self.attempts.begin_next_version();
    }

    /// The round that has just ended had only samples. It has not failed, so it calls for no pause and no alert.
    pub fn note_measured(&mut self, began: Time) {
        self.times.measured_from = Some(began);
        self.attempts.aborts = self.attempts.aborts.saturating_sub(1);
    }

    /// The open round is to be repeated, because a fixed bound would have clipped too many sites.
    pub fn note_held_by_bound(&mut self) {
        self.attempts.held_by_bound += 1;
    }

    /// Called after each of the study's entries.
    pub fn note_entry(&mut self, wants_round: bool, now: Time) {
        self.times.note_entry(self.open.as_ref(), wants_round, now);
    }

    fn earlier_attempts_lasted(&self) -> Duration {
        self.attempts.training.as_ref().map_or(Duration::ZERO, |kept| kept.lasted)
    }

    /// `counted` is sorted, and empty if the round aborted. The other sites that answered have `lost` so much time.
    fn end(&mut self, ended: Round, counted: &[Name], lost: Duration, shared: &mut Shared) -> Round {
        ended.convict_charged_holders(shared.roster, shared.audit);
        self.failures.note_end(&ended);
        for site in &ended.invited {
            let part = if counted.binary_search(site).is_ok() {
                Part::Counted
            } else if !ended.answered.contains(site) {
                Part::Silent
            } else if counted.is_empty()
                || ended.withdrawn.contains(site)
                || ended.was_kept_out_by_a_mate(site)
            {
                Part::Answered
            } else {
                Part::LeftOut
            };
            self.participation.note_round_end(site, ended.number(), part, lost);
        }
        ended
    }
}
