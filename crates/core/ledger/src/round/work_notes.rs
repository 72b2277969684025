//! The sites' notes that they have trained otherwise than usual, which the gate for opened sums goes by.

use wardround_identity::{Membership, Name, Signed};
use wardround_protocol::{OtherWork, Refusal, WorkNote};

use super::Round;

use crate::{Outcome, Roster};

impl Round {
    pub(crate) fn other_work(&self, sites: &[Name], roster: &Roster) -> OtherWork {
        let notes =
            || sites.iter().filter_map(|site| Some((roster.get(site)?.number, self.work_notes.get(site)?)));
        OtherWork {
            cut_short: notes().filter(|(_, note)| note.was_cut_short).map(|(site, _)| site).collect(),
            other_tensors: notes().filter_map(|(site, note)| Some((site, note.other_tensors?))).collect(),
        }
    }

    pub(super) fn take_work_note(
        &mut self,
        sender: &Signed<Membership>,
        note: Signed<WorkNote>,
    ) -> Result<Outcome, Refusal> {
        note.verify(&sender.body.key).or(Err(Refusal::BadSignature))?;
        if self.work_notes.contains_key(&sender.body.name) {
            return Ok(Outcome::NoOp);
        }
        self.work_notes.insert(sender.body.name.clone(), note.body);
        Ok(Outcome::Done)
    }
}
