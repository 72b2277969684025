//! A ledger of format 8 that goes on from one of release 0.2.0 or 0.3.0.

use crate::protocol::AllianceEvent;
use crate::protocol::release::Format;

use super::{Applied, Ledger};
use crate::ledger::alliance::audit::Tail;
use crate::ledger::{Authority, Outcome, Study, format::import};

impl Ledger {
    /// Returns the ledger, and the audit lines that begin with `migrated`. They are the same on any machine and at any
    /// time, so they repeat the time of the old log's last line.
    pub fn import(old: import::Alliance, authority: &Authority) -> (Self, Vec<String>) {
        let format = Format::OLDEST;
        let mut ledger = Self {
            format: Some(format),
            roster: old.roster.into(),
            rotation: old.rotation,
            requires_validation: old.requires_validation,
            restored_at: old.restored_at,
            audit: Tail { frontier: old.audit_frontier, signed_size: 0, last_at: old.last_line_at },
            ..Self::default()
        };
        ledger.nodes.cluster_config = old.cluster_config;
        let Applied { lines, .. } = ledger.audited(old.last_line_at, authority, |ledger, audit| {
            audit.record(AllianceEvent::Migrated { from_format: old.from_format, format: format.0 });
            ledger.set_origin(audit);
            for study in old.studies {
                let name = study.charter.body.name.clone();
                ledger.studies.add(audit.about(Some(&name), |audit| Study::import(study, audit)));
            }
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}
