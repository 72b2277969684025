//! The sites' notes that they have trained otherwise than usual, which the gate for opened sums goes by.

use crate::protocol::{OtherWork, Refusal, WorkNote};
use wardround_identity::{Membership, Name, Signed};

use super::Round;
use crate::ledger::alliance::audit::Audit;
use crate::ledger::{Outcome, Roster};

impl Round {
    pub fn other_work(&self, sites: &[Name], roster: &Roster) -> OtherWork {
        let notes =
            || sites.iter().filter_map(|site| Some((roster.get(site)?.number, self.work_notes.get(site)?)));
        OtherWork {
            cut_short: notes().filter(|(_, note)| note.was_cut_short).map(|(site, _)| site).collect(),
            other_tensors: notes().filter_map(|(site, note)| Some((site, note.other_tensors?))).collect(),
        }
    }

    pub fn take_work_note(
        &mut self,
        sender: &Signed<Membership>,
        note: Signed<WorkNote>,
        audit: &Audit,
    ) -> Result<Outcome, Refusal> {
        note.verify(&sender.body.key).or(Err(Refusal::BadSignature))?;
        if audit.format.is_8() || self.work_notes.contains_key(&sender.body.name) {
            return Ok(Outcome::NoOp);
        }
        self.work_notes.insert(sender.body.name.clone(), note.body);
        Ok(Outcome::Done)
    }
}
