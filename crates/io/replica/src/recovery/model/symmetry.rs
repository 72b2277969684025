//! Symmetry reduction: states that differ only in how the voters are numbered hash alike, so only one is explored.
//!
//! The voters are sorted by a signature that does not depend on their numbers, and the whole state is hashed in that
//! order. A poor signature costs time, but hides no state. This is sound because the gate never ranks node ids.

use std::hash::{Hash, Hasher};

use super::state::{Cluster, Farewell, Id, MAX_VOTERS, Peer};

impl Hash for Cluster {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let size = usize::from(self.size);
        let mut owns = [0; MAX_VOTERS];
        let mut views = [[0; MAX_VOTERS]; MAX_VOTERS];
        for (id, voter) in self.voters[..size].iter().enumerate() {
            let in_delayed = self.delayed.map(|message| {
                (message.from == id as Id, message.reply_to == Some(id as Id), message.incarnations[id])
            });
            owns[id] = digest((voter.own, voter.incarnations[id], in_delayed));
            for (other, &Peer { answer, tallied, counted, farewell }) in
                voter.peers[..size].iter().enumerate()
            {
                let flags = answer as u32 | (tallied as u32) << 3 | u32::from(counted) << 5;
                let Farewell { in_witness, in_claim, is_held, is_shown } = farewell;
                let flags = [in_witness, in_claim, is_held, is_shown]
                    .into_iter()
                    .fold(flags, |all, it| all << 1 | u32::from(it));
                views[id][other] = u64::from(voter.incarnations[other]) << 16 | u64::from(flags);
            }
        }

        let mut order = [(0u64, 0); MAX_VOTERS];
        for id in 0..size {
            let ties = (0..size).map(|other| digest((owns[other], views[id][other], views[other][id])));
            order[id] = (ties.fold(owns[id], u64::wrapping_add), id);
        }
        order[..size].sort_unstable();

        (self.history, self.delayed.map(|message| (message.subject, message.is_orphaned))).hash(hasher);
        for &(_, id) in &order[..size] {
            hasher.write_u64(owns[id]);
            order[..size].iter().for_each(|&(_, other)| hasher.write_u64(views[id][other]));
        }
    }
}

fn digest(value: impl Hash) -> u64 {
    const KEYS: ahash::RandomState = ahash::RandomState::with_seeds(1, 2, 3, 4);
    KEYS.hash_one(value)
}
