//! Scripted runs, for paths that random storms reach in one seed of thousands.
//!
//! Any change to a timer gives a seed another run, so a pinned seed soon stops reaching its path. A script waits for
//! the log to show its moment, and then strikes once. The seed still draws the rest, such as the number of nodes.

use clap::ValueEnum;
use wardround_client::failover::Picker;
use wardround_identity::Digest;
use wardround_ledger::{Command, Decision};
use wardround_protocol::{Event, Operation, RoundId, Stage};

use crate::Plan;
use crate::cast::address;
use crate::env::{Env, Ms, Party, Phase, TICK};
use crate::faults::Aftermath;
use crate::plan::{Fault, Lie, Links, Storm};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Script {
    /// A site that the quorum needs loses its state while an inquest into a cheat's upload asks it for an answer.
    WipedDebtor,
    /// Just after the seal, every node crashes and comes back without one of the sealed batches.
    LostSealedBatch,
    /// Just after the cohort is formed, every node crashes and comes back without one file of encrypted shares.
    LostShares,
    /// A round is aborted after its sum was opened, and a site of that sum is revoked.
    RevokedAfterOpening,
    /// A replica is replaced, and every node crashes just after the newcomer has got its vote.
    CrashInAReplacement,
    /// After a replacement, all nodes lose power. One alone has the newest entry, and its kit does not list the newcomer.
    UnknownNewcomer,
    /// Just after a site's upload is accepted, every node crashes and loses its batches, and that site loses its copy.
    LostUpload,
    /// The seed's own plan and storm, but a site loses its copy of its upload in every crash.
    UploadsLostInCrashes,
    /// The seed's own plan and storm, but the model has a frozen tensor, whose chunks its versions share.
    FrozenBase,
    /// The seed's own plan and storm, but the replicas share the rows of each sum, and bits flip in their ranges.
    FlippedRanges,
    /// A batch is accepted and voided, and only seconds later does its maker hear that it was accepted.
    LateVerdict,
    /// Every node loses its batches, and a voided upload takes a quarter of a minute to cross its site's link again.
    SlowResend,
    /// A site is cut off while every node is replaced, and then the removed nodes restart.
    MissedReplacements,
    /// Of the two replicas that have a model, one is wiped and revoked, while the other is slow to answer its peers.
    RevokedWithoutItsModel,
    /// Three replicas grow to five while one is down. Then the other two go back to copies from the time of three.
    GrowthPastALaggard,
    /// A dead replica is replaced, and the cluster grows as far as it may. Then that node runs again, beside old copies.
    GrowthAfterAReplacement,
    /// Every node is replaced, and then the removed nodes start on copies from the time when they were the cluster.
    RemovedFounders,
    /// With a long time box, every node loses power just after an upload is accepted. Its site hears nothing of that.
    SilentPowerLoss,
    /// With a long time box, a site does not get the reply which says that the cohort is formed.
    LostReply,
    /// A holder forges its shares, and every node crashes just after it is convicted.
    ForgedShares,
    /// A site sends a boosted update with a false proof, and every node crashes just after it is convicted.
    FalseProof,
    /// A site masks a boost behind honest commitments, and every node crashes just after the inquest is opened.
    Boost,
    /// The same, but the site hides its error in an edge.
    FalseEdge,
    /// The same with a spike in one value, and a site that never replies.
    Spike,
    /// The same with a false size report.
    FalseReport,
    /// The seed's own plan and storm, with one more site, which cheats in one of those five ways.
    CheatInAStorm,
    /// A healthy node takes seconds to propose a batch, and a site of that batch offers its upload to the other nodes.
    SlowBatch,
    /// The same, but the other nodes are frozen at first, and the first report that they ask for afterwards is slow.
    SlowBatchAfterAPause,
    /// A site is revoked after a node has put its upload into a batch, and before the log has judged that batch.
    RevokedInABatch,
    /// As a follower of five proposes a batch, it and another lose their links to the leader.
    CutOffBatch,
    /// A follower of three loses that link as it proposes a round's last batch. No entry follows that it could miss.
    CutOffLastBatch,
    /// A replica crashes when it has noted that both its peers were replaced, but has not stored the newcomers' addresses.
    UnstoredAddresses,
    /// Links fail for good in one direction. The leader can still call a majority, but too few can call it.
    UncallableLeader,
    /// Links fail for good in one direction. The leader cannot call two followers of five, and a third can call only it.
    LonelyFollower,
    /// Two replicas of three are frozen for three seconds of every five.
    FrozenMajority,
    /// A replica misses three versions, and returns on its own disk. Before it can copy them, the leader dies.
    ReturningReplica,
    /// A replica returns on an old copy of its disk. It crashes when it has the log, but not yet the models.
    RestartInARefill,
    /// Something else fills every disk. The study must pause, old versions are deleted, and then there is room again.
    FullDisks,
    /// The leader's disk has no room for a model while three versions are saved.
    OneFullDisk,
    /// The seed's own plan and storm, under a rule that keeps only the last two versions.
    FewVersionsKept,
    /// One of three aggregators changes a value in each of its sums.
    LyingAggregator,
    /// The same, but it changes the metrics, to which nothing commits.
    FalseMetricsOfAnAggregator,
    /// An aggregator dies while it hands its first sum to a replica.
    DyingAggregator,
    /// Just after an aggregator's sum is accepted, it and the replica that took the sum lose their disks.
    EmptyAggregator,
    /// A site masks a boost behind honest commitments, in a cluster with honest aggregators.
    CheatAmongAggregators,
    /// The same, but an aggregator loses its disk before it is asked about the bad row.
    CheatBesideAnEmptyAggregator,
    /// A site sends a false proof, in a cluster with honest aggregators. A planted bug is in the aggregators alone.
    FalseProofAmongAggregators,
    /// The seed's own plan and storm, with two aggregators. One of them lies in every third seed.
    AggregatorsInAStorm,
    /// Nodes crash, freeze, hang and are cut off while the new cluster forms.
    TroubledFounding,
    /// As a quick study's sum is proposed, the links of five replicas become so thin that it needs many seconds.
    ThinLinks,
    /// With a long time box, a site drops out without a word before it uploads, and then its node is down for half a minute.
    DropoutOfADeadNode,
    /// The same, but the node may restart at once.
    DropoutOfARestartedNode,
    /// The same, but its node freezes for half a minute.
    DropoutOfAFrozenNode,
}

