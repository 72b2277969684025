//! Random attacks on witnesses and farewells. Nodes crash or stop, and move among machines that keep their witnesses.
//! A minority comes back on old disks, and the voters change. No operator ever vouches for a disk.
//!
//! It takes many seeds to reach a given case, so it is not part of `make test`:
//!
//! ```sh
//! WARDROUND_SEED=7 cargo test --workspace --test cluster random_moves -- --ignored --nocapture
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use wardround_replica::NodeId;

use crate::rig::{Cluster, Command, Files};

const MOVES: usize = 120;
const MACHINES_PER_NODE: u8 = 2;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "takes minutes for each seed"]
async fn no_proof_lets_an_old_disk_fork_the_log() {
    let seed = std::env::var("WARDROUND_SEED").map_or(1, |value| value.parse().unwrap());
    let (voters, spares) = [(3, 0), (3, 1), (3, 0), (5, 0)][seed as usize % 4];
    let cluster = &Cluster::stopped(voters, spares);
    cluster.network.lose_messages();
    cluster.start_all();
    cluster.agree().await;

    let (next_id, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let propose_at = async |node| {
        while !is_over.load(SeqCst) {
            // Pauses let a lagging disk match a witness or a farewell for a while.
            sleep(Duration::from_millis(100)).await;
            if let Some((replica, _)) = cluster.node(node) {
                _ = replica.propose(Command::new(next_id.fetch_add(1, SeqCst))).await;
            }
        }
    };
    let mut mover = Mover {
        cluster,
        random: StdRng::seed_from_u64(seed),
        voters: cluster.voters.iter().copied().collect(),
        places: BTreeMap::new(),
        left: BTreeMap::new(),
        forgetful: BTreeSet::new(),
        old_disks: 0,
    };
    tokio::join!(join_all(cluster.up().into_iter().map(propose_at)), async {
        for _ in 0..MOVES {
            mover.strike().await;
            assert_eq!(cluster.witness.violations(), [""; 0]);
        }
        mover.mend().await;
        is_over.store(true, SeqCst);
    });
    println!("seed {seed}: {} old disks, {} commands", mover.old_disks, cluster.agree().await.len());
}

struct Mover<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    voters: BTreeSet<NodeId>,
    /// The machine that each node is on.
    places: BTreeMap<NodeId, u8>,
    /// The disk and the memory that each node last left on each of its machines.
    left: BTreeMap<(NodeId, u8), (Files, Files)>,
    /// Nodes that are on an old disk and have not yet recovered. Only a minority may be in here.
    forgetful: BTreeSet<NodeId>,
    old_disks: usize,
}

impl Mover<'_> {
    async fn strike(&mut self) {
        let cluster = self.cluster;
        let mut nodes = cluster.up();
        nodes.shuffle(&mut self.random);
        let minority = self.voters.len() / 2;
        match self.random.random_range(0..16) {
            0..=3 => self.cut_off(&nodes[..minority], &nodes[minority..]),
            4..=7 => self.restart(nodes[0], None).await,
            // The majority commits, and one of it then goes back and meets those that were cut off.
            8..=11 => {
                let (lagging, victim) = (&nodes[..minority], nodes[minority]);
                if self.random.random_bool(0.5) {
                    self.cut_off(lagging, &nodes[minority..]);
                }
                self.restart(victim, None).await;
                self.cut_off(lagging, &nodes[minority..]);
                sleep(Duration::from_secs(2)).await;
                self.restart(victim, Some((&nodes[..=minority], &nodes[minority + 1..]))).await;
                sleep(Duration::from_secs(2)).await;
            }
            12 => nodes.iter().for_each(|&id| cluster.replica(id).compact()),
            13 => self.change_voters(&nodes).await,
            _ => self.mend().await,
        }
        sleep(Duration::from_millis(*[0, 5, 20, 300, 1500].choose(&mut self.random).unwrap())).await;
    }

    /// Ends the node, and starts it again. `sides` is how the network is cut meanwhile, for a start on an old disk.
    async fn restart(&mut self, id: NodeId, sides: Option<(&[NodeId], &[NodeId])>) {
        let cluster = self.cluster;
        self.forgetful.retain(|&id| cluster.status(id).recovering);
        match self.random.random_bool(0.5) {
            true => cluster.kill(id).await,
            false => cluster.stop_anyhow(id).await,
        }
        let mut machine = cluster.copy_machine(id);
        let from = self.places.get(&id).copied().unwrap_or(0);
        let to = self.random.random_range(0..MACHINES_PER_NODE);
        let old_disk = self.left.get(&(id, to)).map(|(disk, _)| disk.clone());
        self.left.insert((id, from), (machine.disk.clone(), machine.memory));
        self.places.insert(id, to);
        // The next process overwrites this witness, so it is taken out. Memory never goes back in time.
        let memory = self.left.get_mut(&(id, to)).map(|(_, memory)| std::mem::take(memory));
        machine.memory = memory.filter(|_| self.random.random_bool(0.8)).unwrap_or_default();
        let may_forget = self.forgetful.contains(&id) || self.forgetful.len() < self.voters.len() / 2;
        if let Some(disk) =
            old_disk.filter(|_| may_forget && (sides.is_some() || self.random.random_bool(0.2)))
        {
            machine.disk = disk;
            self.forgetful.insert(id);
            self.old_disks += 1;
        }
        cluster.go_back_to(&machine);
        if let Some((these, those)) = sides {
            cluster.network.cut(these, those);
            these.iter().for_each(|&other| cluster.network.mend(id, other));
        }
        cluster.start(id);
    }

    fn cut_off(&self, these: &[NodeId], those: &[NodeId]) {
        self.cluster.network.heal();
        self.cluster.network.cut(these, those);
    }

    /// The owner shuts out a node that was removed, which this rig does not. So every node hears of each change.
    async fn change_voters(&mut self, nodes: &[NodeId]) {
        self.mend().await;
        let (cluster, voters) =
            (self.cluster, BTreeSet::from_iter(nodes[..self.voters.len()].iter().copied()));
        let change = async || {
            let leader = cluster.leader_among(nodes).await;
            cluster.replica(leader).set_voters(cluster.status(leader).term, voters.clone()).await.ok()
        };
        cluster.until("a change of voters", change).await;
        cluster.agree().await;
        self.voters = voters;
    }

    async fn mend(&self) {
        self.cluster.network.heal();
        self.cluster.agree().await;
    }
}
