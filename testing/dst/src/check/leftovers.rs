//! Once the studies have ended, a node keeps nothing of their rounds, whatever happened to it on the way.
//!
//! A leak breaks no other promise within a short run. But masked uploads and shares must be erased, and a count that
//! never falls changes how a node behaves after some hours.

use super::{Finding, ensure};
use crate::env::{Env, Ms};

#[derive(Default)]
pub struct Watch {
    /// The last look at which a study or the storm was still going on.
    busy_at: Ms,
}

/// Twice the longest hold of a poll.
const LONGEST_TIDYING: Ms = 60_000;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        if !env.has_settled() || !env.all_studies_have_ended() {
            self.busy_at = env.now;
        }
        let left = if env.now - self.busy_at > LONGEST_TIDYING { leftovers(env) } else { Vec::new() };
        ensure!(left.is_empty(), "the studies have ended, but {}", left.join(", and "));
        Ok(())
    }
}

/// Says what each node of the cluster still has.
pub fn leftovers(env: &Env) -> Vec<String> {
    let mut left = Vec::new();
    for (id, node) in env.members().iter().map(|id| (id, &env.nodes[id])) {
        let on_disk = [("files of shares", "shares"), ("files of batches", "batches")]
            .map(|(what, folder)| (what, node.disk.count_files_in(folder)));
        let in_memory = node.process.iter().flat_map(|process| process.inspector.kept_for_rounds());
        let kept = in_memory.chain(on_disk).filter(|&(_, count)| count > 0);
        left.extend(kept.map(|(what, count)| format!("node {id} has {count} {what}")));
    }
    left
}
