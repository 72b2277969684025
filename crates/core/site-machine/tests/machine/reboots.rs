use wardround_protocol::{Cursor, Refusal, SiteEvent, Stage, WithdrawalCause};
use wardround_secagg::{Ring, RingIndex};
use wardround_site_machine::{Input, Misbehaviour};

use crate::play::*;
use crate::{NOTHING, assert_caught, kinds, withdrawal};

#[test]
fn a_rebooted_site_asks_for_its_open_round_again_and_for_no_earlier_one() {
    let (mut play, _) = Play::uploaded();
    play.tell(1, Stage::Ended, []);
    (0..2).for_each(|site| play.reboot(site));
    let at = |round, stage| Cursor { round, stage, voidings: 0 };
    assert!((at(ROUND - 1, Stage::Ended)..at(ROUND, Stage::Keys)).contains(&play.cursor(0)));
    assert!((at(ROUND, Stage::Ended)..at(ROUND + 1, Stage::Keys)).contains(&play.cursor(1)));
}

#[test]
fn a_site_that_reboots_after_dealing_sends_the_same_keys_and_deals_no_more() {
    let mut play = Play::dealt();
    let before = play.sent.keys[&0].clone();
    play.reboot(0);
    let effects =
        play.tell(0, Stage::Deal, [play.invitation(), SiteEvent::Committee(play.committee().into())]);
    assert_eq!(kinds(&effects), ["keys", "withdraw", "train"]);
    assert_eq!(play.sent.keys[&0], before);
}

#[test]
fn a_site_that_is_restored_to_before_its_upload_masks_no_second_update() {
    let mut play = Play::dealt();
    let formed = play.form();
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    let old_copy = play.stored[0].clone();
    assert_eq!(kinds(&play.train(0, 0.5)), ["persist", "upload"]);
    play.stored[0] = old_copy;
    play.reboot(0);
    let effects = play.tell(0, Stage::Upload, play.story(&formed, 0));
    assert_eq!(
        (kinds(&effects), withdrawal(&effects)),
        (vec!["withdraw", "train"], Some(WithdrawalCause::UpdateLost))
    );
    assert_eq!(kinds(&play.train(0, 0.6)), NOTHING);
}

#[test]
fn a_holder_that_reboots_before_its_upload_still_confirms_the_seal() {
    let mut play = Play::dealt();
    let (formed, old_copy) = (play.form(), play.stored[0].clone());
    play.upload_all(&formed);
    play.stored[0] = old_copy;
    play.reboot(0);
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    let missing = play.placement(&formed, 0).own.ring_index;
    let sealed = SiteEvent::Sealed(play.seal(&formed, &[missing]).into());
    assert!(kinds(&play.tell(0, Stage::Confirm, [sealed])).contains(&"confirm"));
}

#[test]
fn a_site_that_reboots_after_masking_offers_the_same_upload_and_masks_no_other() {
    let (mut play, formed) = Play::uploaded();
    let before = play.sent.uploads[&0].upload.clone();
    play.reboot(0);
    assert_eq!(kinds(&play.tell(0, Stage::Upload, play.story(&formed, 0))), ["upload"]);
    assert_eq!((&play.sent.uploads[&0].upload, &play.sent.uploads[&0].words), (&before, &None));
    assert_eq!(kinds(&play.train(0, 0.9)), NOTHING);
}

#[test]
fn a_withdrawal_outlasts_a_reboot() {
    let (mut play, formed) = Play::uploaded();
    play.step(0, Input::Failed { round: ROUND, cause: WithdrawalCause::UpdateLost });
    play.reboot(0);
    assert_eq!(kinds(&play.tell(0, Stage::Upload, play.story(&formed, 0))), ["withdraw", "train"]);
    assert_eq!(kinds(&play.train(0, 0.9)), NOTHING);
}

#[test]
fn a_site_that_reboots_after_masking_refuses_another_context() {
    let (mut play, mut formed) = Play::uploaded();
    play.reboot(0);
    formed.context.ring = Ring::complete(SITES as u32);
    assert_caught(&play.tell(0, Stage::Upload, play.story(&formed, 0)), Misbehaviour::SecondContext);
}

#[test]
fn a_holder_that_reboots_after_releasing_sends_the_same_again_and_asks_for_its_receipt() {
    let (mut play, formed) = Play::confirmed(&[RingIndex(9)]);
    let endorsed = SiteEvent::Endorsed(play.endorsement().into());
    let opened = SiteEvent::Opened(play.endorsement().into());
    play.tell(0, Stage::Unmask, [endorsed.clone(), opened.clone()]);
    let before = (play.sent.confirmations[&0].clone(), play.sent.releases.clone());
    play.reboot(0);
    let mut story = play.story(&formed, 0);
    story.extend([
        SiteEvent::Closed,
        SiteEvent::Sealed(play.seal(&formed, &[RingIndex(9)]).into()),
        endorsed,
        opened,
    ]);
    assert_eq!(kinds(&play.tell(0, Stage::Unmask, story)), ["confirm", "release", "release", "upload"]);
    assert_eq!((play.sent.confirmations[&0].clone(), play.sent.releases.clone()), before);
}

#[test]
fn a_holder_that_lost_its_keys_sits_out() {
    let (mut play, formed) = Play::uploaded();
    play.wipe(0);
    let effects = play.tell(0, Stage::Upload, play.story(&formed, 0));
    assert_eq!(kinds(&effects), ["persist", "stop", "withdraw"]);
    assert_eq!(withdrawal(&effects), Some(WithdrawalCause::KeysLost));
    assert_eq!(
        kinds(&play.tell(0, Stage::Confirm, [SiteEvent::Sealed(play.seal(&formed, &[]).into())])),
        NOTHING
    );
}

#[test]
fn a_site_that_reboots_after_sitting_out_says_so_again() {
    let (mut play, formed) = Play::uploaded();
    play.wipe(0);
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    play.reboot(0);
    assert_eq!(withdrawal(&play.tell(0, Stage::Upload, [])), Some(WithdrawalCause::KeysLost));
    assert_eq!(kinds(&play.tell(0, Stage::Upload, [])), NOTHING);
}

#[test]
fn a_member_that_lost_its_keys_sits_out() {
    let (mut play, formed) = Play::uploaded();
    let member = SITES - 1;
    play.wipe(member);
    let placement = SiteEvent::Placement(play.placement(&formed, member));
    let story = [play.invitation(), SiteEvent::Committee(play.committee().into()), placement];
    assert_eq!(withdrawal(&play.tell(member, Stage::Upload, story)), Some(WithdrawalCause::KeysLost));
}

#[test]
fn a_site_whose_keys_are_refused_as_a_second_pair_sits_out() {
    let effects = Play::invited().step(0, Input::Refused { round: ROUND, reason: Refusal::Duplicate });
    assert_eq!(withdrawal(&effects), Some(WithdrawalCause::KeysLost));
}
