//! Garbage that a mask hides, and how its sender answers for it.
//!
//! The simulator changes the agent's masked update and signs it afresh. The agent would see that an inquest asks about
//! other bytes than its own, and keep silent. So the simulator answers too: with a true proof if the garbage allows
//! one, and otherwise with none.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use wardround_identity::{Digest, Kit};
use wardround_protocol::{
    Answer, AnsweredEdge, InquestProof, Placed, ProofRequest, Question, SiteEvents, SiteMessage, Upload,
};
use wardround_secagg::Secrets;
use wardround_secagg::inquest::{Edge, Smallness};

use super::actor::Actor;
use super::mischief::{encoding, encoding_in, weight};
use crate::garbage::{Sender, Signing, TOP_BIT};
use crate::record::Fact;
use crate::scenario::GarbageKind;
use crate::world::words_of;

/// `honest`, with garbage of this kind under its masks.
pub fn spoil(actor: &Actor, kit: &Kit, honest: &Signing, kind: GarbageKind) -> Option<Signing> {
    let Upload { study, round, site, context, .. } = honest.upload.body.clone();
    let mut words: Vec<_> =
        honest.pieces.concat().as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
    let (world, encoding) = (&actor.host.world, encoding(actor, round)?);
    let mut rng = world.draws.of("hidden").site(actor.site).at(round).rng();
    match kind {
        GarbageKind::RandomMaskedPayload => rng.fill(&mut words[..]),
        GarbageKind::BoostedUpdate => {
            let (update, weight) = (actor.state.borrow().newest.update.clone()?, weight(actor)?);
            let own = words_of(&encoding, update.to_vec(), weight)?;
            let boosted = world.boosted(&encoding, &update, weight)?;
            let changes = boosted.into_iter().zip(own).map(|(new, old)| new.wrapping_sub(old));
            words.iter_mut().zip(changes).for_each(|(word, by)| *word = word.wrapping_add(by));
        }
        _ => words[rng.random_range(0..encoding.parameters())] ^= TOP_BIT,
    }
    let bytes: Bytes = words.into_iter().flat_map(u32::to_le_bytes).collect();
    let hash = Digest::of(&bytes);
    if kind == GarbageKind::BoostedUpdate {
        actor.host.recorder.note(Fact::Boosted { hash });
    }
    actor.state.send_modify(|state| state.spoiled.push(round));
    Some(Signing { upload: kit.key.sign(Upload { study, round, site, context, hash }), pieces: vec![bytes] })
}

/// Takes the proof requests about spoiled rounds out of the agent's site events, and answers them.
pub fn intercept(actor: &Arc<Actor>, site_events: &mut SiteEvents) {
    let (Some(pending_proofs), state) = (&mut site_events.pending_proofs, actor.state.borrow()) else {
        return;
    };
    let is_spoiled =
        |proof_request: &mut ProofRequest| state.spoiled.contains(&proof_request.placement.context.round);
    for proof_request in pending_proofs
        .proof_requests
        .extract_if(.., is_spoiled)
        .filter(|proof_request| proof_request.wants_answer)
    {
        // The agent erases the round's secrets as soon as it has these site events.
        let memory = wardround_site::stored_memory(&actor.host.folder.site_state(&actor.name));
        let round = proof_request.placement.context.round;
        let secrets = memory.map(|memory| memory.secrets_for_inquest(round).cloned());
        let Some((kit, secrets)) = state.kit.clone().zip(secrets) else { continue };
        tokio::spawn(send_proof(actor.clone(), kit, secrets, proof_request));
    }
}

async fn send_proof(
    actor: Arc<Actor>,
    kit: Kit,
    secrets: Option<Secrets>,
    request: ProofRequest,
) -> Option<()> {
    let sender = Sender::new(actor.name.clone(), kit.clone(), actor.host.recorder.clone());
    let bluff = bluff(&actor, &request)?;
    let answer =
        move || kit.key.sign(secrets.and_then(|secrets| prove(&kit, &secrets, &bluff)).unwrap_or(bluff));
    let answer = tokio::task::spawn_blocking(answer).await.ok()?;
    let message = SiteMessage::Prove(InquestProof::Answer(Box::new(answer)));
    for turn in actor.site.. {
        if sender.send(turn, &message).await {
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Some(())
}

/// The bluff with true edges and a true proof, if the garbage is within its bounds.
fn prove(kit: &Kit, secrets: &Secrets, bluff: &Answer) -> Option<Answer> {
    let Answer { question, own, claim, .. } = *bluff;
    let (context, probe) = (question.context.as_bytes(), question.probe());
    let others = || bluff.edges.iter().map(|edge| edge.other);
    let edges = others().map(|other| secrets.edge(context, &probe, own.ring_index, other).ok());
    let edges: Vec<Edge> = edges.collect::<Option<_>>()?;
    let proof = Smallness::prove(question.binding(own).as_bytes(), &claim, &edges, &mut rand::rng())?;
    let attest = |(other, edge): (_, &Edge)| {
        let commitments = edge.commitments();
        let signature = kit.key.sign(question.edge_claim(own, other, &commitments)).signature;
        AnsweredEdge { other, commitments, signature }
    };
    Some(Answer { question, own, claim, edges: others().zip(&edges).map(attest).collect(), proof })
}

/// An answer to the right question that proves nothing.
fn bluff(actor: &Actor, proof_request: &ProofRequest) -> Option<Answer> {
    let (context, own) = (&proof_request.placement.context, &proof_request.placement.own);
    let (encoding, challenge) = (encoding_in(actor, context)?, proof_request.challenge);
    let question = Question {
        study: context.study,
        round: context.round,
        context: context.digest(),
        challenge,
        shape: encoding.shape(),
        scope: proof_request.scope,
    };
    let bounds = encoding.bounds(context.capped(own.member.dealing.body.weight));
    let claim = proof_request.scope.claim(proof_request.residue, bounds);
    let counted = proof_request
        .placement
        .neighbours
        .iter()
        .filter(|other| proof_request.seal.counted[other.ring_index]);
    let edge = |other: &Placed| AnsweredEdge {
        other: other.end(),
        commitments: Default::default(),
        signature: [0; 64].into(),
    };
    Some(Answer {
        question,
        own: own.end(),
        claim,
        edges: counted.map(edge).collect(),
        proof: Default::default(),
    })
}
