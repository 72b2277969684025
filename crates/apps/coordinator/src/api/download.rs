//! A saved model's bytes, a piece at a time.
//!
//! A body that held its whole file would let a member fill memory by asking for many versions and reading none.

use std::io;
use std::ops::Range;

use axum::BoxError;
use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use wardround_identity::Digest;
use wardround_protocol::Version;

use super::cluster::{archive_of, unreadable};
use super::failure::{Failure, Reply};
use crate::node::Node;

pub async fn send(node: &Node, version: Version, offset: u64) -> Reply<Response> {
    let is_newest = node.ledger().study().is_some_and(|study| study.newest() == version);
    if offset < version.bytes && node.ledger().study().is_some_and(|study| study.is_archived(version)) {
        let archive = archive_of(node).map_err(Failure::Unavailable)?;
        let pieces = archive.stream(version.hash, offset).await.map_err(unreadable)?;
        return Ok(respond(version.bytes - offset, throttled(node, pieces)));
    }
    if is_newest {
        node.files.load(version.hash).await?;
    } else if node.files.cache().peek(version.hash).is_none() {
        if !node.keeps_versions() {
            return Err(Failure::unavailable("it keeps only the newest version; ask a replica"));
        }
        node.files.check(version.hash).await?;
    }
    Ok(respond(version.bytes - offset, throttled(node, pieces(node, version.hash, offset..version.bytes))))
}

/// Steps live only in memory, so there may be none to be had. The site then fetches the whole model.
pub async fn send_compact_step(node: &Node, version: Version, offset: u64) -> Reply<Response> {
    let none = || Failure::Rejected(format!("there is no compact step to version {}", version.number));
    let hash =
        node.ledger().study().filter(|study| study.newest() == version).and_then(|study| study.compact_step);
    let hash = hash.ok_or_else(none)?;
    let len = node.files.load(hash).await.map_err(|_| none())?.len() as u64;
    Ok(respond(len.saturating_sub(offset), throttled(node, pieces(node, hash, offset.min(len)..len))))
}

/// Not throttled: a round may be waiting for it, and a peer fetches only a few at a time.
pub async fn send_to_peer(node: &Node, hash: Digest) -> Reply<Response> {
    let len = node.files.local_len(hash).await.ok_or(Failure::Missing)?;
    Ok(respond(len, Body::from_stream(pieces(node, hash, 0..len))))
}

fn pieces(
    node: &Node,
    hash: Digest,
    Range { start, end }: Range<u64>,
) -> impl Stream<Item = io::Result<Bytes>> + use<> {
    stream::try_unfold((node.files.clone(), start), move |(files, offset)| async move {
        if offset == end {
            return Ok(None);
        }
        let piece = files.piece(hash, offset..end).await?;
        let next = offset + piece.len() as u64;
        Ok(Some((piece, (files, next))))
    })
}

fn throttled<E: Into<BoxError> + Send + 'static>(
    node: &Node,
    pieces: impl Stream<Item = Result<Bytes, E>> + Send + 'static,
) -> Body {
    let throttle = node.throttle.clone();
    Body::from_stream(pieces.and_then(move |piece| {
        let throttle = throttle.clone();
        async move {
            throttle.pass(&piece).await;
            Ok(piece)
        }
    }))
}

fn respond(len: u64, body: Body) -> Response {
    ([(CONTENT_LENGTH, len)], [(CONTENT_TYPE, "application/octet-stream")], body).into_response()
}
