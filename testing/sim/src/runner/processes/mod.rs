//! The processes of a run, coordinators and sites' hosts: starting, stopping and restarting them.

pub mod cluster;
mod disks;
pub mod sites;
