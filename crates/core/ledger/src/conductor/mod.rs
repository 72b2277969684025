//! The leader's judgement: when to stop waiting.
//!
//! The ledger checks every decision, so a bad one costs time and never a right answer. Deadlines live here and not
//! in the log. A new leader makes a new conductor, so none runs out during an election.

mod closing;
mod custody;
mod giving_up;
mod held_back;
mod invite;
mod pace;
mod retry;
mod setup;
mod uploads;
mod witnesses;

use std::collections::BTreeSet;
use std::time::Duration;

use wardround_identity::{Digest, Name, Time};
use wardround_protocol::{AbortReason, Stage};
use wardround_secagg::retry::Rule;

use self::closing::Closing;
use self::custody::Custody;
use self::pace::Pace;
use crate::round::Phase;
use crate::{Command, Decision, Ledger, Life, Roster, Round, Study};

/// Time in which the leader was not looking, such as while it was frozen, counts against nobody.
const LONGEST_BLINK: Duration = Duration::from_millis(500);

/// Call [`Conductor::decide`] whenever the ledger changes, and about ten times a second.
pub struct Conductor {
    term: u64,
    /// For drawing invitations.
    seed: u64,
    last_look: Option<Duration>,
    /// The time for which this leader has been looking.
    clock: Duration,
    pace: Pace,
    closing: Closing,
    custody: Custody,
}

/// What the leader knows beside the ledger. It may be stale or wrong.
pub struct Sight<'a> {
    /// From any fixed moment, by a clock that never goes back.
    pub now: Duration,
    pub wall_clock: Time,
    /// Whether the site of this enrolment number has polled any node lately.
    pub online: &'a dyn Fn(u32) -> bool,
    /// The nodes that answer, this one included.
    pub alive: &'a BTreeSet<Life>,
    /// The batches that any of them has.
    pub held: &'a BTreeSet<Digest>,
}

/// All that one decision depends on.
struct Scene<'a> {
    roster: &'a Roster,
    study: &'a Study,
    /// The retry rule, for the newest version.
    rule: Rule<&'a Name>,
    sight: &'a Sight<'a>,
    pace: &'a mut Pace,
    closing: &'a mut Closing,
}

impl Conductor {
    pub fn new(term: u64, seed: u64) -> Self {
        let (clock, pace, closing, custody) = Default::default();
        Self { term, seed, last_look: None, clock, pace, closing, custody }
    }

    /// The next step to propose, if it is time for one. Unmasking is not among them: see [`Ledger::unmasking`].
    pub fn decide(&mut self, ledger: &Ledger, sight: &Sight) -> Option<Command> {
        let since_last_look = self.last_look.replace(sight.now).map(|last| sight.now.saturating_sub(last));
        let since_last_look = since_last_look.unwrap_or_default().min(LONGEST_BLINK);
        self.clock += since_last_look;
        self.pace.observe(
            self.clock,
            ledger.cursor(),
            ledger
                .study()
                .map_or(0, |study| study.round().map_or(study.inquests.findings, |round| round.count().0)),
        );
        let study = ledger.study()?;
        let roster = ledger.roster();
        let rule = study.retry_rule(roster);
        let mut scene =
            Scene { roster, study, rule, sight, pace: &mut self.pace, closing: &mut self.closing };
        let (round, decision) = match study.round() {
            None => (study.last_round + 1, scene.invite(self.seed)?),
            Some(round) => {
                scene.wait_out_an_outage(round, since_last_look);
                let lost =
                    self.custody.lost_batch(round, sight, self.clock, scene.patience()).map(Decision::Void);
                (round.number(), lost.or_else(|| scene.conduct(round))?)
            }
        };
        Some(Command::Decide { term: self.term, round, decision })
    }
}

impl Scene<'_> {
    fn conduct(&mut self, round: &Round) -> Option<Decision> {
        match self.next_step(round) {
            // A round that lacks both sites and holders is aborted for the sites, so that its retry does without them.
            Some(abort @ Decision::Abort(_)) => Some(abort),
            step => self.lack_of_holders(round).map(Decision::Abort).or(step),
        }
    }

    fn next_step(&mut self, round: &Round) -> Option<Decision> {
        let give_up = |reason, patience| (self.pace.quiet() > patience).then_some(Decision::Abort(reason));
        match &round.phase {
            _ if round.is_beyond_unmasking() => Some(Decision::Abort(AbortReason::BadShares)),
            Phase::Keys => self.gather_keys(round),
            Phase::Deal(_) => self.gather_deals(round),
            Phase::Upload(intake) if intake.closed => None,
            Phase::Upload(intake) => self.gather_uploads(round, intake),
            Phase::Confirm(_) => give_up(AbortReason::TooFewConfirmations, self.patience()),
            Phase::Unmask(_) if round.completed_pass().is_some() => None,
            Phase::Unmask(_) if round.stage() == Stage::Votes => {
                give_up(AbortReason::TooFewShares, self.patience())
            }
            // The sum counts as revealed by now, which constrains every retry, so finishing is worth a longer wait.
            Phase::Unmask(_) => give_up(AbortReason::TooFewShares, 3 * self.patience()),
        }
    }

    fn expected_training(&self) -> Duration {
        Duration::from_millis(self.study.settings.expected_training_ms)
    }

    /// How long to wait for sites without which the round fails: time for a link to return or a server to reboot.
    fn patience(&self) -> Duration {
        (self.expected_training() / 2).clamp(Duration::from_secs(15), Duration::from_secs(300))
    }

    /// `None` if the site can take no further part, and otherwise whether it is online.
    fn presence(&self, round: &Round, site: &Name) -> Option<bool> {
        let enrolment = self.roster.standing(site, self.sight.wall_clock).ok()?;
        let is_left_out = round.intake().is_some_and(|intake| intake.left_out.contains(site));
        (!round.withdrawn.contains(site) && !is_left_out).then(|| (self.sight.online)(enrolment.number))
    }
}
