//! An alliance's life, through the real binary: real nodes, TLS and disks.

mod cluster;
mod credentials;
mod dev;
mod disks;
mod fleet;
mod frozen_node;
mod heartbeats;
mod large_models;
mod large_packets;
mod life;
mod mistakes;
mod office;
mod operations;
mod proxies;
mod quick_studies;
mod renewals;
mod roles;
mod sites;
mod steering;
mod studies;
mod terms;
