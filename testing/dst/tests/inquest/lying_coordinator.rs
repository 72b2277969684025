//! An inquest must not be a way to learn about an update, or to frame a site.

use std::sync::Arc;

use wardround_fixtures::{CurrentStudy, admit, root};
use wardround_identity::{Digest, Role};
use wardround_protocol::{
    Answer, Attestation, Conviction, FalseEdge, InquestProof, Offence, Poll, ProofRequest,
};
use wardround_secagg::inquest::Projection;
use wardround_secagg::{End, RingIndex};
use wardround_site::machine::{Effect, Input, Misbehaviour, NoProof};

use crate::alliance::Alliance;
use crate::hospital::Hospital;
use crate::troubles::spot_checked;

const FIRST_ELEMENT_ROW: usize = 16;

type Reaction = Result<Vec<InquestProof>, NoProof>;

/// What the site makes of its proof request, once `tamper` has been at it.
fn request_proof(alliance: &mut Alliance, site: usize, tamper: impl FnOnce(&mut ProofRequest)) -> Reaction {
    let hospital = &mut alliance.hospitals[site];
    let mut site_events = alliance
        .ledger
        .site_events(
            &hospital.me.name,
            Poll { study: alliance.ledger.study().unwrap().digest, ..Poll::default() },
        )
        .unwrap();
    tamper(&mut site_events.pending_proofs.as_mut().unwrap().proof_requests[0]);
    let react = |effect| match effect {
        Effect::Prove(job) => Some(job.run(&mut rand::rng())),
        Effect::Caught { lie, .. } => Some(Err(lie.into())),
        _ => None,
    };
    hospital.step(Input::SiteEvents(site_events)).into_iter().filter_map(react).collect()
}

fn answer(reaction: Reaction) -> Answer {
    match reaction.unwrap().remove(0) {
        InquestProof::Answer(answer) => answer.body,
        other => panic!("{other:?}"),
    }
}

fn nudge(proof_request: &mut ProofRequest, by: u32) {
    proof_request.residue =
        proof_request.residue + Projection::from_fn(|row| if row == FIRST_ELEMENT_ROW { by } else { 0 });
}

/// A counted site next to the one that gave this answer. Places on the ring follow from hashes, so it must be looked up.
fn neighbour_of(answer: &Answer, alliance: &Alliance) -> usize {
    let key = answer.edges[0].other.key;
    let has_key = |site: &Hospital| site.stored.secrets().is_some_and(|secrets| secrets.mask_key() == key);
    alliance.hospitals.iter().position(has_key).unwrap()
}

/// What `from` signed of its edge with `to`.
fn dispute(from: &Answer, to: &Answer) -> (RingIndex, Attestation) {
    (from.own.ring_index, from.edges.iter().find(|edge| edge.other == to.own).unwrap().attestation())
}

#[test]
fn a_site_answers_one_challenge_even_across_reboots() {
    let (mut alliance, counted) = spot_checked();
    let first = answer(request_proof(&mut alliance, counted[0], |_| ()));
    assert_eq!(request_proof(&mut alliance, counted[0], |_| ()), Ok(vec![]));
    for _ in 0..2 {
        let second =
            request_proof(&mut alliance, counted[0], |proof_request| proof_request.challenge.0[0] ^= 1);
        assert_eq!(second, Err(Misbehaviour::SecondChallenge.into()));
        // The agent erases its upload once it has checked a question against it.
        alliance.hospitals[counted[0]].kept_upload = None;
        alliance.hospitals[counted[0]].reboot();
    }
    assert_eq!(answer(request_proof(&mut alliance, counted[0], |_| ())).edges, first.edges);
}

#[test]
fn a_false_residue_gets_no_answer_however_near_it_is() {
    let (mut alliance, counted) = spot_checked();
    for (site, by) in [(counted[0], 1), (counted[1], 1 << 31)] {
        assert_eq!(
            request_proof(&mut alliance, site, |proof_request| nudge(proof_request, by)),
            Err(Misbehaviour::FalseResidue.into())
        );
    }
}

#[test]
fn a_rebooted_site_considers_one_residue_and_only_the_true_one() {
    let (mut alliance, counted) = spot_checked();
    alliance.hospitals[counted[0]].reboot();
    assert_eq!(
        request_proof(&mut alliance, counted[0], |proof_request| nudge(proof_request, 1 << 31)),
        Err(Misbehaviour::FalseResidue.into())
    );
    answer(request_proof(&mut alliance, counted[1], |_| ()));
    alliance.hospitals[counted[1]].kept_upload = None;
    alliance.hospitals[counted[1]].reboot();
    let again = request_proof(&mut alliance, counted[1], |proof_request| nudge(proof_request, 1 << 30));
    assert_eq!(again, Err(Misbehaviour::SecondChallenge.into()));
}

/// An honest site's row is out of bounds only by a rare chance, so this narrows the bounds that it has stored.
#[test]
fn a_site_never_signs_a_proof_that_fails() {
    let (mut alliance, counted) = spot_checked();
    let site = &mut alliance.hospitals[counted[0]];
    let mut stored = serde_json::to_value(&site.stored).unwrap();
    for case in stored["cases"].as_object_mut().unwrap().values_mut() {
        case["bounds"]["elements"] = 1.into();
    }
    site.stored = serde_json::from_value(stored).unwrap();
    site.reboot();
    assert_eq!(request_proof(&mut alliance, counted[0], |_| ()), Err(NoProof::OutOfBounds));
}

