//! Random faults under load. `WARDROUND_SEED` and `WARDROUND_FAULTS` choose another or a longer run. The seed fixes
//! the draws but not the threads' timing, so a failure may take a few runs to replay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::{sleep, timeout};
use wardround_replica::{Config, NodeId};

use crate::rig::{A_WHILE, Backup, Cluster, Command};

const CLIENTS_PER_NODE: usize = 3;

#[tokio::test(flavor = "multi_thread")]
async fn three_voters_lose_and_reorder_nothing() {
    run(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_voters_lose_and_reorder_nothing() {
    run(5).await;
}

async fn run(voters: u64) {
    let setting = |name, default| std::env::var(name).map_or(default, |value| value.parse().unwrap());
    let (seed, faults) = (setting("WARDROUND_SEED", 1), setting("WARDROUND_FAULTS", 60));
    let cluster = &Cluster::stopped(voters, 1);
    cluster.start_all();
    cluster.agree().await;

    let clients = Clients::default();
    let load = cluster.up().repeat(CLIENTS_PER_NODE).into_iter().map(|node| clients.run(cluster, node));
    let random = StdRng::seed_from_u64(seed);
    let (backups, forgetful, powerless) = Default::default();
    let mut nemesis = Nemesis { cluster, random, backups, forgetful, powerless };
    tokio::join!(join_all(load), async {
        for _ in 0..faults {
            nemesis.strike().await;
        }
        nemesis.mend().await;
        clients.done.store(true, SeqCst);
    });

    let history = cluster.agree().await;
    let acknowledged = clients.acknowledged.into_inner().unwrap();
    println!(
        "seed {seed}: {faults} faults, {} acknowledged, term {}",
        acknowledged.len(),
        cluster.status(1).term
    );
    assert!(acknowledged.len() as u64 > faults, "too little load got through to show anything");
    assert!(acknowledged.iter().all(|(&position, id)| history.get(position) == Some(id)));
    assert_eq!(history.iter().collect::<BTreeSet<_>>().len(), history.len(), "a proposal was applied twice");
}

#[derive(Default)]
struct Clients {
    next_id: AtomicU64,
    /// Command ids, by the position that their proposer was told.
    acknowledged: Mutex<BTreeMap<usize, u64>>,
    done: AtomicBool,
}

impl Clients {
    async fn run(&self, cluster: &Cluster, node: NodeId) {
        while !self.done.load(SeqCst) {
            sleep(Duration::from_millis(2)).await;
            let Some((replica, machine)) = cluster.node(node) else { continue };
            let id = self.next_id.fetch_add(1, SeqCst);
            let latest = self.acknowledged.lock().unwrap().last_key_value().map(|(&at, &id)| (at, id));
            if id.is_multiple_of(5) {
                if let (Ok(()), Some((position, id))) = (replica.barrier().await, latest) {
                    assert_eq!(machine.id_at(position), Some(id), "a stale read passed the barrier");
                }
            } else if let Ok(position) = replica.propose(Command::new(id)).await {
                assert!(
                    latest.is_none_or(|(before, _)| before < position),
                    "ordered before an earlier command"
                );
                assert_eq!(machine.id_at(position), Some(id));
                assert_eq!(self.acknowledged.lock().unwrap().insert(position, id), None);
            }
        }
    }
}

struct Nemesis<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    backups: BTreeMap<NodeId, Backup>,
    /// Voters that have lost data and not yet recovered. Only a minority may be in here.
    forgetful: BTreeSet<NodeId>,
    /// Nodes that have lost power and not yet recovered.
    powerless: BTreeSet<NodeId>,
}

impl Nemesis<'_> {
    async fn strike(&mut self) {
        let cluster = self.cluster;
        let mut nodes = [cluster.voters.clone(), cluster.learners.clone()].concat();
        nodes.shuffle(&mut self.random);
        let leader = cluster.up().into_iter().find(|&id| cluster.status(id).is_leader);
        let aim_at_leader = self.random.random_bool(0.4);
        let victim = leader.filter(|_| aim_at_leader).unwrap_or(nodes[0]);
        let (these, those) = nodes.split_at(self.random.random_range(1..3));
        match self.random.random_range(0..12) {
            0 => cluster.network.cut(these, those),
            1 => cluster.network.cut_one_way(these, those),
            2 => cluster.network.cut_one_way(&nodes, &[victim]),
            3 => cluster.up().into_iter().for_each(|id| cluster.replica(id).compact()),
            4 => *cluster.network.one_way_delay.lock().unwrap() = self.millis(&[0, 0, 2, 40]),
            5 => self.black_out().await,
            6..=9 => self.crash(victim).await,
            _ => self.mend().await,
        }
        sleep(self.millis(&[0, 10, 100, 400, 1300])).await;
    }

    async fn crash(&mut self, id: NodeId) {
        let cluster = self.cluster;
        let (harm, stays_down) = (self.random.random_range(0..5), self.random.random_bool(0.25));
        let has_recovered = |id: &NodeId| cluster.up().contains(id) && !cluster.status(*id).recovering;
        self.forgetful.retain(|id| !has_recovered(id));
        self.powerless.retain(|id| !has_recovered(id));
        if !cluster.up().contains(&id) {
            return cluster.start(id);
        }
        cluster.kill(id).await;
        let backup = cluster.back_up(id);
        match harm {
            0 if self.may_forget(id) => cluster.wipe(id),
            1 if self.may_forget(id) => cluster.corrupt(id),
            2 if self.backups.contains_key(&id) && self.may_forget(id) => {
                cluster.roll_back(id, &self.backups[&id])
            }
            3 => {}
            _ => self.lose_power(id),
        }
        self.backups.insert(id, backup);
        if !stays_down {
            cluster.start(id);
        }
    }

    fn may_forget(&mut self, id: NodeId) -> bool {
        let has_room = self.forgetful.len() < self.cluster.voters.len() / 2;
        if has_room && self.cluster.voters.contains(&id) {
            self.forgetful.insert(id);
        }
        self.forgetful.contains(&id) || self.cluster.learners.contains(&id)
    }

    fn lose_power(&mut self, id: NodeId) {
        self.cluster.lose_power(id);
        self.powerless.insert(id);
    }

    async fn black_out(&mut self) {
        let up = self.cluster.up();
        join_all(up.iter().map(|&id| self.cluster.kill(id))).await;
        up.iter().for_each(|&id| self.lose_power(id));
        self.cluster.start_all();
    }

    /// Ends all faults, and demands progress.
    async fn mend(&mut self) {
        let cluster = self.cluster;
        cluster.network.heal();
        let down = cluster.voters.iter().chain(&cluster.learners).filter(|id| !cluster.up().contains(id));
        down.for_each(|&id| cluster.start(id));
        // On a busy machine, a node may take more than one look to say whom it waits for.
        for _ in 0..3 {
            if self.forgetful.is_empty() || timeout(A_WHILE, cluster.agree()).await.is_ok() {
                break;
            }
            self.vouch_for_intact_disks().await;
        }
        cluster.agree().await;
    }

    /// The runbook asks for the operator's word if one voter has lost its data while another has lost power.
    async fn vouch_for_intact_disks(&mut self) {
        let cluster = self.cluster;
        for &id in self.powerless.difference(&self.forgetful).filter(|id| cluster.voters.contains(id)) {
            let awaited = cluster.status(id).waiting_for;
            if !awaited.is_empty() && awaited.iter().all(|peer| self.forgetful.contains(peer)) {
                cluster.kill(id).await;
                cluster
                    .start_without_voting(Config { trust_disk: true, ..cluster.config(id) })
                    .allow_voting();
            }
        }
    }

    fn millis(&mut self, choices: &[u64]) -> Duration {
        Duration::from_millis(*choices.choose(&mut self.random).unwrap())
    }
}
