//! Accepts connections into a pool, so that the address which fills the pool delays only itself.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};

use crate::pool::{Pool, Slot};

/// A listener, and the pool that its connections enter.
///
/// It never stops accepting, because the kernel's backlog is one queue for all addresses. While the pool is full, a
/// newcomer takes a place at once from an address that holds more than its own. Any other waits in a queue here. If that
/// is full too, its oldest is closed, or silent sockets could lock out the others at their address.
pub struct Entrance {
    listener: TcpListener,
    pool: Pool<IpAddr>,
    /// How long a connection is safe from those in the queue.
    grace: Duration,
    queue: VecDeque<(TcpStream, IpAddr)>,
    longest_queue: usize,
}

impl Entrance {
    /// The pool has `places`, and up to `longest_queue` more connections may wait for one.
    pub fn new(listener: TcpListener, places: usize, longest_queue: usize, grace: Duration) -> Self {
        Self { listener, pool: Pool::new(places), grace, queue: VecDeque::new(), longest_queue }
    }

    /// The next connection to get a place, with its source and that place.
    pub async fn next(&mut self) -> (TcpStream, IpAddr, Slot<IpAddr>) {
        let (socket, source) = loop {
            tokio::select! {
                biased;
                () = self.pool.room(self.grace), if !self.queue.is_empty() => {
                    break self.queue.pop_front().expect("it is not empty");
                }
                (socket, peer) = accept(&self.listener) => {
                    let source = source(peer.ip());
                    if self.pool.owes_a_place_to(&source) {
                        break (socket, source);
                    }
                    self.queue.push_back((socket, source));
                    if self.queue.len() > self.longest_queue {
                        self.queue.pop_front();
                    }
                }
            }
        };
        (socket, source, self.pool.enter(source, usize::MAX))
    }
}

async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok(connection) => return connection,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; trying again");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// One IPv6 host commonly has a whole /64.
fn source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
