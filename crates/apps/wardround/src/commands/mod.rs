//! A module for each subcommand, under its name.

pub mod alliance;
pub mod approve;
pub mod audit;
pub mod budget;
mod card;
pub mod cluster;
pub mod completions;
pub mod confine;
pub mod dashboard;
pub mod dev;
pub mod doctor;
pub mod enrol;
pub mod init;
pub mod metrics;
pub mod migrate;
pub mod model;
pub mod node;
pub mod plan;
pub mod report;
pub mod roster;
pub mod sim;
pub mod site;
pub mod status;
pub mod study;
