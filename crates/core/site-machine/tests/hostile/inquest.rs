//! A coordinator that lies to a site in an inquest, above all about the residue of its upload.
//!
//! A site answers only if the residue shows an update within its bounds. So a site that considers a residue which the
//! coordinator has shifted reveals one bit of its update, by answering or by keeping silent.

use std::sync::Arc;

use wardround_identity::Digest;
use wardround_protocol::{
    Attestation, Cohort, Confirmation, Context, Cursor, Dealing, EdgeClaim, Endorsement, PendingProofs,
    ProofRequest, Question, SealSummary, SiteEvent, SiteEvents, Stage,
};
use wardround_secagg::inquest::{Challenge, Projection, Scope, UpdateCheck};
use wardround_secagg::{ListIndex, Ring, RingIndex};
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

/// Each of these lies has only one check to meet, since the residue is true.
#[test]
fn it_changes_one_part_of_a_proof_request_that_the_victim_would_answer() {
    let (mut play, formed) = Play::uploaded();
    let own = play.ring_index_of(&formed, VICTIM);
    let residue = true_residue(&play, &formed);
    let counting = |counted| ProofRequest { residue, ..proof_request(&play, &formed, counted) };
    let changed = |change: &dyn Fn(&mut ProofRequest)| {
        let mut proof_request = counting(vec![true; SITES]);
        change(&mut proof_request);
        proof_request
    };
    let lies = [
        (changed(&|it| it.placement.context.quorum += 1), Misbehaviour::SecondContext),
        (
            changed(&|it| it.placement = play.placement(&formed, 3)),
            Misbehaviour::WrongRingIndex { site: play.kits[3].name() },
        ),
        (changed(&|it| it.placement.neighbours.truncate(1)), Misbehaviour::WrongNeighbours),
        (changed(&|it| it.scope.histograms.0[0].row = 1_000), Misbehaviour::NoSuchRow),
        (counting(vec![true; SITES + 1]), Misbehaviour::SealSize),
        (
            counting(RingIndex::all().take(SITES).map(|other| other != own).collect()),
            Misbehaviour::NotCounted,
        ),
    ];
    let unchanged = changed(&|_| ());
    for (proof_request, expected) in lies {
        let effects = tell_victim(&mut play, Stage::Upload, None, Some(proof_request));
        assert!(
            matches!(&effects[..], [Effect::Caught { lie, .. }] if *lie == expected),
            "{expected:?}: {effects:?}"
        );
    }
    let effects = tell_victim(&mut play, Stage::Upload, None, Some(unchanged));
    assert!(effects.iter().any(|effect| matches!(effect, Effect::Prove(_))));
}

/// To open its edge with the colluder, the victim would show the secret that it shares with the key's true owner.
#[test]
fn a_colluder_deals_an_honest_sites_mask_key_and_disputes_its_edge_with_the_victim() {
    const COLLUDER: usize = 0;
    let mut play = Play::dealt();
    let mut members = play.members();
    let mask_key = members[1].dealing.body.mask_key;
    members[COLLUDER].dealing =
        play.kits[COLLUDER].key.sign(Dealing { mask_key, ..members[COLLUDER].dealing.body.clone() });
    let mut formed = play.form_of(Cohort::arrange(members));
    formed.context.ring = Ring::complete(SITES as u32);
    play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, VICTIM))]);
    play.train(VICTIM, 0.5);

    let mut proof_request = proof_request(&play, &formed, vec![true; SITES]);
    proof_request.residue = true_residue(&play, &formed);
    let (ProofRequest { challenge, scope, .. }, Context { study, round, .. }) =
        (proof_request.clone(), &formed.context);
    let (context, shape) = (formed.context.digest(), play.encoding(&formed).shape());
    let question = Question { study: *study, round: *round, context, challenge, shape, scope };
    let [own, other] = [COLLUDER, VICTIM].map(|site| play.placement(&formed, site).own.end());
    let commitments = Digest::of(b"not the victim's");
    let signature = play.kits[COLLUDER].key.sign(EdgeClaim { question, own, other, commitments }).signature;
    proof_request.disputes.push((own.ring_index, Attestation { commitments, signature }));

    let effects = tell_victim(&mut play, Stage::Upload, None, Some(proof_request));
    assert!(!effects.iter().any(|effect| matches!(effect, Effect::Prove(_))));
    assert!(
        effects.iter().any(|it| matches!(it, Effect::Caught { lie: Misbehaviour::FalseDispute { .. }, .. }))
    );
}

