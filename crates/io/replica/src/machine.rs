//! The owner's state machine.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::NodeId;
use crate::codec::{decode, encode};

/// Where a command is in the log. A log that ends at or after a committed command's place has that command, unless a
/// forced start gave it up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// The term of the leader that logged it.
    pub term: u64,
    pub index: u64,
}

impl Place {
    /// The id of the log's history at this place. It is 0 at first, and each forced or unproven start raises it.
    pub fn history(self) -> u64 {
        crate::history::history_of(self.term)
    }

    /// Whether a forced start began that history.
    pub fn is_forced(self) -> bool {
        crate::history::is_forced(self.term)
    }
}

/// What a round of the recovery gate's probes has found, on this node and on the voters that answered.
#[derive(Clone, Debug, Default)]
pub struct Logs {
    /// None of them has a log, so starting would found a cluster.
    pub is_new: bool,
    /// The furthest place that the best log can hold. Its term is 0 until the cluster has had a leader.
    pub last: Place,
    /// The voters with empty folders, if they are a majority and this node is one of them. The best log may then lack
    /// entries that were committed, and only the owner can know.
    pub emptied: Vec<NodeId>,
    /// Whether a majority of the voters have empty folders, with or without this node.
    pub are_most_lost: bool,
    /// If an operator has had this node trust its disk: the term in which it would go on.
    pub trusted_in_term: Option<u64>,
}

/// State in memory, rebuilt at each start from a snapshot and the log. One method runs at a time, and an error
/// or a panic in any of them stops the node. Commands and outcomes are encoded with `postcard`.
pub trait Machine: Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Clone + Send + Sync;
    type Outcome: Serialize + DeserializeOwned + Clone + Send + Sync;

    /// Asked each time that the recovery gate has heard enough voters, until it says yes. Till then the gate goes on
    /// probing, and nothing is written to the log. It is asked again about each later round, until the log has caught up.
    /// It may block.
    fn may_start(&self, _logs: &Logs) -> io::Result<bool> {
        Ok(true)
    }

    /// Must be deterministic, and may block. The place rises strictly from one command to the next, with gaps,
    /// and is the same on every node.
    fn apply(&self, place: Place, command: Self::Command) -> io::Result<Self::Outcome>;

    /// Is shown each command's bytes first. If an earlier release wrote them, it applies them and returns true, so that
    /// [`Self::apply`] is not called. Nobody waits for the outcome of such a command.
    fn apply_if_old(&self, _place: Place, _command: &[u8]) -> io::Result<bool> {
        Ok(false)
    }

    /// Called after the last command of each entry.
    fn after_entry(&self) {}

    /// Encodes all that has been applied. It may block.
    fn snapshot(&self) -> io::Result<Vec<u8>>;

    /// The parts of the snapshot just taken that the next ones will most likely have too, in order. They are written to the
    /// disk again only when one of them has changed. A wrong answer costs nothing but writes. It may block.
    fn lasting_ranges(&self) -> Vec<Range<usize>> {
        Vec::new()
    }

    /// Fetches from peers whatever [`Self::restore`] will need for a leader's snapshot, and keeps trying them rather than
    /// fail. Unlike the other methods it runs beside [`Self::apply`], so it must leave the state as it is.
    fn prepare_to_restore(&self, _snapshot: &[u8]) -> impl Future<Output = io::Result<()>> + Send {
        async { Ok(()) }
    }

    /// Replaces the state. It runs on the runtime that started the replica, and may take long, but the node cannot vote
    /// meanwhile. If it still needs peers, it should keep trying them rather than fail.
    fn restore(&self, snapshot: &[u8]) -> impl Future<Output = io::Result<()>> + Send;

    /// Called once a snapshot is restored, with the first place of its last entry. It may block.
    fn after_restore(&self, _place: Place) {}
}

/// A [`Machine`] that deals in bytes, so that nothing but [`crate::Replica`] is generic.
pub(crate) trait ByteMachine: Send + Sync {
    fn may_start(&self, logs: &Logs) -> io::Result<bool>;
    fn apply(&self, place: Place, command: &[u8]) -> io::Result<Bytes>;
    fn after_entry(&self);
    fn snapshot(&self) -> io::Result<Vec<u8>>;
    fn lasting_ranges(&self) -> Vec<Range<usize>> {
        Vec::new()
    }
    fn prepare_to_restore<'a>(&'a self, snapshot: &'a [u8]) -> BoxFuture<'a, io::Result<()>>;
    fn restore<'a>(&'a self, snapshot: &'a [u8]) -> BoxFuture<'a, io::Result<()>>;
    fn after_restore(&self, place: Place);
}

impl<M: Machine> ByteMachine for M {
    fn may_start(&self, logs: &Logs) -> io::Result<bool> {
        Machine::may_start(self, logs)
    }

    fn apply(&self, place: Place, command: &[u8]) -> io::Result<Bytes> {
        if self.apply_if_old(place, command)? {
            return Ok(Bytes::new());
        }
        let command = decode(command).map_err(|error| {
            let index = place.index;
            io::Error::other(format!(
                "this release cannot read command {index} of the log ({error}), and may not skip it; run the newest \
                 release that any node of the cluster has run"
            ))
        })?;
        Ok(encode(&Machine::apply(self, place, command)?)?.into())
    }

    fn after_entry(&self) {
        Machine::after_entry(self);
    }

    fn snapshot(&self) -> io::Result<Vec<u8>> {
        Machine::snapshot(self)
    }

    fn lasting_ranges(&self) -> Vec<Range<usize>> {
        Machine::lasting_ranges(self)
    }

    fn prepare_to_restore<'a>(&'a self, snapshot: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(Machine::prepare_to_restore(self, snapshot))
    }

    fn restore<'a>(&'a self, snapshot: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(Machine::restore(self, snapshot))
    }

    fn after_restore(&self, place: Place) {
        Machine::after_restore(self, place);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Echo;

    impl Machine for Echo {
        type Command = Option<u8>;
        type Outcome = Option<u8>;

        fn apply(&self, _: Place, command: Option<u8>) -> io::Result<Option<u8>> {
            Ok(command)
        }

        fn snapshot(&self) -> io::Result<Vec<u8>> {
            Ok(Vec::new())
        }

        async fn restore(&self, _: &[u8]) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_command_with_an_unknown_variant_or_one_more_field_is_not_applied() {
        assert!(ByteMachine::apply(&Echo, Place { term: 1, index: 7 }, &[1, 9]).is_ok());
        for command in [&[2, 9][..], &[1, 9, 9]] {
            let error = ByteMachine::apply(&Echo, Place { term: 1, index: 7 }, command).unwrap_err();
            assert!(error.to_string().contains("cannot read command 7"), "{error}");
        }
    }
}