/// Sites then hold each poll for 20 s.
const LONG_TIME_BOX: Ms = 400_000;
/// Long enough for a site to get its receipt and to poll again.
const SETTLING: Ms = 400;

/// Long enough for the operator's abort to be logged before the holders' last shares.
const HOLDERS_CUT_OFF: Ms = 3_000;
/// Long enough for a site to hear that its upload was voided, and to offer it again.
const VERDICT_DELAY: Ms = 3_000;

/// By then every node has taken its snapshots of the time before the first round.
const FIRST_SNAPSHOTS_TAKEN: Ms = 4_000;
/// Long enough for a new entry to reach the one disk that works.
const DISKS_HUNG: Ms = 600;

/// With a time box of 100 s, a leader takes no site for offline until it has served for this long.
const ALL_SITES_HEARD: Ms = 15_000;

/// Long enough for a wiped replica to start again and be revoked.
const TRANSFERS_CUT_OFF: Ms = 15_000;

impl Script {
    /// The seed's plan with four sites, and with this script in place of its storm.
    pub fn plan(self, seed: u64) -> Plan {
        let drawn = Plan::draw(seed);
        let storm = Storm { longest: 30_000, ..drawn.storm.calmed() };
        let plan = Plan {
            sites: 4,
            invite: 4,
            quorum: 3,
            colluders: 1,
            parameters: 15,
            links: Links::fast(),
            has_intruder: false,
            has_two_studies: false,
            noise: None,
            drift: false,
            membership_ends: None,
            script: Some(self),
            storm,
            ..drawn
        };
        // Its uploads take seconds, so that several meet at an aggregator.
        let links = Links { site_bytes_per_s: vec![8_000], node_bytes_per_s: 500_000 };
        let with_aggregators = Plan {
            aggregators: 3,
            sites: 8,
            invite: 8,
            quorum: 7,
            parameters: 1_500,
            has_sums: false,
            time_box: LONG_TIME_BOX,
            inclusion_hundredths: 100,
            links,
            ..plan.clone()
        };
        match self {
            Self::LyingAggregator
            | Self::FalseMetricsOfAnAggregator
            | Self::DyingAggregator
            | Self::EmptyAggregator => Plan { quorum: 8, ..with_aggregators },
            Self::CheatAmongAggregators | Self::CheatBesideAnEmptyAggregator => {
                Plan { lie: Some(Lie::Boost), ..with_aggregators }
            }
            Self::FalseProofAmongAggregators => Plan { lie: Some(Lie::FalseProof), ..with_aggregators },
            Self::AggregatorsInAStorm => {
                Plan { script: Some(self), aggregators: 2, parameters: 1_500, ..Plan::draw(seed) }
                    .with_no_sick_node()
            }
            Self::TroubledFounding => Plan { versions: 1, has_sums: false, ..plan },
            Self::ThinLinks => Plan {
                nodes: 5,
                parameters: 20_000,
                // A simulated sum is sure to go in the log only if its round is no multiple of two or three.
                versions: 5,
                has_sums: false,
                time_box: LONG_TIME_BOX,
                ..plan
            },
            Self::DropoutOfADeadNode | Self::DropoutOfARestartedNode | Self::DropoutOfAFrozenNode => Plan {
                time_box: 100_000,
                inclusion_hundredths: 100,
                versions: 8,
                has_sums: false,
                accepts_changing_sites: true,
                ..plan
            },
            Self::WipedDebtor => Plan { lie: Some(Lie::Boost), ..plan },
            Self::LostUpload => Plan { quorum: 4, ..plan },
            Self::UploadsLostInCrashes => Plan { script: Some(self), ..Plan::draw(seed) },
            Self::FrozenBase => {
                Plan { script: Some(self), frozen_values: 2_000, noise: None, ..Plan::draw(seed) }
            }
            Self::FlippedRanges => {
                Plan { script: Some(self), parameters: 1_500, noise: None, ..Plan::draw(seed) }
                    .with_no_sick_node()
            }
            // Only after the storm must a site send a voided upload again in time.
            Self::LateVerdict => Plan { quorum: 4, storm: Storm { longest: 1_000, ..plan.storm }, ..plan },
            Self::SlowResend => {
                let links = Links { site_bytes_per_s: vec![33_000], ..Links::fast() };
                let storm = Storm { longest: 1_000, ..plan.storm };
                Plan {
                    quorum: 4,
                    versions: 1,
                    parameters: 6_000,
                    has_sums: true,
                    momentum: 0.0,
                    accepts_changing_sites: true,
                    links,
                    storm,
                    ..plan
                }
            }
            Self::MissedReplacements
            | Self::GrowthPastALaggard
            | Self::GrowthAfterAReplacement
            | Self::RemovedFounders => Plan { nodes: 3, quorum: 4, ..plan },
            Self::RevokedWithoutItsModel | Self::UnknownNewcomer => Plan { nodes: 3, ..plan },
            Self::SilentPowerLoss | Self::LostReply => {
                Plan { time_box: LONG_TIME_BOX, inclusion_hundredths: 100, versions: 2, ..plan }
            }
            Self::SlowBatch | Self::SlowBatchAfterAPause | Self::UnstoredAddresses => {
                Plan { nodes: 3, quorum: 4, ..plan }
            }
            Self::CutOffBatch | Self::LonelyFollower => Plan { nodes: 5, quorum: 4, ..plan },
            // It waits for a round whose last batch is a follower's.
            Self::CutOffLastBatch => Plan { nodes: 3, quorum: 4, versions: 8, ..plan },
            Self::ReturningReplica | Self::RestartInARefill => Plan { nodes: 3, versions: 8, ..plan },
            Self::FullDisks | Self::OneFullDisk | Self::FrozenMajority => {
                Plan { nodes: 3, versions: 10, ..plan }
            }
            Self::FewVersionsKept => Plan {
                script: Some(self),
                frozen_values: 2_000,
                noise: None,
                versions: 6,
                ..Plan::draw(seed)
            },
            Self::UncallableLeader => Plan { nodes: 3 + 2 * (plan.seed % 2), ..plan },
            Self::ForgedShares => Plan { lie: Some(Lie::ForgedShares), ..plan },
            Self::FalseProof => Plan { lie: Some(Lie::FalseProof), ..plan },
            Self::Boost => Plan { lie: Some(Lie::Boost), ..plan },
            Self::FalseEdge => Plan { lie: Some(Lie::FalseEdge), ..plan },
            Self::Spike => Plan { lie: Some(Lie::Spike), ..plan },
            Self::FalseReport => Plan { lie: Some(Lie::FalseReport), ..plan },
            Self::CheatInAStorm => Plan::draw(seed).with_a_cheat(self),
            Self::LostSealedBatch
            | Self::LostShares
            | Self::RevokedAfterOpening
            | Self::RevokedInABatch
            | Self::CrashInAReplacement => plan,
        }
    }
}

