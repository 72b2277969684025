//! Lets the small messages of quick studies pass the large transfers of others, on the hospital's own link.
//!
//! While an agent is in a quick study, its other studies' uploads and downloads share the rates of one [`Pacer`]. That may
//! hold a transfer back for a tenth of its study's time box, and no longer. `journal/tiny-rounds.md` has the figures.

mod pacer;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use wardround_client::Error;
use wardround_identity::{Certificate, NodeAddress, Signed};
use wardround_merkle::Hash;
use wardround_protocol::{
    ClusterConfig, ConsistencyQuery, ModelQuery, Offer, OfferQuery, Poll, SiteEvent, SiteEvents, SiteMessage,
    SpeedTest, Upload, UploadQuery, Version,
};

use self::pacer::Direction;
pub use self::pacer::Pacer;
use crate::{Link, ModelPieces, UploadPieces};

/// One study's use of the hospital's link.
pub struct Pacing {
    pacer: Arc<Pacer>,
    learned: Mutex<Learned>,
}

/// A link whose large transfers are paced.
pub struct Paced<L> {
    link: Arc<L>,
    node: u64,
    study: Arc<Pacing>,
}

#[derive(Default)]
struct Learned {
    is_quick: bool,
    patience: Duration,
    last_download_bytes: usize,
}

/// One upload or download.
struct Transfer {
    study: Arc<Pacing>,
    direction: Direction,
    is_urgent: bool,
    /// For how much longer it may be held back.
    patience: Duration,
    /// How many bytes it has moved, and how many it may move without a further wait.
    moved: usize,
    allowed: usize,
    /// This is started in `tasks` once the transfer has shown itself to be large.
    pinging: Option<BoxFuture<'static, ()>>,
    tasks: JoinSet<()>,
}

const TIME_BOX_PER_PATIENCE: u32 = 10;
/// So many bytes of each transfer count as a small message.
const SMALL_BYTES: usize = 64 << 10;
/// A node sends about this much of a download whether or not it is read, so it is paid for before the request.
const UNSTOPPABLE_BYTES: usize = 512 << 10;

impl Pacing {
    pub fn new(pacer: Arc<Pacer>) -> Arc<Self> {
        Arc::new(Self { pacer, learned: Mutex::default() })
    }

    pub fn pace<L>(self: &Arc<Self>, link: L, node: u64) -> Paced<L> {
        Paced { link: link.into(), node, study: self.clone() }
    }
}

impl<L: Link> Paced<L> {
    fn begin(&self, direction: Direction) -> Transfer {
        let Learned { is_quick, patience, .. } = *self.study.learned.lock();
        let (pacer, link, node) = (self.study.pacer.clone(), self.link.clone(), self.node);
        let pinging =
            async move { pacer.keep_pinging(node, || async { link.cluster_config().await.is_some() }).await };
        Transfer {
            study: self.study.clone(),
            direction,
            is_urgent: is_quick,
            patience,
            moved: 0,
            allowed: SMALL_BYTES,
            pinging: Some(Box::pin(pinging)),
            tasks: JoinSet::new(),
        }
    }
}

/// For how long each transfer of a round on this version may be held back.
///
/// A study's first version is not, because people wait for it. It also has the one download of a whole model, which would
/// outlast its patience on a thin link, and then fill that link all the same.
fn patience(is_quick: bool, base_version: u64, time_box: Duration) -> Duration {
    if is_quick || base_version == 0 { Duration::ZERO } else { time_box / TIME_BOX_PER_PATIENCE }
}

impl Transfer {
    fn is_paced(&self) -> bool {
        !self.patience.is_zero() && self.study.pacer.is_needed()
    }

    /// Waits until the transfer may move so many bytes in all.
    async fn allow(&mut self, bytes: usize) {
        if bytes > self.allowed && self.is_paced() {
            if let Some(pinging) = self.pinging.take() {
                self.tasks.spawn(pinging);
            }
            self.study.pacer.pass(self.direction, bytes - self.allowed, &mut self.patience).await;
        }
        self.allowed = self.allowed.max(bytes);
    }

