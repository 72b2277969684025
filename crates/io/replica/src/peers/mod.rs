//! Talking to other nodes: [`transport`] and [`link`] ask, [`serve`] answers, and [`wire`] is what they say.

pub(crate) mod link;
pub(crate) mod serve;
pub(crate) mod transport;
pub(crate) mod wire;
