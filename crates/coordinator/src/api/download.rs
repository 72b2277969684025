//! A saved model's bytes, a piece at a time.
//!
//! A body that held its whole file would let a member fill memory by asking for many versions and reading none.

use std::io;
use std::ops::Range;

use axum::body::Body;
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures::stream;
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
        return Ok(([(CONTENT_LENGTH, version.bytes - offset)], Body::from_stream(pieces)).into_response());
    }
    if is_newest {
        node.files.load(version.hash).await?;
    } else if !node.files.is_cached(version.hash) {
        if !node.keeps_versions() {
            return Err(Failure::unavailable("it keeps only the newest version; ask a replica"));
        }
        node.files.check(version.hash).await?;
    }
    Ok(in_pieces(node, version.hash, offset..version.bytes))
}

/// Steps live only in memory, so there may be none to be had. The site then fetches the whole model.
pub async fn send_compact_step(node: &Node, version: Version, offset: u64) -> Reply<Response> {
    let none = || Failure::Rejected(format!("there is no compact step to version {}", version.number));
    let hash =
        node.ledger().study().filter(|study| study.newest() == version).and_then(|study| study.compact_step);
    let hash = hash.ok_or_else(none)?;
    let len = node.files.load(hash).await.map_err(|_| none())?.len() as u64;
    Ok(in_pieces(node, hash, offset.min(len)..len))
}

fn in_pieces(node: &Node, hash: Digest, Range { start, end }: Range<u64>) -> Response {
    let pieces = stream::try_unfold((node.files.clone(), start), move |(files, offset)| async move {
        if offset == end {
            return io::Result::Ok(None);
        }
        let piece = files.piece(hash, offset..end).await?;
        let next = offset + piece.len() as u64;
        Ok(Some((piece, (files, next))))
    });
    ([(CONTENT_LENGTH, end - start)], [(CONTENT_TYPE, "application/octet-stream")], Body::from_stream(pieces))
        .into_response()
}
