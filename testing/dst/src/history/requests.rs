//! The requests whose verdicts are judged.

use axum::http::StatusCode;
use wardround_identity::{Name, Signed};
use wardround_protocol::{Refusal, Upload, UploadQuery};

use crate::party::Party;

/// An offer or an upload with its answer, or any other request that was refused.
pub struct Answered {
    pub node: Party,
    /// `None` for a stranger.
    pub caller: Option<Name>,
    pub subject: Subject,
    pub answer: Answer,
    /// How many audit lines the log had when the request arrived.
    pub lines_before: u64,
    /// How many audit lines this node knew of when it answered.
    pub lines_known: u64,
    /// Whether all nodes were well from the request to the answer, so that nothing excuses the lack of a verdict.
    pub was_quiet: bool,
}

#[derive(Debug)]
pub enum Subject {
    Offer(Signed<Upload>),
    /// The bytes of an upload, which name only their round.
    Bytes(UploadQuery),
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer {
    Receipt,
    /// The node asked for the bytes.
    Welcome,
    Refused(Refusal, Option<u64>),
    NoVerdict(StatusCode),
}

/// A request that was owed a refusal whatever the log says.
pub struct Probe {
    pub what: String,
    pub caller: Name,
    /// Any one of these will do.
    pub owed: Vec<Refusal>,
    pub refusal: Option<Refusal>,
    /// The request got no answer but "try again", from an aggregator or while some node was unwell. Or a node that lagged
    /// may have welcomed it.
    pub is_excused: bool,
}

/// How many requests one outsider has made.
#[derive(Default)]
pub struct Requests {
    pub all: u64,
    /// Those made while all nodes were well, which the log must therefore count.
    pub in_the_quiet: u64,
}
