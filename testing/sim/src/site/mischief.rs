//! What a hostile site does beside its honest agent, which still deals and holds shares for it.
//!
//! The simulator takes the masked update off the agent, and sends garbage made from it instead.

use std::sync::Arc;

use wardround_identity::Kit;
use wardround_protocol::{Keys, SiteMessage, Upload};

use super::actor::{Actor, State};
use super::forge::Forge;
use crate::control::{Deed, Mischief, Point};
use crate::garbage::{Body, Sender, Signing, repeat};
use crate::record::Fact;
use crate::scenario::{GarbageKind, Manner};
use crate::world::site_name;

/// Runs until the runner says that the round is over.
pub async fn make(actor: Arc<Actor>, mischief: Mischief) {
    let Mischief { round, deed, manner } = mischief;
    let is_over = |state: &State| state.calm_after >= round;
    let Some(sender) = sender(&actor, deed).await else { return };
    if needs_the_update(deed) {
        actor.until(|state| state.masked_in(round).is_some() || is_over(state)).await;
    }
    let signings = signings(&actor, &sender, round, deed, manner).await;
    let act = async |turn| {
        if act(&actor, &sender, deed, &signings, actor.site + turn).await {
            actor.reach(round, Point::Accepted).await;
        }
    };
    repeat(manner.requests_per_s, actor.until(is_over), act).await;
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
async fn signings(
    actor: &Arc<Actor>,
    sender: &Sender,
    round: u64,
    deed: Deed,
    manner: Manner,
) -> Vec<Signing> {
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
            let second = forge(actor, &sender.kit, &own, |forge| forge.opposite()).await;
            second.iter().for_each(|second| note_encoded(actor, &second.upload.body, -1.0));
            [own].into_iter().chain(second).collect()
        }
        Deed::Garbage(kind) if kind.is_forged() => {
            vec![forge(actor, &sender.kit, &own, move |forge| forge.spoil(kind, manner)).await.unwrap_or(own)]
        }
        _ => vec![own],
    }
}

/// Says whether an upload was accepted.
async fn act(actor: &Actor, sender: &Sender, deed: Deed, signings: &[Signing], turn: usize) -> bool {
    let deliver = |body| sender.deliver_for_a_verdict(turn, &signings[0], body);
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

async fn forge(
    actor: &Arc<Actor>,
    kit: &Kit,
    honest: &Signing,
    make: impl FnOnce(Forge) -> Option<Signing> + Send + 'static,
) -> Option<Signing> {
    let (actor, kit, honest) = (actor.clone(), kit.clone(), honest.clone());
    tokio::task::spawn_blocking(move || make(Forge::new(&actor, &kit, &honest)?)).await.ok()?
}
