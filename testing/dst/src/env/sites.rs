//! What is kept of each site beside its agent, through any crash.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wardround_identity::{Signed, SigningKey};
use wardround_protocol::{Placement, Reply, Upload};
use wardround_secagg::Secrets;

use super::studies::StudyNumber;
use crate::plan::Lie;
use crate::platform::disk::MemoryDisk;
use crate::time::Ms;

#[derive(Default)]
pub struct Site {
    pub disk: MemoryDisk,
    /// How many of its agents have yet to see their study end.
    pub agents_at_work: usize,
    pub has_seen_the_end: bool,
    /// When a node last read a piece of one of its uploads, and the most bytes that one request has brought.
    pub sending: (Ms, u64),
    pub spending: Spending,
    /// The update that it last made in each training of each study.
    pub trained: BTreeMap<(StudyNumber, u64), Vec<f32>>,
    pub notebook: Notebook,
}

/// What is known of one hospital's spending, over all its boots and studies.
#[derive(Default)]
pub struct Spending {
    /// How many uploads the hospital has added to its first limit.
    pub raised_by: u64,
    /// The record when it was last read.
    pub record: String,
    /// The study and the round of each upload with an update that has left the site.
    pub sent: BTreeSet<(StudyNumber, u64)>,
}

/// What the liar keeps beside its agent, through any crash.
#[derive(Default)]
pub struct Notebook {
    pub placement: Option<Placement>,
    /// By round.
    pub forgeries: BTreeMap<u64, Forgery>,
    /// Its reply to each round's inquest.
    pub answers: BTreeMap<u64, Reply>,
}

/// What a cheat has sent in one round.
pub struct Forgery {
    pub upload: Signed<Upload>,
    pub body: Bytes,
    pub lie: Lie,
    pub key: SigningKey,
    pub secrets: Secrets,
    /// The words that were sent, and those that the commitments are to.
    pub words: Bytes,
    pub honest_words: Bytes,
    pub commitments: Bytes,
}
