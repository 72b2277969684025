//! Talks to a coordinator: [`Node`] makes one attempt at one node, and [`failover`] finds a node that answers.
//! [`Client`] puts the two together for commands and the dashboard.

mod audit;
mod cluster;
pub mod failover;
mod node;

pub use self::cluster::Client;
pub use self::node::{Download, Node};
use wardround_protocol::Refusal;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// A verdict, recorded in line `seq` of the audit log.
    #[error("refused: {reason}")]
    Refused { reason: Refusal, seq: Option<u64> },
    /// The request makes no sense as it is.
    #[error("{0}")]
    Rejected(String),
    /// No verdict: the request may or may not have taken effect, and may be made again.
    #[error("{0}")]
    Unavailable(String),
}
