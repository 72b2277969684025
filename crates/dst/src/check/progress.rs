//! After the storm, the study must move on. Delay would break no promise, but failures should cost seconds.

use wardround_protocol::Cursor;

use super::{Finding, ensure};
use crate::env::{Env, Ms};

#[derive(Default)]
pub struct Watch {
    cursor: Cursor,
    moved_at: Ms,
    version: u64,
    /// Rounds begun since the storm ended or a version was saved.
    attempts: u32,
}

/// Twice the conductor's longest wait for a site that is gone, and far less than its wait for one that is silent.
const LONGEST_STALL: Ms = 90_000;
/// The conductor's wait for a silent site, at its longest.
const LONGEST_SILENCE: Ms = 9 * 300_000;
const MOST_ATTEMPTS: u32 = 20;

impl Watch {
    pub fn look(&mut self, env: &Env) -> Finding {
        let (cursor, study) = (env.log.ledger.cursor(), env.log.ledger.study());
        let version = study.map_or(0, |study| study.newest().number);
        self.attempts += u32::from(cursor.round > self.cursor.round);
        if env.is_stormy() || version > self.version {
            (self.version, self.attempts) = (version, 0);
        }
        if env.is_stormy() || cursor != self.cursor {
            (self.cursor, self.moved_at) = (cursor, env.now);
        }
        let misjudged = env.history.rounds.get(&cursor.round).is_some_and(|round| round.misjudged);
        let limit = LONGEST_STALL + if misjudged { LONGEST_SILENCE } else { 0 };
        ensure!(env.now - self.moved_at <= limit, "nothing has moved for {} s at {cursor:?}", limit / 1_000);
        ensure!(self.attempts <= MOST_ATTEMPTS, "{MOST_ATTEMPTS} rounds on version {version} saved nothing");
        Ok(())
    }
}
