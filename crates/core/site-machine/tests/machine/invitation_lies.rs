use wardround_identity::{Digest, Time};
use wardround_protocol::{Charter, Cursor, Invitation, SiteEvents, Stage, Version};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::play::*;
use crate::{assert_caught, kinds};

fn invite(play: &mut Play, tamper: impl FnOnce(&mut Invitation)) -> Vec<Effect> {
    tamper(&mut play.invitation);
    play.tell(0, Stage::Keys, [play.invitation()])
}

#[test]
fn a_lowered_quorum_is_refused() {
    let effects = invite(&mut Play::new(), |invitation| invitation.quorum -= 1);
    assert_caught(&effects, Misbehaviour::QuorumBelowCharter { quorum: QUORUM - 1, least: QUORUM });
}

#[test]
fn lowered_colluders_break_the_charters_signature() {
    let effects = invite(&mut Play::new(), |invitation| invitation.charter.body.colluders = 0);
    assert_caught(&effects, Misbehaviour::UnsignedCharter);
}

#[test]
fn a_quorum_that_hides_nobody_is_refused_even_if_the_root_signed_it() {
    let mut play = Play::new();
    let charter = play.root.sign(Charter { colluders: QUORUM - 1, ..play.invitation.charter.body.clone() });
    let effects = invite(&mut play, |invitation| invitation.charter = charter);
    assert_caught(&effects, Misbehaviour::QuorumTooSmall { quorum: QUORUM, colluders: QUORUM - 1 });
}

#[test]
fn no_other_charter_can_bring_in_weaker_limits_whether_it_is_older_or_newer() {
    for signed_at in [Time(1), Time(2000)] {
        let mut play = Play::invited();
        let other =
            play.root.sign(Charter { signed_at, colluders: 0, ..play.invitation.charter.body.clone() });
        let effects =
            invite(&mut play, |invitation| (invitation.round, invitation.charter) = (ROUND + 1, other));
        assert_eq!(kinds(&effects), ["persist", "over", "not approved"]);
    }
}

#[test]
fn a_site_that_approves_a_study_after_it_was_invited_can_still_join_that_round() {
    let mut play = Play::new();
    let other = play.root.sign(Charter { signed_at: Time(2000), ..play.invitation.charter.body.clone() });
    assert_eq!(kinds(&invite(&mut play, |invitation| invitation.charter = other)), ["not approved"]);
    play.sign_charter(|_| {});
    assert_eq!(kinds(&invite(&mut play, |_| {})), ["persist", "keys", "train"]);
}

#[test]
fn a_site_trains_on_no_more_versions_than_the_charter_allows_even_across_reboots() {
    // The site is invited to train on versions 4, 5 and 6.
    let mut play = Play::under(|charter| charter.max_rounds = 6);
    let next_version = |invitation: &mut Invitation| {
        invitation.round += 1;
        invitation.base.number += 1;
    };
    for _ in 0..2 {
        assert!(kinds(&invite(&mut play, next_version)).contains(&"train"));
        play.reboot(0);
    }
    assert_caught(&invite(&mut play, next_version), Misbehaviour::TooManyVersions { max: 6 });
}

#[test]
fn version_0_must_be_the_charters_model() {
    let effects = invite(&mut Play::new(), |invitation| invitation.base.number = 0);
    assert_caught(&effects, Misbehaviour::WrongFirstModel);
}

#[test]
fn a_second_model_for_one_round_is_refused_even_after_a_reboot() {
    let mut play = Play::invited();
    play.reboot(0);
    let effects = invite(&mut play, |invitation| invitation.base.hash = Digest::of(b"a trap"));
    assert_caught(&effects, Misbehaviour::SecondInvitation);
}

#[test]
fn second_settings_for_one_round_are_refused_even_after_a_reboot() {
    let mut play = Play::invited();
    play.reboot(0);
    let effects = invite(&mut play, |invitation| invitation.expected_training_ms += 1);
    assert_caught(&effects, Misbehaviour::SecondInvitation);
}

#[test]
fn a_replayed_round_is_refused_even_after_a_reboot() {
    let mut play = Play::invited();
    play.tell(0, Stage::Ended, []);
    play.reboot(0);
    let effects = invite(&mut play, |_| {});
    assert!(matches!(
        effects[..],
        [Effect::Caught { lie: Misbehaviour::ReplayedRound { round: ROUND }, .. }]
    ));
}

