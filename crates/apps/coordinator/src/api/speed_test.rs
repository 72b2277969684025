//! Times a body that a site sends to learn the speed of its own uplink, and discards it.

use axum::body::Body;
use tokio::time::Instant;
use wardround_identity::codec;
use wardround_net::{Pace, PacedBody};
use wardround_protocol::{MAX_SPEED_TEST_BYTES, SpeedTest};

use super::call::Call;
use super::failure::Reply;

/// The clock starts when the first piece has come, so that the result does not include the link's latency.
pub async fn time(call: Call, body: Body) -> Reply<Vec<u8>> {
    call.site().await?;
    let mut body = PacedBody::new(body, MAX_SPEED_TEST_BYTES, Pace::default());
    let (mut first_piece, mut test) = (None, SpeedTest::default());
    loop {
        match (body.next().await, first_piece) {
            (Ok(Some(_)), None) => first_piece = Some(Instant::now()),
            (Ok(Some(piece)), Some(began)) => {
                test.bytes += piece.len() as u64;
                test.micros = began.elapsed().as_micros() as u64;
            }
            (Ok(None), _) => return Ok(codec::encode(&test)),
            (Err(error), _) => return Err(call.bad_body(error).await),
        }
    }
}
