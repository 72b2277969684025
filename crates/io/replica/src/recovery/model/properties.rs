//! What must be true in every state, and what must be true in some, so that the check cannot pass by doing nothing.

use stateright::Property;

use super::search::Search;
use super::state::{Cluster, FIRST_INCARNATION, History, Id, Log, MAX_TERM, Recovery, Role};
use super::steps::{Fate, Step};

pub const NO_ENTRY_LOST: &str = "no committed entry is lost";
pub const ONE_LEADER: &str = "no term has two leaders";
pub const WAITS_AS_LISTED: &str = "the cluster waits for an operator exactly when the runbook says";

pub fn all(search: &Search) -> Vec<Property<Search>> {
    let mut properties = vec![
        Property::always(NO_ENTRY_LOST, |_, cluster: &Cluster| cluster.keeps_committed_entries()),
        Property::always(ONE_LEADER, |_, cluster: &Cluster| !cluster.history.a_term_was_won_twice),
        Property::sometimes("a restarted voter catches up with a leader's entry", |_, cluster: &Cluster| {
            cluster.each().any(|own| {
                own.restarts > 0 && own.recovery == Recovery::CaughtUp && own.disk.log > Log::FOUNDED
            })
        }),
        Property::sometimes("a restart makes a voter give its term up", |search: &Search, cluster| {
            // With three voters, the first reply completes a majority, so there is nothing to give up.
            search.voters == 3 || cluster.each().any(|own| own.given_up)
        }),
    ];
    if search.has_claims && search.plot.is_empty() {
        properties.extend([
            Property::sometimes("a witness lets a voter start unheard by a peer", |_, cluster: &Cluster| {
                cluster.ids().any(|id| cluster.has_started_on_a_claim(id, false))
            }),
            Property::sometimes("a farewell lets a voter start unheard by a peer", |_, cluster: &Cluster| {
                cluster.ids().any(|id| cluster.has_started_on_a_claim(id, true))
            }),
        ]);
    }
    if search.has_milestones {
        properties.push(Property::sometimes("every disk loses a committed entry", |_, cluster: &Cluster| {
            cluster.history.has_committed > 0 && cluster.each().all(|own| own.disk.log <= Log::FOUNDED)
        }));
    }
    if !search.plot.is_empty() {
        properties
            .push(Property::sometimes("the whole plot is played", |search: &Search, cluster: &Cluster| {
                cluster.restarts() == search.restarts
            }));
    }
    if search.ends_runs {
        properties.push(Property::always(WAITS_AS_LISTED, |_, cluster: &Cluster| {
            !cluster.history.ended || cluster.waits_as_listed()
        }));
    }
    if search.ends_runs && search.plot.is_empty() {
        properties.extend([
            Property::sometimes("a voter waits at the gate", |_, cluster: &Cluster| {
                cluster.history.ended && cluster.is_listed_in_the_runbook() && !cluster.survivors_all_run()
            }),
            Property::sometimes(
                "the cluster waits though Raft runs on a majority",
                |_, cluster: &Cluster| {
                    cluster.history.ended && cluster.is_listed_in_the_runbook() && cluster.survivors_all_run()
                },
            ),
        ]);
    }
    properties
}

impl Cluster {
    /// Each committed entry is on some disk, in the log of every leader of a term after its commit, and in the log of every voter that could
    /// be elected next. Looking ahead in this way covers one election more than the search's bound.
    ///
    /// With milestones every disk may have lost it, and then nobody may be elected.
    fn keeps_committed_entries(&self) -> bool {
        let History { leader_logs, has_committed, ended, .. } = self.history;
        ended
            || (1..=MAX_TERM).filter(|term| has_committed >> term & 1 == 1).all(|term| {
                let committed = leader_logs[term];
                let holds_it = |id: Id| self.voter(id).own.disk.log.contains(committed);
                (self.has_milestones || self.ids().any(holds_it))
                    && leader_logs[term..].iter().all(|&log| log == Log::EMPTY || log.contains(committed))
                    && self.ids().all(|id| holds_it(id) || !self.could_win(id))
            })
    }

