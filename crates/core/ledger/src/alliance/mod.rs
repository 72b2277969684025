//! What all studies share: the sites, the nodes and the audit log.

pub(crate) mod audit;
pub(crate) mod backup_record;
pub(crate) mod cluster_config;
pub(crate) mod former_replicas;
pub(crate) mod kit_revocations;
pub(crate) mod nodes;
pub(crate) mod roster;
pub(crate) mod shared;
