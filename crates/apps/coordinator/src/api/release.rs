//! Turns away a caller whose release speaks another protocol, before its bytes can be misread.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use wardround_net::{PROTOCOL, PROTOCOL_HEADER};

use super::failure::{Failure, Reply};

/// Turns away a caller that speaks another protocol. That is trouble and not a refusal, so in the middle of an upgrade
/// the caller goes on to another node.
pub async fn check(request: Request, next: Next) -> Reply<Response> {
    match request.headers().get(PROTOCOL_HEADER) {
        Some(theirs) if theirs != PROTOCOL => Err(Failure::unavailable(format_args!(
            "it speaks protocol {PROTOCOL}, and the caller {theirs:?}; upgrade the older of the two"
        ))),
        _ => Ok(next.run(request).await),
    }
}
