//! The steps that make and use witnesses and farewells.

use super::state::{Cluster, Id, Recovery};

/// How a process ends, and on which machine the next one starts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Handover {
    /// Whether this process's witness is the one that is remembered from now on. If not, that of an earlier process
    /// stays, as on a machine that the voter has left.
    pub leaves_witness: bool,
    pub farewell_to: Option<Id>,
    /// Whether the next process finds the witness. It does not after a loss of power, or on another machine.
    pub finds_witness: bool,
}

impl Handover {
    pub const POWER_LOSS: Self = Self { leaves_witness: false, farewell_to: None, finds_witness: false };
}

impl Cluster {
    pub fn handovers_of(&self, id: Id) -> Vec<Handover> {
        if !self.has_claims {
            return vec![Handover::POWER_LOSS];
        }
        let own = self.voter(id).own;
        let mut endings = vec![(false, None)];
        if own.recovery == Recovery::CaughtUp {
            endings.extend(self.ids().filter(|&peer| peer != id).map(|peer| (true, Some(peer))));
        }
        if own.recovery == Recovery::CaughtUp || own.claim.is_some() {
            endings.push((true, None));
        }
        let starts = |(leaves_witness, farewell_to)| {
            let finds =
                [false, true].into_iter().filter(move |&finds| !finds || leaves_witness || own.has_witness);
            finds.map(move |finds_witness| Handover { leaves_witness, farewell_to, finds_witness })
        };
        endings.into_iter().flat_map(starts).collect()
    }

    /// This follows `Witness` and `farewell::say`, as a process ends.
    pub fn leave_behind(&mut self, id: Id, handover: Handover) {
        for voter in &mut self.voters {
            voter.peers[usize::from(id)].farewell.is_held = false;
        }
        let voter = self.voter_mut(id);
        if handover.leaves_witness {
            voter.own.has_witness = true;
            let announced = voter.incarnations[usize::from(id)].trailing_zeros() as u8;
            voter.own.left = Some((voter.own.disk, voter.own.claim.unwrap_or(announced)));
            for (peer, about) in (0..).zip(&mut voter.peers) {
                about.farewell.is_held = handover.farewell_to == Some(peer);
                about.farewell.in_witness = about.farewell.is_held || about.farewell.in_claim;
            }
        }
        if let Some(peer) = handover.farewell_to {
            let incarnations = voter.incarnations;
            self.voter_mut(peer).learn(peer, incarnations);
        }
    }
}