/// Whether the site can answer a shifted residue would tell a bit of its update.
#[test]
fn a_site_that_has_lost_its_upload_answers_no_false_residue() {
    let (mut alliance, counted) = spot_checked();
    for (&site, by) in counted.iter().zip([0, 1, 1 << 31]) {
        alliance.hospitals[site].kept_upload = None;
        alliance.hospitals[site].reboot();
        assert_eq!(request_proof(&mut alliance, site, |proof_request| nudge(proof_request, by)), Ok(vec![]));
    }
}

#[test]
fn there_is_no_inquest_on_a_set_that_the_holders_did_not_confirm() {
    type Lie = (fn(&mut ProofRequest), fn(&Misbehaviour) -> bool);
    let lies: [Lie; 5] = [
        (
            |proof_request| _ = Arc::make_mut(&mut proof_request.endorsement).signatures.pop(),
            |lie| matches!(lie, Misbehaviour::TooFewConfirmations { .. }),
        ),
        (
            |proof_request| {
                let signatures = &mut Arc::make_mut(&mut proof_request.endorsement).signatures;
                signatures[1] = signatures[0];
            },
            |lie| matches!(lie, Misbehaviour::TooFewConfirmations { .. }),
        ),
        (
            |proof_request| Arc::make_mut(&mut proof_request.seal).counted.fill(true),
            |lie| matches!(lie, Misbehaviour::ForgedConfirmation { .. }),
        ),
        (
            |proof_request| Arc::make_mut(&mut proof_request.committee).holders.reverse(),
            |lie| matches!(lie, Misbehaviour::SecondContext),
        ),
        (
            |proof_request| {
                proof_request.placement.neighbours[0].member =
                    proof_request.placement.neighbours[1].member.clone()
            },
            |lie| matches!(lie, Misbehaviour::NotInCohort { .. }),
        ),
    ];
    let (mut alliance, counted) = spot_checked();
    for (site, (tamper, is_named)) in counted.into_iter().zip(lies) {
        let reaction = request_proof(&mut alliance, site, tamper);
        assert!(matches!(&reaction, Err(NoProof::Misbehaved(lie)) if is_named(lie)), "{reaction:?}");
    }
}

#[test]
fn no_edge_between_honest_sites_is_opened() {
    let (mut alliance, counted) = spot_checked();
    let own = answer(request_proof(&mut alliance, counted[0], |_| ()));
    let neighbour = neighbour_of(&own, &alliance);
    let same = answer(request_proof(&mut alliance, neighbour, |_| ()));
    let (ring_index, genuine) = dispute(&same, &own);
    let forged = Attestation { commitments: Digest::of(b"other"), ..genuine };
    let of_another_edge = same.edges.iter().find(|edge| edge.other != own.own).unwrap().attestation();
    for attestation in [forged, of_another_edge, genuine] {
        let reaction = request_proof(&mut alliance, counted[0], |proof_request| {
            proof_request.disputes.push((ring_index, attestation))
        });
        assert_eq!(reaction, Err(Misbehaviour::FalseDispute { ring_index }.into()));
    }
}

#[test]
fn answers_to_different_challenges_cannot_be_set_against_each_other() {
    let (mut alliance, counted) = spot_checked();
    let own = answer(request_proof(&mut alliance, counted[0], |_| ()));
    // What a neighbour would sign if it were told another challenge.
    let neighbour = &alliance.hospitals[neighbour_of(&own, &alliance)];
    let (key, secrets) = (neighbour.me.key.clone(), neighbour.stored.secrets().unwrap().clone());
    let end = own.edges.iter().map(|edge| edge.other).find(|end| end.key == secrets.mask_key()).unwrap();
    let mut question = own.question;
    question.challenge.0[0] ^= 1;
    let edge = secrets.edge(question.context.as_bytes(), &question.probe(), end.ring_index, own.own).unwrap();
    let signed = key.sign(question.edge_claim(end, own.own, &edge.commitments()));
    let attestation = Attestation { commitments: signed.body.commitments, signature: signed.signature };
    let reaction = request_proof(&mut alliance, counted[0], |proof_request| {
        proof_request.disputes.push((end.ring_index, attestation))
    });
    assert_eq!(reaction, Err(Misbehaviour::FalseDispute { ring_index: end.ring_index }.into()));
}

#[test]
fn an_honest_answer_or_edge_is_no_evidence() {
    let (mut alliance, counted) = spot_checked();
    let secrets = alliance.hospitals[counted[0]].stored.secrets().unwrap().clone();
    let own = answer(request_proof(&mut alliance, counted[0], |_| ()));
    let (me, edge) = (&alliance.hospitals[counted[0]].me, &own.edges[0]);
    let claim = edge.attestation().signed(own.question, own.own, edge.other);
    let false_edge = |other: &End, by_signer| {
        let disclosure = secrets.open_edge(own.question.context.as_bytes(), &other.key).unwrap();
        Offence::FalseEdge(FalseEdge { claim: claim.clone(), disclosure, by_signer }.into())
    };
    let mut stripped = me.key.sign(own.clone());
    stripped.body.proof = Default::default();
    let offences = [
        Offence::FailedProof(me.key.sign(own.clone()).into()),
        Offence::FailedProof(stripped.into()),
        false_edge(&edge.other, true),
        false_edge(&edge.other, false),
        false_edge(&own.edges[1].other, true),
    ];
    for offence in offences {
        let membership = admit(me.name.as_str(), Role::Site, &me.key);
        let conviction = Conviction { round: own.question.round, membership, offence };
        assert!(!conviction.is_proved(&root().public(), &alliance.ledger.study().unwrap().charter.body));
    }
}