impl Env {
    pub(crate) fn follow_script(&mut self, aftermath: &mut Aftermath) {
        self.give_a_suspended_rule_again(aftermath);
        let struck = match self.plan.script {
            Some(Script::TroubledFounding) => self.trouble_the_founding(aftermath),
            Some(Script::WipedDebtor) => self.wipe_a_debtor(aftermath),
            Some(Script::LostSealedBatch) => self.lose_a_sealed_batch(aftermath),
            Some(Script::LostShares) => self.lose_shares(aftermath),
            Some(Script::RevokedAfterOpening) => self.revoke_after_opening(aftermath),
            Some(Script::RevokedInABatch) => self.revoke_a_site_of_the_held_batch(aftermath),
            Some(Script::CrashInAReplacement) => self.crash_in_a_replacement(aftermath),
            Some(Script::UnknownNewcomer) => self.lose_power_and_an_address(aftermath),
            Some(Script::UnstoredAddresses) => self.crash_without_the_new_addresses(aftermath),
            Some(Script::LostUpload) => self.lose_an_upload(aftermath),
            Some(Script::LateVerdict) => self.delay_a_verdict(aftermath),
            Some(Script::SlowResend) => self.lose_the_batches(aftermath),
            Some(Script::MissedReplacements) => self.replace_every_node(aftermath),
            Some(Script::RevokedWithoutItsModel) => self.revoke_a_wiped_replica(aftermath),
            Some(Script::GrowthPastALaggard) => self.grow_past_a_laggard(aftermath),
            Some(Script::GrowthAfterAReplacement) => self.grow_after_a_replacement(aftermath),
            Some(Script::RemovedFounders) => self.restart_removed_founders(aftermath),
            Some(Script::SilentPowerLoss) => self.lose_power_silently(aftermath),
            Some(Script::ReturningReplica) => self.lose_the_leader_after_a_return(aftermath),
            Some(Script::RestartInARefill) => self.restart_in_a_refill(aftermath),
            Some(Script::FullDisks) => self.fill_every_disk(aftermath),
            Some(Script::OneFullDisk) => self.fill_the_leaders_disk(aftermath),
            Some(Script::FewVersionsKept) => self.keep_few_versions(aftermath),
            Some(Script::DyingAggregator) => self.kill_an_aggregator(aftermath),
            Some(Script::EmptyAggregator) => self.wipe_an_aggregator_and_its_replica(aftermath),
            Some(Script::CheatBesideAnEmptyAggregator) => self.wipe_an_aggregator_after_the_seal(aftermath),
            // These strike as an aggregator makes a sum, if at all.
            Some(Script::LyingAggregator | Script::FalseMetricsOfAnAggregator) => None,
            Some(
                Script::CheatAmongAggregators
                | Script::FalseProofAmongAggregators
                | Script::AggregatorsInAStorm,
            ) => None,
            Some(Script::DropoutOfARestartedNode) => {
                self.drop_a_site_out().map(|node| self.crash(node, aftermath))
            }
            Some(Script::DropoutOfADeadNode) => self.drop_a_site_out().map(|node| {
                self.crash(node, aftermath);
                self.ailments_mut(node).down = self.now + 30_000;
            }),
            Some(Script::DropoutOfAFrozenNode) => {
                self.drop_a_site_out().map(|node| self.ailments_mut(node).frozen = self.now + 30_000)
            }
            Some(Script::LostReply) => self.lose_a_reply(),
            Some(Script::UncallableLeader) => self.cut_calls_around_the_leader(),
            Some(Script::FrozenMajority) => self.freeze_a_majority_again_and_again(),
            Some(Script::LonelyFollower) => self.cut_calls_around_a_follower(),
            Some(
                Script::ForgedShares
                | Script::FalseProof
                | Script::Boost
                | Script::FalseEdge
                | Script::Spike
                | Script::FalseReport,
            ) => self.crash_when_a_lie_is_noticed(aftermath),
            // These strike as a node proposes a batch.
            Some(Script::SlowBatch | Script::SlowBatchAfterAPause) => None,
            Some(Script::CutOffBatch | Script::CutOffLastBatch | Script::ThinLinks) => None,
            // This strikes as a node unmasks a range.
            Some(Script::FlippedRanges) => None,
            Some(Script::UploadsLostInCrashes | Script::FrozenBase | Script::CheatInAStorm) | None => None,
        };
        if let Some(script) = self.plan.script.take_if(|_| struck.is_some()) {
            self.tell(|| format!("FAULT {script:?}"));
        }
    }

