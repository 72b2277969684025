//! What a hostile site does beside its honest agent, which still deals and holds shares for it.
//!
//! The simulator takes the masked update off the agent, and sends garbage made from it instead.

use std::sync::Arc;

use bytes::Bytes;
use wardround_identity::{Digest, Kit};
use wardround_protocol::{Context, Keys, SiteMessage, Upload};
use wardround_secagg::encoding::Encoding;

use super::actor::{Actor, State};
use super::hidden;
use crate::control::{Deed, Mischief, Point};
use crate::garbage::{Body, Sender, Signing, repeat};
use crate::record::Fact;
use crate::scenario::GarbageKind;
use crate::world::{site_name, words_of};

/// Runs until the runner says that the round is over.
pub async fn make(actor: Arc<Actor>, mischief: Mischief) {
    let Mischief { round, deed, per_s } = mischief;
    let is_over = |state: &State| state.calm_after >= round;
    let Some(sender) = sender(&actor, deed).await else { return };
    if needs_the_update(deed) {
        actor.until(|state| state.masked_in(round).is_some() || is_over(state)).await;
    }
    let signings = signings(&actor, &sender, round, deed).await;
    let act = async |turn| {
        if act(&actor, &sender, deed, &signings, actor.site + turn).await {
            actor.reach(round, Point::Accepted).await;
        }
    };
    repeat(per_s, actor.until(is_over), act).await;
}

/// Notes, for the verdict, that these bytes stand for the site's update times `factor`.
pub fn note_encoded(actor: &Actor, upload: &Upload, factor: f32) {
    let Upload { site, round, hash, .. } = upload.clone();
    actor.host.recorder.note(Fact::Encoded { site, round, hash, factor });
}

async fn sender(actor: &Actor, deed: Deed) -> Option<Sender> {
    actor.until(|state| state.kit.is_some()).await;
    let state = actor.state.borrow();
    let mut kit = state.kit.clone()?;
    if deed == Deed::UseOldCertificate {
        kit = Kit::new(kit.root, kit.key, state.old_certificate.clone()?, kit.nodes).ok()?;
    }
    Some(Sender::new(actor.name.clone(), kit, actor.host.recorder.clone()))
}

fn needs_the_update(deed: Deed) -> bool {
    use GarbageKind::{EnrolledButNotInvited, RandomProtocolBytes};
    !matches!(deed, Deed::SendThoughRevoked | Deed::Garbage(EnrolledButNotInvited | RandomProtocolBytes))
}

/// What is to be sent. A site that the round has left without a masked update makes one up.
async fn signings(actor: &Arc<Actor>, sender: &Sender, round: u64, deed: Deed) -> Vec<Signing> {
    use GarbageKind::{BoostedUpdate, OneMaskedElementCorruptedBeforeSigning, RandomMaskedPayload};
    let study = actor.state.borrow().study;
    let made_up = |round| sender.made_up(study, round, actor.name.clone());
    let (own, earlier) = {
        let state = actor.state.borrow();
        (state.masked_in(round).cloned(), state.newest.masked_before.clone())
    };
    let own = own.unwrap_or_else(|| made_up(round));
    let body = own.upload.body.clone();
    let signed_as = |body| Signing { upload: sender.kit.key.sign(body), pieces: own.pieces.clone() };
    match deed {
        Deed::Garbage(GarbageKind::ReplayPreviousRound) => {
            // As it was, and relabelled: a node answers the first with its old receipt if it was accepted then.
            let earlier = earlier.unwrap_or_else(|| made_up(round - 1));
            let upload = sender.kit.key.sign(Upload { round, ..earlier.upload.body.clone() });
            vec![Signing { upload, ..earlier.clone() }, earlier]
        }
        Deed::Garbage(GarbageKind::FutureRound) => vec![signed_as(Upload { round: round + 1, ..body })],
        Deed::Garbage(GarbageKind::ClaimsOtherSitesId) => {
            let victim = actor.state.borrow().newest.neighbour.clone();
            vec![signed_as(Upload { site: victim.unwrap_or_else(|| site_name(actor.site ^ 1)), ..body })]
        }
        Deed::Garbage(GarbageKind::TwoDifferentUpdates) => {
            let (actor, kit, first) = (actor.clone(), sender.kit.clone(), own.clone());
            let second = tokio::task::spawn_blocking(move || opposite(&actor, &kit, &first)).await;
            [own].into_iter().chain(second.ok().flatten()).collect()
        }
        Deed::Garbage(
            kind @ (RandomMaskedPayload | OneMaskedElementCorruptedBeforeSigning | BoostedUpdate),
        ) => {
            let (actor, kit, honest) = (actor.clone(), sender.kit.clone(), own.clone());
            let spoiled =
                tokio::task::spawn_blocking(move || hidden::spoil(&actor, &kit, &honest, kind)).await;
            vec![spoiled.ok().flatten().unwrap_or(own)]
        }
        _ => vec![own],
    }
}

