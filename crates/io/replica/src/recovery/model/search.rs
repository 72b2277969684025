//! The bounds of one search, and the steps that they allow in each state.

use super::plot::{self, Plot};
use super::state::{Cluster, Id, Message, Subject};
use super::steps::{Fate, Step};

/// The bounds of a search. Every run within these bounds is explored. Lost messages, repeated requests and rounds of
/// probes have no bound.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub voters: u8,
    /// Whether runs begin with a leader that all have voted for, and that has sent its entry to nobody.
    pub begins_with_leader: bool,
    /// How many times in all a voter may stand, after that beginning.
    pub elections: u8,
    pub restarts: u8,
    /// How many messages may be held back, one at a time.
    pub delays: u8,
    /// Whether a run may also end in any state with any minority gone, to see whether the rest wait for an operator.
    pub ends_runs: bool,
    /// Whether a process may leave a witness and a farewell behind.
    pub has_claims: bool,
    /// Whether each leader notes its commit in its kit. Any number of voters may then lose data.
    pub has_milestones: bool,
    /// The kinds of the restarts, in order. If it is empty, each restart may be of any kind.
    pub plot: Plot,
}

/// The two beginnings: a new cluster, and one whose first leader has just been elected.
impl Search {
    pub const fn without_leader(voters: u8) -> Self {
        Self {
            voters,
            begins_with_leader: false,
            elections: 0,
            restarts: 0,
            delays: 0,
            ends_runs: true,
            has_claims: false,
            has_milestones: false,
            plot: &[],
        }
    }

    pub const fn with_leader(voters: u8) -> Self {
        Self { begins_with_leader: true, ..Self::without_leader(voters) }
    }

    /// The runbook's table is about voters without a valid claim, so these runs do not end.
    pub const fn with_claims(self) -> Self {
        Self { has_claims: true, ends_runs: false, ..self }
    }

    /// The runbook's table is about the loss of a minority, so these runs do not end.
    pub const fn with_milestones(self) -> Self {
        Self { has_milestones: true, ends_runs: false, ..self }
    }

    /// These runs end with nobody gone.
    pub const fn with_plot(self, plot: Plot) -> Self {
        Self { has_claims: true, restarts: plot::length(plot), plot, ..self }
    }
}

impl Search {
    pub fn first_state(&self) -> Cluster {
        let Self { has_claims, has_milestones, .. } = *self;
        let mut cluster = Cluster { has_claims, has_milestones, ..Cluster::founded(self.voters) };
        if self.begins_with_leader {
            cluster.take(Step::Stand(0));
            for to in (1..self.voters).rev() {
                let reply =
                    if usize::from(to) <= cluster.peers_needed() { Fate::Arrives } else { Fate::Lost };
                cluster.take(Step::Ask { from: 0, to, reply });
            }
            cluster.history.elections = 0;
        }
        cluster
    }

    pub fn steps_in(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        if cluster.history.ended {
            if self.plot.is_empty() && cluster.each().all(|own| !own.is_gone) {
                let is_minority = |set: &u8| set.count_ones() as usize <= cluster.minority();
                steps.extend((1..1 << self.voters).filter(is_minority).map(|gone| Step::Lose { gone }));
            }
            return;
        }
        if plot::is_within_an_act(self.plot, cluster.restarts()) {
            return cluster.ids().for_each(|id| self.restarts_of(cluster, id, steps));
        }
        let may_delay = cluster.history.delays < self.delays;
        let fates = [Fate::Arrives, Fate::Lost, Fate::Delayed];
        match cluster.delayed {
            Some(Message { reply_to: Some(to), .. }) => {
                steps.push(Step::DeliverDelayed { to, reply: Fate::Lost })
            }
            Some(Message { from, .. }) => {
                for to in cluster.ids().filter(|&to| to != from) {
                    let fates = fates.into_iter().filter(|&fate| may_delay || fate != Fate::Delayed);
                    steps.extend(fates.map(|reply| Step::DeliverDelayed { to, reply }));
                }
            }
            None => {}
        }
        for id in cluster.ids() {
            self.steps_of(cluster, id, may_delay && cluster.delayed.is_none(), steps);
            self.restarts_of(cluster, id, steps);
        }
        steps.extend(self.ends_runs.then_some(Step::End));
    }

    fn steps_of(&self, cluster: &Cluster, from: Id, may_delay: bool, steps: &mut Vec<Step>) {
        let voter = cluster.voter(from);
        let peers = cluster.ids().filter(|&to| to != from);
        if cluster.history.elections < self.elections && voter.own.recovery.may_stand() {
            steps.push(Step::Stand(from));
        }
        if let Some(subject) = voter.request() {
            for to in peers.clone() {
                steps.extend([Fate::Arrives, Fate::Lost].map(|reply| Step::Ask { from, to, reply }));
                steps.extend(may_delay.then_some(Step::Ask { from, to, reply: Fate::Delayed }));
            }
            steps.extend(may_delay.then_some(Step::Delay { from, subject }));
        }
        if voter.is_probing() {
            steps.extend(peers.filter(|&to| !voter.has_heard(to)).map(|to| Step::Probe { from, to }));
            steps.push(Step::AbandonProbes(from));
            steps.extend(may_delay.then_some(Step::Delay { from, subject: Subject::Probe }));
        }
    }

    fn restarts_of(&self, cluster: &Cluster, voter: Id, steps: &mut Vec<Step>) {
        if cluster.restarts() == self.restarts {
            return;
        }
        let own = cluster.voter(voter).own;
        let may_lose_data = own.has_lost_data
            || self.has_milestones
            || cluster.each().filter(|own| own.has_lost_data).count() < cluster.losses_allowed();
        let mishap = self.plot.iter().copied().flatten().nth(cluster.restarts().into());
        for disk in cluster.disks_of(voter).into_iter().filter(|&disk| may_lose_data || disk == own.disk) {
            let fits = |&handover: &_| mishap.is_none_or(|mishap| mishap.fits(own, disk, handover));
            for handover in cluster.handovers_of(voter).into_iter().filter(fits) {
                let restart =
                    |incarnation_is_higher| Step::Restart { voter, disk, incarnation_is_higher, handover };
                steps.push(restart(true));
                steps.extend((!self.has_claims).then(|| restart(false)));
            }
        }
    }
}
