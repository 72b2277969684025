//! What the nodes know of each open round beside the log: how old it is, and how far its sites have got.
//!
//! Every node times a round on its own monotonic clock, from the moment when it applied the invitation. So a new leader
//! continues the round's clock, and no wall clock can close a round early. A node that lagged or restarted takes the
//! round for younger than it is, so the nodes tell each other their figures and keep the highest.
//!
//! They also pass on the leader's [`Handover`] for each study, from which the next leader continues the waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;
use wardround_identity::Digest;
use wardround_ledger::{Cursors, Handover};
use wardround_protocol::{RoundId, Work};

use crate::resources::signals::Wakers;

#[derive(Default)]
pub struct OpenRounds {
    rounds: Mutex<BTreeMap<RoundId, (Instant, RoundNotes)>>,
    /// By study, since there are waits between rounds too.
    handovers: Mutex<BTreeMap<Digest, Handover>>,
    /// Wakes a study's tasks when one of its sites has got further, or has come online.
    pub wakers: Wakers,
}

/// One round at one moment. Each figure only grows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RoundNotes {
    pub age: Duration,
    /// How far each site has got, by enrolment number.
    work: Vec<Work>,
}

impl OpenRounds {
    /// Starts a round's clock when the ledger opens it, and forgets the round when it ends.
    pub async fn follow(self: Arc<Self>, mut cursors: watch::Receiver<Cursors>) {
        loop {
            self.keep_only(cursors.borrow_and_update().open_rounds().map(|(round, _)| round).collect());
            if cursors.changed().await.is_err() {
                return std::future::pending().await;
            }
        }
    }

    pub fn age(&self, round: RoundId) -> Option<Duration> {
        self.rounds.lock().get(&round).map(|(taken, notes)| notes.age + taken.elapsed())
    }

    pub fn notes(&self, round: RoundId) -> RoundNotes {
        self.rounds.lock().get(&round).map(as_of_now).unwrap_or_default()
    }

    pub fn note_work(&self, round: RoundId, site: u32, work: Work) {
        if let Some((_, notes)) = self.rounds.lock().get_mut(&round)
            && notes.note_work(site, work)
        {
            self.wakers.wake(round.study);
        }
    }

    /// The notes on every open round, for telling the other nodes.
    pub fn all(&self) -> Vec<(RoundId, RoundNotes)> {
        self.rounds.lock().iter().map(|(&round, entry)| (round, as_of_now(entry))).collect()
    }

    pub fn hear(&self, from_a_peer: &[(RoundId, RoundNotes)]) {
        let mut rounds = self.rounds.lock();
        for (round, theirs) in from_a_peer {
            let Some((taken, notes)) = rounds.get_mut(round) else { continue };
            let mut has_changed = theirs.age > notes.age + taken.elapsed();
            if has_changed {
                (*taken, notes.age) = (Instant::now(), theirs.age);
            }
            (0..).zip(&theirs.work).for_each(|(site, &work)| has_changed |= notes.note_work(site, work));
            if has_changed {
                self.wakers.wake(round.study);
            }
        }
    }

    pub fn handovers(&self) -> BTreeMap<Digest, Handover> {
        self.handovers.lock().clone()
    }

    pub fn handover(&self, study: Digest) -> Option<Handover> {
        self.handovers.lock().get(&study).cloned()
    }

    /// Keeps the later of two.
    pub fn note_handover(&self, study: Digest, handover: Handover) {
        let mut handovers = self.handovers.lock();
        if handovers.get(&study).is_none_or(|kept| kept.as_of < handover.as_of) {
            handovers.insert(study, handover);
        }
    }

    fn keep_only(&self, open: Vec<RoundId>) {
        let mut rounds = self.rounds.lock();
        rounds.retain(|round, _| open.contains(round));
        for round in open {
            rounds.entry(round).or_insert_with(|| (Instant::now(), RoundNotes::default()));
        }
    }
}

impl RoundNotes {
    pub fn work(&self, site: u32) -> Work {
        self.work.get(site as usize).copied().unwrap_or_default()
    }

    /// Drops the round's age, and all that is about others than the first `sites`.
    pub fn keep_only_the_work_of(&mut self, sites: usize) {
        self.age = Duration::ZERO;
        self.work.truncate(sites);
    }

    /// Returns whether the site has got further.
    fn note_work(&mut self, site: u32, work: Work) -> bool {
        let site = site as usize;
        self.work.resize(self.work.len().max(site + 1), Work::Idle);
        let before = self.work[site];
        self.work[site] = before.max(work);
        work > before
    }
}

fn as_of_now((taken, notes): &(Instant, RoundNotes)) -> RoundNotes {
    RoundNotes { age: notes.age + taken.elapsed(), work: notes.work.clone() }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_restarts_takes_the_clock_and_the_progress_from_its_peers_and_sets_nobody_back() {
        let round = RoundId { study: Digest::of(b"study"), number: 1 };
        let (old, restarted) = (OpenRounds::default(), OpenRounds::default());
        old.keep_only(vec![round]);
        old.note_work(round, 7, Work::Uploading);
        advance(Duration::from_secs(500)).await;
        restarted.keep_only(vec![round]);
        restarted.note_work(round, 7, Work::Training);
        old.hear(&restarted.all());
        restarted.hear(&old.all());
        advance(Duration::from_secs(1)).await;
        for node in [old, restarted] {
            assert_eq!(node.age(round), Some(Duration::from_secs(501)));
            assert_eq!(node.notes(round).work(7), Work::Uploading);
        }
    }
}
