//! An agent's link to one node, through which the simulator sees every request, records it, and can hold it up.

mod upload;

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::Serialize;
use wardround_client::{Error, Node};
use wardround_identity::{Certificate, NodeAddress, Signed, Time, codec};
use wardround_merkle::Hash;
use wardround_protocol::{
    ClusterConfig, ConsistencyQuery, Enclosed, ModelQuery, Offer, OfferQuery, Placement, Poll, SiteEvent,
    SiteEvents, SiteMessage, SpeedTest, Stage, Upload, UploadQuery, Version,
};
use wardround_secagg::Secret;
use wardround_site::{Link, ModelPieces, UploadPieces};

use super::actor::Actor;
use super::shape::{Shape, has_only_samples};
use super::{inquest, mischief, shares};
use crate::control::Point;
use crate::record::{Fact, Reply, Request};

#[derive(Clone)]
pub struct Watched {
    pub node: Node,
    pub actor: Arc<Actor>,
}

impl Link for Watched {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        let mut enclosed = None;
        let polling = async {
            let mut site_events = self.node.poll_with_heartbeats(poll, on_heartbeat).await?;
            enclosed = site_events.model.take();
            Ok(site_events)
        };
        let mut site_events =
            self.exchange(Request::Poll { after: poll.after }, poll, polling, Reply::of_site_events).await?;
        site_events.model = enclosed;
        self.record_enclosed_model(&site_events);
        for point in points_in(&site_events).filter(|_| site_events.cursor > poll.after) {
            self.actor.reach(site_events.cursor.round, point).await;
        }
        for event in &site_events.events {
            match event {
                SiteEvent::Invited(invitation) => {
                    self.actor
                        .state
                        .send_modify(|state| state.charter = Some(invitation.charter.body.clone()));
                }
                SiteEvent::Committee(committee) => shares::note_committee(&self.actor, committee),
                SiteEvent::Placement(placement) => note_placement(&self.actor, placement).await,
                _ => {}
            }
        }
        self.actor.audible().await;
        inquest::intercept(&self.actor, &mut site_events);
        Ok(site_events)
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        if let SiteMessage::Keys(keys) = message {
            self.actor.state.send_modify(|state| state.newest.keys = Some(keys.body.clone()));
        }
        // A site whose keys went ahead sends none after the invitation, so its deal is its first word in the round.
        let has_sent_keys =
            self.actor.state.borrow().newest.keys.as_ref().is_some_and(|it| it.round == message.round());
        let (before, after) = match message {
            SiteMessage::Keys(_) => (Some(Point::BeforeKeys), None),
            SiteMessage::Deal(_) => ((!has_sent_keys).then_some(Point::BeforeKeys), Some(Point::Dealt)),
            SiteMessage::Release(release) if release.body.secret == Secret::MaskKey => {
                (Some(Point::BeforeMaskKeys), Some(Point::MaskKeysReleased))
            }
            SiteMessage::Release(_) | SiteMessage::LockedRelease(_) => {
                (Some(Point::BeforeRelease), Some(Point::Released))
            }
            _ => (None, None),
        };
        if let Some(point) = before {
            self.actor.audible().await;
            self.actor.reach(message.round(), point).await;
        }
        let spoiled = shares::spoil(&self.actor.state.borrow(), message);
        let message = spoiled.as_ref().unwrap_or(message);
        self.exchange(message.into(), message, self.node.send(message), |()| Reply::Done).await?;
        if let Some(point) = after {
            self.actor.reach(message.round(), point).await;
        }
        Ok(())
    }

    async fn offer(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        self.actor.until(|state| state.caught != Some(upload.body.round)).await;
        self.actor.state.send_modify(|state| _ = state.offered.insert(upload.body.round, upload.clone()));
        let garbage = self.actor.state.borrow().newest.trained_as;
        garbage.iter().for_each(|kind| mischief::note_encoded(&self.actor, &upload.body, kind.factor()));
        if self.actor.state.borrow().withholds_upload() {
            return Ok(Offer::SendFrom(self.actor.state.borrow().collected_bytes(&upload.body)));
        }
        self.offer_with(upload, hints).await
    }

    /// A site with a part in the scenario is caught at its offer.
    fn may_skip_offer(&self, upload: &Signed<Upload>) -> bool {
        self.actor.state.send_if_modified(|state| {
            let is_ordinary = state.part.garbage.is_none() && !state.withholds_upload();
            state.offered.extend(is_ordinary.then(|| (upload.body.round, upload.clone())));
            is_ordinary
        })
    }

    async fn upload(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        upload::send(self, query, rest).await.map_err(|error| self.actor.heedless(error))
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        self.actor.audible().await;
        let mut exchange = self.actor.begin(self.node.id(), Request::SpeedTest);
        exchange.exchange.up_bytes = body.len() as u64;
        let result = self.actor.aloud(self.node.test_speed(body)).await;
        exchange.end_with(result, |_| Reply::Done).map_err(|error| self.actor.heedless(error))
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        self.actor.audible().await;
        let request = Request::Model { version: query.version, offset: query.offset };
        let mut exchange = self.actor.begin(self.node.id(), request);
        let pieces = match self.actor.aloud(Link::model(&self.node, query)).await {
            Ok(pieces) => pieces,
            failed => {
                return exchange
                    .end_with(failed, |_| Reply::Done)
                    .map_err(|error| self.actor.heedless(error));
            }
        };
        exchange.exchange.reply = Reply::Model { hash: None };
        let counted = stream::unfold(
            (pieces, exchange, self.actor.clone()),
            |(mut pieces, mut exchange, actor)| async {
                let piece = actor.aloud(pieces.next()).await?;
                exchange.exchange.down_bytes += piece.as_ref().map_or(0, |piece| piece.len() as u64);
                Some((piece, (pieces, exchange, actor)))
            },
        );
        Ok(counted.boxed())
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.actor.aloud(self.node.consistency(query)).await.map_err(|error| self.actor.heedless(error))
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        self.actor.aloud(self.node.version(Some(number))).await.map_err(|error| self.actor.heedless(error))
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        if Time::now() < self.actor.state.borrow().renew_from {
            return Err(Error::Unavailable("the scenario puts this renewal off".into()));
        }
        self.exchange(Request::Renew, &(), self.node.renew(), |_| Reply::Done).await
    }

    async fn cluster_config(&self) -> Option<ClusterConfig> {
        self.actor.audible().await;
        self.actor.aloud(self.node.cluster_config()).await.ok()
    }

    fn beside(&self, address: NodeAddress) -> Option<Self> {
        Some(Self { node: self.node.beside(address), actor: self.actor.clone() })
    }
}