    // Each of these gives `None` until its moment has come.

    /// Returns the site's node.
    fn drop_a_site_out(&mut self) -> Option<Party> {
        let round = self.log.round().filter(|_| self.now >= ALL_SITES_HEARD)?;
        let site = Some(round).filter(|round| round.stage() == Stage::Upload)?.owing().next()?;
        let home = Picker::rank_for(site, (0..self.plan.nodes as usize).collect())[0];
        let site = Party::Site(self.cast.number_of(site)?);
        self.ailments_mut(site).cut_off = self.now + LONG_TIME_BOX;
        Some(Party::Node(home as u64 + 1))
    }

    fn wipe_a_debtor(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.history.events().find(|event| matches!(event, Event::InquestOpened { .. }))?;
        let debtor = self.history.lines.iter().rev().find_map(|line| match &line.event {
            Event::Sealed { sites, .. } => {
                self.cast.number_of(sites.iter().find(|site| !self.is_liar(site))?)
            }
            _ => None,
        })?;
        self.wipe_site(debtor, aftermath);
        Some(())
    }

    fn crash_when_a_lie_is_noticed(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.history
            .events()
            .find(|event| matches!(event, Event::Convicted { .. } | Event::InquestOpened { .. }))?;
        (1..=self.plan.nodes).for_each(|id| self.crash(Party::Node(id), aftermath));
        Some(())
    }

