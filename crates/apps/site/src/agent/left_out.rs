//! Warns the hospital when rounds keep closing before its update is in, and says what to change.

use tracing::warn;
use wardround_protocol::{Invitation, LEFT_OUT_IN_A_ROW, Work};

#[derive(Default)]
pub(super) struct LeftOut {
    /// The number of the last round that invited the site, and of the version that it trained on.
    last: Option<(u64, u64)>,
    /// The first of the saved rounds that the site has missed in a row, and how many there are.
    missed: Option<(u64, u32)>,
}

impl LeftOut {
    /// Call it at each invitation. `reached` is how far the site got in the round before, or `Idle` if it withdrew, and
    /// `last_delivered` is the last round in which its upload was accepted or parked.
    pub fn note_invitation(&mut self, invitation: &Invitation, reached: Work, last_delivered: u64) {
        let missed = self.count(invitation.round, invitation.base.step(), reached, last_delivered);
        // Each warning comes twice as late as the one before, so that short rounds do not fill the log.
        if missed.is_multiple_of(LEFT_OUT_IN_A_ROW) && (missed / LEFT_OUT_IN_A_ROW).is_power_of_two() {
            warn!("this site was too late for its last {missed} versions. {}", advice(reached));
        }
    }

    /// The length of the row if the round before has added to it, and otherwise 0.
    fn count(&mut self, round: u64, version: u64, reached: Work, last_delivered: u64) -> u32 {
        self.missed.take_if(|(first, _)| *first <= last_delivered);
        let Some((before, its_version)) = self.last.replace((round, version)) else { return 0 };
        let was_saved = version > its_version;
        if !was_saved || before <= last_delivered || reached == Work::Idle {
            return 0;
        }
        let (_, missed) = self.missed.get_or_insert((before, 0));
        *missed += 1;
        *missed
    }
}

fn advice(reached: Work) -> &'static str {
    match reached {
        Work::Idle | Work::Fetching => {
            "It was still fetching the model. Give it a faster downlink, or ask the operator to raise expected_training_s"
        }
        Work::Queued => {
            "It was still waiting for its turn. Raise max_trainers, or ask the alliance to run fewer studies at once"
        }
        Work::Training => {
            "It was still training. Have the trainer stop when task.should_stop is true, or ask the operator to raise \
             expected_training_s or inclusion"
        }
        Work::Trained | Work::Uploading => {
            "Its training was done, but its upload was not. Have the trainer stop when task.should_stop is true, give \
             the site a faster uplink, or ask the operator to raise expected_training_s or inclusion"
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aborts_and_withdrawals_are_no_misses_and_a_receipt_ends_the_row() {
        use Work::{Idle, Training, Uploading};
        let mut left_out = LeftOut::default();
        let invitations = [(0, Idle, 0), (1, Training, 0), (1, Training, 0), (2, Idle, 0), (3, Uploading, 0)];
        let after_a_receipt = [(4, Uploading, 5), (5, Training, 5)];
        let rows = (1..).zip(invitations.into_iter().chain(after_a_receipt));
        let rows =
            rows.map(|(round, (version, work, accepted))| left_out.count(round, version, work, accepted));
        assert_eq!(Vec::from_iter(rows), [0, 1, 0, 0, 2, 0, 1]);
    }
}
