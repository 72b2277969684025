//! One connection's life: the handshake, its requests, and a polite end.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader, Join};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedWriteHalf;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tower_service::Service;
use wardround_identity::{Caller, Kit, Name, PublicKey, Role, Time};

use crate::pool::Pool;
use crate::{Limits, tls};

pub struct Server {
    tls: TlsAcceptor,
    root: PublicKey,
    router: Router,
    limits: Limits,
    handshakes: Pool<IpAddr>,
    strangers: Pool<IpAddr>,
    members: Pool<Name>,
}

impl Server {
    pub fn new(kit: &Kit, router: Router, limits: Limits) -> Self {
        Self {
            tls: Arc::new(tls::server_config(kit)).into(),
            root: kit.root,
            // Builds the routes now, not on each request.
            router: router.with_state(()),
            handshakes: Pool::new(limits.handshakes),
            strangers: Pool::new(limits.strangers),
            members: Pool::new(limits.members),
            limits,
        }
    }

    /// Waits for room among the handshakes, and returns the rest of the connection's life.
    pub async fn admit(self: Arc<Self>, socket: TcpStream, peer: SocketAddr) -> impl Future<Output = ()> {
        self.handshakes.room(self.limits.handshake_grace).await;
        let source = source(peer.ip());
        let slot = self.handshakes.enter(source, usize::MAX);
        async move {
            let Some(Some((stream, caller))) = slot.hold(self.handshake(socket)).await else { return };
            let converse = self.converse(stream, &caller);
            if let Some(member) = caller.membership() {
                let is_node = matches!(member.role, Role::Node { .. });
                let share = if is_node { self.limits.per_node } else { self.limits.per_member };
                self.members.enter(member.name.clone(), share).hold(converse).await;
            } else {
                let slot = self.strangers.enter(source, usize::MAX);
                slot.hold(timeout(self.limits.stranger_timeout, converse)).await;
            }
        }
    }

    async fn handshake(&self, socket: TcpStream) -> Option<(Stream, Caller)> {
        socket.set_nodelay(true).ok()?;
        let (reader, writer) = socket.into_split();
        let accept = self.tls.accept(tokio::io::join(Box::new(reader) as Reader, writer));
        let mut stream = timeout(self.limits.handshake_timeout, accept).await.ok()?.ok()?;
        let caller = match stream.get_ref().1.peer_certificates() {
            Some([certificate, ..]) => Caller::proved_by(certificate, &self.root, Time::now()),
            _ => Caller::Stranger,
        };
        if caller.membership().is_some() {
            enlarge_reads(stream.get_mut().0.reader_mut());
        }
        Some((stream, caller))
    }

    async fn converse(&self, stream: Stream, caller: &Caller) {
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(self.limits.idle_timeout));
        let mut stream = pin!(stream);
        let service = service_fn(|mut request| {
            request.extensions_mut().insert(caller.clone());
            self.router.clone().call(request)
        });
        let is_member = caller.membership().is_some();
        let conversation = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.limits.idle_timeout)
            .keep_alive(is_member)
            .max_buf_size(if is_member { MEMBER_BUFFER_BYTES } else { STRANGER_BUFFER_BYTES })
            .serve_connection(TokioIo::new(stream.as_mut()), service);
        if let Err(error) = conversation.await {
            tracing::debug!(%error, "a connection ended early");
        }
        // Closing with a refused body unread would reset the connection, and the caller might never see the refusal.
        let linger = async {
            stream.shutdown().await?;
            tokio::io::copy(&mut stream.take(LINGER_BYTES), &mut tokio::io::sink()).await
        };
        drop(timeout(LINGER, linger).await);
    }
}

type Reader = Box<dyn AsyncRead + Send + Sync + Unpin>;
type Stream = tokio_rustls::server::TlsStream<Join<Reader, OwnedWriteHalf>>;

const SOCKET_BUFFER_BYTES: usize = 128 << 10;
const MEMBER_BUFFER_BYTES: usize = 256 << 10;
const STRANGER_BUFFER_BYTES: usize = 16 << 10;
const LINGER: Duration = Duration::from_secs(5);
const LINGER_BYTES: u64 = 32 << 20;

/// By itself rustls reads a few kilobytes per system call. Only members are worth the memory to do better.
fn enlarge_reads(reader: &mut Reader) {
    let socket = std::mem::replace(reader, Box::new(tokio::io::empty()));
    *reader = Box::new(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket));
}

/// One IPv6 host commonly has a whole /64.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
