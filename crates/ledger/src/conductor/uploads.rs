//! When to seal, and when to give a round up.

use std::time::Duration;

use super::closing::Tally;
use super::{Scene, custody};
use crate::round::Intake;
use crate::{Decision, Round};

/// The slowest honest site of a few hundred takes about this many times the median.
const TAIL: u32 = 30;
const LEAST_WAIT_FOR_TRAINERS: Duration = Duration::from_secs(300);

impl Scene<'_> {
    pub(super) fn gather_uploads(&mut self, round: &Round, intake: &Intake) -> Option<Decision> {
        let owing = intake.dealt.places.keys().filter(|site| !intake.accepted.contains_key(*site));
        let owing: Vec<bool> = owing.filter_map(|site| self.presence(round, site)).collect();
        let tally = Tally {
            round: round.number(),
            age: self.pace.round_age(),
            time_box: self.expected_training(),
            accepted: intake.accepted.len(),
            awaited: owing.iter().filter(|&&online| online).count(),
        };
        self.closing.observe(tally);
        let Err(shortfall) = round.may_seal(self.study, &self.ledger.roster) else {
            let inclusion = f64::from(self.study.settings.inclusion_hundredths) / 100.0;
            let waits =
                self.closing.is_worth_waiting(tally, inclusion) || !custody::all_at_hand(round, self.sight);
            return (!waits).then_some(Decision::Seal);
        };
        let needed = round.quorum().saturating_sub(tally.accepted).max(1);
        let hopeless = owing.len() < needed
            || self.pace.short_for(tally.awaited < needed).min(self.pace.quiet()) > self.patience()
            || self.pace.has_dried_up(self.wait_for_trainers());
        hopeless.then_some(Decision::Abort(shortfall))
    }

    /// For sites that are online and send nothing. It grows with each abort, in case the study understates its
    /// training time.
    fn wait_for_trainers(&self) -> Duration {
        let usual = (self.expected_training() * TAIL).max(LEAST_WAIT_FOR_TRAINERS);
        usual * (1 + self.study.attempts.aborts.min(8))
    }
}
