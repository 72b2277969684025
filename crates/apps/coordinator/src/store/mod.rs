//! Keeps models, batches and encrypted shares on enough replicas. [`copies::keep`] is the one way to get them there.

pub(crate) mod batches;
pub(crate) mod catch_up;
pub(crate) mod copies;
pub(crate) mod files;
pub(crate) mod shares;
