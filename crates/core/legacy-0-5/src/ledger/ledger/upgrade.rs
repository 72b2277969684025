//! The step from format 8 to format 9, which is one entry of the log.

use crate::protocol::AllianceEvent;
use crate::protocol::release::Format;
use wardround_identity::Digest;

use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Authority, Ledger, Outcome, Study};

impl Ledger {
    /// Open rounds go on under the new rules.
    pub fn upgrade(
        &mut self,
        at_target: Vec<(Digest, u64)>,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        if !self.format.is_some_and(Format::is_8) {
            return Outcome::NoOp;
        }
        // Replicas have begun their replays at different snapshots, so they agree only on what such a snapshot holds.
        *self = Self::from_snapshot(&self.to_snapshot()).expect("a ledger reads its own snapshot");
        (self.format, audit.format) = (Some(Format::NEWEST), Format::NEWEST);
        audit.record(AllianceEvent::Upgraded { format: Format::NEWEST.0 });
        self.begin_format_9(authority, audit);
        for (study, version) in at_target {
            self.in_study(study, authority, audit, |study, _| study.remember_target(version));
        }
        Outcome::Done
    }

    /// Gives each `Since9` field its value.
    fn begin_format_9(&mut self, authority: &Authority, audit: &mut Audit) {
        self.in_each_study(authority, audit, Study::begin_format_9);
        self.skip_lost_revisions();
        self.studies.put_finished_away();
    }
}
