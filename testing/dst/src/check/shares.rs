//! A dealer that has vanished cannot deal again, so a cohort's encrypted shares must be on a majority's disks.

use wardround_protocol::{Event, Stage};

use super::{Finding, ensure};
use crate::env::{Env, Ms};

#[derive(Default)]
pub struct Watch {
    lines_seen: usize,
    /// The fewest replicas that could fail at any time in this round. Shares are not copied again when replicas are added.
    minority: usize,
    /// Since when every node has been serving, while the round waits for uploads and a script has taken one of its files from every disk.
    hopeless_since: Option<Ms>,
}

/// The leader needs 3 s to give a file up, and the rest is for nodes that are still joining.
const LONGEST_HOPELESS_ROUND: Ms = 8_000;

impl Watch {
    /// Looks at the disks themselves for as long as a round has its cohort. A lost disk is excused only until its
    /// node is ready and has the saved models again.
    pub fn look(&mut self, env: &Env) -> Finding {
        let new_lines = env.history.new_lines(&mut self.lines_seen);
        let is_a_new_round = new_lines.iter().any(|line| matches!(line.event, Event::Invited { .. }));
        self.minority = if is_a_new_round { env.minority() } else { env.minority().min(self.minority) };
        self.hopeless_since = is_hopeless(env).then(|| self.hopeless_since.unwrap_or(env.now));
        let hopeless_for = self.hopeless_since.map_or(0, |since| env.now - since);
        ensure!(hopeless_for <= LONGEST_HOPELESS_ROUND, "the round goes on although no node has its shares");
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

fn is_hopeless(env: &Env) -> bool {
    let Some(round) = env.log.round().filter(|round| round.stage() == Stage::Upload) else { return false };
    let is_lost =
        |hash| env.nodes.values().all(|node| node.process.is_some() && node.lost_files.contains(hash));
    env.leader().is_some() && round.share_files().any(|(hash, _)| is_lost(hash))
}
