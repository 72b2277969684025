//! The simulator's own failures, such as running out of open files, which say nothing about the system.
//!
//! Any part of a process can note one here. A host passes its own on to the runner, which then breaks the run off and
//! reports it as not run.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use rustix::io::Errno;
use tokio::sync::watch;

static NOTED: LazyLock<watch::Sender<BTreeSet<String>>> = LazyLock::new(watch::Sender::default);

/// One cause is likely to be met by many hosts, each in its own words.
const MOST_NOTED: usize = 10;
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

pub fn note(failure: String) {
    NOTED.send_if_modified(|noted| noted.len() < MOST_NOTED && noted.insert(failure));
}

/// Notes the error if it means that the machine or the process has run out of something, and says whether it did.
pub fn note_if_shortage(who: &str, error: &io::Error) -> bool {
    let lacking = match Errno::from_io_error(error) {
        Some(Errno::MFILE | Errno::NFILE) => "open files; raise `ulimit -Hn`",
        Some(Errno::ADDRNOTAVAIL) => "local ports",
        Some(Errno::NOMEM | Errno::NOBUFS) => "memory",
        _ if error.kind() == io::ErrorKind::StorageFull => "disk space",
        _ => return false,
    };
    note(format!("{who} ran out of {lacking}"));
    true
}

/// The same for an error that may have such a cause anywhere in its chain.
pub fn note_if_caused_by_shortage(who: &str, error: &anyhow::Error) -> bool {
    error.chain().filter_map(|cause| cause.downcast_ref()).any(|cause| note_if_shortage(who, cause))
}

pub fn all() -> Vec<String> {
    NOTED.borrow().iter().cloned().collect()
}

/// Waits for this process's first failure.
///
/// It also keeps trying to open a file, because agents and clients take a lack of those for trouble with the network.
pub async fn first(who: &str) -> String {
    let mut noted = NOTED.subscribe();
    loop {
        if let Err(error) = File::open("/dev/null") {
            note_if_shortage(who, &error);
        }
        if let Some(first) = noted.borrow_and_update().first() {
            return first.clone();
        }
        _ = tokio::time::timeout(BETWEEN_LOOKS, noted.changed()).await;
    }
}
