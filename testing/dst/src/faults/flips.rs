//! Flips bits in the ranges of a sum, as a node's faulty memory would.

use wardround_coordinator::SumPlace;

use crate::Script;
use crate::env::{Env, Party};

/// Models as small as the simulation's have words of 64 bits.
const WORD_BYTES: usize = 8;

impl Env {
    /// Sees some words of a sum at the node that is running.
    pub fn tap_sum(&mut self, place: SumPlace, words: &mut [u8]) {
        if place == SumPlace::NewBatch {
            return self.tap_new_sum(words);
        }
        let is_a_part = words.len() < WORD_BYTES * self.plan.parameters;
        if !is_a_part || !matches!(place, SumPlace::Unmasked | SumPlace::Range) {
            return;
        }
        let leads = self.leader().map(Party::Node) == Some(self.running);
        let who = if leads { "the leader" } else { "another replica" };
        self.coverage.reach(format!("range: unmasked by {who}"));
        if self.plan.script != Some(Script::FlippedRanges) || !self.chance(0.1) {
            return;
        }
        // Two flips before the check of one row are a finding, which costs the round.
        let rounds = self.log.ledger.open_rounds().map(|round| round.id().number).collect();
        if place == SumPlace::Unmasked && !self.flips.0.insert(rounds) {
            return;
        }
        let bit = self.draw(0..8 * words.len() as u64) as usize;
        words[bit / 8] ^= 1 << (bit % 8);
        self.coverage.reach(format!("range: flipped as {place:?} by {who}"));
        self.tell(|| format!("FAULT bit {bit} of a range flips, as {place:?}"));
    }
}
