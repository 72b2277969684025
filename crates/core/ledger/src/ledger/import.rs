//! A ledger that goes on from one of an earlier release.

use wardround_identity::Time;
use wardround_protocol::AllianceEvent;
use wardround_protocol::release::Format;

use super::{Applied, Ledger};
use crate::alliance::audit::Tail;
use crate::{Authority, Outcome, Study, format::import};

impl Ledger {
    /// A ledger without studies, which still names the old format. It is for reading only.
    pub fn stand_in(old: import::Alliance) -> Self {
        let mut ledger = Self {
            format: old.format.map(Format),
            roster: old.roster.into(),
            rotation: old.rotation,
            requires_validation: old.requires_validation,
            restored_at: old.restored_at,
            audit: Tail {
                frontier: old.audit_frontier,
                signed_size: old.signed_audit_size,
                last_at: old.last_line_at,
                ..Tail::default()
            },
            ..Self::default()
        };
        ledger.nodes.cluster_config = old.cluster_config;
        ledger.nodes.former_replicas = old.former_replicas;
        ledger.studies.comparisons.same_values = old.same_values;
        ledger
    }

    /// Returns the ledger, and the audit lines that begin with `upgraded`. `studies` are in the order of their starts.
    pub fn import(
        old: import::Alliance,
        studies: Vec<import::Study>,
        at: Time,
        authority: &Authority,
    ) -> (Self, Vec<String>) {
        let mut ledger = Self { format: Some(Format::NEWEST), ..Self::stand_in(old) };
        let Applied { lines, .. } = ledger.audited(at, authority, |ledger, audit| {
            audit.record(AllianceEvent::Upgraded { format: Format::NEWEST.0 });
            ledger.set_origin(audit);
            for study in studies {
                let (name, digest) = (study.charter.body.name.clone(), study.charter.body.digest());
                ledger.studies.turns.extend(study.turn.map(|turn| (digest, turn)));
                ledger.studies.add(audit.about(Some(&name), |audit| Study::import(study, audit)));
            }
            audit.checkpoint(authority);
            Outcome::Done
        });
        (ledger, lines)
    }
}
