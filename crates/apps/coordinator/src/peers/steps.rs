//! The calls by which replicas share the work on a sum, and make the next version. [`crate::unmask`] does that work.
//!
//! Such work takes as long as the model is large. So each answer is a stream of *frames*, with heartbeats between them, and
//! the caller gives up only on silence. A frame is its length in four little-endian bytes, and then its bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;
use wardround_identity::{Digest, codec};
use wardround_ledger::{BootId, Candidate, NodeId};
use wardround_model::{Figures, Optimizer, Recipe, Slice};
use wardround_net::reqwest::Method;
use wardround_proofs::CheckedRange;
use wardround_protocol::{RoundId, Timing, Version};

use super::{Peer, route, time_to_push};
use crate::peers::chunk_transfer::{Pieces, Reader};

/// The limit on a request or a frame. The longest have some tens of bytes for each tensor and each row.
pub const MAX_STEP_MESSAGE_BYTES: usize = 64 << 20;
/// In place of a frame's length.
const HEARTBEAT: u32 = u32::MAX;

/// Strips of a sealed round's mean, for one replica to unmask, check and step. Its own ledger tells it the rest.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub round: RoundId,
    pub strips: Range<usize>,
    pub attempt: usize,
}

/// What came of checking a part.
#[derive(Clone, Serialize, Deserialize)]
pub enum RangeOutcome {
    Checked(Measured),
    /// A row does not open its commitments. The hash of its `words` tells one cause from another.
    BadRow {
        row: usize,
        may_have_wrapped: bool,
        words: Digest,
    },
    /// The replica has noticed this fault of its own.
    Miscomputed(String),
}

/// A part whose rows open their commitments.
#[derive(Clone, Serialize, Deserialize)]
pub struct Measured {
    pub checked: Vec<CheckedRange>,
    pub figures: Figures,
}

/// Asks for a part's slices of the step, without the first `skipped`.
#[derive(Serialize, Deserialize)]
pub struct WantedSlices {
    pub part: Part,
    pub recipe: Arc<Recipe>,
    pub skipped: usize,
}

/// The leader's order to make the next version.
#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub round: RoundId,
    pub leader: NodeId,
    /// It is the same when an order is sent again.
    pub nonce: u64,
    pub base: Version,
    /// The optimizer's state that was saved with it.
    pub state: Option<Digest>,
    /// About how many of its bytes the new version will have too.
    pub unchanged_bytes: u64,
    /// With this version's learning rate.
    pub optimizer: Optimizer,
    pub recipe: Arc<Recipe>,
    pub slices: Slices,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Slices {
    /// Those of a small model come with the order, which saves a round trip.
    Enclosed(Vec<Slice>),
    /// Each part, with the replica that has checked it.
    At(Vec<(Part, NodeId)>),
}

/// The files that a replica has made, and the boot in which it has them on its disk.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Made {
    pub boot_id: BootId,
    pub candidate: Candidate,
}

struct Frames(Reader);

impl Peer {
    /// Waits for as long as the peer works, which includes its wait for the holders.
    pub async fn check_part(&self, part: &Part) -> io::Result<RangeOutcome> {
        self.frames(route::UNMASK_RANGE, part).await?.only().await
    }

    pub async fn slices(&self, wanted: &WantedSlices) -> io::Result<BoxStream<'static, io::Result<Slice>>> {
        let next = async |mut frames: Frames| {
            let Some(contents) = frames.value().await? else { return Ok(None) };
            let bytes = frames.next().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
            Ok(Some((Slice { contents, bytes }, frames)))
        };
        Ok(stream::try_unfold(self.frames(route::SLICES, wanted).await?, next).boxed())
    }

    pub async fn make_version(&self, order: &Order) -> io::Result<Made> {
        self.frames(route::MAKE_VERSION, order).await?.only().await
    }

    async fn frames(&self, route: &str, request: &impl Serialize) -> io::Result<Frames> {
        let body = codec::encode(request);
        let limit = time_to_push(body.len(), self.timing);
        let answer =
            timeout(limit, self.send(&self.http, self.request(Method::POST, route).body(body))).await??;
        Ok(Frames(Reader::new(answer.into_pieces())))
    }
}

/// The two frames of a slice.
pub fn frames_of(slice: Slice) -> Pieces {
    stream::iter([Ok(codec::encode(&slice.contents).into()), Ok(slice.bytes)]).boxed()
}

/// The body of an answer with these frames. They are made on the present runtime, and not on the threads that carry the
/// connection, until the caller hangs up.
pub fn framed(mut frames: Pieces, timing: Timing) -> Pieces {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let sending = async {
            while let Some(frame) = frames.next().await {
                let has_failed = frame.is_err();
                if sender.send(frame).await.is_err() || has_failed {
                    break;
                }
            }
        };
        tokio::select! {
            () = sending => {}
            () = sender.closed() => {}
        }
    });
    let length = |len: u32| Ok(Bytes::copy_from_slice(&len.to_le_bytes()));
    let next = move |mut receiver: mpsc::Receiver<io::Result<Bytes>>| async move {
        let pieces = match timeout(timing.report_interval(), receiver.recv()).await {
            Ok(frame) => {
                frame?.map_or_else(|error| vec![Err(error)], |it| vec![length(it.len() as u32), Ok(it)])
            }
            Err(_) => vec![length(HEARTBEAT)],
        };
        Some((stream::iter(pieces), receiver))
    };
    stream::unfold(receiver, next).flatten().boxed()
}

impl Frames {
    async fn next(&mut self) -> io::Result<Option<Bytes>> {
        while !self.0.has_ended().await? {
            match self.0.take(size_of::<u32>()).await?.get_u32_le() {
                HEARTBEAT => {}
                len if len as usize > MAX_STEP_MESSAGE_BYTES => return Err(io::ErrorKind::InvalidData.into()),
                len => return self.0.take(len as usize).await.map(Some),
            }
        }
        Ok(None)
    }

    async fn value<T: Serialize + DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.next().await?.map(|bytes| codec::decode(&bytes).map_err(io::Error::other)).transpose()
    }

    /// It reads to the end, so that the connection can be used again.
    async fn only<T: Serialize + DeserializeOwned>(mut self) -> io::Result<T> {
        let value = self.value().await?;
        self.next().await?.is_none().then_some(value).flatten().ok_or(io::ErrorKind::InvalidData.into())
    }
}
