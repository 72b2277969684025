//! Calls to other nodes: [`transport`] and [`link`] make them, and [`wire`] is what they say. `serve` answers them.
//! Each call also carries the known [`incarnations`] of nodes, and its reply is counted in the [`tally`].

pub(crate) mod distrust;
pub(crate) mod incarnations;
pub(crate) mod link;
pub(crate) mod tally;
pub(crate) mod transport;
pub(crate) mod wire;
