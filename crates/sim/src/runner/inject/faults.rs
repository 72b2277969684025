//! Aims the scenario's coordinator faults at nodes, and heals them when their time is up.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::record::Fault;
use crate::runner::observe::lookout::Lookout;
use crate::runner::processes::cluster::Cluster;
use crate::runner::stage::Stage;
use crate::scenario::{CoordinatorFault, Target};
use crate::world::Cast;

pub struct Faults {
    stage: Arc<Stage>,
    cluster: Arc<Cluster>,
    injected: usize,
    /// Each heals one fault.
    timed: JoinSet<anyhow::Result<()>>,
    lasting: JoinSet<anyhow::Result<()>>,
    heal_now: watch::Sender<bool>,
}

/// How long a fault waits for its target to exist, as during an election. Sites wait with it.
const AIMING: Duration = Duration::from_secs(30);

impl Faults {
    pub fn new(stage: Arc<Stage>, cluster: Arc<Cluster>) -> Self {
        let (timed, lasting, heal_now) = Default::default();
        Self { stage, cluster, injected: 0, timed, lasting, heal_now }
    }

    /// Whether the target existed.
    pub async fn inject(
        &mut self,
        event: &CoordinatorFault,
        round: u64,
        cast: &Cast,
        lookout: &Lookout,
    ) -> anyhow::Result<bool> {
        let Some(nodes) = self.aim(event, cast, lookout).await else { return Ok(false) };
        let CoordinatorFault { when, action, disk, .. } = event.clone();
        let (event, moment, version) = (when.label, when.at.to_string(), cast.version);
        let fault = Fault { fault: self.injected, event, round, version, moment, action, nodes, disk };
        self.cluster.inject(&fault).await?;
        tracing::info!("version {version}, {}: {action:?} of {:?}", fault.moment, fault.nodes);
        self.injected += 1;
        let (cluster, mut heal_now) = (self.cluster.clone(), self.heal_now.subscribe());
        let healers = if when.duration.is_some() { &mut self.timed } else { &mut self.lasting };
        healers.spawn(async move {
            let _ =
                tokio::time::timeout(when.duration.unwrap_or(Duration::MAX), heal_now.wait_for(|now| *now))
                    .await;
            cluster.heal(&fault).await
        });
        Ok(true)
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
        self.heal_now.send_replace(true);
        for healers in [&mut self.timed, &mut self.lasting] {
            while let Some(healed) = healers.join_next().await {
                healed??;
            }
        }
        Ok(())
    }

    async fn aim(&self, event: &CoordinatorFault, cast: &Cast, lookout: &Lookout) -> Option<Vec<u64>> {
        let world = &self.stage.world;
        let replicas: Vec<_> = self.stage.replicas().iter().map(|replica| replica.id).collect();
        let (replicas, members) = (&replicas[..], self.cluster.members().await);
        let draws = world.draws.of(&event.when.label).at(cast.version).at(cast.attempt);
        let order: Vec<_> =
            draws.shuffled(members.iter().map(|&id| id as usize)).into_iter().map(|id| id as u64).collect();
        // A target that this cluster could never offer is not worth waiting for.
        choose(event.target, &order, &order, replicas, members.first().copied())?;
        let deadline = Instant::now() + AIMING;
        while Instant::now() < deadline {
            let whole = self.cluster.whole().await;
            if let Some(nodes) = choose(event.target, &order, &whole, replicas, lookout.leader(&whole)) {
                return Some(nodes);
            }
            lookout.hurry();
            sleep(Duration::from_millis(20)).await;
        }
        None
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
    }
}
