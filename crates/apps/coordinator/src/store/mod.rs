//! Keeps models and encrypted shares on a majority of the replicas.

pub(crate) mod catch_up;
pub(crate) mod copies;
pub(crate) mod files;
pub(crate) mod shares;
