//! A saved model's bytes, a piece at a time.
//!
//! A body that held its whole file would let a member fill memory by asking for many versions and reading none.

use std::io;

use axum::body::Body;
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use futures::stream;
use wardround_protocol::Version;

use super::failure::{Failure, Reply};
use crate::node::Node;

pub async fn send(node: &Node, version: Version, offset: u64) -> Reply<Response> {
    let is_newest = node.ledger().study().is_some_and(|study| study.newest() == version);
    if is_newest {
        node.files.load(version.hash).await?;
    } else if !node.files.is_cached(version.hash) {
        if !node.is_voter() {
            return Err(Failure::unavailable("it keeps only the newest version; ask a replica"));
        }
        node.files.check(version.hash).await?;
    }
    let pieces = stream::try_unfold((node.files.clone(), offset), move |(files, offset)| async move {
        if offset == version.bytes {
            return io::Result::Ok(None);
        }
        let piece = files.piece(version.hash, offset..version.bytes).await?;
        let next = offset + piece.len() as u64;
        Ok(Some((piece, (files, next))))
    });
    Ok(([(CONTENT_LENGTH, version.bytes - offset)], Body::from_stream(pieces)).into_response())
}
