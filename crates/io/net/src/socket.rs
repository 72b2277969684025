//! A served connection's socket, with a read buffer that exists only while bytes are coming.
//!
//! By itself rustls reads a few kilobytes per system call. A lasting buffer cures that too, but most of a node's
//! connections are idle, and theirs came to more memory than a model.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

use crate::low_water::{LongBody, LowWater};

const READ_BYTES: usize = 128 << 10;
/// The most unsent bytes that the kernel may hold for a socket. Otherwise the kernel takes megabytes of each download
/// at once, whatever pace the node has set.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;

/// The bytes that this process has received and sent on connections that nodes opened to it. Over all nodes, they add up
/// to the traffic between them.
pub fn bytes_with_calling_nodes() -> u64 {
    NODES_BYTES.load(Relaxed)
}

/// The same for the connections of all members, nodes included.
pub fn bytes_with_callers() -> u64 {
    MEMBERS_BYTES.load(Relaxed)
}

static NODES_BYTES: AtomicU64 = AtomicU64::new(0);
static MEMBERS_BYTES: AtomicU64 = AtomicU64::new(0);

pub struct Socket {
    stream: TcpStream,
    /// Whether the socket has a buffer of its own. Only members are worth the memory.
    is_buffered: bool,
    is_of_a_node: bool,
    buffer: BytesMut,
    low_water: LowWater,
}

impl Socket {
    /// Call it on the runtime that will do the handshake.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let (buffer, low_water) = Default::default();
        Ok(Self { stream: move_here(&stream)?, is_buffered: false, is_of_a_node: false, buffer, low_water })
    }

    /// Waits for the caller's first bytes, and says whether it has kept the connection open since.
    pub async fn is_still_calling(&self) -> bool {
        self.stream.ready(Interest::READABLE).await.is_ok_and(|ready| !ready.is_read_closed())
    }

    pub fn long_body(&self) -> LongBody {
        self.low_water.long_body.clone()
    }

    /// Call it on the runtime that will serve the member.
    pub fn settle_for_member(&mut self, is_node: bool) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        (self.stream, self.is_buffered, self.is_of_a_node) = (move_here(&self.stream)?, true, is_node);
        Ok(())
    }

    fn count(&self, bytes: usize) -> usize {
        if self.is_buffered {
            MEMBERS_BYTES.fetch_add(bytes as u64, Relaxed);
        }
        if self.is_of_a_node {
            NODES_BYTES.fetch_add(bytes as u64, Relaxed);
        }
        bytes
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let read = self.stream.poll_read_ready(context)?.map(|()| {
            self.buffer.reserve(READ_BYTES);
            poll_read_buf(Pin::new(&mut self.stream), context, &mut self.buffer)
        });
        if let Poll::Ready(done @ Poll::Ready(_)) = read {
            self.low_water.note_read();
            return done.map_ok(|bytes| self.count(bytes));
        }
        self.buffer = BytesMut::new();
        self.low_water.note_waiting(&self.stream, context)?;
        Poll::Pending
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, out: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.is_buffered {
            return Pin::new(&mut self.stream).poll_read(context, out);
        }
        if self.buffer.is_empty() {
            ready!(self.poll_fill(context))?;
        }
        let len = self.buffer.len().min(out.remaining());
        out.put_slice(&self.buffer[..len]);
        self.buffer.advance(len);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes).map_ok(|bytes| self.count(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices).map_ok(|bytes| self.count(bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// A socket is watched by the runtime that made it, which would otherwise wake for all of its traffic.
fn move_here(stream: &TcpStream) -> io::Result<TcpStream> {
    TcpStream::from_std(stream.as_fd().try_clone_to_owned()?.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;
    use crate::low_water::LONGEST_WAIT;

    #[tokio::test]
    async fn a_caller_that_has_hung_up_is_told_from_one_that_waits() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for hangs_up in [false, true] {
            let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            caller.write_u8(1).await.unwrap();
            let _caller = (!hangs_up).then_some(caller);
            let socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
            assert_eq!(socket.is_still_calling().await, !hangs_up);
        }
    }

    #[tokio::test]
    async fn a_few_bytes_of_a_long_body_wait_for_more_but_not_for_ever() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
        socket.settle_for_member(false).unwrap();
        socket.long_body().note_left(usize::MAX);
        for byte in 0..2 {
            let began = Instant::now();
            let (read, _) = tokio::join!(biased; socket.read_u8(), sender.write_u8(byte));
            assert_eq!(read.unwrap(), byte);
            assert!(began.elapsed() >= LONGEST_WAIT);
        }
    }

    #[tokio::test]
    async fn bytes_that_wait_for_more_leave_room_for_a_far_callers_window_to_grow() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = Socket::new(listener.accept().await.unwrap().0).unwrap();
        socket.settle_for_member(false).unwrap();
        socket.long_body().note_left(usize::MAX);
        tokio::try_join!(biased; socket.read_u8(), sender.write_u8(0)).unwrap();
        let buffer = socket2::SockRef::from(&socket.stream).recv_buffer_size().unwrap();
        assert!(buffer >= 1 << 20, "{buffer}");
    }
}
