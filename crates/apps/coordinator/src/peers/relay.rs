//! The calls about aggregators' sums. `api::relay` answers them.

use std::io;

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Signed};
use wardround_net::StallTimer;
use wardround_net::reqwest::{Body, Method};
use wardround_protocol::{Slice, Upload};

use super::transfer::decode;
use super::{Peer, route, time_to_push};
use crate::peers::chunk_transfer::Pieces;

/// Announces a [`SumHead`] of this length, which the sum's words follow.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SumLabel {
    pub study: Digest,
    pub round: u64,
    pub head_bytes: usize,
}

/// What an aggregator's sum was made of.
#[derive(Serialize, Deserialize)]
pub struct SumHead {
    /// The hash of the sum's words.
    pub words: Digest,
    /// In the order of their sites' names.
    pub uploads: Vec<SummedUpload>,
}

/// All of an upload but the rows that it commits to.
#[derive(Serialize, Deserialize)]
pub struct SummedUpload {
    pub upload: Signed<Upload>,
    pub trailer: Bytes,
    /// Its marks and its metrics.
    pub uncommitted: Slice,
}

/// Names a row of the sum whose words have this hash.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct WantedRow {
    pub words: Digest,
    pub row: usize,
}

impl Peer {
    /// Hands a replica a sum of about this length. Only the log says whether its uploads were accepted.
    pub async fn take_sum(&self, label: SumLabel, len: usize, body: Pieces) -> io::Result<()> {
        // The replica may have to copy a batch of its own before it copies this one.
        let timer = StallTimer::start(time_to_push(3 * len, self.timing));
        let moving = timer.clone();
        let body = Body::wrap_stream(body.inspect_ok(move |_| moving.note_progress()));
        let request = self.request(Method::PUT, route::RELAY).query(&label).body(body);
        timer.run(self.send(&self.http, request)).await?.map(drop)
    }

    /// That row of an aggregator's sum, and then of each of its sites.
    pub async fn show_row(&self, wanted: WantedRow, max_bytes: usize) -> io::Result<Vec<Slice>> {
        decode(self.fetch(route::RELAY, &wanted).await?.of_up_to(max_bytes)).await
    }
}