impl Watched {
    /// A model that comes with an invitation counts as a download.
    fn record_enclosed_model(&self, site_events: &SiteEvents) {
        let (Some(SiteEvent::Invited(invitation)), Some(model)) =
            (site_events.events.first(), &site_events.model)
        else {
            return;
        };
        let (offset, bytes) = match model {
            Enclosed::CompactStep(bytes) => (0, bytes),
            Enclosed::File { offset, bytes } => (*offset, bytes),
        };
        let mut download =
            self.actor.begin(self.node.id(), Request::Model { version: invitation.base.number, offset });
        download.exchange.reply = Reply::Model { hash: None };
        download.exchange.down_bytes = bytes.len() as u64;
    }

    pub async fn offer_now(&self, upload: &Signed<Upload>) -> Result<Offer, Error> {
        self.offer_with(upload, Default::default()).await
    }

    async fn offer_with(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        let request = Request::Offer(upload.body.clone());
        let offer =
            self.exchange(request, upload, self.node.offer_with(upload, hints), Reply::of_offer).await?;
        self.actor.note_answer(upload.body.round, &offer).await;
        Ok(offer)
    }

    async fn exchange<T: Serialize>(
        &self,
        request: Request,
        body: &impl Serialize,
        call: impl Future<Output = Result<T, Error>>,
        describe: impl FnOnce(&T) -> Reply,
    ) -> Result<T, Error> {
        self.actor.audible().await;
        let mut exchange = self.actor.begin(self.node.id(), request);
        exchange.exchange.up_bytes = codec::encode(body).len() as u64;
        let result = self.actor.aloud(call).await;
        exchange.exchange.down_bytes = result.as_ref().map_or(0, |reply| codec::encode(reply).len() as u64);
        exchange.end_with(result, describe).map_err(|error| self.actor.heedless(error))
    }
}

async fn note_placement(actor: &Actor, placement: &Placement) {
    let Some(format) = actor.format(&actor.state.borrow(), &placement.context) else { return };
    let round = placement.context.round;
    if let Some(encoding) = format.planned() {
        actor.host.recorder.note(Fact::Bounded { round, bound: encoding.bound() });
    }
    actor.state.send_modify(|state| {
        state.shapes.insert(round, Shape::of(&format, placement.own.member.dealing.body.weight));
        state.newest.neighbour = placement.neighbours.first().map(|placed| placed.member.site().clone());
        // Only a hostile site pays for the memory.
        state.newest.placement = state.part.garbage.map(|_| Arc::new(placement.clone()));
    });
    if has_only_samples(&format, &placement.context) {
        actor.reach(round, Point::PlacedWithoutWords).await;
    }
}

fn points_in(site_events: &SiteEvents) -> impl Iterator<Item = Point> + use<> {
    let invited = site_events.events.iter().any(|event| matches!(event, SiteEvent::Invited(_)));
    let stage = match site_events.cursor.stage {
        Stage::Confirm | Stage::Reports | Stage::Unmask => Some(Point::Closed),
        Stage::Ended => Some(Point::Ended),
        Stage::Keys | Stage::Deal | Stage::Upload => None,
    };
    invited.then_some(Point::Invited).into_iter().chain(stage)
}
