//! Reads a request's query and body, and refuses those that are malformed, too long or too slow.

use std::io;

use axum::body::Body;
use axum::extract::Query;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_identity::{Name, Role, Signed, codec};
use wardround_net::{BodyError, Pace, PacedBody};
use wardround_protocol::{Charter, MAX_MODEL_BYTES, Refusal, RoundId, Settings};

use super::Call;
use crate::api::failure::{Failure, Reply};
use crate::peers::chunk_transfer::{self, Pieces};

/// The start of an encoded `NewStudy`, which ends with the length of its first model.
type NewTerms = (Signed<Charter>, Settings, u64);

/// The error is `None` if the bytes came, but make no sense.
type Decoded<T> = Result<T, Option<BodyError>>;

impl Call {
    pub async fn query<T: DeserializeOwned>(&self) -> Reply<T> {
        match Query::try_from_uri(&self.uri) {
            Ok(Query(query)) => Ok(query),
            Err(_) => Err(self.refuse(Refusal::Malformed).await),
        }
    }

    pub async fn read<T: Serialize + DeserializeOwned>(&self, body: Body, max_bytes: usize) -> Reply<T> {
        let _judging = self.outlive_hang_up();
        self.or_refuse(decode(body, max_bytes).await).await
    }

    /// Reads a `NewStudy` up to its first model, whose length and bytes it gives too. Only that may be long: the lists in the
    /// terms grow 24-fold when they are decoded. If the model's bytes break off, [`Self::failure_to_store`] has the answer.
    pub async fn read_new_study(&self, body: Body, max_terms_bytes: usize) -> Reply<(NewTerms, Pieces)> {
        let mut body = PacedBody::new(body, MAX_MODEL_BYTES + max_terms_bytes, Pace::default());
        let terms = async {
            let mut start = Vec::new();
            while start.len() < max_terms_bytes
                && let Some(piece) = body.next().await?
            {
                start.extend_from_slice(&piece);
            }
            let terms: NewTerms =
                codec::decode_start(&start[..start.len().min(max_terms_bytes)]).map_err(|_| None)?;
            let first_piece = start.strip_prefix(&codec::encode(&terms)[..]).ok_or(None)?;
            Ok((terms, Bytes::copy_from_slice(first_piece)))
        };
        let terms = terms.await;
        if terms.as_ref().is_err_and(Option::is_none) {
            // The sender hears the answer only once it has sent everything.
            while self.or_refuse(body.next().await.map_err(Some)).await?.is_some() {}
        }
        let (terms, first_piece) = self.or_refuse(terms).await?;
        Ok((terms, stream::iter([Ok(first_piece)]).chain(chunk_transfer::pieces_of(body)).boxed()))
    }

    /// The answer to an error from storing those bytes. `not_signed` gives it if they are not the signed ones.
    pub async fn failure_to_store(&self, error: io::Error, not_signed: fn(io::Error) -> Failure) -> Failure {
        match self.bad_model_body(&error).await {
            Some(failure) => failure,
            None if error.kind() == io::ErrorKind::InvalidData => not_signed(error),
            None => error.into(),
        }
    }

    /// Drops those bytes before it gives `failure`, since the sender hears the answer only once it has sent everything.
    pub async fn fail_after(&self, pieces: Pieces, failure: Failure) -> Failure {
        match pieces.try_for_each(async |_| Ok(())).await {
            Ok(()) => failure,
            Err(error) => self.bad_model_body(&error).await.unwrap_or(failure),
        }
    }

    /// The answer to an error from reading those bytes, if the fault is the body's.
    async fn bad_model_body(&self, error: &io::Error) -> Option<Failure> {
        match error.get_ref().and_then(|inner| inner.downcast_ref::<BodyError>()) {
            Some(error) => Some(self.bad_body(*error).await),
            None if error.kind() == io::ErrorKind::UnexpectedEof => {
                Some(self.refuse(Refusal::Malformed).await)
            }
            None => None,
        }
    }

    /// A site and its message. The message is read first, so that a refusal of the site names the right round.
    pub async fn site_saying<T: Serialize + DeserializeOwned>(
        &mut self,
        body: Body,
        max_bytes: usize,
        round_of: impl Fn(&T) -> RoundId,
    ) -> Reply<(Name, T)> {
        // The whole message may have arrived together with the end of its connection.
        let _judging = self.outlive_hang_up();
        let is_a_site = self.caller.membership().is_some_and(|member| member.role == Role::Site);
        let message = if is_a_site { decode(body, max_bytes).await } else { Err(None) };
        self.round = message.as_ref().ok().map(round_of);
        Ok((self.site().await?.name, self.or_refuse(message).await?))
    }

    /// Like [`Self::site_saying`], for a query.
    pub async fn site_asking<T: DeserializeOwned>(
        &mut self,
        round_of: fn(&T) -> RoundId,
    ) -> Reply<(Name, T)> {
        let query = Query::try_from_uri(&self.uri).map(|Query(query)| query);
        // Strangers share one queue of lines, in which each round would need its own.
        self.round = query.as_ref().ok().map(round_of).filter(|_| self.caller.membership().is_some());
        Ok((self.site().await?.name, self.or_refuse(query.map_err(|_| None)).await?))
    }

    /// Wraps the body of an upload or a batch, which must have exactly `len` bytes.
    pub fn body_of_length(&self, body: Body, len: usize) -> PacedBody {
        PacedBody::of_length(body, len, self.long_body.clone())
    }

    pub async fn bad_body(&self, error: BodyError) -> Failure {
        match error {
            BodyError::TooLarge { .. } => self.refuse(Refusal::WrongSize).await,
            BodyError::TooSlow => self.refuse(Refusal::TooSlow).await,
            BodyError::Broken => Failure::unavailable(error),
        }
    }

    async fn or_refuse<T>(&self, decoded: Decoded<T>) -> Reply<T> {
        match decoded {
            Ok(message) => Ok(message),
            Err(None) => Err(self.refuse(Refusal::Malformed).await),
            Err(Some(error)) => Err(self.bad_body(error).await),
        }
    }
}

async fn decode<T: Serialize + DeserializeOwned>(body: Body, max_bytes: usize) -> Decoded<T> {
    codec::decode(&wardround_net::read_body(body, max_bytes, Pace::default()).await?).map_err(|_| None)
}
