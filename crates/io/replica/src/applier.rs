//! Feeds committed entries to the machine, away from the threads that keep heartbeats going.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{JoinError, JoinSet};
use wardround_threads::spawn_blocking;

use crate::Error;
use crate::error::Failure;
use crate::machine::{ByteMachine, Place};
use crate::store::LogStore;
use crate::types::{Entry, LogId, MAX_COMMANDS_PER_ENTRY, Snapshot, SnapshotMeta, Types};

pub(crate) type Raft = openraft::Raft<Types, Applier>;

pub(crate) struct Applier {
    pub machine: Arc<dyn ByteMachine>,
    pub store: LogStore,
    /// The owner's runtime, where restores run.
    pub owner: Handle,
    /// What a snapshot taken now would cover.
    pub reached: SnapshotMeta,
    pub applied_index: watch::Sender<Option<u64>>,
    pub failure: Failure,
}

/// A snapshot that is taken but not yet stored.
pub(crate) struct Taken {
    /// With its lasting ranges.
    snapshot: Option<(Snapshot, Vec<Range<usize>>)>,
    store: LogStore,
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Taken;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.reached.last_log_id, self.reached.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let log_id = entry.log_id;
            let outcomes = self.apply_entry(entry).await?;
            self.reached.last_log_id = Some(log_id);
            self.applied_index.send_replace(Some(log_id.index));
            if let Some(responder) = responder {
                responder.send(outcomes);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Taken {
        let machine = self.machine.clone();
        let meta = self.reached.clone();
        let take =
            move || Ok((Snapshot { meta, snapshot: machine.snapshot()?.into() }, machine.lasting_ranges()));
        let snapshot = self.check(spawn_blocking(take).await).ok();
        Taken { snapshot, store: self.store.clone() }
    }

    /// Restores first and stores after, so that a stored snapshot vouches for whatever the restore fetched.
    async fn install_snapshot(&mut self, meta: &SnapshotMeta, state: Bytes) -> io::Result<()> {
        let (machine, bytes) = (self.machine.clone(), state.clone());
        // Dropping the set cancels the restore, when the replica shuts down.
        let mut restore = JoinSet::new();
        restore.spawn_on(async move { machine.restore(&bytes).await }, &self.owner);
        self.check(restore.join_next().await.expect("one task was spawned"))?;
        if let Some(last) = meta.last_log_id {
            let machine = self.machine.clone();
            let place =
                Place { term: last.leader_id.term, index: last.index * MAX_COMMANDS_PER_ENTRY as u64 };
            self.check(spawn_blocking(move || machine.after_restore(place)).await.map(Ok))?;
        }
        self.reached = meta.clone();
        self.applied_index.send_replace(meta.last_log_id.index());
        self.store.keep_snapshot(Snapshot { meta: meta.clone(), snapshot: state });
        self.store.flush().await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.snapshot())
    }
}

impl Applier {
    async fn apply_entry(&mut self, entry: Entry) -> io::Result<Vec<Bytes>> {
        match entry.payload {
            EntryPayload::Blank => Ok(Vec::new()),
            EntryPayload::Membership(membership) => {
                self.reached.last_membership =
                    StoredMembershipOf::<Types>::new(Some(entry.log_id), membership);
                Ok(Vec::new())
            }
            EntryPayload::Normal(commands) => {
                let machine = self.machine.clone();
                let indexed = (entry.log_id.index * MAX_COMMANDS_PER_ENTRY as u64..).zip(commands.0);
                let term = entry.log_id.leader_id.term;
                let work = move || {
                    let apply =
                        |(index, command): (u64, Bytes)| machine.apply(Place { term, index }, &command);
                    indexed.map(apply).collect::<io::Result<_>>().inspect(|_| machine.after_entry())
                };
                self.check(spawn_blocking(work).await)
            }
        }
    }

    fn check<T>(&self, result: Result<io::Result<T>, JoinError>) -> io::Result<T> {
        let result = result.unwrap_or_else(|panic| Err(panic.into()));
        result.inspect_err(|error| self.failure.report(Error::Machine(error.to_string())))
    }
}

impl RaftSnapshotBuilder<Types> for Taken {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (snapshot, lasting) =
            self.snapshot.clone().ok_or_else(|| io::Error::other("the machine gave no snapshot"))?;
        self.store.keep_own_snapshot(snapshot.clone(), lasting);
        Ok(snapshot)
    }
}
