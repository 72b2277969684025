//! The accept loop.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use wardround_identity::Kit;

use crate::connection::{Runtimes, Server};
use crate::entrance::Entrance;
use crate::threads::{BETWEEN_NODES, Threads};
use crate::{Limits, raise_open_file_limit};

/// Binds with a backlog for every site dialling at once, and even if a crashed predecessor's connections linger.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}

/// Serves `router` until dropped, which closes every connection. Meanwhile it renews the node's own certificate.
///
/// Every request has a [`wardround_identity::Caller`] among its extensions. Anyone at all reaches the router, so
/// every route must check it.
///
/// Other nodes are served on threads of their own, and so are the other members. Handshakes and strangers have a few
/// more. It ends only if it cannot start those.
pub fn serve(
    listener: TcpListener,
    kit: &Kit,
    router: Router,
    limits: Limits,
) -> impl Future<Output = io::Result<()>> + Send + use<> {
    let (kit, limits) = (kit.clone(), limits.within_open_files(raise_open_file_limit()));
    async move {
        let door = Threads::start("door", limits.door_threads)?;
        let members = Threads::start("members", limits.member_threads)?;
        let runtimes = Runtimes { nodes: BETWEEN_NODES.handle(), members: members.handle() };
        let entrance = Entrance::new(listener, limits.handshakes, limits.waiting, limits.handshake_grace);
        let server = Arc::new(Server::new(&kit, router, limits, runtimes));
        renew(&kit).await;
        tokio::join!(accept(entrance, server, door.handle()), keep_renewed(&kit));
        Ok(())
    }
}

async fn accept(mut entrance: Entrance, server: Arc<Server>, door: Handle) {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        let (socket, source, slot) = entrance.next().await;
        connections.spawn_on(server.clone().attend(socket, source, slot), &door);
    }
}

/// Renews a node's own certificate whenever that is due. It looks often, since the wall clock may jump.
pub async fn keep_renewed(kit: &Kit) {
    loop {
        tokio::time::sleep(Duration::from_millis(100)).await;
        renew(kit).await;
    }
}

async fn renew(kit: &Kit) {
    if kit.cluster.is_some() && kit.renewal_due(kit.clock.now()) {
        let kit = kit.clone();
        if let Ok(Err(error)) =
            wardround_threads::spawn_blocking(move || kit.renew_with_cluster_key(kit.clock.now())).await
        {
            tracing::error!(%error, "this node cannot renew its certificate");
        }
    }
}
