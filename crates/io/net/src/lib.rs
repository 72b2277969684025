//! HTTP/1.1 over mutual TLS: a bounded server loop, and a client.
//!
//! One connection carries one request at a time, so an 80 MB upload never delays a heartbeat, and there are no
//! flow-control windows to tune. Both ends know each other by membership, never by host name.

mod body;
mod client;
mod connection;
mod entrance;
mod known_callers;
mod lanes;
mod limits;
mod low_water;
mod plain;
mod pool;
mod proxy;
mod server;
mod socket;
mod stall;
mod threads;
mod tls;
mod turns;

pub use body::{BodyError, Pace, PacedBody, read_body};
pub use client::{Client, PROTOCOL_HEADER, SimulatedNetwork, client, lanes, simulate, urgent_client};
pub use limits::{Limits, raise_open_file_limit};
pub use low_water::LongBody;
pub use plain::serve_plain;
pub use proxy::{BadProxy, check_proxy, proxy_answer};
pub use reqwest;
pub use server::{keep_renewed, listen, serve};
pub use socket::{bytes_with_callers, bytes_with_calling_nodes};
pub use stall::{StallTimer, with_watched_body};
pub use threads::run_on;
pub use wardround_threads::blocking;
