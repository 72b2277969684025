//! Finds the sites that hold back a tensor on which the sites do not agree.
//!
//! The sum shows how many did so, and not which. The next rounds therefore let no site hold that tensor back. Those that
//! would do so withdraw, which names them. `journal/bugs/one-site-disagrees.md` has what this cannot find.

use serde::{Deserialize, Serialize};

use super::Rounds;

/// A site is named once it has let two rounds down. The other two allow for rounds that fail for another reason.
const CONTESTED_ROUNDS: u64 = 4;

/// A tensor that no site may hold back for now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Contested {
    pub tensor: u32,
    /// An ordinary round follows this one, since all trainers may have come to agree on a few values meanwhile.
    pub last_round: u64,
}

impl Rounds {
    /// Notes that the open round's sites differ on this tensor. If half of them or more held it back, that is how their
    /// algorithm works, and withdrawals would name the wrong sites.
    pub fn note_disagreement(&mut self, tensor: u32, held_back_by: u32) {
        let Some(round) = &self.open else { return };
        let is_minority = 2 * u64::from(held_back_by) < round.accepted() as u64;
        let last_round = round.number() + CONTESTED_ROUNDS;
        self.attempts.contested = is_minority.then_some(Contested { tensor, last_round });
    }

    /// The tensor that no site may hold back in the round of this number.
    pub fn contested_tensor(&self, round: u64) -> Option<u32> {
        self.attempts.contested.filter(|it| round <= it.last_round).map(|it| it.tensor)
    }
}
