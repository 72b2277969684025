//! How long a few late sites can hold a round.
//!
//! A hung trainer looks like a slow one. So a round gives late sites ten time boxes, and goes on without them if it can.
//! Only if the study cannot do without them do they get longer in the next attempt. `spec/scheduling.md` has the rules.

use wardround_identity::Name;
use wardround_protocol::{Standing, Work};

use super::closing::{AtWork, LONGEST_STRETCH};
use super::context::SchedulerContext;
use crate::Round;

/// A large site that keeps missing versions is awaited in full at least once in so many.
const MOST_VERSIONS_BETWEEN_CHANCES: u32 = 32;
/// With the least wait of 20 s, this allows for a day of training.
const MOST_DOUBLINGS: u32 = 12;

impl SchedulerContext<'_> {
    /// Whether to give up a round that cannot be sealed without some of these online sites.
    ///
    /// Until some site has delivered, nobody is late, and the study may just have understated its training time.
    pub(super) fn has_waited_for_late_sites(&self, round: &Round, late: &[&Name]) -> bool {
        let has_waited = |times| {
            let mut wait = self.waits.late_sites.times(times);
            wait.floor = wait.floor.saturating_add(self.pace.outages());
            self.has_passed(wait)
        };
        let Some(overruns) = late.iter().map(|site| self.study.rounds().attempts().overruns(site)).max()
        else {
            return false;
        };
        // A batch that no node lists has a wait of its own, after which its sites can send their uploads again.
        round.delivered().next().is_some()
            && round.batches().all(|(batch, _)| self.liveness.held.contains(batch))
            && (has_waited(1)
                && (has_waited(1 << overruns.min(MOST_DOUBLINGS)) || self.could_go_on_after(round, late))
                || self.is_past_its_limit(round, late))
    }

    /// Whether a round has reached the closing rule's limit, which may come before the least wait ends. One that lacks its quorum
    /// has that limit only if most of its sites have delivered, and others could replace the late ones.
    ///
    /// The limit does not hold if a node has failed, or in another attempt that needs the same site. So it costs a slow
    /// site or a thin link one round at most.
    fn is_past_its_limit(&self, round: &Round, late: &[&Name]) -> bool {
        let age = self.liveness.round_age;
        let quorum_at = self.pace.quorum_at.unwrap_or(age.saturating_sub(self.pace.quiet()));
        let limit = self
            .waits
            .late_sites
            .floor
            .max(quorum_at.saturating_sub(round.beyond_quorum).saturating_mul(LONGEST_STRETCH));
        let has_node_failed =
            self.liveness.since_node_failure.is_some_and(|since| since < age + self.waits.node_failure);
        let is_first_chance = late.iter().all(|site| self.study.rounds().attempts().overruns(site) == 0);
        let has_quorum = round.has_quorum_of_uploads();
        (has_quorum || late.len() < round.delivered().count())
            && !has_node_failed
            && self.alarm.has_reached(self.pace.round_age(), self.waits.site_failover)
            && self.alarm.has_reached(self.pace.watched_for(), limit.saturating_add(self.pace.outages()))
            && self.has_been_quiet_for(self.pace.busy_for())
            && if has_quorum {
                is_first_chance || self.could_go_on_after(round, late)
            } else {
                self.could_replace(late, |site| round.has_delivered(site))
            }
    }

    /// A team as the closing rule is to see it: with all its records, and as far as the slowest of its `owing` sites.
    pub(super) fn as_awaited(&self, owing: &[&Name], records: u64, average: u64) -> AtWork {
        let records = records.try_into().unwrap_or(u32::MAX);
        AtWork {
            records: owing.iter().map(|site| self.awaited_records(site, records, average)).min().unwrap_or(0),
            work: owing.iter().map(|site| self.work_of(site)).min().unwrap_or(Work::Idle),
        }
    }

    /// A site that was awaited in vain counts for no more than an average site.
    ///
    /// It may merely be slow, and would then never be counted again. So it gets its full weight once more after 1, 2, 4
    /// and so on versions without it.
    pub(super) fn awaited_records(&self, site: &Name, records: u32, average: u64) -> u32 {
        if self.has_its_chance(site) { records } else { records.min(average.try_into().unwrap_or(u32::MAX)) }
    }

    pub(super) fn has_its_chance(&self, site: &Name) -> bool {
        let missed = self.study.participation(site).left_out_in_a_row;
        missed.is_power_of_two() || missed.is_multiple_of(MOST_VERSIONS_BETWEEN_CHANCES)
    }

    /// Whether other online sites, which have let no round on this version down, could make a new round.
    pub(super) fn could_go_on_without(&self, late: &[&Name]) -> bool {
        self.could_replace(late, |_| false)
    }

    /// The same, unless this round lacks only their weight. The others would be as lopsided in a new one.
    fn could_go_on_after(&self, round: &Round, late: &[&Name]) -> bool {
        let is_lopsided = round.has_quorum_of_uploads() && round.needs_lower_cap(round.accepted_weights());
        !is_lopsided && self.could_go_on_without(late)
    }

    /// The same, if the earlier misses of some sites are forgiven.
    fn could_replace(&self, late: &[&Name], is_forgiven: impl Fn(&Name) -> bool) -> bool {
        let others =
            self.study.standings(self.roster, self.liveness.wall_clock).filter(|(name, site, standing)| {
                *standing == Standing::Clear
                    && (self.liveness.online)(site.number)
                    && (self.study.rounds().attempts().misses(name) == 0 || is_forgiven(name))
                    && !late.contains(name)
            });
        self.make_a_quorum(others.map(|(name, ..)| name))
    }
}
