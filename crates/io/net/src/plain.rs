//! A bounded server for plain HTTP, which the monitoring port and the dashboard use.
//!
//! Anyone who reaches such a port may connect, so connections are few and short. Otherwise idle ones would use up the
//! process's file descriptors, and a node that cannot open its log stops.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tower_service::Service;

use crate::entrance::Entrance;

/// One more closes the oldest connection of the address that has the most.
const CONNECTIONS: usize = 64;
/// How many more may wait for a place.
const WAITING: usize = 32;
/// How long a connection is safe from newer ones, so that a request is answered even during a flood.
const GRACE: Duration = Duration::from_millis(100);
/// The longest wait for a request's headers.
const HEADERS_TIMEOUT: Duration = Duration::from_secs(10);
/// The whole life of a connection. It allows for the dashboard's search of a long audit log.
const LIFETIME: Duration = Duration::from_secs(300);
const BUFFER_BYTES: usize = 32 << 10;

/// Serves `router` until dropped, with one request on each connection.
pub async fn serve_plain(listener: TcpListener, router: Router) -> ! {
    let (mut entrance, mut connections) =
        (Entrance::new(listener, CONNECTIONS, WAITING, GRACE), JoinSet::new());
    loop {
        while connections.try_join_next().is_some() {}
        let (socket, _, slot) = entrance.next().await;
        connections.spawn(slot.hold(timeout(LIFETIME, answer(socket, router.clone()))));
    }
}

async fn answer(socket: TcpStream, router: Router) {
    let answering = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADERS_TIMEOUT)
        .keep_alive(false)
        .max_buf_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(socket), service_fn(move |request| router.clone().call(request)));
    if let Err(error) = answering.await {
        tracing::debug!(%error, "a plain connection ended early");
    }
}
