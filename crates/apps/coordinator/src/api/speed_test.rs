//! Times a body that a site sends to learn the speed of its own uplink, and discards it.

use axum::body::Body;
use tokio::time::Instant;
use wardround_identity::codec;
use wardround_net::{BodyError, Pace, PacedBody};
use wardround_protocol::{MAX_SPEED_TEST_BYTES, SpeedTest};

use super::call::Call;
use super::failure::Reply;

/// The most bytes in a TLS record. A record is decrypted whole, but may then be handed on in several pieces.
const RECORD_BYTES: usize = 16 << 10;

/// The clock starts when the first record has come, so that the result does not include the link's latency. All of
/// that record's pieces crossed the link before then, and would make it look faster than it is.
pub async fn time(call: Call, body: Body) -> Reply<Vec<u8>> {
    call.site().await?;
    let body = PacedBody::new(body, MAX_SPEED_TEST_BYTES, Pace::default());
    match time_pieces(body).await {
        Ok(test) => Ok(codec::encode(&test)),
        Err(error) => Err(call.bad_body(error).await),
    }
}

async fn time_pieces(mut body: PacedBody) -> Result<SpeedTest, BodyError> {
    let (mut began, mut received, mut test) = (Instant::now(), 0, SpeedTest::default());
    while let Some(piece) = body.next().await? {
        if received == 0 || received + piece.len() <= RECORD_BYTES {
            began = Instant::now();
        } else {
            test.bytes += piece.len() as u64;
            test.micros = began.elapsed().as_micros() as u64;
        }
        received += piece.len();
    }
    Ok(test)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{StreamExt, stream};
    use tokio::time::sleep;

    use super::*;

    /// The bytes a second that a test finds, if each piece of so many KiB comes so many seconds after the one before.
    async fn rate(pieces: &'static [(u64, usize)]) -> u64 {
        let pieces = stream::iter(pieces).then(async |&(after_s, kib)| {
            sleep(Duration::from_secs(after_s)).await;
            std::io::Result::Ok(vec![0; kib << 10])
        });
        let body = PacedBody::new(Body::from_stream(pieces), MAX_SPEED_TEST_BYTES, Pace::default());
        let test = time_pieces(body).await.unwrap();
        test.bytes * 1_000_000 / test.micros
    }

    #[tokio::test(start_paused = true)]
    async fn the_rate_does_not_depend_on_how_records_are_cut_into_pieces() {
        assert_eq!(rate(&[(3, 16), (1, 16)]).await, 16 << 10);
        assert_eq!(rate(&[(3, 8), (0, 8), (1, 16)]).await, 16 << 10);
        assert_eq!(rate(&[(3, 32), (1, 16)]).await, 16 << 10);
    }
}
