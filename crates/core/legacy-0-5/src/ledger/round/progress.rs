//! Who has got how far.

use crate::secagg::{HolderIndex, ListIndex};
use wardround_identity::Name;

use super::{Phase, Round};
use crate::ledger::Decision;

impl Round {
    /// How many answers the present stage has, and the least with which it can end.
    pub fn count(&self) -> (usize, usize) {
        let threshold = self.holders().map_or(0, |holders| holders.threshold as usize);
        match &self.phase {
            Phase::Setup(setup) => (setup.answers(), self.quorum()),
            Phase::Upload(intake) => (intake.accepted.len(), self.quorum()),
            Phase::Confirm(confirming) => (confirming.signatures.len(), threshold),
            Phase::Unmask(releasing) => (
                self.indexed_holders()
                    .filter(|&(holder_index, _)| releasing.has_answered(holder_index))
                    .count(),
                threshold,
            ),
        }
    }

    /// The step that ends the present stage, if every invited site has answered in it.
    pub fn step_after_all_answers(&self) -> Option<Decision> {
        let (answers, step) = match &self.phase {
            Phase::Setup(setup) if setup.holders().is_none() => (setup.answers(), Decision::FormCommittee),
            Phase::Setup(setup) => (setup.answers(), Decision::FormCohort),
            Phase::Upload(intake) if !intake.closed => (intake.accepted.len(), Decision::Close),
            _ => return None,
        };
        (answers == self.invited.len()).then_some(step)
    }

    /// The accepted sites' share of the cohort's weight, once there is a cohort.
    pub fn records_counted_thousandths(&self) -> Option<u32> {
        let intake = self.intake()?;
        let all = intake.dealt.ring_indices.keys().map(|site| u64::from(intake.dealt.weight_of(site)));
        Some((1000 * intake.records() / all.sum::<u64>().max(1)) as u32)
    }

    /// The sites of the cohort whose uploads have not been accepted, and that have not withdrawn.
    pub fn owing(&self) -> impl Iterator<Item = &Name> {
        let unaccepted = self.intake().into_iter().flat_map(|intake| {
            intake.dealt.ring_indices.keys().filter(|site| !intake.accepted.contains_key(*site))
        });
        unaccepted.filter(|site| !self.withdrawn.contains(*site))
    }

    /// The holders that have lost their secrets. If none has, it is those that a sealed round is still waiting for.
    pub fn failed_holders(&self) -> Vec<&Name> {
        let among_holders = |sites: &[Name]| -> Vec<&Name> {
            self.indexed_holders().map(|(_, site)| site).filter(|site| sites.contains(site)).collect()
        };
        // Lost secrets can end a round at once, before the other holders have had their time.
        let forgetful = among_holders(&Vec::from_iter(self.without_secrets.iter().cloned()));
        if forgetful.is_empty() && self.is_sealed() { among_holders(&self.awaited()) } else { forgetful }
    }

    fn awaited(&self) -> Vec<Name> {
        let sites =
            |owes: &dyn Fn(&Name) -> bool| self.invited.iter().filter(|site| owes(site)).cloned().collect();
        let holders = |answered: &dyn Fn(HolderIndex) -> bool| {
            self.indexed_holders()
                .filter(|&(holder_index, _)| !answered(holder_index))
                .map(|(_, site)| site.clone())
                .collect()
        };
        match &self.phase {
            Phase::Setup(setup) => sites(&|site| !setup.has_answered(site)),
            Phase::Upload(intake) => {
                sites(&|site| self.has_dealt(site) && !intake.accepted.contains_key(site))
            }
            Phase::Confirm(confirming) => {
                holders(&|holder_index| confirming.signatures.contains_key(&holder_index))
            }
            Phase::Unmask(releasing) => holders(&|holder_index| releasing.has_answered(holder_index)),
        }
    }

    /// The holders, each with its holder index.
    fn indexed_holders(&self) -> impl Iterator<Item = (HolderIndex, &Name)> {
        let holders = self.holders().into_iter().flat_map(|holders| &holders.committee.holders);
        HolderIndex::all().zip(holders.map(|holder| &holder.keys.body.site))
    }
}
