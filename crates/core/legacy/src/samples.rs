//! The frozen types give each stored sample of releases 0.2.0 and 0.3.0 the meaning that it had then.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use wardround_identity::Statement;
use wardround_samples::Samples;

use crate::ledger::{Backup, Decision, Entry, Ledger, Outcome, Rejection};
use crate::protocol::format::in_format;
use crate::protocol::release::FORMATS;
use crate::protocol::{AllianceEvent, Charter, Checkpoint, Line, Restoration, RetryWaiver, Upload};
use crate::site::{Memory, Owner};

/// The body of the file `ledger` in a backup.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    backup: Backup,
    optimizer_states: Vec<ByteBuf>,
}

#[test]
fn samples_of_logs_snapshots_and_backups() {
    for format in FORMATS {
        let mut samples = Samples::new("log-and-snapshot", format..=format);
        samples
            .frozen_binary::<Rejection>("Rejection")
            .frozen_binary::<Outcome>("Outcome")
            .frozen_binary::<Decision>("Decision")
            .frozen_binary::<Entry>("Entry")
            .frozen_binary::<Ledger>("Ledger")
            .frozen_binary::<Snapshot>("backup");
        in_format(Some(format), || samples.check_frozen());
    }
}

#[test]
fn samples_of_audit_lines_and_of_what_they_sign() {
    Samples::new("documents", FORMATS)
        .frozen_json::<Line>("audit line")
        .frozen_json::<AllianceEvent>("audit event")
        .frozen_binary::<Charter>(Charter::DOMAIN)
        .frozen_binary::<Checkpoint>(Checkpoint::DOMAIN)
        .frozen_binary::<Restoration>(Restoration::DOMAIN)
        .frozen_binary::<RetryWaiver>(RetryWaiver::DOMAIN)
        .frozen_binary::<Upload>(Upload::DOMAIN)
        .check_frozen();
}

#[test]
fn samples_of_a_sites_memory() {
    Samples::new("site-state", 1..=2).frozen_binary::<(Owner, Memory)>("memory").check_frozen();
}
