//! Turns away a caller whose release has no protocol in common with this one, before its bytes can be misread.

use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use wardround_net::PROTOCOL_HEADER;
use wardround_protocol::release::protocols;

use super::failure::{Failure, Reply};

/// A mismatch is trouble and not a refusal, so in the middle of an upgrade the caller goes on to another node.
pub async fn check(request: Request, next: Next) -> Reply<Response> {
    let ours = protocols();
    if let Some(theirs) = request.headers().get(PROTOCOL_HEADER) {
        let parsed = theirs.to_str().ok().and_then(|text| text.parse().ok());
        if !parsed.is_some_and(|theirs| ours.overlaps(theirs)) {
            return Err(Failure::unavailable(format_args!(
                "it speaks protocol {ours}, and the caller {theirs:?}; upgrade the older of the two"
            )));
        }
    }
    Ok(next.run(request).await)
}
