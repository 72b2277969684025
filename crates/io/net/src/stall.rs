//! A time limit that runs from a transfer's last progress.
//!
//! A limit on the whole transfer is never met on a link that is slow enough, since each try starts from the first byte.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use parking_lot::Mutex;
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, RequestBuilder};
use tokio::time::{Instant, timeout};

const PIECE_BYTES: usize = 256 << 10;

/// Clones share the timer, so the part that sees the progress need not be the one that waits.
#[derive(Clone)]
pub struct StallTimer {
    limit: Duration,
    moved_at: Arc<Mutex<Instant>>,
}

impl StallTimer {
    pub fn start(limit: Duration) -> Self {
        Self { limit, moved_at: Arc::new(Mutex::new(Instant::now())) }
    }

    pub fn note_progress(&self) {
        *self.moved_at.lock() = Instant::now();
    }

    /// Gives `work` up once no progress has been noted for the whole limit.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> io::Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            let left = self.limit.saturating_sub(self.moved_at.lock().elapsed());
            if left.is_zero() {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the transfer has stalled"));
            }
            if let Ok(done) = timeout(left, &mut work).await {
                return Ok(done);
            }
        }
    }
}

/// Gives the request this body. If it is long, `on_progress` is told how many bytes the connection has taken, each time
/// that it takes a piece.
pub fn with_watched_body(
    request: RequestBuilder,
    bytes: Bytes,
    on_progress: impl Fn(usize) + Send + 'static,
) -> RequestBuilder {
    let len = bytes.len();
    if len <= PIECE_BYTES {
        return request.body(bytes);
    }
    let pieces = (0..len).step_by(PIECE_BYTES).map(move |start| {
        let end = len.min(start + PIECE_BYTES);
        on_progress(end);
        Ok::<_, Infallible>(bytes.slice(start..end))
    });
    request.header(CONTENT_LENGTH, len).body(Body::wrap_stream(stream::iter(pieces)))
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn work_goes_on_for_as_long_as_it_moves_and_is_given_up_one_limit_later() {
        let (timer, began) = (StallTimer::start(2 * SECOND), Instant::now());
        let work = async {
            for _ in 0..100 {
                sleep(SECOND).await;
                timer.note_progress();
            }
            std::future::pending::<()>().await
        };
        assert!(timer.run(work).await.is_err());
        assert_eq!(began.elapsed(), 102 * SECOND);
    }
}
