//! Slow, broken and cut links, as TCP proxies on loopback. They need no privileges and see only TLS records.

mod proxy;
mod rate;
mod relays;

pub use proxy::{Direction, Firewall, Path, Proxy};
pub use rate::Rate;
pub use relays::Relay;
