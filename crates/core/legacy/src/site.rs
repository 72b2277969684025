//! The body of the file `memory` in a site's state folder of format 1 or 2.
//!
//! Postcard cannot skip a field, so even those that a conversion drops have their types here.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, PublicKey, Signed};

use crate::protocol::{Confirmation, Upload, Version, Withdrawal, WithdrawalCause};
use crate::secagg::Secrets;
use crate::secagg::inquest::{Bounds, Shape};

/// Whose memory it is. The body is this, and then the [`Memory`].
#[derive(Serialize, Deserialize)]
pub struct Owner {
    pub root: PublicKey,
    pub site: Name,
    /// The digest of the charter.
    pub study: Digest,
}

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

#[derive(Serialize, Deserialize)]
pub struct Joined {
    pub round: u64,
    pub base: Version,
    /// The digest of the whole invitation.
    pub invitation: Digest,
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
    upload: Digest,
    threshold: u32,
    secrets: Secrets,
    shape: Shape,
    bounds: Bounds,
    is_noised: bool,
    question: Option<Digest>,
}

impl Memory {
    /// The secrets of the open round and of those that were kept for inquests. None may outlive a conversion.
    pub fn secrets(&self) -> impl Iterator<Item = &Secrets> {
        self.write_ahead.iter().map(|open| &open.secrets).chain(self.cases.values().map(|case| &case.secrets))
    }
}
