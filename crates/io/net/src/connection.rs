//! One connection's life: the handshake, its requests, and a polite end.

use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use tower_service::Service;
use wardround_identity::{Caller, Kit, Membership, Name, Role};

use crate::known_callers::KnownCallers;
use crate::pool::{Pool, Slot};
use crate::socket::Socket;
use crate::turns::Turns;
use crate::{Limits, tls};

pub struct Server {
    tls: TlsAcceptor,
    known_callers: KnownCallers,
    router: Router,
    limits: Limits,
    strangers: Pool<IpAddr>,
    /// The members' connections. They are counted by role and name, or a site called like a node could crowd that
    /// node's connections out.
    members: Pool<(Role, Name)>,
    turns: Turns<IpAddr>,
    runtimes: Runtimes,
}

/// Where a connection goes once it has shown whose it is.
pub struct Runtimes {
    pub nodes: Handle,
    pub members: Handle,
}

impl Server {
    pub fn new(kit: &Kit, router: Router, limits: Limits, runtimes: Runtimes) -> Self {
        Self {
            tls: Arc::new(tls::server_config(kit)).into(),
            known_callers: KnownCallers::new(kit.root, limits.members),
            // Builds the routes now, not on each request.
            router: router.with_state(()),
            strangers: Pool::new(limits.strangers),
            members: Pool::new(limits.members),
            turns: Turns::new(limits.door_threads),
            runtimes,
            limits,
        }
    }

    /// A connection's whole life. `slot` is its place among the handshakes.
    pub async fn attend(self: Arc<Self>, socket: TcpStream, source: IpAddr, slot: Slot<IpAddr>) {
        let handshake = self.turns.take(source, self.handshake(socket));
        let Some(Some((stream, caller))) = slot.hold(handshake).await else { return };
        if let Some(member) = caller.membership().cloned() {
            self.hand_over(stream, caller, member).await;
        } else {
            let converse = timeout(self.limits.stranger_timeout, self.converse(stream, &caller));
            self.strangers.enter(source, usize::MAX).hold(self.turns.take(source, converse)).await;
        }
    }

    async fn handshake(&self, socket: TcpStream) -> Option<(Stream, Caller)> {
        let socket = Socket::new(socket).ok()?;
        let accept = async {
            // In a long queue, many callers have given up by the time of their turn. Work for them would keep it long.
            socket.is_still_calling().await.then_some(())?;
            self.tls.accept(socket).await.ok()
        };
        let stream = timeout(self.limits.handshake_timeout, accept).await.ok()??;
        let caller = match stream.get_ref().1.peer_certificates() {
            Some([certificate, ..]) => self.known_callers.proved_by(certificate),
            _ => Caller::Stranger,
        };
        Some((stream, caller))
    }

    /// Dropping the future still closes the connection.
    async fn hand_over(self: Arc<Self>, mut stream: Stream, caller: Caller, member: Membership) {
        let (share, runtime) = match member.role {
            Role::Node { .. } => (self.limits.per_node, self.runtimes.nodes.clone()),
            _ => (self.limits.per_member, self.runtimes.members.clone()),
        };
        let is_node = matches!(member.role, Role::Node { .. });
        let slot = self.members.enter((member.role, member.name), share);
        let converse = async move {
            match stream.get_mut().0.settle_for_member(is_node) {
                Ok(()) => self.converse(stream, &caller).await,
                Err(error) => tracing::warn!(%error, "cannot serve a member's connection"),
            }
        };
        let mut conversation = JoinSet::new();
        conversation.spawn_on(slot.hold(converse), &runtime);
        conversation.join_next().await;
    }

    async fn converse(&self, stream: Stream, caller: &Caller) {
        let long_body = stream.get_ref().0.long_body();
        let mut stream = TimeoutStream::new(stream);
        stream.set_write_timeout(Some(self.limits.idle_timeout));
        let mut stream = pin!(stream);
        let service = service_fn(|mut request| {
            request.extensions_mut().insert(caller.clone());
            request.extensions_mut().insert(long_body.clone());
            // If the connection's end has arrived with the request, hyper drops the answer without ever polling it. So
            // the router gets its first turn here, and can see to it that the request is still judged.
            let mut answer = Box::pin(self.router.clone().call(request));
            let at_once = answer.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            async move {
                match at_once {
                    Poll::Ready(answer) => answer,
                    Poll::Pending => answer.await,
                }
            }
        });
        let buffer_bytes = match caller.membership().map(|member| member.role) {
            Some(Role::Node { .. }) => NODE_BUFFER_BYTES,
            Some(_) => MEMBER_BUFFER_BYTES,
            None => STRANGER_BUFFER_BYTES,
        };
        let conversation = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(self.limits.idle_timeout)
            .keep_alive(caller.membership().is_some())
            .max_buf_size(buffer_bytes)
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

type Stream = tokio_rustls::server::TlsStream<Socket>;

/// The most that hyper reads at a time. It keeps this buffer for as long as a connection lasts, so each site that has
/// uploaded costs the node this much.
const MEMBER_BUFFER_BYTES: usize = 64 << 10;
/// Nodes are few, and copy batches and models to each other. The buffer grows only on a connection that fills it.
const NODE_BUFFER_BYTES: usize = 512 << 10;
const STRANGER_BUFFER_BYTES: usize = 16 << 10;
const LINGER: Duration = Duration::from_secs(5);
const LINGER_BYTES: u64 = 32 << 20;
