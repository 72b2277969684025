//! A coordinator tells every site the same harmful thing. The masks would cancel, so only the charter can stop it.

use wardround_identity::Time;
use wardround_protocol::{Charter, ForbiddenChange, Invitation, Range, Stage};
use wardround_site_machine::Effect;
use wardround_site_machine::Misbehaviour::{
    DeadlineBeyondCharter, SettingsAgainstCharter, TrainingBelowCharter,
};

use crate::coordinator::{Coordinator, Refusals, all};
use crate::play::*;

/// With one step on one record, each update is one patient's gradient, and a sum of them can be taken apart.
#[test]
fn it_gives_every_trainer_one_step_or_a_batch_of_one() {
    let range = Range::new(64.0, 256.0);
    for (settings, change) in [
        (r#"{"batch":128,"steps":1}"#, ForbiddenChange::NotAmendable { name: "settings.steps".into() }),
        (r#"{"batch":1,"steps":20}"#, ForbiddenChange::OutOfRange { name: "settings.batch".into(), range }),
    ] {
        let refusals = nobody_joins(|invitation| invitation.trainer_settings = settings.into());
        assert_eq!(refusals, all(0..SITES, SettingsAgainstCharter(change)));
    }
}

/// Trainers that obey the time box would take no step, and the sum would be the update of the one site that does not.
#[test]
fn it_gives_every_site_a_time_box_of_one_millisecond() {
    let refusals = nobody_joins(|invitation| invitation.expected_training_ms = 1);
    assert_eq!(refusals, all(0..SITES, TrainingBelowCharter { told_ms: 1, least_ms: 150_000 }));
}

/// With a quorum of three, two colluders read the third site's update. These sites have no memory of any study.
#[test]
fn it_shows_new_sites_the_charter_of_a_small_pilot() {
    let mut play = study();
    let pilot = Charter { signed_at: Time(1), least_quorum: 3, ..play.invitation.charter.body.clone() };
    (play.invitation.charter, play.invitation.quorum) = (play.root.sign(pilot), 3);
    for site in 0..SITES {
        let effects = play.tell(site, Stage::Keys, [play.invitation()]);
        assert!(matches!(effects[..], [Effect::NotApproved { .. }]), "{effects:?}");
    }
}

#[test]
fn settings_within_the_charter_are_no_lie() {
    let mut play = study();
    play.invitation.trainer_settings = r#"{"batch":64,"steps":20}"#.into();
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    assert_eq!(play.sent.keys.len(), SITES);
}

fn study() -> Play {
    Play::under(|charter| {
        charter.least_training_ms = 150_000;
        charter.hyperparameters.trainer_settings = r#"{"batch":128,"steps":20}"#.into();
        charter.hyperparameters.amendable = [("settings.batch".into(), Range::new(64.0, 256.0))].into();
    })
}

fn nobody_joins(change: impl FnOnce(&mut Invitation)) -> Refusals {
    let mut liar = Coordinator::new(study());
    change(&mut liar.play.invitation);
    let refusals = liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
    assert!(liar.play.sent.keys.is_empty(), "{} sites joined", liar.play.sent.keys.len());
    refusals
}

#[test]
fn no_site_trains_until_a_deadline_that_the_charter_does_not_allow() {
    let refusals = nobody_joins(|it| (it.expected_training_ms, it.extension_ms) = (200_000, 1_800_001));
    assert_eq!(refusals, all(0..SITES, DeadlineBeyondCharter { told_ms: 1_800_001, most_ms: 1_800_000 }));
}
