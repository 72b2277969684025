//! The checker's own account of the best version and of the patience, after `spec/choosing.md`.

use std::collections::BTreeMap;

use wardround_model::Vote;

#[derive(Clone, Default)]
pub struct Ranking {
    /// The best version after each vote that has led to the newest version.
    line: Vec<u64>,
    /// That line as it stood when the study went on from each earlier version.
    lines: BTreeMap<u64, Vec<u64>>,
    /// The best versions of the lines that it has left since its last round.
    pub given_up: Vec<u64>,
    has_voted_since_renewal: bool,
    pub misses: u32,
}

impl Ranking {
    pub fn best(&self, is_kept: impl Fn(u64) -> bool) -> Option<u64> {
        self.line.last().copied().filter(|&it| is_kept(it))
    }

    pub fn rival(&self, is_kept: impl Fn(u64) -> bool) -> Option<u64> {
        self.line.iter().copied().rfind(|&it| is_kept(it))
    }

    /// A round on this version has been counted, or it is about to be copied.
    pub fn leave(&mut self, version: u64) {
        self.lines.insert(version, self.line.clone());
    }

    pub fn note_vote(&mut self, version: u64, vote: Vote, has_trained: bool, is_kept: impl Fn(u64) -> bool) {
        self.line.extend(if vote == Vote::Won { Some(version) } else { self.rival(is_kept) });
        self.leave(version);
        if has_trained {
            let counts = std::mem::replace(&mut self.has_voted_since_renewal, true) && vote == Vote::Lost;
            self.misses = if counts { self.misses + 1 } else { 0 };
        }
    }

    pub fn go_back(&mut self, newest: u64, to: u64, is_kept: impl Fn(u64) -> bool) {
        self.given_up.extend(self.rival(is_kept));
        self.leave(newest);
        self.line = self.lines[&to].clone();
        self.renew_patience();
    }

    pub fn renew_patience(&mut self) {
        (self.has_voted_since_renewal, self.misses) = (false, 0);
    }
}
