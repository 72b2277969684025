//! Calls to other nodes: [`transport`] and [`link`] make them, and [`wire`] is what they say. `serve` answers them.

pub(crate) mod link;
pub(crate) mod transport;
pub(crate) mod wire;
