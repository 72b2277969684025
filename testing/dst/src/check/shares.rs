//! A dealer that has vanished cannot deal again, so a cohort's encrypted shares must be on a majority's disks.

use wardround_protocol::{Event, Stage};

use super::{Finding, ensure};
use crate::env::Env;

#[derive(Default)]
pub struct Watch {
    lines_seen: usize,
    /// The fewest replicas that could fail at any time in this round. Shares are not copied again when replicas are added.
    minority: usize,
}

impl Watch {
    /// Looks at the disks themselves for as long as a round has its cohort. A lost disk is excused only until its
    /// node is ready and has the saved models again.
    pub fn look(&mut self, env: &Env) -> Finding {
        let new_lines = env.history.new_lines(&mut self.lines_seen);
        let is_a_new_round = new_lines.iter().any(|line| matches!(line.event, Event::Invited { .. }));
        self.minority = if is_a_new_round { env.minority() } else { env.minority().min(self.minority) };
        let Some(round) = env.log.round().filter(|round| round.stage() >= Stage::Upload) else {
            return Ok(());
        };
        for (hash, _) in round.share_files() {
            let has_it_or_is_excused = env.nodes.values().filter(|node| {
                node.is_damaged || node.lost_files.contains(hash) || node.disk.durable_file(hash).is_some()
            });
            let copies = has_it_or_is_excused.count();
            ensure!(copies > self.minority, "the file of shares {hash:.8} is on {copies} disk(s)");
        }
        Ok(())
    }
}
