//! The frozen types give each stored sample of releases 0.4.0 and 0.5.0 the meaning that it had then.

use serde::{Deserialize, Serialize};
use wardround_identity::Statement;
use wardround_samples::Samples;

use crate::ledger::{Backup, Decision, Entry, Ledger, Outcome, Rejection};
use crate::protocol::{AllianceEvent, CapPermit, Charter, Line, RetryWaiver, Upload, UploadProof};
use crate::site::{Memory, Owner};

/// The body of the file `ledger` in a backup.
#[derive(Serialize, Deserialize)]
struct Snapshot {
    backup: Backup,
}

#[test]
fn samples_of_logs_snapshots_and_backups() {
    Samples::new("log-and-snapshot", 8..=9)
        .frozen_binary::<Rejection>("Rejection")
        .frozen_binary::<Outcome>("Outcome")
        .frozen_binary::<Decision>("Decision")
        .frozen_binary::<Entry>("Entry")
        .frozen_binary::<Ledger>("Ledger")
        .frozen_binary::<Snapshot>("backup")
        .ledgers(&["Ledger", "backup"])
        .check_frozen();
}

#[test]
fn samples_of_audit_lines_and_of_what_they_sign() {
    Samples::new("documents", 8..=9)
        .frozen_json::<Line>("audit line")
        .frozen_json::<AllianceEvent>("audit event")
        .frozen_binary::<CapPermit>(CapPermit::DOMAIN)
        .frozen_binary::<Charter>(Charter::DOMAIN)
        .frozen_binary::<RetryWaiver>(RetryWaiver::DOMAIN)
        .frozen_binary::<Upload>(Upload::DOMAIN)
        .frozen_binary::<UploadProof>(UploadProof::DOMAIN)
        .check_frozen();
}

#[test]
fn samples_of_a_sites_memory() {
    Samples::new("site-state", 3..=3).frozen_binary::<(Owner, Memory)>("memory").check_frozen();
}
