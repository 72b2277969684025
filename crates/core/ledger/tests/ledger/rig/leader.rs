//! A scheduler on a clock that the test moves.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use wardround_fixtures::CurrentStudy;
use wardround_identity::Time;
use wardround_ledger::{BootId, Command, Decision, Handover, Ledger, Liveness, Scheduler, ShareFiles};
use wardround_protocol::{SiteTimes, Timing, Work};

use super::{Rig, boot_ids};

pub struct Leader {
    pub now: Duration,
    pub online: Range<usize>,
    pub weights: Vec<Option<u32>>,
    /// What every site says that it is doing.
    pub work: Work,
    pub are_parked_unsent: bool,
    pub sites_have_reconnected: bool,
    pub is_log_stalled: bool,
    /// What each site says that its transfers take.
    pub transfers_s: Vec<u32>,
    /// How old the round was when this leader took over.
    pub took_over_at: Duration,
    pub alive: BTreeSet<BootId>,
    /// How old the round was when a node last failed.
    pub node_failed_at: Option<Duration>,
    /// Whether some node lists the round's batches.
    pub sees_batches: bool,
    pub share_files: ShareFiles,
    handover: Option<Handover>,
    scheduler: Scheduler,
}

const TICK: Duration = Duration::from_millis(100);
const FOR_EVER: Duration = Duration::from_secs(3_600);

impl Leader {
    /// One that has just taken over, and sees all nodes and the `online` sites.
    pub fn new(online: Range<usize>) -> Self {
        Self::with_timing(online, Timing::default())
    }

    pub fn with_timing(online: Range<usize>, timing: Timing) -> Self {
        let alive = boot_ids(&[0, 1, 2]).into_iter().collect();
        Self {
            now: Duration::ZERO,
            online,
            weights: Vec::new(),
            are_parked_unsent: false,
            work: Work::Training,
            sites_have_reconnected: true,
            is_log_stalled: false,
            transfers_s: Vec::new(),
            took_over_at: Duration::ZERO,
            alive,
            node_failed_at: None,
            sees_batches: true,
            share_files: ShareFiles::AllHere,
            handover: None,
            scheduler: Scheduler::new(1, 0, timing),
        }
    }

    /// The next leader, after an election that takes so long. It sees the same sites, batches and files.
    pub fn succeeded_after(&self, election: Duration) -> Self {
        Self {
            took_over_at: self.took_over_at + self.now + election,
            handover: self.scheduler.handover().or(self.handover.clone()),
            sees_batches: self.sees_batches,
            share_files: self.share_files,
            ..Self::new(self.online.clone())
        }
    }

    pub fn look(&mut self, ledger: &Ledger, wall_clock: Time) -> Option<Decision> {
        let batches =
            ledger.round().filter(|_| self.sees_batches).into_iter().flat_map(|round| round.batches());
        let liveness = Liveness {
            is_unsent: &|_| self.are_parked_unsent,
            now: self.now,
            wall_clock,
            online: &|site| self.online.contains(&(site as usize)),
            weights: &self.weights,
            sites_have_reconnected: self.sites_have_reconnected,
            longest_wait_for_a_turn: &|site| {
                ledger.studies().longest_wait_for_a_turn(ledger.study().unwrap(), site)
            },
            work: &|_| self.work,
            round_age: self.took_over_at + self.now,
            is_log_stalled: self.is_log_stalled,
            times: &|| {
                (0..)
                    .zip(&self.transfers_s)
                    .map(|(site, s)| (site, SiteTimes { transfers_ms: s * 1000, ..SiteTimes::default() }))
                    .collect()
            },
            handover: self.handover.clone(),
            alive: &self.alive,
            since_node_failure: self
                .node_failed_at
                .map(|at| (self.took_over_at + self.now).saturating_sub(at)),
            held: &batches.map(|(id, _)| *id).collect(),
            share_files: self.share_files,
        };
        let Command::Decide { decision, .. } =
            self.scheduler.decide(ledger.study()?, ledger.roster(), &liveness)?
        else {
            panic!("no decision")
        };
        Some(decision)
    }

    /// Its next decision, and how many milliseconds it waited first.
    pub fn next(&mut self, rig: &Rig) -> (u128, Decision) {
        self.within(FOR_EVER, rig).expect("it decides within an hour")
    }

    pub fn never_decides(&mut self, rig: &Rig) -> bool {
        self.within(FOR_EVER, rig).is_none()
    }

    pub fn within(&mut self, span: Duration, rig: &Rig) -> Option<(u128, Decision)> {
        let began = self.now;
        let mut alarm = began;
        while self.now - began < span {
            if let Some(decision) = self.look(&rig.ledger, rig.now) {
                assert!(
                    self.now >= alarm,
                    "a leader that slept until {alarm:?} would be late with {decision:?}"
                );
                return Some(((self.now - began).as_millis(), decision));
            }
            alarm = self.now + self.scheduler.next_look_in();
            self.now += TICK;
        }
        None
    }
}
