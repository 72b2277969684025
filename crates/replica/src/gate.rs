//! The recovery gate.
//!
//! A voter cannot tell that its disk is old, so it treats every start as if it were. Before Raft runs at all, it
//! probes enough voters to meet every majority that it may have been in. It enters the highest term that it hears
//! of, with its vote spent, and takes the best log that it hears of as its *floor*. Until its own log reaches the
//! floor, it does not stand, and votes only for candidates that have reached it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;

use crate::link::Link;
use crate::lives::{Life, Lives};
use crate::store::{Position, Store};
use crate::types::{Entry, LogId, NOBODY, Vote, lock, term_of};
use crate::wire::{Answer, Reply, Request};
use crate::{Config, NodeId};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_PAUSE: Duration = Duration::from_millis(50);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct Gate {
    config: Config,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    standing: Standing,
    /// The life of this node that enough voters know of. It speaks in no other.
    announced: Life,
    voting_allowed: bool,
    waiting_for: Vec<NodeId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Standing {
    #[default]
    Probing,
    Behind {
        floor: Option<LogId>,
    },
    CaughtUp,
}

/// What came of one round of probes.
enum Round {
    Enough {
        best: Position,
        life: Life,
    },
    TooFew {
        silent: BTreeMap<NodeId, String>,
    },
    /// Somebody learned of a new life meanwhile, so the answers may be from before and after a loss.
    Unsettled,
}

impl Gate {
    pub fn new(config: Config) -> Self {
        Self { config, state: Mutex::default() }
    }

    /// Returns once Raft may start. A learner promises nothing, so it has nothing to find out.
    pub async fn pass(&self, link: &Link, store: &Store) -> io::Result<()> {
        if !self.config.is_voter() {
            return Ok(());
        }
        let mut complained_at = Instant::now();
        let (best, life) = loop {
            match self.probe(link, store).await {
                Round::Enough { best, life } => break (best, life),
                Round::Unsettled => {}
                Round::TooFew { silent } => {
                    lock(&self.state).waiting_for = silent.keys().copied().collect();
                    if complained_at.elapsed() > COMPLAINT_INTERVAL {
                        complained_at = Instant::now();
                        complain(&silent);
                    }
                    tokio::time::sleep(PROBE_PAUSE).await;
                }
            }
        };
        self.prepare(store, best).await?;
        let mut state = lock(&self.state);
        state.standing = Standing::Behind { floor: best.last };
        state.announced = life;
        state.waiting_for.clear();
        Ok(())
    }

    /// Keeps probing while behind. The floor may be an entry that was never committed and whose only holder then
    /// lost it. Every round gives a safe floor, so the lowest will do.
    pub async fn keep_watch(&self, link: &Link, store: &Store) -> ! {
        loop {
            tokio::time::sleep(2 * PROBE_PAUSE).await;
            let settled = self.has_caught_up(store) && self.has_announced(&link.lives());
            if self.config.is_voter()
                && !settled
                && let Round::Enough { best, life } = self.probe(link, store).await
            {
                let mut state = lock(&self.state);
                state.announced = life;
                if let Standing::Behind { floor } = &mut state.standing {
                    *floor = best.last.min(*floor);
                }
            }
        }
    }

    /// Waits for writes under way, since a leader may already have sent them out.
    pub async fn answer(&self, store: &Store) -> io::Result<Answer> {
        let caught_up = self.has_caught_up(store);
        store.flush().await?;
        Ok(Answer { position: store.durable(), caught_up })
    }

    pub fn allow_voting(&self) {
        lock(&self.state).voting_allowed = true;
    }

    pub fn may_stand(&self, store: &Store) -> bool {
        self.has_caught_up(store) && lock(&self.state).voting_allowed
    }

    pub fn may_vote_for(&self, candidate_last: Option<LogId>) -> bool {
        let state = lock(&self.state);
        state.voting_allowed
            && match state.standing {
                Standing::Probing => false,
                Standing::Behind { floor } => candidate_last >= floor,
                Standing::CaughtUp => true,
            }
    }

    pub fn has_announced(&self, lives: &Lives) -> bool {
        lock(&self.state).announced == lives.of(self.config.id)
    }

    pub fn waiting_for(&self) -> Vec<NodeId> {
        lock(&self.state).waiting_for.clone()
    }

    fn has_caught_up(&self, store: &Store) -> bool {
        let last = store.durable().last;
        let standing = &mut lock(&self.state).standing;
        if matches!(*standing, Standing::Behind { floor } if last >= floor) {
            *standing = Standing::CaughtUp;
        }
        *standing == Standing::CaughtUp
    }

    async fn probe(&self, link: &Link, store: &Store) -> Round {
        let lives = link.lives();
        let request = &Request::Probe { voters: self.config.voter_set() };
        let ask = |peer| async move { (peer, link.call(peer, request, PROBE_TIMEOUT + store.slack()).await) };
        let mut calls: FuturesUnordered<_> = self.config.other_voters().map(ask).collect();
        let (mut answers, mut silent) = (Vec::new(), BTreeMap::new());
        let voters = self.config.voters.len();
        while !covers_every_majority(voters, &answers)
            && let Some((peer, reply)) = calls.next().await
        {
            match reply {
                Ok((theirs, Reply::Probed(answer))) if theirs == lives => answers.push(answer),
                Ok(_) if link.lives() != lives => return Round::Unsettled,
                Ok(_) => drop(silent.insert(peer, "its answer makes no sense".to_owned())),
                Err(error) => drop(silent.insert(peer, error.to_string())),
            }
        }
        let trusted = self.config.trust_disk && !store.was_lost() && answers.len() >= voters / 2;
        if link.lives() != lives {
            Round::Unsettled
        } else if trusted || covers_every_majority(voters, &answers) {
            let positions = answers.iter().map(|answer| answer.position);
            let term = positions.clone().map(|position| position.term).max().unwrap_or(0);
            let last = positions.map(|position| position.last).max().flatten();
            Round::Enough { best: Position { term, last }, life: lives.of(self.config.id) }
        } else {
            Round::TooFew { silent }
        }
    }

    /// Enters the best term heard. In a new cluster, also writes the first entry, which is alike on all voters.
    async fn prepare(&self, store: &Store, best: Position) -> io::Result<()> {
        let first = LogId::new_term_index(0, 0);
        if store.durable().last.is_none() && best.last <= Some(first) {
            store.append([Entry {
                log_id: first,
                payload: EntryPayload::Membership(self.config.membership()),
            }]);
        }
        if store.vote().is_none_or(|vote| term_of(&vote) < best.term) {
            store.set_vote(Vote::new(best.term, NOBODY));
        }
        store.flush().await
    }
}

/// Whether every majority with this node in it has another member that answered and still remembers. A minority
/// may have lost its disks, this node among them, and any that has not caught up may be one of the rest.
fn covers_every_majority(voters: usize, answers: &[Answer]) -> bool {
    let silent = voters - 1 - answers.len();
    let minority = (voters - 1) / 2;
    let doubtful = answers.iter().filter(|answer| !answer.caught_up).count();
    silent == 0 || silent + doubtful.min(minority.saturating_sub(1)) < voters / 2
}

fn complain(silent: &BTreeMap<NodeId, String>) {
    tracing::warn!(
        ?silent,
        "cannot start before hearing more voters, in case this disk is old; bring them back, or, if they are \
         gone for good and this disk is known to be current, start with the option to trust the disk"
    );
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers_to_hear;

    fn answers(caught_up: usize, doubtful: usize) -> Vec<Answer> {
        let answer = |place| Answer { position: Position::default(), caught_up: place < caught_up };
        (0..caught_up + doubtful).map(answer).collect()
    }

    #[test]
    fn the_published_number_of_peers_is_the_least_that_suffices() {
        for voters in 2..=9 {
            assert!(covers_every_majority(voters, &answers(peers_to_hear(voters), 0)));
            assert!(!covers_every_majority(voters, &answers(peers_to_hear(voters) - 1, 0)));
        }
    }

    #[test]
    fn a_recovering_peer_cannot_speak_for_a_silent_one() {
        assert!(!covers_every_majority(5, &answers(2, 1)));
    }

    #[test]
    fn hearing_everyone_always_suffices() {
        assert!((1..=9).all(|voters| covers_every_majority(voters, &answers(0, voters - 1))));
    }
}