    fn lose_a_sealed_batch(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let sealed = self.log.round().filter(|round| round.stage() > Stage::Upload)?;
        let batch = *sealed.batches().next()?.0;
        self.lose_everywhere(batch, aftermath);
        Some(())
    }

    fn lose_shares(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let formed = self.log.round().filter(|round| round.stage() == Stage::Upload)?;
        let file = *formed.share_files().next()?.0;
        self.lose_everywhere(file, aftermath);
        Some(())
    }

    /// Crashes every node, and takes this file from each disk.
    fn lose_everywhere(&mut self, file: Digest, aftermath: &mut Aftermath) {
        for id in 1..=self.plan.nodes {
            self.crash(Party::Node(id), aftermath);
            let node = self.node(id);
            node.disk.lose_file(file);
            node.lost_files.push(file);
            node.losses += 1;
        }
    }

    fn lose_an_upload(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let site = self.history.events().find_map(|event| match event {
            Event::Accepted { site, .. } => self.cast.number_of(site),
            _ => None,
        })?;
        let batches = Vec::from_iter(self.log.round()?.batches().map(|(id, _)| *id));
        batches.into_iter().for_each(|batch| self.lose_everywhere(batch, aftermath));
        self.crash(Party::Site(site), aftermath);
        self.sites[site].disk.lose_file("masked-upload");
        Some(())
    }

