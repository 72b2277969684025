//! Keeps a program working while nobody reads its standard error.
//!
//! A write to a full pipe blocks, so a log collector that hangs would stop every task that logs. After [`start`], lines
//! go through a queue to a thread of their own. Those that do not fit are dropped, and the log later says how many.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::process::Command;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

const MOST_LINES: usize = 10_000;
/// How long a program that is ending waits for its last lines to be written.
const LAST_WAIT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
static UNWRITTEN: AtomicU64 = AtomicU64::new(0);
static DROPPED: AtomicU64 = AtomicU64::new(0);
/// How many children may still have something to say.
static RELAYS: AtomicU64 = AtomicU64::new(0);

/// From now on, logging never waits for standard error.
pub fn start() {
    QUEUE.get_or_init(|| {
        let (queue, lines) = sync_channel::<Vec<u8>>(MOST_LINES);
        std::thread::spawn(move || {
            for line in lines {
                _ = io::stderr().write_all(&line);
                if UNWRITTEN.load(Relaxed) == 1
                    && let dropped @ 1.. = DROPPED.swap(0, Relaxed)
                {
                    tracing::warn!(
                        "{dropped} lines of this log were dropped, because nothing was reading it"
                    );
                }
                UNWRITTEN.fetch_sub(1, Relaxed);
            }
        });
        queue
    });
}

/// Passes a child's output through the queue too, if it has been started and the log goes to a pipe or a socket. A file
/// and a terminal stay the child's own, since a progress bar needs to know that it has a terminal.
pub fn relay(child: &mut Command) -> io::Result<()> {
    let describe = |stream: BorrowedFd| File::from(stream.try_clone_to_owned()?).metadata();
    let (out, log) = (describe(io::stdout().as_fd())?, describe(io::stderr().as_fd())?);
    if QUEUE.get().is_none() || !(log.file_type().is_fifo() || log.file_type().is_socket()) {
        return Ok(());
    }
    let (mut reader, writer) = io::pipe()?;
    if (out.dev(), out.ino()) == (log.dev(), log.ino()) {
        child.stdout(writer.try_clone()?);
    }
    child.stderr(writer);
    RELAYS.fetch_add(1, SeqCst);
    std::thread::spawn(move || {
        _ = io::copy(&mut reader, &mut Writer);
        RELAYS.fetch_sub(1, SeqCst);
    });
    Ok(())
}

/// Waits a short while for the queue to be written.
pub(crate) fn drain() {
    let began = Instant::now();
    while (RELAYS.load(SeqCst) > 0 || UNWRITTEN.load(Relaxed) > 0) && began.elapsed() < LAST_WAIT {
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// Where the log's lines go. The subscriber gives it each line in one write.
pub(crate) struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let Some(queue) = QUEUE.get() else { return io::stderr().write_all(line).map(|()| line.len()) };
        UNWRITTEN.fetch_add(1, Relaxed);
        if queue.try_send(line.to_vec()).is_err() {
            UNWRITTEN.fetch_sub(1, Relaxed);
            DROPPED.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
