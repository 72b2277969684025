//! Aims the scenario's coordinator faults at nodes, and heals them when their time is up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::record::Fault;
use crate::runner::observe::lookout::Lookout;
use crate::runner::processes::cluster::Cluster;
use crate::runner::stage::Stage;
use crate::scenario::{CoordinatorFault, DiskOnReturn, FaultAction, Moment, Target};
use crate::world::Cast;

pub struct Faults {
    stage: Arc<Stage>,
    cluster: Arc<Cluster>,
    injected: usize,
    /// Each heals one fault.
    timed: JoinSet<anyhow::Result<()>>,
    lasting: JoinSet<anyhow::Result<()>>,
    heal_now: watch::Sender<bool>,
    /// The partitions that keep laggards behind, by the label of the event whose moment will end each.
    laggards: BTreeMap<String, Fault>,
}

/// The nodes that a fault is to hit, and the leader at that time.
struct Aim {
    nodes: Vec<u64>,
    leader: Option<u64>,
}

/// How long a fault waits for its target to exist, as during an election. Sites wait with it.
const AIMING: Duration = Duration::from_secs(30);

impl Faults {
    pub fn new(stage: Arc<Stage>, cluster: Arc<Cluster>) -> Self {
        let (timed, lasting, heal_now, laggards) = Default::default();
        Self { stage, cluster, injected: 0, timed, lasting, heal_now, laggards }
    }

    /// Whether the target existed.
    pub async fn inject(
        &mut self,
        event: &CoordinatorFault,
        round: u64,
        cast: &Cast,
        lookout: &Lookout,
    ) -> anyhow::Result<bool> {
        if event.target == Target::AllButLaggards {
            return self.leave_it_to_the_laggards(event, round, cast, lookout).await;
        }
        let Some(Aim { nodes, leader }) = self.aim(event, cast, lookout).await else { return Ok(false) };
        let disk_lost = leader.filter(|_| event.only_leader_loses_disk);
        let fault = self.begin(Fault { disk_lost, leader, ..describe(event, round, cast, nodes) }).await?;
        let is_instant = event.action == FaultAction::FlipABit;
        self.heal_after(fault, if is_instant { Some(Duration::ZERO) } else { event.when.duration });
        Ok(true)
    }

    /// The first step of a fault on `all_but_laggards`, at the round's invitation. A second attempt at the version
    /// finds the laggards still cut off.
    pub async fn cut_off_laggards(
        &mut self,
        event: &CoordinatorFault,
        round: u64,
        cast: &Cast,
        lookout: &Lookout,
    ) -> anyhow::Result<()> {
        if self.laggards.contains_key(&event.when.label) {
            return Ok(());
        }
        let Some(majority) = self.aim(event, cast, lookout).await else { return Ok(()) };
        let cut = Fault {
            moment: Moment::Invited.to_string(),
            action: FaultAction::Partition,
            disk: DiskOnReturn::Kept,
            ..describe(event, round, cast, self.replicas_but(&majority.nodes))
        };
        let cut = self.begin(cut).await?;
        self.laggards.insert(event.when.label.clone(), cut);
        Ok(())
    }

    /// The second step. The replicas that are up to date stop, and the laggards are connected again. One follower comes
    /// back at once, on the event's `disk`. With the laggards it is a majority, which must not decide anything if that
    /// disk has forgotten.
    async fn leave_it_to_the_laggards(
        &mut self,
        event: &CoordinatorFault,
        round: u64,
        cast: &Cast,
        lookout: &Lookout,
    ) -> anyhow::Result<bool> {
        let Some(cut) = self.laggards.remove(&event.when.label) else { return Ok(false) };
        let mut up_to_date = self.replicas_but(&cut.nodes);
        let leader = lookout.leader(&up_to_date);
        up_to_date.sort_by_key(|id| Some(*id) != leader);
        let follower = up_to_date.split_off(up_to_date.len() - 1);
        let away = Fault { disk: DiskOnReturn::Kept, ..describe(event, round, cast, up_to_date) };
        let away = self.begin(away).await?;
        let forgetful = self.begin(describe(event, round, cast, follower)).await?;
        self.heal_after(away, event.when.duration);
        self.heal_after(forgetful, Some(Duration::ZERO));
        self.heal_after(cut, Some(Duration::ZERO));
        Ok(true)
    }

    /// Gives the fault its number, and puts it in place.
    async fn begin(&mut self, fault: Fault) -> anyhow::Result<Fault> {
        let fault = Fault { fault: self.injected, ..fault };
        self.cluster.inject(&fault).await?;
        tracing::info!(
            "version {}, {}: {:?} of {:?}",
            fault.version,
            fault.moment,
            fault.action,
            fault.nodes
        );
        self.injected += 1;
        Ok(fault)
    }

