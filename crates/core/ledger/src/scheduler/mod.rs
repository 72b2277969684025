//! The leader's policy: whom to invite, and when to stop waiting.
//!
//! The ledger checks every decision against its safety rules, so a bad one costs time and never a right answer.
//! Deadlines live here and not in the log. A new leader makes a new scheduler, which continues the waits from a
//! [`Handover`]. None runs during an election or while the log is stalled, and none runs out before the sites have had
//! the time to find the new leader.
//!
//! - `forming` says when teams form, and `invite` chooses each round's teams.
//! - `waits` is the table of how long to wait for what.
//! - `start`, `setup` and `uploads` say which wait applies, in the order of a round.
//! - `closing` has the rules by which a round with a quorum stops taking uploads.
//! - `deadline` foresees how long those rules will wait for slow transfers.
//! - `late_sites` limits the time for which a few sites can hold a round.
//! - `returns` lets a site that has restarted back into a round.
//! - `node_failures` lengthens the set-up and the time box when a node fails.
//! - `turns` lengthens the time box of a site whose trainer has waited for those of other studies.

mod alarm;
mod closing;
mod context;
mod deadline;
mod forming;
mod giving_up;
mod invite;
mod late_sites;
mod lost_batches;
mod node_failures;
mod pace;
mod returns;
mod setup;
mod start;
mod turns;
mod uploads;
mod waits;

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::{AbortReason, Stage, Timing};

use self::alarm::Alarm;
pub use self::closing::{AtWork, ClosingRule, Tally};
use self::context::SchedulerContext;
pub use self::context::{Liveness, ShareFiles};
pub use self::deadline::SiteLink;
use self::lost_batches::LostBatches;
pub use self::pace::Handover;
use self::pace::{Pace, START};
use self::waits::Waits;
use crate::round::Phase;
use crate::{Command, Decision, Roster, Round, Study};

/// The leader's policy for one study. Call [`Scheduler::decide`] whenever the ledger or the [`Liveness`] changes, and
/// otherwise after [`Scheduler::next_look_in`].
pub struct Scheduler {
    term: u64,
    /// The seed from which invitations are drawn.
    seed: u64,
    timing: Timing,
    last_look: Option<Duration>,
    /// The time for which this leader has been looking, added to [`START`].
    clock: Duration,
    pace: Pace,
    /// Whether `pace` includes what earlier leaders have waited.
    has_taken_over: bool,
    lost_batches: LostBatches,
    /// The sites whose uploads this leader last went on without, and the number of the round after that.
    dropouts: (BTreeSet<Name>, u64),
    /// When the leader last had the shares that the round needed, by `clock`.
    had_shares: Duration,
    /// When it last worked out the deadline, by `clock`.
    reviewed_deadline: Duration,
    next_look_in: Duration,
}

impl Scheduler {
    pub fn new(term: u64, seed: u64, timing: Timing) -> Self {
        Self {
            term,
            seed,
            timing,
            last_look: None,
            clock: START,
            pace: Pace::new(),
            has_taken_over: false,
            lost_batches: LostBatches::default(),
            dropouts: Default::default(),
            had_shares: START,
            reviewed_deadline: START,
            next_look_in: Duration::ZERO,
        }
    }

    /// How long after the last look its first unfinished wait ends. That is never more than [`Timing::suspicion`],
    /// because nothing announces a jump of the wall clock, or that this process was frozen.
    pub fn next_look_in(&self) -> Duration {
        self.next_look_in
    }

    /// What the next leader needs to continue the waits. It is `None` while the last leader's still holds.
    pub fn handover(&self) -> Option<Handover> {
        self.has_taken_over.then(|| {
            self.pace.hand_over(
                self.term,
                self.lost_batches.unseen_for(self.clock),
                self.clock - self.had_shares,
            )
        })
    }

