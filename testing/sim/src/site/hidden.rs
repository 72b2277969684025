//! Garbage that a mask hides, and how its sender answers for it.
//!
//! The simulator changes the agent's masked update and signs it afresh. The agent would see that an inquest asks about
//! other bytes than its own, and keep silent. So the simulator answers too: with a true proof if the garbage allows
//! one, and otherwise with none.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use wardround_identity::{Digest, Kit, Time};
use wardround_protocol::{
    Answer, AnsweredEdge, InquestProof, PendingProofs, Placed, ProofRequest, Question, SiteEvents,
    SiteMessage, Upload,
};
use wardround_secagg::inquest::Claim;
use wardround_site::machine::{Effect, Identity, Input, Memory, Site};

use super::actor::Actor;
use super::mischief::{encoding, encoding_in};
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
            let (update, weight) =
                (actor.state.borrow().newest.update.clone()?, world.samples(actor.site) as u32);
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
        let Some((kit, memory)) = state.kit.clone().zip(memory) else { continue };
        let pending_proofs =
            PendingProofs { proof_requests: vec![proof_request], ..PendingProofs::default() };
        tokio::spawn(send_proof(
            actor.clone(),
            kit,
            memory,
            SiteEvents { pending_proofs: Some(pending_proofs), ..SiteEvents::nothing(site_events.cursor) },
        ));
    }
}

async fn send_proof(actor: Arc<Actor>, kit: Kit, memory: Memory, site_events: SiteEvents) -> Option<()> {
    let sender = Sender::new(actor.name.clone(), kit.clone(), actor.host.recorder.clone());
    let bluff = bluff(&actor, &kit, site_events.pending_proofs.as_ref()?.proof_requests.first()?)?;
    let proved = tokio::task::spawn_blocking(move || prove(&kit, memory, site_events)).await.ok()?;
    let message = SiteMessage::Prove(proved.unwrap_or(bluff));
    for turn in actor.site.. {
        if sender.send(turn, &message).await {
            break;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Some(())
}

/// A site that has just booted has no bytes to compare, and so proves whatever is within its bounds.
fn prove(kit: &Kit, memory: Memory, site_events: SiteEvents) -> Option<InquestProof> {
    let study = site_events.pending_proofs.as_ref()?.proof_requests.first()?.placement.context.study;
    let mut site =
        Site::new(Identity { name: kit.name(), key: kit.key.clone(), root: kit.root }, study, memory, 1);
    site.step(Input::SiteEvents(site_events), Time::now(), &mut rand::rng()).into_iter().find_map(|effect| {
        match effect {
            Effect::Prove(job) => job.run(&mut rand::rng()).ok(),
            _ => None,
        }
    })
}

fn bluff(actor: &Actor, kit: &Kit, proof_request: &ProofRequest) -> Option<InquestProof> {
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
    let bounds = proof_request.scope.update.then(|| encoding.bounds(own.member.dealing.body.weight));
    let claim = Claim { residue: proof_request.residue, bounds };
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
    let answer = Answer {
        question,
        own: own.end(),
        claim,
        edges: counted.map(edge).collect(),
        proof: Default::default(),
    };
    Some(InquestProof::Answer(Box::new(kit.key.sign(answer))))
}