    fn heal_after(&mut self, fault: Fault, duration: Option<Duration>) {
        let (cluster, mut heal_now) = (self.cluster.clone(), self.heal_now.subscribe());
        let healers = if duration.is_some() { &mut self.timed } else { &mut self.lasting };
        healers.spawn(async move {
            let _ =
                tokio::time::timeout(duration.unwrap_or(Duration::MAX), heal_now.wait_for(|now| *now)).await;
            cluster.heal(&fault).await
        });
    }

    fn replicas_but(&self, these: &[u64]) -> Vec<u64> {
        self.stage.replicas().iter().map(|replica| replica.id).filter(|id| !these.contains(id)).collect()
    }

    /// Faults without a duration last to the end of the study, and do not count.
    pub fn are_healed(&mut self) -> anyhow::Result<bool> {
        while let Some(healed) = self.timed.try_join_next() {
            healed??;
        }
        Ok(self.timed.is_empty())
    }

    /// Faults with a duration get up to `grace` to run their course.
    pub async fn heal_all(&mut self, grace: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + grace;
        while !self.are_healed()? && Instant::now() < deadline {
            sleep(Duration::from_millis(50)).await;
        }
        for cut in std::mem::take(&mut self.laggards).into_values() {
            self.heal_after(cut, None);
        }
        self.heal_now.send_replace(true);
        for healers in [&mut self.timed, &mut self.lasting] {
            while let Some(healed) = healers.join_next().await {
                healed??;
            }
        }
        Ok(())
    }

    async fn aim(&self, event: &CoordinatorFault, cast: &Cast, lookout: &Lookout) -> Option<Aim> {
        let (world, replicas) = (&self.stage.world, self.replicas_but(&[]));
        let (replicas, members) = (&replicas[..], self.cluster.members().await);
        let draws = world.draws.of(&event.when.label).at(cast.version).at(cast.attempt);
        let order: Vec<_> =
            draws.shuffled(members.iter().map(|&id| id as usize)).into_iter().map(|id| id as u64).collect();
        // A target that this cluster could never offer is not worth waiting for.
        choose(event.target, &order, &order, replicas, members.first().copied())?;
        let deadline = Instant::now() + AIMING;
        while Instant::now() < deadline {
            let whole = self.cluster.whole().await;
            let leader = lookout.leader(&self.cluster.able_to_lead().await);
            if let Some(nodes) = choose(event.target, &order, &whole, replicas, leader)
                && (leader.is_some() || !event.only_leader_loses_disk)
            {
                return Some(Aim { nodes, leader });
            }
            lookout.hurry();
            sleep(Duration::from_millis(20)).await;
        }
        None
    }
}

/// The event's fault on these nodes, as the record will have it once it has a number.
fn describe(event: &CoordinatorFault, round: u64, cast: &Cast, nodes: Vec<u64>) -> Fault {
    let CoordinatorFault { when, action, disk, factor, folder, hours, sum, free_mb, .. } = event.clone();
    let (event, moment, version) = (when.label, when.at.to_string(), cast.version);
    Fault {
        event,
        round,
        version,
        moment,
        disk,
        factor,
        folder,
        hours,
        sum,
        free_mb,
        ..Fault::by_hand(action, nodes)
    }
}

/// Takes nodes in `order`, and those that are `whole` first, so that overlapping faults add up.
fn choose(
    target: Target,
    order: &[u64],
    whole: &[u64],
    replicas: &[u64],
    leader: Option<u64>,
) -> Option<Vec<u64>> {
    let mut order = order.to_vec();
    order.sort_by_key(|id| !whole.contains(id));
    let followers = |count: usize| {
        let followers = order.iter().copied().filter(|id| replicas.contains(id) && Some(*id) != leader);
        Some(followers.take(count).collect::<Vec<_>>())
            .filter(|found| leader.is_some() && found.len() == count)
    };
    match target {
        Target::Leader => Some(vec![leader?]),
        Target::Follower => followers(1),
        Target::LeaderAndOneFollower => Some([vec![leader?], followers(1)?].concat()),
        Target::ThreeFollowers => followers(3),
        Target::Aggregator => order.iter().find(|id| !replicas.contains(id)).map(|id| vec![*id]),
        Target::AllButLaggards if replicas.len() < 3 => None,
        Target::AllButLaggards => Some([vec![leader?], followers(replicas.len() / 2)?].concat()),
        Target::All => Some(order),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn followers_are_replicas_other_than_the_leader_and_whole_ones_come_first() {
        let choose = |target| choose(target, &[4, 2, 1, 3], &[2, 3, 4], &[1, 2, 3], Some(2));
        assert_eq!(choose(Target::LeaderAndOneFollower), Some(vec![2, 3]));
        assert_eq!(choose(Target::Aggregator), Some(vec![4]));
        assert_eq!(choose(Target::ThreeFollowers), None);
        assert_eq!(choose(Target::AllButLaggards), Some(vec![2, 3]));
    }
}
