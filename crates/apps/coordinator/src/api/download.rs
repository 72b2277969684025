//! A saved model's bytes, a piece at a time.
//!
//! A body that held its whole file would let a member fill memory by asking for many versions and reading none.

use std::sync::Arc;

use axum::BoxError;
use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use wardround_identity::{Digest, Membership};
use wardround_ledger::Study;
use wardround_protocol::Version;

use super::cluster::unreadable;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::log::{Log, LogView};
use crate::resources::study_queues::StudyQueues;
use crate::resources::throttle::Throttle;
use crate::store::files::Files;
use crate::upkeep::archive::Archive;

/// Sends models from the disk or from the archive.
pub struct Downloads {
    pub log: Arc<LogView>,
    pub files: Files,
    pub throttle: Arc<Throttle>,
    pub archive: Archive,
    /// A queue for each study, so that studies share a full link equally, however many sites each has.
    pub queues: StudyQueues,
}

impl Downloads {
    pub async fn send(
        &self,
        study: Digest,
        version: Version,
        offset: u64,
        heartbeats: Heartbeats,
    ) -> Reply<Response> {
        let (is_archived, is_newest) = {
            let ledger = self.log.ledger();
            let has_it_as_newest = |it: &Study| it.digest == study && it.newest().hash == version.hash;
            let is_archived =
                ledger.studies().get(study).is_some_and(|study| study.versions().is_archived(version));
            (is_archived, ledger.studies().in_use().any(has_it_as_newest))
        };
        let pieces = if offset == version.bytes {
            stream::empty().boxed()
        } else if is_archived {
            heartbeats.during(self.archive.stream(version.hash, offset)).await.map_err(unreadable)?
        } else if is_newest || self.log.keeps_versions() || self.files.has(version.hash) {
            // Without heartbeats the caller soon asks another node, which may have the file already.
            self.files.stream(version.hash, offset).await?
        } else {
            return Err(Failure::unavailable("it keeps only the newest version; ask a replica"));
        };
        Ok(respond(version.bytes - offset, self.throttled(study, pieces)))
    }

    /// Steps are not durable, so there may be none to be had. The site then fetches the whole model.
    pub async fn send_compact_step(&self, study: Digest, version: Version, offset: u64) -> Reply<Response> {
        let none = || Failure::Rejected(format!("there is no compact step to version {}", version.number));
        let step = |study: &Study| study.versions().compact_step().filter(|_| study.newest() == version);
        let hash = self.log.ledger().studies().get(study).and_then(step);
        let hash = hash.ok_or_else(none)?;
        let (len, pieces) = self.files.stream_step(hash, offset).await.map_err(|_| none())?;
        Ok(respond(len.saturating_sub(offset), self.throttled(study, pieces)))
    }

    fn throttled<E: Into<BoxError> + Send + 'static>(
        &self,
        study: Digest,
        pieces: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
    ) -> Body {
        let (throttle, queue) = (self.throttle.clone(), self.queues.of(study));
        Body::from_stream(pieces.and_then(move |piece| {
            let (throttle, queue) = (throttle.clone(), queue.clone());
            async move {
                // A queue wakes one task at a time, which holds a busy node to about 1 GB/s. So it is only for waiting.
                if !throttle.try_pass(&piece) {
                    queue.then(throttle.pass(&piece)).await;
                }
                Ok(piece)
            }
        }))
    }
}

/// Breaks a long answer off once the roster has shut its reader out.
pub fn while_in_good_standing(log: Arc<Log>, reader: Membership, body: Body) -> Body {
    Body::from_stream(body.into_data_stream().map(move |piece| {
        log.ledger().roster().check(&reader, log.now()).map_err(axum::Error::new).and(piece)
    }))
}

pub(super) fn respond(len: u64, body: Body) -> Response {
    ([(CONTENT_LENGTH, len)], [(CONTENT_TYPE, "application/octet-stream")], body).into_response()
}
