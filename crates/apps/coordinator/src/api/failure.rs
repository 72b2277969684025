//! The three ways of not saying yes.

use std::io;

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use wardround_protocol::{Problem, Refusal};
use wardround_replica::Unavailable;

pub type Reply<T> = Result<T, Failure>;

#[derive(Debug)]
pub enum Failure {
    /// A verdict on the caller. It names its audit line, so it cannot be made before that line is committed.
    Refused { reason: Refusal, seq: u64 },
    /// An operator's or reader's request that makes no sense.
    Rejected(String),
    /// No verdict.
    Unavailable(String),
    /// For peers: this node does not have it.
    Missing,
}

impl Failure {
    pub fn unavailable(why: impl ToString) -> Self {
        Self::Unavailable(why.to_string())
    }

    pub fn leaving() -> Self {
        Self::unavailable("it is being stopped or removed")
    }

    pub fn cut_off() -> Self {
        Self::unavailable("it cannot reach a majority of the replicas")
    }
}

impl From<Unavailable> for Failure {
    fn from(error: Unavailable) -> Self {
        Self::unavailable(error)
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        Self::unavailable(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let plain = |detail| Problem { detail, reason: None, seq: None };
        let is_shut_out = matches!(
            self,
            Self::Refused { reason: Refusal::Revoked | Refusal::RevokedInKit | Refusal::MembershipEnded, .. }
        );
        let (status, problem) = match self {
            Self::Refused { reason, seq } => (
                StatusCode::FORBIDDEN,
                Problem { detail: reason.to_string(), reason: Some(reason), seq: Some(seq) },
            ),
            Self::Rejected(detail) => (StatusCode::UNPROCESSABLE_ENTITY, plain(detail)),
            Self::Unavailable(detail) => (StatusCode::SERVICE_UNAVAILABLE, plain(detail)),
            Self::Missing => (StatusCode::NOT_FOUND, plain("this node does not have that".into())),
        };
        // Former members only grow in number, so they keep no connections.
        let goodbye = is_shut_out.then_some([(header::CONNECTION, "close")]);
        (status, goodbye, [(header::CONTENT_TYPE, "application/problem+json")], axum::Json(problem))
            .into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_former_members_connection_is_closed() {
        let closes =
            |reason| Failure::Refused { reason, seq: 0 }.into_response().headers().contains_key("connection");
        assert!(closes(Refusal::Revoked) && !closes(Refusal::WrongRound));
    }
}
