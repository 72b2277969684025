//! An upload's proof and trailer, and the noise that a dealing pledges.

use bytes::Bytes;
use wardround_identity::Signed;
use wardround_identity::codec;
use wardround_protocol::{Charter, Charters};
use wardround_protocol::{Cursor, SiteEvent, SiteEvents, Stage, WithdrawalCause};
use wardround_site_machine::{Effect, Input};

use crate::play::*;
use crate::{NOTHING, kinds};

/// Site 0 has offered its words, and has yet to prove them.
fn words_sent() -> (Play, Formed) {
    let mut play = Play::dealt();
    let formed = play.form();
    play.tell(0, Stage::Upload, play.story(&formed, 0));
    play.train(0, 0.5);
    (play, formed)
}

/// Tells site 0 of an event, and returns its effects with the jobs among them.
fn tell_only(play: &mut Play, stage: Stage, event: SiteEvent) -> Vec<Effect> {
    play.step_only(0, site_events(Cursor { round: play.invitation.round, stage, voidings: 0 }, [event]))
}

#[test]
fn the_words_are_offered_before_the_proof_is_made_and_one_true_trailer_follows() {
    let (mut play, formed) = words_sent();
    assert!(play.sent.uploads[&0].trailer.is_none() && play.sites[0].needs_upload());
    assert_eq!(kinds(&play.prove(0)), ["trailer"]);
    assert!(play.trailer(&formed, 0).verify().is_ok());

    let first = play.sent.uploads[&0].trailer.clone();
    let voided = Cursor { round: ROUND, stage: Stage::Upload, voidings: 1 };
    assert_eq!(kinds(&play.tell_at(0, voided, play.story(&formed, 0))), ["upload"]);
    play.train(0, 0.9);
    assert!(play.proof_jobs.is_empty());
    assert_eq!(play.sent.uploads[&0].trailer, first);
}

#[test]
fn from_its_second_round_on_a_site_prepares_its_prover_while_it_trains() {
    let (mut play, _) = words_sent();
    play.prove(0);
    play.next_round();
    play.invite_and_deal();
    play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), 0))]);
    assert!(matches!(play.proof_jobs[..], [(0, Effect::Prepare(_))]));
    assert_eq!(kinds(&play.prove(0)), NOTHING);
    play.train(0, 0.5);
    assert!(matches!(play.proof_jobs[..], [(0, Effect::Prove(_))]));
}

#[test]
fn a_prover_is_prepared_before_the_cohort_forms_and_is_used_only_if_the_statement_has_stayed() {
    for has_other_weight in [false, true] {
        let (mut play, _) = words_sent();
        play.prove(0);
        for is_ahead in [false, true] {
            if is_ahead && has_other_weight {
                play.step(0, Input::Samples(7));
            }
            play.next_round();
            play.invite_and_deal();
            assert_eq!(play.proof_jobs.len(), usize::from(is_ahead));
            let formed = play.form();
            play.tell(0, Stage::Upload, play.story(&formed, 0));
            assert_eq!(play.proof_jobs.len(), 1 + usize::from(is_ahead && has_other_weight));
            play.train(0, 0.5);
            play.prove(0);
            assert!(play.trailer(&formed, 0).verify().is_ok());
        }
    }
}

#[test]
fn a_site_that_reboots_between_its_words_and_its_trailer_proves_nothing_and_has_no_bytes_to_send() {
    let (mut play, formed) = words_sent();
    let (before, file) = (play.sent.uploads[&0].upload.clone(), play.kept_file(0));
    play.reboot(0);
    assert_eq!(play.sites[0].take_back_upload(file), None);
    assert_eq!(kinds(&play.tell(0, Stage::Upload, play.story(&formed, 0))), ["upload"]);
    assert_eq!(kinds(&play.train(0, 0.5)), NOTHING);
    let outgoing = &play.sent.uploads[&0];
    assert_eq!((&outgoing.upload, &outgoing.words, &outgoing.trailer), (&before, &None, &None));
    assert!(play.proof_jobs.is_empty());
}