    fn lose_the_batches(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let batches = Vec::from_iter(self.log.round()?.batches().map(|(id, _)| *id));
        batches.iter().for_each(|&batch| self.lose_everywhere(batch, aftermath));
        (!batches.is_empty()).then_some(())
    }

    /// The maker must be a follower, since a leader's verdicts do not cross the network.
    fn delay_a_verdict(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let (round, leader) = (self.log.round()?, self.leader()?);
        let (batch, maker) = self.log.last_batch.filter(|&(_, maker)| maker != leader)?;
        let (_, kept) = round.batches().find(|(id, _)| **id == batch)?;
        let (RoundId { study, number }, storing_nodes) = (round.id(), kept.storing_nodes.clone());
        let term = self.raft_statuses().map(|status| status.term).max()?;
        self.delay_raft_replies_to(maker, self.now + VERDICT_DELAY);
        // A leader gives a batch up once its storing nodes have been silent. The checkers take any absence as the cause.
        for boot_id in storing_nodes {
            self.ailments_mut(Party::Node(boot_id.node)).frozen = self.now + 1;
        }
        let void = Command::Decide { term, study, round: number, decision: Decision::Void(batch) };
        aftermath.proposals.push((leader, void));
        Some(())
    }

    fn replace_every_node(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.log.study().filter(|_| self.phase != Phase::SettingUp)?;
        self.ailments_mut(Party::Site(0)).cut_off = self.now + TICK;
        if let Some(&founder) = self.members().range(..=self.plan.nodes).next() {
            self.replace_node(founder, aftermath);
            return None;
        }
        (1..=self.plan.nodes).for_each(|id| self.crash(Party::Node(id), aftermath));
        self.coverage.reach("nodes: all replaced while a site was away");
        Some(())
    }

    fn lose_power_silently(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let round = self.log.round().filter(|round| round.stage() == Stage::Upload)?.number();
        let site = self.history.lines.iter().find_map(|line| match &line.event {
            Event::Accepted { round: its, site, .. }
                if *its == round && line.at.0 + SETTLING <= self.true_time().0 =>
            {
                self.cast.number_of(site)
            }
            _ => None,
        })?;
        self.silence_exchanges_of(Party::Site(site));
        self.strike(Fault::PowerLoss, aftermath);
        self.coverage.reach("site: lost its connections in silence");
        Some(())
    }

    fn lose_a_reply(&mut self) -> Option<()> {
        self.log.round().filter(|round| round.stage() == Stage::Upload)?;
        self.silence_exchanges_of(Party::Site(0));
        self.coverage.reach("site: lost its connections in silence");
        Some(())
    }

