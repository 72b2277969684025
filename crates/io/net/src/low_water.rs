//! Lets a long request body gather in the kernel, so that its reader is woken once for many packets.
//!
//! An upload over a thin link arrives a few kilobytes at a time, for minutes. Waking a thread for each arrival costs
//! many times more than decrypting it. So while a body has far to go, its socket gets a *low-water mark*
//! (`SO_RCVLOWAT`), below which the kernel does not report it as readable.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Context;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// How a request's handler tells the connection that the body has far to go. Every request has one among its
/// extensions. Give it to [`PacedBody::of_length`](crate::PacedBody::of_length).
#[derive(Clone, Default)]
pub struct LongBody(Arc<AtomicBool>);

/// One socket's mark.
#[derive(Default)]
pub(crate) struct LowWater {
    pub long_body: LongBody,
    is_raised: bool,
    has_room: bool,
    /// Ends the present wait for the mark to be reached.
    deadline: Option<Pin<Box<Sleep>>>,
}

const MARK_BYTES: usize = 256 << 10;
/// The least room in the socket's buffer. Linux enlarges a buffer to fit the mark, but after that only if far more than
/// the mark is read in one round trip. With room for the mark alone, a caller that is 60 ms away stays at 35 Mbit/s.
const ROOM_BYTES: usize = 4 * MARK_BYTES;
/// The mark is lowered when this little is left, since the buffers above the socket may already hold most of it.
const LAST_BYTES: usize = 4 * MARK_BYTES;
/// Bytes below the mark wait at most this long, so the slowest link is still seen to make progress.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_millis(250);

impl LongBody {
    pub(crate) fn note_left(&self, bytes: usize) {
        self.0.store(bytes > LAST_BYTES, Relaxed);
    }
}

impl LowWater {
    /// Call it when the socket has nothing to read. Lowering the mark makes the kernel report what it has.
    pub fn note_waiting(&mut self, stream: &TcpStream, context: &mut Context) -> io::Result<()> {
        let deadline = || Box::pin(sleep(LONGEST_WAIT));
        let raise = self.long_body.0.load(Relaxed)
            && self.deadline.get_or_insert_with(deadline).as_mut().poll(context).is_pending();
        if raise && !self.has_room {
            // Setting the buffer's size directly would stop it from growing.
            set_mark(stream, ROOM_BYTES)?;
            self.has_room = true;
        }
        if raise != self.is_raised {
            set_mark(stream, if raise { MARK_BYTES } else { 1 })?;
            self.is_raised = raise;
        }
        Ok(())
    }

    pub fn note_read(&mut self) {
        self.deadline = None;
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "none of our socket libraries has this option")]
fn set_mark(stream: &TcpStream, bytes: usize) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let (socket, bytes) = (stream.as_raw_fd(), bytes as libc::c_int);
    let (value, len) = ((&raw const bytes).cast(), size_of_val(&bytes) as libc::socklen_t);
    // SAFETY: the socket is open, and the call only reads the integer, which outlives it.
    let result = unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, libc::SO_RCVLOWAT, value, len) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn set_mark(_: &TcpStream, _: usize) -> io::Result<()> {
    Ok(())
}
