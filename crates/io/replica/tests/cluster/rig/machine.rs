//! A machine that lists its commands, and a witness that compares all such lists.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use wardround_replica::Machine;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Command {
    pub id: u64,
    pub padding: Bytes,
    pub work: Duration,
}

impl Command {
    pub fn new(id: u64) -> Self {
        Self { id, ..Self::default() }
    }
}

/// The index and the id of each command applied.
type Applied = Vec<(u64, u64)>;

/// Shared by all nodes and all their incarnations, so it sees a fork even if one side of it is later wiped.
#[derive(Default)]
pub struct Witness {
    history: Mutex<Applied>,
    violations: Mutex<Vec<String>>,
}

impl Witness {
    pub fn ids(&self) -> Vec<u64> {
        self.history.lock().unwrap().iter().map(|&(_, id)| id).collect()
    }

    pub fn violations(&self) -> Vec<String> {
        self.violations.lock().unwrap().clone()
    }

    fn see(&self, position: usize, applied: (u64, u64)) {
        let mut history = self.history.lock().unwrap();
        match history.get(position) {
            Some(&first) if first == applied => {}
            None if position == history.len() && history.last().is_none_or(|last| last.0 < applied.0) => {
                history.push(applied);
            }
            first => {
                self.violations.lock().unwrap().push(format!("at {position}: {first:?}, then {applied:?}"))
            }
        }
    }
}

pub struct List {
    applied: Mutex<Applied>,
    witness: Arc<Witness>,
    /// Restores wait while this is false.
    may_restore: watch::Receiver<bool>,
    pub restores_begun: watch::Sender<usize>,
    /// The preparation for a snapshot with this command waits, as if no peer had what it needs.
    held_command: watch::Receiver<Option<u64>>,
    pub is_held_up: watch::Sender<bool>,
    pub snapshots_taken: watch::Sender<usize>,
    /// While this is set, the machine tells the gate that the logs which it has found are too old.
    pub refuses_the_logs: AtomicBool,
}

impl List {
    pub fn new(
        witness: Arc<Witness>,
        may_restore: watch::Receiver<bool>,
        held_command: watch::Receiver<Option<u64>>,
    ) -> Self {
        Self {
            applied: Mutex::default(),
            witness,
            may_restore,
            restores_begun: watch::Sender::new(0),
            held_command,
            is_held_up: watch::Sender::new(false),
            snapshots_taken: watch::Sender::new(0),
            refuses_the_logs: false.into(),
        }
    }

    pub fn ids(&self) -> Vec<u64> {
        self.applied.lock().unwrap().iter().map(|&(_, id)| id).collect()
    }

    pub fn id_at(&self, position: usize) -> Option<u64> {
        self.applied.lock().unwrap().get(position).map(|&(_, id)| id)
    }
}

impl Machine for List {
    type Command = Command;
    /// The command's position in the list.
    type Outcome = usize;

    fn may_start(&self, _: &wardround_replica::Logs) -> io::Result<bool> {
        Ok(!self.refuses_the_logs.load(Ordering::SeqCst))
    }

    fn apply(
        &self,
        wardround_replica::Place { index, .. }: wardround_replica::Place,
        command: Command,
    ) -> io::Result<usize> {
        std::thread::sleep(command.work);
        let mut applied = self.applied.lock().unwrap();
        self.witness.see(applied.len(), (index, command.id));
        applied.push((index, command.id));
        Ok(applied.len() - 1)
    }

    fn snapshot(&self) -> io::Result<Vec<u8>> {
        self.snapshots_taken.send_modify(|count| *count += 1);
        postcard::to_stdvec(&*self.applied.lock().unwrap()).map_err(io::Error::other)
    }

    async fn prepare_to_restore(&self, snapshot: &[u8]) -> io::Result<()> {
        let applied: Applied = postcard::from_bytes(snapshot).map_err(io::Error::other)?;
        let is_free = |held: &Option<u64>| applied.iter().all(|&(_, id)| Some(id) != *held);
        let mut held = self.held_command.clone();
        if !is_free(&held.borrow()) {
            self.is_held_up.send_replace(true);
        }
        held.wait_for(is_free).await.map(drop).map_err(io::Error::other)
    }

    async fn restore(&self, snapshot: &[u8]) -> io::Result<()> {
        self.restores_begun.send_modify(|count| *count += 1);
        self.may_restore.clone().wait_for(|&may| may).await.map_err(io::Error::other)?;
        let restored: Applied = postcard::from_bytes(snapshot).map_err(io::Error::other)?;
        restored.iter().enumerate().for_each(|(position, &applied)| self.witness.see(position, applied));
        *self.applied.lock().unwrap() = restored;
        Ok(())
    }
}
