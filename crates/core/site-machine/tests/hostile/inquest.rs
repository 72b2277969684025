//! A coordinator that lies about the residue of a site's upload in an inquest.
//!
//! A site answers only if the residue shows an update within its bounds. So a site that considers a residue which the
//! coordinator has shifted reveals one bit of its update, by answering or by keeping silent.

use std::sync::Arc;

use wardround_protocol::{Cursor, PendingProofs, ProofRequest, SiteEvent, SiteEvents, Stage};
use wardround_secagg::inquest::{Challenge, Projection, Scope};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::coordinator::VICTIM;
use crate::play::*;

/// The site keeps the bytes of one upload only, so after the next round it could no longer check the residue.
#[test]
fn it_names_a_false_residue_now_and_asks_for_the_answer_after_the_next_upload() {
    let (mut play, proof_request) = proof_request_with_false_residue();
    let mut effects = tell_victim(
        &mut play,
        Stage::Ended,
        None,
        Some(ProofRequest { wants_answer: false, ..proof_request.clone() }),
    );

    play.invitation.round += 1;
    let invitation = play.invitation();
    play.tell_each(0..VICTIM, Stage::Keys, |_, _| invitation.clone());
    tell_victim(&mut play, Stage::Keys, Some(invitation), None);
    let committee = SiteEvent::Committee(play.committee().into());
    play.tell_each(0..VICTIM, Stage::Deal, |_, _| committee.clone());
    tell_victim(&mut play, Stage::Deal, Some(committee), None);
    let placement = SiteEvent::Placement(play.placement(&play.form(), VICTIM));
    tell_victim(&mut play, Stage::Upload, Some(placement), None);
    play.train(VICTIM, 0.5);
    assert_eq!(play.sent.uploads[&VICTIM].upload.body.round, ROUND + 1);

    effects.extend(tell_victim(&mut play, Stage::Upload, None, Some(proof_request)));
    assert_never_considered(&effects);
}

#[test]
fn it_is_caught_with_a_false_residue_and_asks_again_after_a_reboot() {
    let (mut play, proof_request) = proof_request_with_false_residue();
    let mut effects = tell_victim(&mut play, Stage::Ended, None, Some(proof_request.clone()));
    play.reboot(VICTIM);
    effects.extend(tell_victim(&mut play, Stage::Ended, None, Some(proof_request)));
    assert_never_considered(&effects);
}

#[test]
fn it_waits_for_a_reboot_before_it_names_a_false_residue() {
    let (mut play, proof_request) = proof_request_with_false_residue();
    let bytes = play.sent.uploads[&VICTIM].bytes.clone().unwrap();
    play.reboot(VICTIM);
    assert_eq!(play.sites[VICTIM].take_back_upload(bytes), Some(ROUND));
    assert_never_considered(&tell_victim(&mut play, Stage::Ended, None, Some(proof_request)));
}

/// A round that was played honestly to its end, and a proof request for the victim in which only the residue is false.
fn proof_request_with_false_residue() -> (Play, ProofRequest) {
    let (play, formed) = Play::confirmed(&[]);
    let proof_request = ProofRequest {
        placement: play.placement(&formed, VICTIM),
        committee: Arc::new(play.committee()),
        seal: Arc::new(play.seal(&formed, &[]).summary()),
        endorsement: Arc::new(play.endorsement()),
        challenge: Challenge([7; 32]),
        scope: Scope { histograms: Default::default(), update: true },
        residue: Projection::from_fn(|_| 0),
        wants_answer: true,
        disputes: Vec::new(),
    };
    (play, proof_request)
}

/// Every list of pending proofs lists the first round, so that the victim keeps its secrets.
fn tell_victim(
    play: &mut Play,
    stage: Stage,
    event: Option<SiteEvent>,
    proof_request: Option<ProofRequest>,
) -> Vec<Effect> {
    let cursor = Cursor { round: play.invitation.round, stage, voidings: 0 };
    let pending_proofs = PendingProofs {
        rounds: vec![ROUND],
        proof_requests: Vec::from_iter(proof_request),
        ..PendingProofs::default()
    };
    let site_events = SiteEvents {
        events: Vec::from_iter(event),
        pending_proofs: Some(pending_proofs),
        ..SiteEvents::nothing(cursor)
    };
    play.step(VICTIM, Input::SiteEvents(site_events))
}

#[track_caller]
fn assert_never_considered(effects: &[Effect]) {
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Prove(_))));
    assert!(
        effects.iter().any(|effect| matches!(effect, Effect::Caught { lie: Misbehaviour::FalseResidue, .. }))
    );
}
