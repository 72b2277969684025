//! A log does not verify if attempts that share a training break the rules for sending an update again.

use wardround_audit::Flaw;
use wardround_protocol::{AbortReason, Event, MOST_SEALS};

use crate::retries::retry;
use crate::story::*;

fn go_on_with(story: &mut Story, round: u64, earlier: u64) {
    let Event::Invited { training, .. } = story.event(&format!("{round} invite")) else { unreachable!() };
    *training = Some(earlier);
}

fn train_again(story: &mut Story, round: u64, site: &str) {
    let label = format!("{round} accept {site}");
    let Event::Accepted { update, .. } = story.event(&label) else { unreachable!() };
    *update = Some(1);
}

#[test]
fn a_site_may_send_a_second_update_of_one_training_only_if_no_seal_has_counted_its_first() {
    let mut story = retry("a b c", |_| Vec::new());
    go_on_with(&mut story, 3, 2);
    train_again(&mut story, 3, "e");
    assert_eq!(story.flaw(), None);
    train_again(&mut story, 3, "b");
    assert_eq!(story.flaw(), Some(Flaw::SecondUpdate(name("b"))));
}

#[test]
fn a_training_does_not_come_back_after_a_saved_version_a_later_training_or_a_rejection() {
    for (round, earlier) in [(2, 1), (3, 1), (4, 3)] {
        let mut story = Story::new();
        go_on_with(&mut story, round, earlier);
        assert_eq!(story.flaw(), Some(Flaw::TrainingReused(round)));
    }
    let mut story = retry("a b c", |_| Vec::new());
    *story.event("2 abort") = Event::Aborted { round: 2, reason: AbortReason::RejectedByValidation };
    go_on_with(&mut story, 3, 2);
    assert_eq!(story.flaw(), Some(Flaw::TrainingReused(3)));
}

#[test]
fn a_training_has_no_attempt_after_its_fourth_seal() {
    let mut story = Story::new();
    story.add("4 abort", Event::Aborted { round: 4, reason: AbortReason::TooFewUploads });
    let too_late = 5 + u64::from(MOST_SEALS);
    for round in 5..=too_late {
        story.begin_round(round, 2, "a b c");
        let Event::Invited { sites, .. } = story.event(&format!("{round} invite")) else { unreachable!() };
        *sites = names("a b c d");
        go_on_with(&mut story, round, 4);
        story.add("seal", Event::Sealed { round, sites: names("a b c") });
        story.add("abort", Event::Aborted { round, reason: AbortReason::TooFewConfirmations });
    }
    assert_eq!(story.flaw(), Some(Flaw::TrainingReused(too_late)));
}
