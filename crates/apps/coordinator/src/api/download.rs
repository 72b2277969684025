//! A saved model's bytes, a piece at a time.
//!
//! A body that held its whole file would let a member fill memory by asking for many versions and reading none.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use axum::BoxError;
use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use wardround_identity::Digest;
use wardround_ledger::Study;
use wardround_protocol::Version;

use super::cluster::unreadable;
use super::failure::{Failure, Reply};
use super::heartbeats::Heartbeats;
use crate::files::Files;
use crate::log::LogView;
use crate::study_queues::StudyQueues;
use crate::throttle::Throttle;
use crate::upkeep::archive::Archive;

/// Sends models from memory, from disk or from the archive.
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
        let len = version.bytes - offset;
        if self.must_use_archive(study, version, offset).await? {
            let pieces =
                heartbeats.during(self.archive.stream(version.hash, offset)).await.map_err(unreadable)?;
            return Ok(respond(len, self.throttled(study, pieces)));
        }
        Ok(respond(len, self.throttled(study, self.pieces(version.hash, offset..version.bytes))))
    }

    /// Whether only the archive can give this version. If not, this node has fetched and checked its own copy.
    async fn must_use_archive(&self, study: Digest, version: Version, offset: u64) -> Reply<bool> {
        // Only the model that sites train on earns a place in memory.
        let has_it_as_newest =
            |in_use: &Study| in_use.digest == study && in_use.newest().hash == version.hash;
        let is_newest = self.log.ledger().studies().in_use().any(has_it_as_newest);
        if offset < version.bytes
            && self.log.ledger().studies().get(study).is_some_and(|study| study.is_archived(version))
        {
            return Ok(true);
        }
        if is_newest {
            self.files.load(study, version.hash).await?;
        } else if self.files.cache().peek(version.hash).is_none() {
            if !self.log.keeps_versions() {
                return Err(Failure::unavailable("it keeps only the newest version; ask a replica"));
            }
            self.files.check(version.hash).await?;
        }
        Ok(false)
    }

    /// Steps live only in memory, so there may be none to be had. The site then fetches the whole model.
    pub async fn send_compact_step(&self, study: Digest, version: Version, offset: u64) -> Reply<Response> {
        let none = || Failure::Rejected(format!("there is no compact step to version {}", version.number));
        let step = |study: &Study| study.compact_step.filter(|_| study.newest() == version);
        let hash = self.log.ledger().studies().get(study).and_then(step);
        let hash = hash.ok_or_else(none)?;
        let len = self.files.load(study, hash).await.map_err(|_| none())?.len() as u64;
        Ok(respond(
            len.saturating_sub(offset),
            self.throttled(study, self.pieces(hash, offset.min(len)..len)),
        ))
    }

    /// Sends a file to another node. This is not throttled, because a round may be waiting for it, and a peer fetches
    /// only a few files at a time.
    pub async fn send_to_peer(&self, hash: Digest) -> Reply<Response> {
        let len = self.files.local_len(hash).await.ok_or(Failure::Missing)?;
        Ok(respond(len, Body::from_stream(self.pieces(hash, 0..len))))
    }

    fn pieces(
        &self,
        hash: Digest,
        Range { start, end }: Range<u64>,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<> {
        stream::try_unfold((self.files.clone(), start), move |(files, offset)| async move {
            if offset == end {
                return Ok(None);
            }
            let piece = files.piece(hash, offset..end).await?;
            let next = offset + piece.len() as u64;
            Ok(Some((piece, (files, next))))
        })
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

fn respond(len: u64, body: Body) -> Response {
    ([(CONTENT_LENGTH, len)], [(CONTENT_TYPE, "application/octet-stream")], body).into_response()
}
