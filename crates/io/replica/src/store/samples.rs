//! All that replicas store and say to each other, for comparison with the samples of each release.
//!
//! Most of it is `openraft`'s types, so this also shows whether a newer `openraft` can join a running cluster.

use wardround_protocol::release::{formats, protocols};
use wardround_samples::{Samples, assert_every_type_is_sampled};

use super::Note;
use super::pages::Page;
use super::record::Record;
use super::shelf::Shelved;
use crate::peers::incarnations::Incarnations;
use crate::peers::wire::{Reply, Request};

#[test]
fn samples() {
    let mut messages = Samples::new("raft-messages", protocols().range());
    messages
        .binary::<Incarnations>("Incarnations")
        .binary::<Request>("Request")
        .binary::<Reply>("Reply")
        .check();
    let mut records = Samples::new("raft-records", formats().range());
    records
        .binary::<Record>("Record")
        .binary::<Incarnations>("Incarnations")
        .binary::<Note>("Note")
        .binary::<Page>("Page")
        .binary::<Shelved>("Shelved")
        .check();
    // The coordinator stores and sends the milestones, so its samples have them.
    assert_every_type_is_sampled(&[messages, records], &["io/replica"], &["replica::admission::milestone::"]);
}