/// Says whether an upload was accepted.
async fn act(actor: &Actor, sender: &Sender, deed: Deed, signings: &[Signing], turn: usize) -> bool {
    let deliver = |body| sender.deliver(turn, &signings[0], body);
    let Upload { round, site, .. } = signings[0].upload.body.clone();
    let kind = match deed {
        Deed::Garbage(kind) => kind,
        Deed::UseOldCertificate => GarbageKind::SameUpdateToEveryReplica,
        Deed::SendThoughRevoked => return deliver(Body::Whole).await,
    };
    match kind {
        GarbageKind::SameUpdateToEveryReplica | GarbageKind::TwoDifferentUpdates => {
            actor.reach(round, Point::BeforeLastByte).await;
            sender.deliver_everywhere(signings).await
        }
        GarbageKind::ReplayPreviousRound => {
            sender.deliver(turn, &signings[1], Body::Whole).await;
            deliver(Body::Whole).await
        }
        GarbageKind::OneElementShort => deliver(Body::OneElementShort).await,
        GarbageKind::EndlessBody => deliver(Body::Endless).await,
        GarbageKind::OneBytePerSecond => deliver(Body::OneBytePerSecond).await,
        GarbageKind::RandomProtocolBytes => {
            sender.send_noise(turn, actor.host.world.draws.of("noise").site(actor.site).at(round)).await;
            false
        }
        GarbageKind::ClaimsOtherSitesId => {
            let keys = actor.state.borrow().newest.keys.clone();
            if let Some(keys) = keys {
                sender
                    .send(turn, &SiteMessage::Keys(sender.kit.key.sign(Keys { site, round, ..keys })))
                    .await;
            }
            deliver(Body::Whole).await
        }
        _ => deliver(Body::Whole).await,
    }
}

/// A second upload that is just as valid: the negated update under the same masks.
fn opposite(actor: &Actor, kit: &Kit, first: &Signing) -> Option<Signing> {
    let Upload { study, round, site, context, .. } = first.upload.body.clone();
    let (encoding, update) = (encoding(actor, round)?, actor.state.borrow().newest.update.clone()?);
    let weight = weight(actor)?;
    let words = |sign: f32| {
        let update = update.iter().map(|value| sign * value).collect();
        words_of(&encoding, update, weight)
    };
    let masked = first.pieces.concat();
    let masked = masked.as_chunks().0.iter().map(|word| u32::from_le_bytes(*word));
    let changes = words(1.0)?.into_iter().zip(words(-1.0)?).map(|(old, new)| new.wrapping_sub(old));
    let bytes: Bytes =
        masked.zip(changes).flat_map(|(word, by)| word.wrapping_add(by).to_le_bytes()).collect();
    let upload = Upload { study, round, site, context, hash: Digest::of(&bytes) };
    note_encoded(actor, &upload, -1.0);
    Some(Signing { upload: kit.key.sign(upload), pieces: vec![bytes] })
}

/// What the site's true samples count for in its newest round.
pub fn weight(actor: &Actor) -> Option<u32> {
    Some(actor.state.borrow().newest.context.as_ref()?.capped(actor.host.world.samples(actor.site) as u32))
}

pub fn encoding(actor: &Actor, round: u64) -> Option<Encoding> {
    encoding_in(actor, actor.state.borrow().newest.context.as_ref().filter(|context| context.round == round)?)
}

pub fn encoding_in(actor: &Actor, context: &Context) -> Option<Encoding> {
    let world = &actor.host.world;
    world.layout().encoding(&world.scenario.declared.limits(), &context.calibration, context.weights).ok()
}
