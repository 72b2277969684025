//! Works out how much of the training that the site could have done in a round ended up in a saved version.

use std::time::Duration;

use wardround_protocol::TrainingKept;

/// The training that the site did in one round.
pub struct Effort {
    round: u64,
    base_version: u64,
    /// The report to give if the site's update is counted.
    if_counted: TrainingKept,
}

impl Effort {
    /// Begins to count a round's training. Until the trainer returns, it is taken to need the whole time box.
    pub fn begin(round: u64, base_version: u64) -> Self {
        Self { round, base_version, if_counted: TrainingKept { kept_percent: 0, possible_percent: 100 } }
    }

    /// A trainer that returns only after the time that it was `allowed` is taken to have wanted the whole box.
    pub fn note_trained(&mut self, took: Duration, allowed: Duration, time_box: Duration) {
        let kept_percent = (100.0 * took.div_duration_f64(time_box)).ceil().min(100.0) as u8;
        let possible_percent = if took < allowed { kept_percent } else { 100 };
        self.if_counted = TrainingKept { kept_percent, possible_percent };
    }

    /// The outcome, given the version of the site's next invitation and the round of its newest receipt.
    pub fn outcome(&self, next_base_version: u64, last_accepted: u64) -> TrainingKept {
        let was_counted = last_accepted >= self.round && next_base_version > self.base_version;
        if was_counted { self.if_counted } else { TrainingKept { kept_percent: 0, ..self.if_counted } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The report on round 7 on version 3, with a time box of 200 s of which the trainer is allowed 120.
    fn outcome(took_s: Option<u64>, next_base_version: u64, last_accepted: u64) -> (u8, u8) {
        let (mut effort, seconds) = (Effort::begin(7, 3), Duration::from_secs);
        if let Some(took_s) = took_s {
            effort.note_trained(seconds(took_s), seconds(120), seconds(200));
        }
        let outcome = effort.outcome(next_base_version, last_accepted);
        (outcome.kept_percent, outcome.possible_percent)
    }

    #[test]
    fn a_trainer_that_finishes_loses_nothing_and_one_that_is_stopped_loses_the_rest_of_the_box() {
        assert_eq!(outcome(Some(50), 4, 7), (25, 25));
        assert_eq!(outcome(Some(120), 4, 7), (60, 100));
        assert_eq!(outcome(Some(900), 4, 7), (100, 100));
    }

    #[test]
    fn nothing_is_kept_of_a_late_update_an_aborted_round_or_a_cancelled_training() {
        assert_eq!(outcome(Some(50), 4, 6), (0, 25));
        assert_eq!(outcome(Some(50), 3, 7), (0, 25));
        assert_eq!(outcome(None, 4, 6), (0, 100));
    }
}
