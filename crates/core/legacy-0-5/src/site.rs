//! The body of the file `memory` in a site's state folder of format 3.
//!
//! Postcard cannot skip a field, so even those that a conversion drops have their types here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, PublicKey, Signed};
pub use wardround_legacy::site::{Joined, Owner};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::protocol::{Confirmation, Upload, Withdrawal, WithdrawalCause};

#[derive(Serialize, Deserialize)]
pub struct Memory {
    /// The newest round that the site joined.
    pub joined: Option<Joined>,
    write_ahead: Option<WriteAheadRecord>,
    signer: Option<PublicKey>,
    sat_out: Option<Withdrawal>,
    /// The hash of the model on which it last made an upload, and how many it has made on that model in a row.
    pub uploads: Option<(Digest, u32)>,
    cases: BTreeMap<u64, Case>,
}

#[derive(Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Secrets {
    seed: [u8; 32],
    share_seed: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct WriteAheadRecord {
    secrets: Secrets,
    weight: u32,
    committee: Option<Digest>,
    contribution: Option<Contribution>,
    confirmation: Option<Confirmation>,
}

#[derive(Serialize, Deserialize)]
enum Contribution {
    Masked { upload: Signed<Upload>, size: u64 },
    Withdrawn(WithdrawalCause),
}

#[derive(Serialize, Deserialize)]
struct Case {
    context: Digest,
    words: Digest,
    threshold: u32,
    secrets: Secrets,
    statement: Digest,
    row: Option<u32>,
}

impl Memory {
    /// The secrets of the open round and of those that were kept for inquests. None may outlive a conversion.
    pub fn secrets(&self) -> impl Iterator<Item = &Secrets> {
        self.write_ahead.iter().map(|open| &open.secrets).chain(self.cases.values().map(|case| &case.secrets))
    }
}