#[test]
fn a_site_that_has_lost_its_upload_considers_no_residue_with_noise_or_without() {
    for play in [Play::new(), Play::private(8.0, 10)] {
        let (mut play, proof_request) = false_residue_in(play);
        play.reboot(VICTIM);
        let effects = tell_victim(&mut play, Stage::Ended, None, Some(proof_request));
        assert!(!effects.iter().any(|effect| matches!(effect, Effect::Prove(_))));
        assert!(effects.iter().any(|effect| matches!(effect, Effect::CannotProve { .. })));
    }
}

#[test]
fn a_site_with_noise_that_has_kept_its_upload_catches_a_false_residue_after_a_reboot() {
    let (mut play, proof_request) = false_residue_in(Play::private(8.0, 10));
    let bytes = play.sent.uploads[&VICTIM].bytes.clone().unwrap();
    play.reboot(VICTIM);
    assert_eq!(play.sites[VICTIM].take_back_upload(bytes), Some(ROUND));
    assert_never_considered(&tell_victim(&mut play, Stage::Ended, None, Some(proof_request)));
}

/// A round that was played honestly to its end, and a proof request for the victim in which only the residue is false.
fn proof_request_with_false_residue() -> (Play, ProofRequest) {
    false_residue_in(Play::new())
}

fn false_residue_in(mut play: Play) -> (Play, ProofRequest) {
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    let formed = play.form();
    play.upload_all(&formed);
    let proof_request = proof_request(&play, &formed, vec![true; SITES]);
    (play, proof_request)
}

/// The residue that the victim's upload has for [`proof_request`], if every site is counted.
fn true_residue(play: &Play, formed: &Formed) -> Projection {
    let ProofRequest { challenge, scope, placement, .. } = proof_request(play, formed, vec![true; SITES]);
    let (context, shape) = (formed.context.digest(), play.encoding(formed).shape());
    let Context { study, round, .. } = formed.context;
    let probe = Question { study, round, context, challenge, shape, scope }.probe();
    let secrets = play.stored[VICTIM].secrets_for_inquest(round).unwrap();
    let masks =
        secrets.own_masks(context.as_bytes(), placement.own.ring_index, shape.histogram_words().start);
    let bytes = play.sent.uploads[&VICTIM].bytes.as_ref().unwrap();
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes));
    probe.residue_of_words(&words, &masks.negated())
}

/// A request to the victim with a false residue, about a counted set that every holder has signed.
fn proof_request(play: &Play, formed: &Formed, counted: Vec<bool>) -> ProofRequest {
    let (seal, Context { study, round, .. }) =
        (SealSummary { counted: counted.into(), uploads: Digest::default() }, &formed.context);
    let confirmation =
        Confirmation { study: *study, round: *round, context: formed.context.digest(), seal: seal.digest() };
    let sign =
        |holder: usize| (holder_index_of(holder), play.kits[holder].key.sign(confirmation.clone()).signature);
    ProofRequest {
        placement: play.placement(formed, VICTIM),
        committee: Arc::new(play.committee()),
        seal: Arc::new(seal),
        endorsement: Arc::new(Endorsement { signatures: (0..HOLDERS).map(sign).collect() }),
        challenge: Challenge([7; 32]),
        scope: Scope { histograms: Default::default(), update: UpdateCheck::Length },
        residue: Projection::from_fn(|_| 0),
        wants_answer: true,
        disputes: Vec::new(),
    }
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