    fn revoke_after_opening(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.log.round().filter(|round| round.stage() == Stage::Unmask)?;
        let counted = self.history.lines.iter().rev().find_map(|line| match &line.event {
            Event::Sealed { sites, .. } => sites.first().cloned(),
            _ => None,
        })?;
        for site in 0..self.sites.len() {
            self.ailments_mut(Party::Site(site)).cut_off = self.now + HOLDERS_CUT_OFF;
        }
        self.strike(Fault::OperatorAborts, aftermath);
        aftermath.operations.push(Operation::Revoke(counted));
        Some(())
    }

    /// The leader has each model that it saves, so its disk is the one that is wiped. Whenever the replica without the model
    /// wins the next election, it finds the model on no disk that it can ask.
    fn revoke_a_wiped_replica(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        let model = self.log.study().filter(|_| self.is_stormy())?.newest().hash;
        let holders = self.nodes.iter().filter(|(_, node)| node.disk.durable_model(&model).is_some());
        let [first, second] = Vec::from_iter(holders.map(|(&id, _)| id))[..] else { return None };
        let (wiped, silent) = if self.leader()? == second { (second, first) } else { (first, second) };
        self.ailments_mut(Party::Node(silent)).cut_off_from_transfers = self.now + TRANSFERS_CUT_OFF;
        self.lose_disk(wiped, Fault::DiskWiped, aftermath);
        self.revoke_node(wiped, aftermath).then(|| self.coverage.reach("nodes: revoked without its model"))
    }

    /// Nobody can lead without node 2, and no node can apply the entry with the newcomer's address until somebody does. A
    /// node stores that address only once it has caught up, so this is the state of one that was still doing so.
    fn lose_power_and_an_address(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        // Nodes take a snapshot between rounds. So one round is held open, and no snapshot has the address.
        self.log.round().filter(|round| round.stage() == Stage::Upload)?;
        (0..self.sites.len()).for_each(|site| self.ailments_mut(Party::Site(site)).cut_off = self.now + TICK);
        if self.members().contains(&1) {
            if self.now >= FIRST_SNAPSHOTS_TAKEN {
                self.replace_node(1, aftermath);
            }
            return None;
        }
        let hung_until = self.ailments_of(Party::Node(3)).disk_hung;
        if hung_until == 0 {
            aftermath.proposals.push((self.leader().filter(|&leader| leader != 1)?, Command::Checkpoint));
            [3, 4]
                .into_iter()
                .for_each(|id| self.ailments_mut(Party::Node(id)).disk_hung = self.now + DISKS_HUNG);
        }
        if hung_until == 0 || self.now + TICK < hung_until {
            return None;
        }
        self.strike(Fault::PowerLoss, aftermath);
        self.cast.node_kit(2).store_addresses(|_| (1..=3).map(|id| address(id, true)).collect());
        self.coverage.reach("nodes: one did not know the newcomer after a power cut");
        Some(())
    }

    /// A node stores addresses only once it has caught up, so this is the state of one that was still doing so.
    fn crash_without_the_new_addresses(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        self.log.study().filter(|_| self.phase != Phase::SettingUp)?;
        if let Some(founder) = [1, 3].into_iter().find(|founder| self.members().contains(founder)) {
            self.ailments_mut(Party::Site(0)).cut_off = self.now + TICK;
            self.replace_node(founder, aftermath);
            return None;
        }
        self.log.round().filter(|round| round.stage() == Stage::Confirm)?;
        self.crash(Party::Node(2), aftermath);
        self.cast.node_kit(2).store_addresses(|_| (1..=3).map(|id| address(id, true)).collect());
        Some(())
    }

    fn crash_in_a_replacement(&mut self, aftermath: &mut Aftermath) -> Option<()> {
        if self.is_stormy() {
            self.replace_node(1, aftermath);
        }
        let newcomer = self.plan.nodes + 1;
        self.raft_statuses().filter(|status| status.members.voters().contains(&newcomer)).nth(1)?;
        (1..=newcomer).for_each(|id| self.crash(Party::Node(id), aftermath));
        self.coverage.reach("nodes: all crashed in a replacement");
        Some(())
    }
}