#[test]
fn an_old_invitation_under_a_new_round_number_is_refused() {
    let mut play = Play::invited();
    let cursor = Cursor { round: ROUND + 1, stage: Stage::Keys, voidings: 0 };
    assert_caught(
        &play.tell_at(0, cursor, [play.invitation()]),
        Misbehaviour::ReplayedRound { round: ROUND },
    );
}

#[test]
fn a_round_that_was_sat_out_cannot_be_joined_again() {
    let mut play = Play::invited();
    invite(&mut play, |invitation| invitation.quorum += 1);
    assert_eq!(kinds(&invite(&mut play, |invitation| invitation.quorum -= 1)), ["caught"]);
}

/// What a true node answers when the site polls after a later round than [`ROUND`].
fn cluster_is_behind() -> Input {
    Input::SiteEvents(SiteEvents {
        behind: true,
        ..SiteEvents::nothing(Cursor { round: ROUND, stage: Stage::Keys, voidings: 0 })
    })
}

/// The thief of a node's kit sends one invitation with a huge round number. No true round is ever later.
#[test]
fn a_site_that_joined_a_round_far_ahead_stops_with_evidence_at_a_true_node() {
    let mut play = Play::new();
    invite(&mut play, |invitation| invitation.round = u64::MAX - 1);
    play.tell(0, Stage::Ended, []);
    play.reboot(0);
    let effects = play.step(0, cluster_is_behind());
    let [Effect::Caught { lie, .. }] = &effects[..] else { panic!("{effects:?}") };
    assert_eq!(*lie, Misbehaviour::RoundWentBack { joined: u64::MAX - 1, newest: ROUND });
    assert!(lie.rewrites_history());
}

#[test]
fn a_site_that_only_heard_of_a_round_far_ahead_goes_on_at_a_true_node_and_joins_no_round_twice() {
    let mut play = Play::invited();
    play.tell_at(0, Cursor { round: u64::MAX, ..Cursor::default() }, []);
    play.step(0, cluster_is_behind());
    assert_eq!(kinds(&invite(&mut play, |_| {})), ["caught"]);
    assert!(kinds(&invite(&mut play, |invitation| invitation.round += 1)).contains(&"keys"));
}

#[test]
fn a_version_that_goes_back_is_noticed() {
    let mut play = Play::invited();
    let seen = play.invitation.base;
    let told = Version { number: seen.number - 1, ..seen };
    let effects = invite(&mut play, |invitation| (invitation.round, invitation.base) = (ROUND + 1, told));
    assert_caught(&effects, Misbehaviour::VersionWentBack { seen, told });
}

#[test]
fn a_gap_in_the_numbers_lets_no_step_be_made_again() {
    let after_a_restore = 1_798_804_800_000_000;
    let mut play = Play::invited();
    let seen = play.invitation.base;
    let told = Version { number: after_a_restore + seen.number - 1, ..seen };
    let effects = invite(&mut play, |invitation| (invitation.round, invitation.base) = (ROUND + 1, told));
    assert_caught(&effects, Misbehaviour::VersionWentBack { seen, told });

    let mut play = Play::invited();
    let told = Version { number: after_a_restore + seen.number, hash: Digest::of(b"a fork"), ..seen };
    let effects = invite(&mut play, |invitation| (invitation.round, invitation.base) = (ROUND + 1, told));
    assert_caught(&effects, Misbehaviour::VersionChanged { seen, told });
}

#[test]
fn a_version_that_changes_its_hash_is_noticed() {
    let mut play = Play::invited();
    let seen = play.invitation.base;
    let told = Version { hash: Digest::of(b"a fork"), ..seen };
    let effects = invite(&mut play, |invitation| (invitation.round, invitation.base) = (ROUND + 1, told));
    assert_caught(&effects, Misbehaviour::VersionChanged { seen, told });
}

#[test]
fn a_model_must_have_the_size_that_the_root_signed() {
    let mut play = Play::new();
    let signed = play.invitation.base.bytes;
    let effects = invite(&mut play, |invitation| invitation.base.bytes += 1);
    assert_caught(&effects, Misbehaviour::WrongModelSize { bytes: signed + 1, signed });
}
