//! Further attempts with one training, under an honest coordinator.

use wardround_protocol::{Cursor, SiteEvent, SiteEvents, Stage, WithdrawalCause};
use wardround_site_machine::{Effect, Input};

use crate::play::*;
use crate::{NOTHING, kinds, withdrawal};

fn dealt() -> Play {
    let mut play = Play::with_parameters(100);
    play.invite_and_deal();
    play
}

fn place(play: &mut Play, site: usize) -> Vec<Effect> {
    play.tell(site, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), site))])
}

fn invite(play: &mut Play, site: usize) -> Vec<Effect> {
    play.tell(site, Stage::Keys, [play.invitation()])
}

#[test]
fn a_further_attempt_has_the_same_integers_under_other_masks_and_calls_no_trainer() {
    let mut play = dealt();
    play.train(0, 0.3);
    let sent = |play: &mut Play| {
        place(play, 0);
        let rows = play.unmasked_rows(&play.form(), 0, |_| true);
        (play.sent.uploads[&0].words.clone(), first_values(&rows, 100))
    };
    let (first_words, first_integers) = sent(&mut play);
    play.next_attempt();
    assert_eq!(kinds(&invite(&mut play, 0)), ["persist", "over", "keys", "keep training"]);
    play.invite_and_deal();
    let (words, integers) = sent(&mut play);
    assert!(words != first_words && integers == first_integers && !integers.contains(&0));
}

#[test]
fn a_trainer_that_is_at_work_goes_on_into_the_next_attempt() {
    let mut play = dealt();
    let (finished, failed) =
        (play.trained(0.5), Input::Failed { round: ROUND, cause: WithdrawalCause::TrainerFailed });
    play.next_attempt();
    assert!(!kinds(&invite(&mut play, 0)).contains(&"stop training"));
    play.invite_and_deal();
    place(&mut play, 0);
    assert_eq!(kinds(&play.step(0, finished)), ["persist", "upload"]);

    assert_eq!(withdrawal(&play.step(1, failed)), Some(WithdrawalCause::TrainerFailed));
    play.next_attempt();
    assert!(kinds(&invite(&mut play, 1)).contains(&"train"), "a trainer that has failed is called again");
}

#[test]
fn after_a_wait_in_vain_only_the_trainers_that_are_still_at_work_are_called_again() {
    let mut play = dealt();
    let late = play.trained(0.5);
    play.train(1, 0.5);
    let ended = Cursor { round: ROUND, stage: Stage::Ended, voidings: 0 };
    let overdue = || Input::SiteEvents(SiteEvents { overdue_round: ROUND, ..SiteEvents::nothing(ended) });
    assert_eq!(kinds(&play.step(0, overdue())), ["persist", "over", "stop training"]);
    assert_eq!(kinds(&play.step(1, overdue())), ["persist", "over"]);
    play.next_attempt();
    assert_eq!(kinds(&invite(&mut play, 0)), ["persist", "keys", "train"]);
    assert_eq!(kinds(&invite(&mut play, 1)), ["persist", "keys", "keep training"]);
    play.invite_and_deal();
    place(&mut play, 0);
    assert_eq!(kinds(&play.step(0, late)), NOTHING);
}

#[test]
fn a_late_trainer_is_stopped_when_its_version_is_saved() {
    let mut play = dealt();
    assert_eq!(kinds(&play.tell(0, Stage::Confirm, [SiteEvent::Closed])), ["stop"]);
    let saved = end_of_trainings(Cursor { round: ROUND, stage: Stage::Ended, voidings: 0 });
    assert_eq!(kinds(&play.step(0, saved)), ["persist", "over", "stop training"]);
}

#[test]
fn a_site_that_restarts_in_its_upload_trains_for_the_next_attempt_and_masks_only_there() {
    let mut play = dealt();
    let formed = play.form();
    play.train(0, 0.3);
    place(&mut play, 0);
    play.reboot(0);
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    let lost = play.step(0, Input::Failed { round: ROUND, cause: WithdrawalCause::UpdateLost });
    assert_eq!(kinds(&lost), ["persist", "stop", "withdraw", "train"]);
    assert_eq!(kinds(&play.train(0, 0.4)), NOTHING);
    play.next_attempt();
    play.invite_and_deal();
    assert!(kinds(&place(&mut play, 0)).contains(&"upload"));
    assert_eq!(play.sent.deals[&0].dealing.body.weight, 10, "the weight of its training");
}

#[test]
fn a_site_that_has_restarted_since_a_seal_counted_it_withdraws_and_does_not_train() {
    let mut play = dealt();
    play.reboot(0);
    play.next_attempt_after_a_seal();
    let effects = invite(&mut play, 0);
    assert_eq!(
        (withdrawal(&effects), kinds(&effects).contains(&"train")),
        (Some(WithdrawalCause::UpdateLost), false)
    );
}
