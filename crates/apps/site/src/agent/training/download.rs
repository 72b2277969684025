//! Fetches the version to train on. A broken download goes on from where it broke, at any node and in a later round. That
//! of a large model also goes on after a reboot.

use std::io;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, watch};
use tracing::warn;
use wardround_client::Error;
use wardround_client::failover::{Activity, Link, Nodes, Outcome, Route};
use wardround_identity::Digest;
use wardround_model::{Base, BaseError, Stored, TensorTerms};
use wardround_net::blocking;
use wardround_protocol::{ModelQuery, Version, fixed_part_bytes};

use super::model_file::ModelFile;
use super::way::{Taken, Way};
use crate::agent::space::{Space, Storage};
use crate::agent::stopped::Stopped;

/// The site's copy of the model. Any of its futures may be dropped without losing a byte.
pub struct Download {
    space: Space,
    way: Option<Arc<Mutex<Way>>>,
}

/// A version's file, which matches its hash.
pub struct Fetched {
    pub model: Result<Base, BaseError>,
    /// What the charter calls its fixed part's digest.
    pub fixed_part: Digest,
}

/// The rough share of a download that has come, from 0 to 1.
pub type Progress = watch::Sender<f64>;

/// The inner error is the site's own, and no node's.
type Stoppable<T> = Result<io::Result<T>, Stopped>;

/// While bytes are being stored, at most this many pieces more are taken from the network. If the network is the faster,
/// batches grow to that size, which keeps several cores busy.
const MOST_WAITING_PIECES: usize = 6;

impl Download {
    pub(in crate::agent) fn new(space: Space) -> Self {
        Self { space, way: None }
    }

    /// The inner error means that neither the disk nor the memory can hold the model.
    pub async fn fetch(
        &mut self,
        version: Version,
        tensors: &TensorTerms,
        nodes: &Nodes<impl Link>,
        progress: &Progress,
    ) -> Stoppable<Fetched> {
        let mut space = self.space.clone();
        loop {
            let (opened_in, terms) = (space.clone(), tensors.clone());
            let open = move || Way::open(opened_in, version, terms).map(|way| Arc::new(way.into()));
            let way = match self.way.clone() {
                Some(way) => Ok(way),
                None if ModelFile::would_be_small(&space, version, tensors.fixed_bytes) => open(),
                None => blocking(open).await,
            };
            let fetched = match way {
                Ok(way) => {
                    Fetching::on(self.way.insert(way), &space, progress)
                        .fetch(version, tensors, nodes)
                        .await?
                }
                Err(error) => Err(error),
            };
            if self.discard_if_damaged().await {
                continue;
            }
            let Err(error) = fetched else { return Ok(fetched) };
            self.discard().await;
            if space.storage.skips_writes {
                return Ok(Err(error));
            }
            warn!("the model is held in memory from now on, because the state folder failed: {error}");
            space.storage = Storage { skips_writes: true, ..space.storage };
        }
    }

    /// Moves on to `version` if a compact step leads there. It never begins a whole file.
    pub async fn keep_up(&mut self, version: Version, nodes: &Nodes<impl Link>) -> Result<(), Stopped> {
        let Some(way) = &self.way else { return Ok(()) };
        if Fetching::on(way, &self.space, &Progress::default()).follow(version, false, nodes).await?.is_err()
        {
            self.discard().await;
        }
        Ok(())
    }

    /// Forgets and removes all that the site has of the model.
    pub async fn discard(&mut self) {
        self.remove(true).await;
    }

    /// Returns whether a read has met damage, so that the model must be fetched again.
    async fn discard_if_damaged(&mut self) -> bool {
        let Some(way) = &self.way else { return false };
        let is_damaged = way.lock().await.file.has_met_damage();
        if is_damaged {
            warn!("the frozen tensors in the state folder are damaged; fetching them again");
            self.discard().await;
        }
        is_damaged
    }

    /// Removes the version's file, once no round will need it.
    pub async fn finish(&mut self) {
        self.remove(false).await;
    }

    async fn remove(&mut self, with_fixed_part: bool) {
        let (way, space) = (self.way.take(), self.space.clone());
        // Work whose future was dropped may still be making files.
        if let Some(way) = way {
            drop(way.lock().await);
        }
        _ = blocking(move || ModelFile::remove(&space, with_fixed_part)).await;
    }
}

/// Moves bytes from the nodes along a way.
struct Fetching<'a> {
    way: &'a Arc<Mutex<Way>>,
    piece_bytes: usize,
    progress: &'a Progress,
}

impl<'a> Fetching<'a> {
    fn on(way: &'a Arc<Mutex<Way>>, space: &Space, progress: &'a Progress) -> Self {
        Self { way, piece_bytes: space.storage.piece_bytes, progress }
    }