    fn has_started_on_a_claim(&self, id: Id, by_farewell: bool) -> bool {
        let (voter, place) = (self.voter(id), usize::from(id));
        let is_unheard =
            self.ids().any(|peer| self.voter(peer).incarnations[place] == 1 << FIRST_INCARNATION);
        voter.own.has_valid_claim
            && is_unheard
            && voter.peers.iter().any(|peer| peer.farewell.is_held) == by_farewell
    }

    fn could_win(&self, candidate: Id) -> bool {
        let own = self.voter(candidate).own;
        let would_vote = |&id: &Id| id != candidate && self.voter(id).approves_of(own.disk.log);
        own.recovery.may_stand() && self.ids().filter(would_vote).count() >= self.peers_needed()
    }

    /// The table under "When restarted replicas wait for an operator" in `docs/runbook.md`.
    fn is_listed_in_the_runbook(&self) -> bool {
        let has_lost_nothing =
            |&id: &Id| self.voter(id).own.recovery == Recovery::CaughtUp || self.voter(id).is_witnessed(id);
        let best_log = self.ids().filter(has_lost_nothing).map(|id| self.voter(id).own.disk.log).max();
        let gone = self.each().filter(|own| own.is_gone).count();
        let is_recovering = |&id: &Id| match self.voter(id).own.recovery {
            Recovery::Probing => !self.voter(id).is_witnessed(id),
            Recovery::Behind(floor) => best_log < Some(floor),
            Recovery::CaughtUp => false,
        };
        let recovering = self.survivors().filter(is_recovering).count();
        // An empty voter counts as gone, unless the cluster has yet to write its first entry.
        let is_new = gone == 0 && self.each().all(|own| own.disk.log <= Log::FOUNDED);
        let is_empty = |&id: &Id| !is_new && self.voter(id).own.disk.log == Log::EMPTY;
        let empty = self.survivors().filter(is_recovering).filter(is_empty).count();
        matches!(
            (self.size, gone + empty, recovering - empty),
            (3, 2.., _) | (5, 3.., _) | (3, 1, 1..) | (4 | 5, 1, 2..) | (5, 2, 1..)
        )
    }

    /// Where the runbook lists a wait, no leader can commit. Elsewhere one does, and all survivors catch up.
    fn waits_as_listed(&self) -> bool {
        match self.after_committing_again() {
            None => self.is_listed_in_the_runbook(),
            Some((leader, mut cluster)) => {
                cluster.probe_until_nothing_changes();
                cluster.ask_survivors(leader);
                let has_caught_up = |id| cluster.voter(id).own.recovery == Recovery::CaughtUp;
                !self.is_listed_in_the_runbook() && self.survivors().all(has_caught_up)
            }
        }
    }

    /// Lets the survivors probe, and then lets each in turn try to be elected and to commit. No message is lost.
    fn after_committing_again(mut self) -> Option<(Id, Self)> {
        self.probe_until_nothing_changes();
        let highest_term = self.each().map(|own| own.disk.term).max().unwrap_or(0);
        self.survivors().filter(|&id| self.voter(id).own.recovery.may_stand()).find_map(|from| {
            let mut cluster = self;
            while cluster.voter(from).own.disk.term <= highest_term {
                cluster.take(Step::Stand(from));
            }
            // It asks first for votes, and then for acknowledgements.
            cluster.ask_survivors(from);
            cluster.ask_survivors(from);
            (cluster.voter(from).own.role == Role::CommittedLeader).then_some((from, cluster))
        })
    }

    fn ask_survivors(&mut self, from: Id) {
        let before = *self;
        for to in before.survivors().filter(|&to| to != from) {
            self.take(Step::Ask { from, to, reply: Fate::Arrives });
        }
    }

    fn probe_until_nothing_changes(&mut self) {
        let mut before = Self::default();
        while *self != before {
            before = *self;
            for from in before.survivors() {
                for to in before.survivors().filter(|&to| to != from) {
                    if self.voter(from).is_probing() {
                        self.take(Step::Probe { from, to });
                    }
                }
                self.take(Step::AbandonProbes(from));
            }
        }
    }

    fn survivors(&self) -> impl Iterator<Item = Id> {
        self.ids().filter(|&id| !self.voter(id).own.is_gone)
    }

    fn survivors_all_run(&self) -> bool {
        self.survivors().all(|id| self.voter(id).own.recovery != Recovery::Probing)
    }
}
