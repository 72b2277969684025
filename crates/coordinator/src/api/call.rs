//! Who is calling, and whether they may. A connection outlives a credential, so this is asked of every request.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{FromRequestParts, Query};
use axum::http::Uri;
use axum::http::request::Parts;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wardround_identity::{Caller, Membership, Role, Signed, Time, codec};
use wardround_ledger::{Command, Ledger, Outcome};
use wardround_net::{BodyError, Pace};
use wardround_protocol::Refusal;

use super::failure::{Failure, Reply};
use crate::node::Node;
use crate::refusals;

pub struct Call {
    pub node: Arc<Node>,
    /// The round that the request names, once it is known, for the audit log.
    pub round: Option<u64>,
    caller: Caller,
    uri: Uri,
}

impl Call {
    /// The caller, if it is in good standing and its role is one that `may` do this.
    pub async fn member(&self, may: fn(Role) -> bool) -> Reply<Membership> {
        let member = self.member_even_if_expired().await?;
        self.insist_on(!self.has_expired(), Refusal::CertificateExpired).await?;
        self.insist_on(may(member.role), Refusal::Forbidden).await?;
        Ok(member)
    }

    pub async fn site(&self) -> Reply<Membership> {
        self.member(|role| role == Role::Site).await
    }

    pub async fn member_even_if_expired(&self) -> Reply<Membership> {
        if !self.node.is_caught_up() {
            return Err(Failure::unavailable(
                "it is starting, and has not caught up with the other nodes yet",
            ));
        }
        let Some(member) = self.caller.membership() else {
            return Err(self.refuse(Refusal::UnknownCredential).await);
        };
        self.judge(|ledger| ledger.roster().check(member, Time::now())).await?;
        Ok(member.clone())
    }

    /// The id of a calling node. Nodes help each other to catch up, so this one need not have done so itself.
    pub async fn peer(&self) -> Reply<u64> {
        let stands = |member: &&Membership| self.node.ledger().roster().check(member, Time::now()).is_ok();
        match self.caller.membership().filter(stands).map(|member| member.role) {
            Some(Role::Node { id }) if !self.has_expired() && self.node.peers.get(id).is_some() => Ok(id),
            _ => self.member(|_| false).await.and(Err(Failure::Missing)),
        }
    }

    /// Asks the ledger. This node's copy may lag, so a no counts only once the copy is known to be current.
    pub async fn judge<T>(&self, question: impl Fn(&Ledger) -> Result<T, Refusal>) -> Reply<T> {
        if let Ok(yes) = question(&self.node.ledger()) {
            return Ok(yes);
        }
        self.node.barrier().await?;
        let answer = question(&self.node.ledger());
        match answer {
            Ok(yes) => Ok(yes),
            Err(reason) => Err(self.refuse(reason).await),
        }
    }

    pub async fn insist_on(&self, holds: bool, otherwise: Refusal) -> Reply<()> {
        if holds { Ok(()) } else { Err(self.refuse(otherwise).await) }
    }

    /// Without a majority there is no audit line, and so no verdict.
    pub async fn refuse(&self, reason: Refusal) -> Failure {
        let caller = self.caller.membership().map(|member| member.name.clone());
        match refusals::record(&self.node, caller, self.round, reason).await {
            Some(seq) => Failure::Refused { reason, seq },
            None => Failure::cut_off(),
        }
    }

    /// Succeeds if the command took effect, or came too late to matter.
    pub async fn propose(&self, command: Command) -> Reply<()> {
        match self.node.propose(command).await? {
            Outcome::Refused { reason, seq } => Err(Failure::Refused { reason, seq }),
            Outcome::Rejected(rejection) => Err(Failure::Rejected(rejection.to_string())),
            Outcome::NotKept => Err(Failure::unavailable("a replica restarted meanwhile")),
            _ => Ok(()),
        }
    }

    pub async fn query<T: DeserializeOwned>(&self) -> Reply<T> {
        match Query::try_from_uri(&self.uri) {
            Ok(Query(query)) => Ok(query),
            Err(_) => Err(self.refuse(Refusal::Malformed).await),
        }
    }

    pub async fn read<T: Serialize + DeserializeOwned>(&self, body: Body, max_bytes: usize) -> Reply<T> {
        match wardround_net::read_body(body, max_bytes, Pace::default())
            .await
            .map(|bytes| codec::decode(&bytes))
        {
            Ok(Ok(message)) => Ok(message),
            Ok(Err(_)) => Err(self.refuse(Refusal::Malformed).await),
            Err(error) => Err(self.bad_body(error).await),
        }
    }

    pub async fn bad_body(&self, error: BodyError) -> Failure {
        match error {
            BodyError::TooLarge { .. } => self.refuse(Refusal::WrongSize).await,
            BodyError::TooSlow => self.refuse(Refusal::TooSlow).await,
            BodyError::Broken => Failure::unavailable(error),
        }
    }

    pub fn signed_membership(&self) -> Option<&Signed<Membership>> {
        match &self.caller {
            Caller::Member { membership, .. } => Some(membership),
            Caller::Stranger => None,
        }
    }

    fn has_expired(&self) -> bool {
        matches!(self.caller, Caller::Member { certificate_not_after, .. } if certificate_not_after < Time::now())
    }
}

impl FromRequestParts<Arc<Node>> for Call {
    type Rejection = Infallible;

    async fn from_request_parts(parts: &mut Parts, node: &Arc<Node>) -> Result<Self, Infallible> {
        let caller = parts.extensions.remove().unwrap_or(Caller::Stranger);
        Ok(Self { node: node.clone(), round: None, caller, uri: parts.uri.clone() })
    }
}

pub async fn no_such_route(call: Call) -> Reply<()> {
    call.member(|_| true).await?;
    Err(call.refuse(Refusal::Malformed).await)
}