    async fn fetch(
        self,
        version: Version,
        tensors: &TensorTerms,
        nodes: &Nodes<impl Link>,
    ) -> Stoppable<Fetched> {
        let (followed, tensors) = (self.follow(version, true, nodes).await?, tensors.clone());
        let hand_out = move |Way { file, .. }: &mut Way| {
            followed?;
            file.keep_fixed_part()?;
            // A round that is repeated must not train on bytes that the disk has spoiled meanwhile.
            file.forget_hash();
            let mut start = vec![0; version.bytes.min(8) as usize];
            file.parts().read_at(0, &mut start)?;
            let fixed_part = file.hash_up_to(fixed_part_bytes(&tensors, &start).min(version.bytes))?;
            Ok(Fetched { model: Base::open(Arc::new(file.parts().clone())), fixed_part })
        };
        Ok(self.with_way(hand_out).await)
    }

    async fn follow(
        &self,
        version: Version,
        may_begin_file: bool,
        nodes: &Nodes<impl Link>,
    ) -> Stoppable<()> {
        let (mut route, mut goal) = (Route::new(nodes), Some(version));
        loop {
            let goal = goal.take();
            let next = self.with_way(move |way| {
                goal.map_or(Ok(()), |goal| way.lead_to(goal, may_begin_file))?;
                if may_begin_file || way.has_steps() {
                    way.advance()?;
                }
                Ok(way.query().filter(|_| may_begin_file || way.has_steps()))
            });
            let query = match next.await {
                Ok(Some(query)) => query,
                done => return Ok(done.map(drop)),
            };
            match route
                .attempt(|link, activity| self.transfer(link, query, nodes.take_enclosed(query), activity))
                .await?
            {
                Outcome::Answered(Ok(())) => route = Route::new(nodes),
                Outcome::Answered(failed) => return Ok(failed),
                Outcome::Refused(_) if query.compact => {
                    if let Err(error) = self.with_way(Way::end_transfer).await {
                        return Ok(Err(error));
                    }
                }
                Outcome::Refused(reason) => {
                    warn!(version = query.version, "the model was refused: {reason}");
                    route.try_elsewhere().await;
                }
                Outcome::Again => {}
            }
        }
    }

    /// The outer error means that the transfer can be resumed.
    async fn transfer(
        &self,
        link: &impl Link,
        query: ModelQuery,
        enclosed: Option<Result<Bytes, Error>>,
        activity: Activity,
    ) -> Result<io::Result<()>, Error> {
        let pieces = match enclosed {
            Some(answer) => answer.map(|bytes| stream::iter([Ok(bytes)]).boxed()),
            None => link.model(query).await,
        };
        let mut pieces = match pieces {
            Err(Error::Rejected(_)) if query.compact => {
                return Ok(self.with_way(Way::end_transfer).await.map(drop));
            }
            // The version from which the steps lead on has been deleted.
            Err(Error::Rejected(_)) if self.way.lock().await.has_steps() => {
                return Ok(self.with_way(Way::give_up_steps).await.map(drop));
            }
            pieces => pieces?,
        };
        let way = self.way.lock().await;
        let likely_bytes = if query.compact { way.file.changing_bytes() / 2 } else { way.file.version.bytes };
        let (arrived, mut offset, mut storing) =
            (way.arrived.clone(), query.offset, pin!(Fuse::terminated()));
        drop(way);
        // The bytes that have come since the last batch began.
        let mut waiting = 0;
        let mut end: Option<Result<(), Error>> = None;
        // Reading to the end lets the connection be used again.
        let taken = loop {
            if storing.is_terminated() {
                if let Some(end) = end.take() {
                    end?;
                    break self.with_way(Way::end_transfer).await;
                } else if waiting >= self.piece_bytes {
                    waiting = 0;
                    storing.set(self.with_way(Way::store).fuse());
                }
            }
            tokio::select! {
                biased;
                stored = &mut storing => match stored {
                    Ok(Taken::Stored) => {}
                    other => break other,
                },
                piece = pieces.try_next(), if end.is_none() && waiting < MOST_WAITING_PIECES * self.piece_bytes => {
                    match piece {
                        Ok(Some(piece)) => {
                            arrived.lock().extend_from_slice(&piece);
                            (waiting, offset) = (waiting + piece.len(), offset + piece.len() as u64);
                            activity.reached(offset);
                            self.progress.send_replace(offset as f64 / likely_bytes.max(1) as f64);
                        }
                        last => end = Some(last.map(drop)),
                    }
                }
            }
        };
        let is_same = |next: ModelQuery| (next.version, next.compact) == (query.version, query.compact);
        match taken {
            Ok(Taken::FalseFile) => {
                activity.distrust();
                Err(Error::Unavailable("the model does not match its hash".into()))
            }
            Ok(_) if self.way.lock().await.query().is_some_and(is_same) => {
                Err(Error::Unavailable("the model ended early".into()))
            }
            taken => Ok(taken.map(drop)),
        }
    }

    /// The lock goes to the other thread, so that nothing follows work whose future was dropped until that work has ended.
    async fn with_way<T: Send + 'static>(&self, work: impl FnOnce(&mut Way) -> T + Send + 'static) -> T {
        let mut way = self.way.clone().lock_owned().await;
        if way.file.is_small() { work(&mut way) } else { blocking(move || work(&mut way)).await }
    }
}