    /// The next step to propose, if it is time for one. Unmasking is not among them: see [`crate::Unmasking`].
    pub fn decide(&mut self, study: &Study, roster: &Roster, liveness: &Liveness) -> Option<Command> {
        if !study.is_finished() && study.mandate_end(roster, liveness.wall_clock).is_some() {
            // The ledger learns the time only from its entries, and any entry then ends the study.
            return Some(Command::Checkpoint);
        }
        let gap = self.last_look.replace(liveness.now).map(|last| liveness.now.saturating_sub(last));
        // A gap far longer than any that was asked for means that the leader was frozen, which counts against nobody.
        let since_last_look = gap.filter(|&gap| gap <= 2 * self.timing.suspicion()).unwrap_or_default();
        let stalled = if liveness.is_log_stalled { since_last_look } else { Duration::ZERO };
        let since_last_look = since_last_look - stalled;
        let alarm = Alarm::new(self.timing.suspicion());
        self.clock += since_last_look;
        let (arrivals, needed) =
            study.round().map_or((study.suspicions().inquests().findings(), 0), Round::count);
        self.pace.observe(self.clock, study.cursor(), arrivals, needed);
        let waits = Waits::new(study, self.timing);
        if !self.has_taken_over && alarm.has_reached(self.clock - START, self.timing.failover()) {
            liveness.handover.iter().for_each(|earlier| self.take_over(earlier, study, &waits));
            self.has_taken_over = true;
        }
        self.pace.stalls += stalled;
        let liveness =
            &Liveness { round_age: liveness.round_age.saturating_sub(self.pace.stalls), ..liveness.clone() };
        // Holders need their shares before the seal. The phases after it end by their own deadlines.
        if liveness.share_files == ShareFiles::AllHere || study.cursor().stage != Stage::Upload {
            self.had_shares = self.clock;
        }
        let wait =
            if liveness.share_files == ShareFiles::Lost { waits.lost_batch } else { waits.abort_timeout };
        let are_shares_lost = alarm.has_reached(self.clock - self.had_shares, wait);
        let mut context = SchedulerContext {
            roster,
            study,
            waits,
            liveness,
            pace: &mut self.pace,
            dropouts: &self.dropouts,
            timing: self.timing,
            alarm: &alarm,
        };
        let is_standing_still =
            study.round().is_some_and(|round| context.wait_out_an_outage(round, since_last_look));
        let decision = match study.round() {
            None => context.start_round(self.seed),
            Some(_) if are_shares_lost => Some(Decision::Abort(AbortReason::SharesLost)),
            Some(round) => {
                let lost = self.lost_batches.lost_batch(round, &context, self.clock);
                lost.map(Decision::Void).or_else(|| context.conduct(round))
            }
        };
        // The review sorts all sites, and a site can change its report at will, so it is done only now and then.
        let is_review_due = study.cursor().stage == Stage::Upload
            && decision.is_none()
            && alarm.has_reached(self.clock - self.reviewed_deadline, self.timing.suspicion());
        let mut deadline = None;
        if is_review_due {
            (self.reviewed_deadline, deadline) = (self.clock, context.better_deadline());
        }
        if let Some(round) = study.round().filter(|it| decision.is_some() && it.stage() == Stage::Upload) {
            self.dropouts = (round.owing().cloned().collect(), round.number() + 1);
        }
        // A deadline that stands still just short of its end must not keep the leader busy.
        let least = if is_standing_still || liveness.is_log_stalled {
            self.timing.retry_pause()
        } else {
            Duration::ZERO
        };
        self.next_look_in = alarm.rings_in().max(least);
        let round = study.round().map_or(study.rounds().last() + 1, Round::number);
        let decision = decision.or(deadline.map(Decision::SetDeadline))?;
        Some(Command::Decide { term: self.term, study: study.digest, round, decision })
    }

    fn take_over(&mut self, earlier: &Handover, study: &Study, waits: &Waits) {
        self.pace.take_over(earlier, waits.outage);
        self.lost_batches.take_over(earlier);
        if self.had_shares == START && earlier.cursor.round == study.cursor().round {
            self.had_shares = START.saturating_sub(earlier.lacked_shares_for);
        }
    }
}

impl SchedulerContext<'_> {
    fn conduct(&mut self, round: &Round) -> Option<Decision> {
        self.note_waiting_trainers(round);
        match self.next_step(round) {
            // A round that lacks both sites and holders is aborted for the sites, so that its retry does without them.
            Some(abort @ Decision::Abort(_)) => Some(abort),
            step => self.lack_of_holders(round).map(Decision::Abort).or(step),
        }
    }

    fn next_step(&mut self, round: &Round) -> Option<Decision> {
        let give_up = |reason, timeout| {
            (self.has_been_quiet_for(timeout) && !self.awaits_busy_sites(round))
                .then_some(Decision::Abort(reason))
        };
        match &round.phase {
            _ if round.is_beyond_unmasking() => Some(Decision::Abort(AbortReason::BadShares)),
            Phase::Setup(setup) if setup.stage() == Stage::Keys => self.gather_keys(round),
            Phase::Setup(_) => self.gather_deals(round),
            Phase::Upload(intake) if intake.closed => None,
            Phase::Upload(intake) => {
                let planned = self.gather_uploads(round, intake);
                self.with_returning_sites(round, planned)
            }
            Phase::Confirm(_) => give_up(AbortReason::TooFewConfirmations, self.waits.abort_timeout),
            Phase::Unmask(_) if round.completed_pass().is_some() => None,
            Phase::Unmask(_) if round.stage() == Stage::Reports => {
                give_up(AbortReason::TooFewShares, self.waits.abort_timeout)
            }
            // The sum counts as revealed by now, which fixes the clipping of every retry, so finishing is worth a longer wait.
            Phase::Unmask(_) => give_up(AbortReason::TooFewShares, self.waits.opened_sum),
        }
    }
}
