//! Measures how long the disk keeps its callers waiting, so that a node can tell when it hangs.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// The rate of a poor disk. The time that bytes take at this rate is work, and does not count as waiting.
const SLOW_BYTES_PER_S: f64 = 20e6;

/// How much longer an operation took, or has taken so far, than its bytes and those ahead of it explain.
#[derive(Clone, Debug, PartialEq)]
pub struct Wait {
    pub path: PathBuf,
    pub duration: Duration,
}

/// The operations on a folder and all its subfolders.
#[derive(Debug, Default)]
pub(crate) struct Waits {
    state: Mutex<State>,
    pub written_bytes: AtomicU64,
}

#[derive(Debug, Default)]
struct State {
    next_id: u64,
    under_way: BTreeMap<u64, Operation>,
    /// The longest wait of the operations that have ended since the last look.
    longest_ended: Option<Wait>,
}

#[derive(Debug)]
struct Operation {
    path: PathBuf,
    bytes: u64,
    due: Instant,
}

impl Waits {
    /// Does `work`, which moves this many bytes to or from `path`.
    pub fn time<T>(&self, path: &Path, bytes: u64, work: impl FnOnce() -> T) -> T {
        let id = self.state().begin(path, bytes);
        let done = work();
        self.state().end(id);
        done
    }

    pub fn take_longest(&self) -> Option<Wait> {
        let state = &mut *self.state();
        let so_far = state.under_way.values().min_by_key(|operation| operation.due).map(Operation::wait);
        so_far.into_iter().chain(state.longest_ended.take()).max_by_key(|wait| wait.duration)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn begin(&mut self, path: &Path, bytes: u64) -> u64 {
        let ahead: u64 = self.under_way.values().map(|operation| operation.bytes).sum();
        let due = Instant::now() + Duration::from_secs_f64((ahead + bytes) as f64 / SLOW_BYTES_PER_S);
        self.next_id += 1;
        self.under_way.insert(self.next_id, Operation { path: path.to_owned(), bytes, due });
        self.next_id
    }

    fn end(&mut self, id: u64) {
        let ended = self.under_way.remove(&id).as_ref().map(Operation::wait);
        self.longest_ended =
            ended.into_iter().chain(self.longest_ended.take()).max_by_key(|wait| wait.duration);
    }
}

impl Operation {
    fn wait(&self) -> Wait {
        Wait { path: self.path.clone(), duration: Instant::now().saturating_duration_since(self.due) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAUSE: Duration = Duration::from_millis(5);

    fn pause_and_look(waits: &Waits) -> Wait {
        std::thread::sleep(PAUSE);
        waits.take_longest().unwrap()
    }

    #[test]
    fn a_wait_shows_while_it_lasts_and_once_more_after_its_end() {
        let waits = Waits::default();
        let so_far = waits.time("log".as_ref(), 0, || pause_and_look(&waits));
        assert!(so_far.duration >= PAUSE && so_far.path == Path::new("log"));
        assert!(waits.take_longest().unwrap().duration >= so_far.duration);
        assert_eq!(waits.take_longest(), None);
    }

    #[test]
    fn neither_a_large_write_nor_a_small_one_behind_it_is_waiting() {
        let waits = Waits::default();
        let small = || waits.time("log".as_ref(), 1, || pause_and_look(&waits));
        assert_eq!(waits.time("model".as_ref(), 1 << 40, small).duration, Duration::ZERO);
    }
}
