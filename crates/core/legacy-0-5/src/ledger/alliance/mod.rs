//! What all studies share: the sites, the nodes and the audit log.

pub mod audit;
pub mod cluster_config;
pub mod former_replicas;
pub mod nodes;
pub mod roster;
pub mod shared;
