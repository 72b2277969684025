//! A node takes long to have an upload accepted, because it is overloaded or cut off, and its site turns to another.

use wardround_ledger::{Command, NodeId};
use wardround_protocol::Event;

use super::Aftermath;
use crate::Script;
use crate::env::faults::WaitingUpload;
use crate::env::{Env, Ms, Party, TICK};

const BATCH_DELAY: Ms = 9_000;
const CUT_OFF: Ms = 30_000;
/// Time for a site to try both nodes that are cut off, and for a third to see that it need not wait.
const PROMPT_MOVE: Ms = 10_000;
/// Time for the operator's order to be logged.
const REVOCATION: Ms = 1_500;
const PAUSE: Ms = 3_000;
/// Too short for a node to be passed over.
const HICCUP: Ms = 700;
const THIN_BYTES_PER_S: u64 = 80_000;

impl Env {
    pub(crate) fn awaits_a_slow_batch(&self) -> bool {
        matches!(
            self.plan.script,
            Some(
                Script::SlowBatch
                    | Script::SlowBatchAfterAPause
                    | Script::CutOffBatch
                    | Script::CutOffLastBatch
            )
        )
    }

    /// For how long a script holds this command back. It holds only one batch.
    pub(crate) fn hold_a_batch(&mut self, node: NodeId, command: &Command) -> Option<Ms> {
        let Command::Batch(batch) = command else { return None };
        let site = self.cast.number_of(batch.uploads.first()?.site())?;
        if self.plan.script == Some(Script::RevokedInABatch) {
            self.ambushes.site_to_revoke = Some((site, self.now + 2 * REVOCATION));
            return Some(REVOCATION);
        }
        let is_last_sum = batch.sum.is_some() && batch.round >= self.plan.versions;
        if is_last_sum && self.plan.script.take_if(|it| *it == Script::ThinLinks).is_some() {
            self.tell(|| format!("FAULT ThinLinks at node {node}"));
            self.plan.links.node_bytes_per_s = THIN_BYTES_PER_S;
        }
        let leader = self.leader()?;
        let is_due = match self.plan.script? {
            Script::CutOffBatch => node != leader,
            Script::CutOffLastBatch => {
                let is_receipt =
                    |event: &&Event| matches!(event, Event::Accepted { round, .. } if *round == batch.round);
                let accepted = self.history.events().filter(is_receipt).count();
                node != leader && accepted + batch.uploads.len() >= self.sites.len()
            }
            _ => self.awaits_a_slow_batch(),
        };
        let script = self.plan.script.take_if(|_| is_due)?;
        self.tell(|| format!("FAULT {script:?} at node {node}"));
        let thaw_at = (script == Script::SlowBatchAfterAPause).then_some(self.now + PAUSE);
        self.ambushes.waiting_upload =
            Some(WaitingUpload { node, site, round: batch.round, since: self.now, thaw_at });
        if script == Script::CutOffBatch {
            let other = self.members().into_iter().find(|&other| other != node && other != leader)?;
            self.cut_from(leader, vec![node, other], self.now + CUT_OFF);
            return Some(CUT_OFF);
        }
        if script == Script::CutOffLastBatch {
            self.cut_from(leader, vec![node], self.now + CUT_OFF);
            return Some(CUT_OFF);
        }
        if let Some(thaw_at) = thaw_at {
            for other in self.members().into_iter().filter(|&other| other != node) {
                self.ailments_mut(Party::Node(other)).frozen = thaw_at;
            }
        }
        Some(BATCH_DELAY)
    }

    pub(crate) fn revoke_a_site_of_the_held_batch(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.revoke(self.ambushes.site_to_revoke?.0, aftermath).then_some(())
    }

    /// An agent that learns of its revocation from a poll hangs up, and would never see its upload's verdict.
    pub(crate) fn keeps_the_revocation_from(&self, site: usize) -> bool {
        self.ambushes.site_to_revoke.is_some_and(|(revoked, until)| revoked == site && self.now < until)
    }

    /// As the other nodes wake, the one with the upload is slow to give its next report.
    pub(super) fn delay_the_first_report(&mut self) {
        let Some(WaitingUpload { node, thaw_at: Some(thaw_at), .. }) = self.ambushes.waiting_upload else {
            return;
        };
        if (self.now..=self.now + TICK).contains(&thaw_at) {
            self.ailments_mut(Party::Node(node)).frozen = thaw_at + HICCUP;
        }
    }

    pub(crate) fn note_that_the_waiting_upload_is_sent(&mut self) {
        self.coverage.reach("upload: sent again while it waited whole");
        if self.ambushes.waiting_upload.is_some_and(|waiting| self.now < waiting.since + PROMPT_MOVE) {
            self.coverage.reach("upload: moved promptly");
        }
    }

    /// The node at which this site's upload waits, if it is the one that the script has picked.
    pub(crate) fn upload_waits_at(&self, site: usize, round: u64) -> Option<NodeId> {
        let waiting = self.ambushes.waiting_upload?;
        ((waiting.site, waiting.round) == (site, round)).then_some(waiting.node)
    }
}
