//! A served connection's socket, with a read buffer that exists only while bytes are coming.
//!
//! By itself rustls reads a few kilobytes per system call. A lasting buffer cures that too, but most of a node's
//! connections are idle, and theirs came to more memory than a model.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_util::io::poll_read_buf;

const READ_BYTES: usize = 128 << 10;
/// Otherwise the kernel takes megabytes of each download at once, whatever pace the node has set.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 256 << 10;

pub struct Socket {
    stream: TcpStream,
    /// Only members are worth the memory.
    is_buffered: bool,
    buffer: BytesMut,
}

impl Socket {
    /// Call it on the runtime that will do the handshake.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream: move_here(&stream)?, is_buffered: false, buffer: BytesMut::new() })
    }

    /// Call it on the runtime that will serve the member.
    pub fn settle_for_member(&mut self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(UNSENT_BYTES)?;
        (self.stream, self.is_buffered) = (move_here(&self.stream)?, true);
        Ok(())
    }

    fn poll_fill(&mut self, context: &mut Context) -> Poll<io::Result<usize>> {
        let read = self.stream.poll_read_ready(context)?.map(|()| {
            self.buffer.reserve(READ_BYTES);
            poll_read_buf(Pin::new(&mut self.stream), context, &mut self.buffer)
        });
        if let Poll::Ready(done @ Poll::Ready(_)) = read {
            return done;
        }
        self.buffer = BytesMut::new();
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
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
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
