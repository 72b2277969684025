//! All that one of the leader's decisions depends on.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use wardround_identity::{Digest, Name, Time};
use wardround_protocol::{SiteTimes, Timing, Work};

use super::alarm::Alarm;
use super::pace::{Handover, Pace};
use super::waits::{Wait, Waits};
use crate::{BootId, Roster, Round, Study};

/// What the leader knows beside the ledger. It may be stale or wrong.
#[derive(Clone)]
pub struct Liveness<'a> {
    /// The time since any fixed moment, by a clock that never goes back.
    pub now: Duration,
    pub wall_clock: Time,
    /// Whether the site of this enrolment number has polled any node for this study lately.
    pub online: &'a dyn Fn(u32) -> bool,
    /// The weight that each site has announced in its polls, by enrolment number.
    pub weights: &'a [Option<u32>],
    /// Whether this node has served for long enough to have heard of every site that is online. Until then, a round
    /// takes no site for offline.
    pub sites_have_reconnected: bool,
    /// How far the site of this enrolment number has got in the round under way.
    pub work: &'a dyn Fn(u32) -> Work,
    /// See [`Studies::longest_wait_for_a_turn`](crate::Studies::longest_wait_for_a_turn).
    pub longest_wait_for_a_turn: &'a dyn Fn(&Name) -> Duration,
    /// Gathers the sites' latest reports on their transfers, by enrolment number.
    pub times: &'a dyn Fn() -> BTreeMap<u32, SiteTimes>,
    /// The time since that round's invitation, under this leader and earlier ones.
    pub round_age: Duration,
    /// Whether the log has an entry that it has been unable to apply for longer than a healthy node takes. No site's
    /// answer can arrive meanwhile.
    pub is_log_stalled: bool,
    /// The latest that any leader has said of this study's waits.
    pub handover: Option<Handover>,
    /// The nodes that answer, this one included.
    pub alive: &'a BTreeSet<BootId>,
    /// The time since a node last stopped serving its sites, if one has. It is zero while a peer's report is overdue.
    pub since_node_failure: Option<Duration>,
    /// The batches that any of them has.
    pub held: &'a BTreeSet<Digest>,
    /// Whether the nodes are known to lack this site's upload. The log parks an offer that a busy node holds back, too.
    pub is_unsent: &'a dyn Fn(&Name) -> bool,
    pub share_files: ShareFiles,
}

/// Whether the leader has the round's files of encrypted shares. It keeps asking its peers for any that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareFiles {
    AllHere,
    /// One is missing, but a peer may have it.
    Missing,
    /// One is missing, and every peer has answered that it lacks that file too.
    Lost,
}

/// The ledger, the leader's view and its memory, at one look.
pub(super) struct SchedulerContext<'a> {
    pub roster: &'a Roster,
    pub study: &'a Study,
    pub waits: Waits,
    pub liveness: &'a Liveness<'a>,
    pub pace: &'a mut Pace,
    /// The sites whose uploads this leader last went on without, and the number of the round after that.
    pub dropouts: &'a (BTreeSet<Name>, u64),
    pub timing: Timing,
    pub alarm: &'a Alarm,
}

impl<'a> SchedulerContext<'a> {
    /// `None` if the site can take no further part, and otherwise whether it is online or may be.
    pub fn presence(&self, round: &Round, site: &Name) -> Option<bool> {
        let enrolment = self.roster.authorize(site, self.liveness.wall_clock).ok()?;
        let is_left_out = round.intake().is_some_and(|intake| intake.left_out.contains(site));
        let is_online = || !self.liveness.sites_have_reconnected || (self.liveness.online)(enrolment.number);
        (!round.withdrawn.contains(site) && !is_left_out).then(is_online)
    }

    /// How far the site says that it has got in the round under way.
    pub fn work_of(&self, site: &Name) -> Work {
        self.roster.get(site).map_or(Work::Idle, |site| (self.liveness.work)(site.number))
    }

    /// Whether the round is old enough, and arrivals have stopped for long enough, to end this wait.
    pub fn has_passed(&self, wait: Wait) -> bool {
        self.is_round_as_old_as(wait.floor) && self.has_been_quiet_for(self.pace.busy_for().max(wait.quiet))
    }

    pub fn is_round_as_old_as(&self, age: Duration) -> bool {
        self.alarm.has_reached(self.liveness.round_age, age)
    }

    /// Whether nothing has arrived in this phase for so long.
    pub fn has_been_quiet_for(&self, span: Duration) -> bool {
        self.alarm.has_reached(self.pace.quiet(), span)
    }

    /// Whether the whole teams among these sites make a quorum for a new round.
    pub fn make_a_quorum(&self, sites: impl IntoIterator<Item = &'a Name>) -> bool {
        self.study.counting().count(sites) >= self.study.settings().quorum as usize
    }

    /// Whether nothing has arrived for so long that the sites which the round needs are taken to be gone.
    pub fn has_timed_out(&self) -> bool {
        self.has_been_quiet_for(self.waits.abort_timeout)
    }

    /// Whether the study has wanted a round for long enough that sites which were about to answer have done so.
    pub fn has_stood_still(&self) -> bool {
        self.alarm.has_reached(self.pace.wanted_for(), self.waits.abort_timeout)
    }
}
