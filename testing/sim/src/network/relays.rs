//! Threads for the proxies between the sites and the nodes, each with a table of open files of its own.
//!
//! All sites' connections pass through the runner, because they share each node's rate with the other nodes' traffic.
//! Each takes two open files there, so 4,000 sites needed more than the 20,000 that a process is often allowed. That
//! limit counts the entries of one table, and Linux lets a thread have its own table while it still shares the rates.

#![allow(unsafe_code, reason = "no safe function gives a thread its own table of open files")]

use std::io;
use std::sync::mpsc;
use std::thread;

use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tracing::warn;

/// Stops its thread when it is dropped.
pub struct Relay {
    _stop: oneshot::Sender<()>,
}

impl Relay {
    /// Runs `start` on a new thread, in a runtime of its own, and keeps the first of its results alive there.
    ///
    /// The thread holds a copy of each file that is open now, so call this before starting any process. No socket or
    /// file may pass between that thread and any other.
    pub fn start<Kept, Told: Send + 'static>(
        start: impl FnOnce() -> io::Result<(Kept, Told)> + Send + 'static,
    ) -> io::Result<(Self, Told)> {
        // Other threads wake this runtime by writing to one of its files, so those must be in their table too.
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let ((stop, stopped), (tell, told)) = (oneshot::channel(), mpsc::channel());
        thread::Builder::new().name("relay".into()).spawn(move || {
            leave_the_shared_table();
            runtime.block_on(async {
                match start() {
                    Ok((_kept, result)) => {
                        _ = tell.send(Ok(result));
                        _ = stopped.await;
                    }
                    Err(error) => _ = tell.send(Err(error)),
                }
            });
        })?;
        Ok((Self { _stop: stop }, told.recv().map_err(io::Error::other)??))
    }
}

/// Containers often forbid `unshare`, and allow this call, which closes nothing and has the same effect.
fn leave_the_shared_table() {
    let beyond_every_file = libc::c_uint::MAX;
    // SAFETY: it takes no pointer. The thread goes on with copies of all open files under the same numbers, and the
    // sockets that it opens later are used and closed by its own single-threaded runtime alone.
    let result = unsafe {
        libc::syscall(libc::SYS_close_range, beyond_every_file, beyond_every_file, libc::CLOSE_RANGE_UNSHARE)
    };
    if result != 0 {
        warn!("all sites' links share one table of open files: {}", io::Error::last_os_error());
    }
}