    /// Takes the next piece off the front of `bytes`, once its turn has come.
    async fn next_of(&mut self, bytes: &mut Bytes) -> Bytes {
        let most = if self.is_paced() { self.study.pacer.piece_bytes(self.direction) } else { usize::MAX };
        let piece = bytes.split_to(bytes.len().min(most.max(self.allowed - self.moved)));
        self.moved += piece.len();
        if self.is_urgent {
            self.study.pacer.note_urgent(self.direction, piece.len());
        }
        self.allow(self.moved).await;
        if matches!(self.direction, Direction::Down) {
            self.study.learned.lock().last_download_bytes = self.moved;
        }
        piece
    }

    fn carry<E: Send + 'static>(
        self,
        pieces: BoxStream<'static, Result<Bytes, E>>,
    ) -> BoxStream<'static, Result<Bytes, E>> {
        let paced =
            stream::unfold((self, pieces, Bytes::new()), |(mut transfer, mut pieces, mut rest)| async {
                if rest.is_empty() {
                    match pieces.next().await? {
                        Ok(piece) => rest = piece,
                        Err(error) => return Some((Err(error), (transfer, pieces, rest))),
                    }
                }
                Some((Ok(transfer.next_of(&mut rest).await), (transfer, pieces, rest)))
            });
        paced.boxed()
    }
}

impl<L: Link> Link for Paced<L> {
    async fn poll(&self, poll: &Poll, on_heartbeat: impl Fn() + Send + Sync) -> Result<SiteEvents, Error> {
        let site_events = self.link.poll(poll, on_heartbeat).await?;
        // Only a quick study's sites are told who leads.
        let is_quick = site_events.leader.is_some();
        if is_quick && !site_events.finished {
            self.study.pacer.note_quick_study();
        }
        if let Some(SiteEvent::Invited(invitation)) = site_events.events.first() {
            let learned = &mut *self.study.learned.lock();
            let time_box = Duration::from_millis(invitation.expected_training_ms);
            (learned.is_quick, learned.patience) =
                (is_quick, patience(is_quick, invitation.base.number, time_box));
        }
        Ok(site_events)
    }

    async fn upload(&self, query: UploadQuery, rest: UploadPieces) -> Result<Offer, Error> {
        self.link.upload(query, self.begin(Direction::Up).carry(rest)).await
    }

    async fn model(&self, query: ModelQuery) -> Result<ModelPieces, Error> {
        let (mut transfer, expected) =
            (self.begin(Direction::Down), self.study.learned.lock().last_download_bytes);
        transfer.allow(expected.min(UNSTOPPABLE_BYTES)).await;
        Ok(transfer.carry(self.link.model(query).await?))
    }

    async fn send(&self, message: &SiteMessage) -> Result<(), Error> {
        self.link.send(message).await
    }

    async fn offer(&self, upload: &Signed<Upload>, hints: OfferQuery) -> Result<Offer, Error> {
        self.link.offer(upload, hints).await
    }

    fn may_skip_offer(&self, upload: &Signed<Upload>) -> bool {
        self.link.may_skip_offer(upload)
    }

    async fn test_speed(&self, body: Bytes) -> Result<SpeedTest, Error> {
        self.link.test_speed(body).await
    }

    async fn consistency(&self, query: ConsistencyQuery) -> Result<Vec<Hash>, Error> {
        self.link.consistency(query).await
    }

    async fn version(&self, number: u64) -> Result<Option<Version>, Error> {
        self.link.version(number).await
    }

    async fn renew(&self) -> Result<Certificate, Error> {
        self.link.renew().await
    }

    fn limit_idleness(&self, limit: Duration) {
        self.link.limit_idleness(limit);
    }

    async fn cluster_config(&self) -> Option<ClusterConfig> {
        self.link.cluster_config().await
    }

    fn beside(&self, address: NodeAddress) -> Option<Self> {
        let node = address.id;
        Some(self.study.pace(self.link.beside(address)?, node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_later_versions_of_a_study_that_is_not_quick_are_held_back() {
        let held_s =
            |is_quick, base_version| patience(is_quick, base_version, Duration::from_secs(90)).as_secs();
        assert_eq!([held_s(false, 0), held_s(false, 1), held_s(true, 1)], [0, 9, 0]);
    }
}
