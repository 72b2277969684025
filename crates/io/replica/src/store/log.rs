//! `openraft`'s view of the store.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};

use super::LogStore;
use crate::types::{Entry, LogId, Types, Vote, weight_bytes};

/// An append request takes no more entries once it is this large.
const FULL_REQUEST_BYTES: usize = 4 << 20;

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.state().image.entries(range).cloned().collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let had_room = bytes < FULL_REQUEST_BYTES;
            bytes += weight_bytes(entry);
            had_room
        };
        Ok(self.state().image.entries(start..end).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let image = &self.state().image;
        Ok(LogState { last_purged_log_id: image.head.purged, last_log_id: image.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.set_vote(*vote);
        self.flush().await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        LogStore::append(self, entries);
        self.flush_then(|result| flushed.io_completed(result));
        Ok(())
    }

    /// Nothing is promised on a truncation alone, so it reaches the disk with the next write.
    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.state().image.truncate_from(last.next_index());
        Ok(())
    }

    /// Starts the write, since the entries may hold secrets, but does not keep Raft waiting for it.
    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.drop_up_to(last);
        self.flush_then(drop);
        Ok(())
    }
}
