//! Request bodies that are neither endless nor sent a byte a second.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::LongBody;
use crate::threads::BETWEEN_NODES;

/// How many pieces of a node's body may wait for its handler. Each has up to half a megabyte.
const PIECES_AHEAD: usize = 4;

/// The least that a sender must keep up. Only time spent waiting for the sender counts against it.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    pub min_bytes_per_s: u32,
    /// How far it may fall behind. Sending fast earns no more than this, so a stall is noticed as soon.
    pub slack: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self { min_bytes_per_s: 2048, slack: Duration::from_secs(30) }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BodyError {
    #[error("the body is longer than the {max_bytes} bytes that this request may have")]
    TooLarge { max_bytes: usize },
    #[error("the body came too slowly; send it again when the link is better")]
    TooSlow,
    #[error("the connection broke before the body ended; send it again")]
    Broken,
}

/// Reads a whole body. Memory grows with the bytes received, not with the length declared.
pub async fn read_body(body: Body, max_bytes: usize, pace: Pace) -> Result<Bytes, BodyError> {
    let (mut body, mut whole) = (PacedBody::new(body, max_bytes, pace), Vec::new());
    while let Some(piece) = body.next().await? {
        whole.extend_from_slice(&piece);
    }
    Ok(whole.into())
}

/// A body read piece by piece, for those too large to copy about.
pub struct PacedBody {
    body: Body,
    max_bytes: usize,
    received: usize,
    pace: Pace,
    slack_left: Duration,
    /// The hint to the connection that a long body is coming. There is one only if the body should have exactly
    /// `max_bytes`.
    long_body: Option<LongBody>,
}

impl PacedBody {
    pub fn new(body: Body, max_bytes: usize, pace: Pace) -> Self {
        Self { body, max_bytes, received: 0, pace, slack_left: pace.slack, long_body: None }
    }

    /// Wraps a body that should have exactly `len` bytes. Knowing that, its connection can read it in fewer, longer
    /// runs.
    pub fn of_length(body: Body, len: usize, long_body: LongBody) -> Self {
        let mut body = Self::new(body, len, Pace::default());
        body.long_body = Some(long_body);
        body
    }

    /// The next piece, or none at the end.
    pub async fn next(&mut self) -> Result<Option<Bytes>, BodyError> {
        self.check_size()?;
        self.note_left(self.max_bytes - self.received);
        let start = Instant::now();
        let frame = timeout(self.slack_left, self.body.frame()).await.map_err(|_| BodyError::TooSlow)?;
        let Some(frame) = frame.transpose().map_err(|_| BodyError::Broken)? else { return Ok(None) };
        let piece = frame.into_data().unwrap_or_default();
        self.received += piece.len();
        self.check_size()?;
        let earned = Duration::from_secs(piece.len() as u64) / self.pace.min_bytes_per_s.max(1);
        self.slack_left = (self.slack_left.saturating_sub(start.elapsed()) + earned).min(self.pace.slack);
        Ok(Some(piece))
    }

    /// All the pieces. They end after an error.
    pub fn into_pieces(self) -> BoxStream<'static, Result<Bytes, BodyError>> {
        stream::try_unfold(self, async |mut body| Ok(body.next().await?.map(|piece| (piece, body)))).boxed()
    }

    /// The same for a long body from another node. Its handler runs on other threads than its connection, and each would
    /// have to wake the other for every piece. So a few pieces are read ahead on the connection's threads.
    pub fn read_ahead(self) -> BoxStream<'static, Result<Bytes, BodyError>> {
        let mut pieces = self.into_pieces();
        if wardround_threads::is_simulated() {
            return pieces;
        }
        let ((sender, receiver), mut reader) = (mpsc::channel(PIECES_AHEAD), JoinSet::new());
        let read = async move {
            // The end is sent too, so that a reader which has died cannot pass for it.
            while let Ok(place) = sender.reserve().await {
                let piece = pieces.try_next().await;
                let is_last = !matches!(piece, Ok(Some(_)));
                place.send(piece);
                if is_last {
                    break;
                }
            }
        };
        reader.spawn_on(read, &BETWEEN_NODES.handle());
        stream::try_unfold((receiver, reader), async |(mut receiver, reader)| {
            let piece = receiver.recv().await.ok_or(BodyError::Broken)??;
            Ok(piece.map(|piece| (piece, (receiver, reader))))
        })
        .fuse()
        .boxed()
    }

    fn note_left(&self, bytes: usize) {
        if let Some(long_body) = &self.long_body {
            long_body.note_left(bytes);
        }
    }

    fn check_size(&self) -> Result<(), BodyError> {
        let at_least = self.body.size_hint().lower().saturating_add(self.received as u64);
        if at_least > self.max_bytes as u64 {
            Err(BodyError::TooLarge { max_bytes: self.max_bytes })
        } else {
            Ok(())
        }
    }
}

impl Drop for PacedBody {
    fn drop(&mut self) {
        self.note_left(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One piece a second, of these sizes.
    async fn read(sizes: impl Iterator<Item = usize> + Send + 'static) -> Result<usize, BodyError> {
        let pieces = stream::iter(sizes).then(|size| async move {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, std::io::Error>(vec![0; size])
        });
        read_body(Body::from_stream(pieces), 1 << 20, Pace::default()).await.map(|body| body.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_steady_body_may_take_many_times_the_slack() {
        assert_eq!(read(std::iter::repeat_n(2048, 512)).await, Ok(1 << 20));
    }

    #[tokio::test]
    async fn a_body_that_is_read_ahead_keeps_its_order_and_its_limit() {
        let read = |max_bytes| {
            let pieces = stream::iter((0..100).map(|byte| Ok::<_, std::io::Error>(vec![byte])));
            let body = PacedBody::new(Body::from_stream(pieces), max_bytes, Pace::default());
            body.read_ahead().map_ok(Vec::from).try_concat()
        };
        assert_eq!(read(100).await, Ok(Vec::from_iter(0..100)));
        assert_eq!(read(99).await, Err(BodyError::TooLarge { max_bytes: 99 }));
    }

    #[tokio::test(start_paused = true)]
    async fn an_endless_body_is_cut_off() {
        assert_eq!(read(std::iter::repeat(9999)).await, Err(BodyError::TooLarge { max_bytes: 1 << 20 }));
    }

    #[tokio::test(start_paused = true)]
    async fn a_byte_a_second_is_cut_off_however_fast_it_began() {
        let start = Instant::now();
        assert_eq!(read([1_000_000].into_iter().chain(std::iter::repeat(1))).await, Err(BodyError::TooSlow));
        assert!(start.elapsed() < 2 * Pace::default().slack);
    }
}