#[test]
fn a_site_that_has_kept_its_trailer_too_offers_the_same_bytes_unless_one_is_damaged() {
    let (mut play, formed) = words_sent();
    play.prove(0);
    let (before, file) = (play.sent.uploads[&0].clone(), play.kept_file(0));
    let words = before.words.as_ref().unwrap().len();
    play.reboot(0);
    for at in (words - 1..file.len()).step_by(997).chain([0]).chain(file.len() - 9..file.len()) {
        let mut damaged = file.to_vec();
        damaged[at] ^= 1;
        assert_eq!(play.sites[0].take_back_upload(Bytes::from(damaged)), None, "byte {at} of {}", file.len());
        assert_eq!(play.sites[0].take_back_upload(file.slice(..at)), None);
    }
    assert_eq!(play.sites[1].take_back_upload(file.clone()), None);
    assert_eq!(play.sites[0].take_back_upload(file), Some(ROUND));
    assert_eq!(kinds(&play.tell(0, Stage::Upload, play.story(&formed, 0))), ["upload"]);
    let parts = |it: &wardround_site_machine::Outgoing<Bytes>| -> [Option<Bytes>; 2] {
        [it.words.clone(), it.trailer.clone()]
    };
    assert_eq!(parts(&play.sent.uploads[&0]), parts(&before));
    assert!(play.proof_jobs.is_empty());
}

#[test]
fn a_proof_is_stopped_or_left_unsigned_once_the_site_has_withdrawn() {
    for is_made in [false, true] {
        let (mut play, _) = words_sent();
        let prepared = play.run_proof_job(0).unwrap();
        play.step(0, prepared);
        let early = is_made.then(|| play.run_proof_job(0).unwrap());
        play.step(0, Input::Failed { round: ROUND, cause: WithdrawalCause::UpdateLost });
        let proven = early.or_else(|| play.run_proof_job(0)).unwrap();
        assert!(matches!(&proven, Input::Proven(it) if it.is_made() == is_made && it.fault().is_none()));
        assert_eq!(kinds(&play.step(0, proven)), NOTHING);
    }
}

#[test]
fn a_site_with_noise_deals_only_once_it_has_committed_to_that_and_then_draws_for_the_next_round() {
    let mut play = Play::private(8.0, 10);
    play.tell_each(0..HOLDERS, Stage::Keys, |play, _| play.invitation());
    let committee = SiteEvent::Committee(play.committee().into());
    assert_eq!(kinds(&tell_only(&mut play, Stage::Deal, committee)), ["persist"]);
    let noise = play.noise_jobs.remove(0).1.run(wardround_gaussian::sample, &mut rand::rng());
    assert_eq!(kinds(&play.step_only(0, noise)), ["deal", "draw noise"]);
    assert!(play.sent.deals[&0].dealing.body.noise.is_some());
}

#[test]
fn noise_that_is_too_late_for_the_cohort_is_not_pledged() {
    let mut play = Play::private(8.0, 10);
    play.tell_each(0..HOLDERS, Stage::Keys, |play, _| play.invitation());
    let committee = SiteEvent::Committee(play.committee().into());
    tell_only(&mut play, Stage::Deal, committee);
    play.tell(0, Stage::Upload, []);
    let noise = play.noise_jobs.remove(0).1.run(wardround_gaussian::sample, &mut rand::rng());
    assert_eq!(kinds(&play.step_only(0, noise)), NOTHING);
}

#[test]
fn a_site_draws_its_noise_as_soon_as_it_has_the_approved_charter() {
    let mut play = Play::private(8.0, 10);
    let mut charter = play.invitation.charter.clone();
    let mut tell = |charter: &Signed<Charter>| {
        let charters = Charters {
            history: vec![charter.clone()],
            proposed: None,
            mark: Default::default(),
            finished: false,
        };
        let events =
            SiteEvents { charter: codec::encode(&charters), ..SiteEvents::nothing(Cursor::default()) };
        kinds(&play.step_only(0, Input::SiteEvents(events)))
    };
    charter.body.max_rounds += 1;
    assert_eq!(tell(&charter), NOTHING);
    charter.body.max_rounds -= 1;
    assert_eq!(tell(&charter), ["draw noise"]);
    assert_eq!(tell(&charter), NOTHING);
}
