//! Keeps a program working while nobody reads its standard error.
//!
//! A write to a full pipe blocks, so a log collector that hangs would stop every task that logs. After [`start`], lines
//! go through a queue to a thread of their own. Those that do not fit are dropped, and the log later says how many.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::ioctl_fionbio;

const MOST_LINES: usize = 10_000;
/// A child's output is queued in pieces of at most this size. So many of them fill a pipe.
const PIECE_BYTES: usize = 8 << 10;
const PIECES_IN_A_PIPE: usize = 8;
/// How long a program that is ending waits for its last lines to be written.
const LAST_WAIT: Duration = Duration::from_secs(2);

static LOG: Queue = Queue::new("this log", |bytes| io::stderr().write_all(bytes));
static OUTPUT: Queue = Queue::new("the standard output", |bytes| {
    io::stdout().write_all(bytes).and_then(|()| io::stdout().flush())
});
/// How many children may still have something to say.
static RELAYS: AtomicU64 = AtomicU64::new(0);

/// From now on, logging never waits for standard error.
pub fn start() {
    LOG.start();
}

/// From now on, a child never waits for a standard output that has a pipe of its own, as in a container.
pub fn start_for_childrens_output() {
    OUTPUT.start();
}

/// Passes a child's output through the queues that have been started, where it goes to a pipe or a socket. A file and a
/// terminal stay the child's own, since a progress bar needs to know that it has a terminal.
///
/// Returns the places for the child's standard output and its standard error.
pub fn relay() -> io::Result<(File, File)> {
    let describe = |stream: BorrowedFd| File::from(stream.try_clone_to_owned()?).metadata();
    let (out, log) = (describe(io::stdout().as_fd())?, describe(io::stderr().as_fd())?);
    let errors = LOG.relay(&log)?;
    let output = match &errors {
        Some(errors) if (out.dev(), out.ino()) == (log.dev(), log.ino()) => Some(errors.try_clone()?),
        _ => OUTPUT.relay(&out)?,
    };
    let or_own = |relayed: Option<PipeWriter>, own: BorrowedFd| {
        relayed.map_or_else(|| own.try_clone_to_owned(), |pipe| Ok(pipe.into())).map(File::from)
    };
    Ok((or_own(output, io::stdout().as_fd())?, or_own(errors, io::stderr().as_fd())?))
}

/// Starts a thread that passes a child's output on. A program that is ending waits a short while for it.
pub fn spawn_relay(work: impl FnOnce() + Send + 'static) {
    RELAYS.fetch_add(1, SeqCst);
    std::thread::spawn(move || {
        work();
        RELAYS.fetch_sub(1, SeqCst);
    });
}

/// Waits a short while for the queues to be written.
pub(crate) fn drain() {
    let began = Instant::now();
    let is_busy = || [&RELAYS, &LOG.unwritten, &OUTPUT.unwritten].iter().any(|count| count.load(SeqCst) > 0);
    while is_busy() && began.elapsed() < LAST_WAIT {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Where the log's lines go. The subscriber gives it each line in one write.
pub(crate) struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        LOG.write(line).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The lines on their way to one stream.
struct Queue {
    name: &'static str,
    write_out: fn(&[u8]) -> io::Result<()>,
    sender: OnceLock<SyncSender<Vec<u8>>>,
    /// The pipes into which children write. Whoever reads from one holds this lock, so that the order is kept.
    pipes: Mutex<Vec<Arc<PipeReader>>>,
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

impl Queue {
    const fn new(name: &'static str, write_out: fn(&[u8]) -> io::Result<()>) -> Self {
        Self {
            name,
            write_out,
            sender: OnceLock::new(),
            pipes: Mutex::new(Vec::new()),
            unwritten: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
        }
    }

    fn start(&'static self) {
        self.sender.get_or_init(|| {
            let (sender, lines) = sync_channel::<Vec<u8>>(MOST_LINES);
            std::thread::spawn(move || {
                for line in lines {
                    _ = (self.write_out)(&line);
                    if self.unwritten.load(Relaxed) == 1
                        && let dropped @ 1.. = self.dropped.swap(0, Relaxed)
                    {
                        tracing::warn!(
                            "{dropped} lines of {} were dropped, because nothing was reading it",
                            self.name
                        );
                    }
                    self.unwritten.fetch_sub(1, Relaxed);
                }
            });
            sender
        });
    }

    /// A pipe that leads into this queue, unless the child can have `stream` itself.
    fn relay(&'static self, stream: &Metadata) -> io::Result<Option<PipeWriter>> {
        if self.sender.get().is_none() || !(stream.file_type().is_fifo() || stream.file_type().is_socket()) {
            return Ok(None);
        }
        let (reader, writer) = io::pipe()?;
        ioctl_fionbio(&reader, true)?;
        let reader = Arc::new(reader);
        self.pipes().push(reader.clone());
        spawn_relay(move || {
            loop {
                _ = poll(&mut [PollFd::new(&reader, PollFlags::IN)], None);
                let mut pipes = self.pipes();
                if !self.take_in(&reader) {
                    pipes.retain(|pipe| !Arc::ptr_eq(pipe, &reader));
                    break;
                }
            }
        });
        Ok(Some(writer))
    }

    /// The line follows all that children have printed so far, such as the traceback of the failure that it reports.
    fn write(&self, line: &[u8]) -> io::Result<()> {
        if self.sender.get().is_none() {
            return (self.write_out)(line);
        }
        for pipe in self.pipes().iter() {
            self.take_in(pipe);
        }
        self.push(line);
        Ok(())
    }

    /// Queues what the pipe holds, without waiting. Returns whether more may come.
    fn take_in(&self, mut pipe: &PipeReader) -> bool {
        let mut piece = [0; PIECE_BYTES];
        for _ in 0..PIECES_IN_A_PIPE {
            match pipe.read(&mut piece) {
                Ok(0) => return false,
                Ok(bytes) => self.push(&piece[..bytes]),
                Err(error) => return matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted),
            }
        }
        true
    }

    fn push(&self, bytes: &[u8]) {
        self.unwritten.fetch_add(1, Relaxed);
        if self.sender.get().is_none_or(|sender| sender.try_send(bytes.to_vec()).is_err()) {
            self.unwritten.fetch_sub(1, Relaxed);
            self.dropped.fetch_add(1, Relaxed);
        }
    }

    fn pipes(&self) -> MutexGuard<'_, Vec<Arc<PipeReader>>> {
        self.pipes.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `wardround dev` takes the lines before an agent's report of a failure for the trainer's traceback.
    #[test]
    fn a_line_follows_all_that_a_child_has_printed_before_it() {
        static WRITTEN: Mutex<Vec<u8>> = Mutex::new(Vec::new());
        static QUEUE: Queue = Queue::new("the test", |bytes| WRITTEN.lock().unwrap().write_all(bytes));
        QUEUE.start();
        let a_pipe = File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().1)).metadata().unwrap();
        let mut child = QUEUE.relay(&a_pipe).unwrap().unwrap();
        for _ in 0..1000 {
            child.write_all(b"child, ").unwrap();
            QUEUE.write(b"agent\n").unwrap();
        }
        while QUEUE.unwritten.load(SeqCst) > 0 {
            std::thread::sleep(Duration::from_millis(1));
        }
        assert!(*WRITTEN.lock().unwrap() == b"child, agent\n".repeat(1000), "the order was lost");
    }
}
