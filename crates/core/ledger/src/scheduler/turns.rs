//! Keeps a round open for a site whose trainer had to wait for its turn, behind the trainers of other studies.
//!
//! Such a site's time box begins with its turn. Nobody can check that it has waited, so it is believed only as far as its
//! other studies explain the wait, and never beyond the closing rule's limit.

use std::time::Duration;

use wardround_identity::Name;
use wardround_protocol::Work;

use super::closing::{ClosingRule, LONGEST_STRETCH};
use super::context::SchedulerContext;
use crate::{Round, Studies, Study};

/// A turn also takes the time to start a trainer, and a trainer may overrun its box.
const BOXES_FOR_A_TURN: u32 = 2;

impl Studies {
    /// The longest that this site's trainer may wait in `study`, if each of its other running studies has a turn first.
    pub fn longest_wait_for_a_turn(&self, study: &Study, site: &Name) -> Duration {
        let others = self.iter().filter(|other| {
            other.digest != study.digest
                && other.round().map_or(other.wants_round(), |round| round.invited.contains(site))
                && other.charter.body.members.has_site(site)
        });
        let boxes_ms = others.map(|other| other.settings().expected_training_ms).fold(0, u64::saturating_add);
        Duration::from_millis(boxes_ms).saturating_mul(BOXES_FOR_A_TURN)
    }
}

impl SchedulerContext<'_> {
    /// Notes until when each site has said that it waits. Its other studies may end meanwhile, so the limit only grows.
    pub(super) fn note_waiting_trainers(&mut self, round: &Round) {
        for site in round.invited.iter().filter(|site| self.work_of(site) == Work::Queued).collect::<Vec<_>>()
        {
            let (waited, limit) = self.pace.turns.entry(site.clone()).or_default();
            *limit = (*limit).max((self.liveness.longest_wait_for_a_turn)(site));
            *waited = self.liveness.round_age.min(*limit);
        }
    }

    /// The age of the round at which the time boxes of these sites have all ended, if they waited for their turns.
    pub(super) fn end_of_late_turns<'s>(
        &self,
        rule: &ClosingRule,
        awaited: impl Iterator<Item = &'s Name>,
    ) -> Duration {
        let waits =
            awaited.filter(|site| self.has_its_chance(site)).filter_map(|site| self.pace.turns.get(site));
        let longest = waits.map(|&(waited, _)| waited).max().filter(|waited| !waited.is_zero());
        longest.map_or(Duration::ZERO, |waited| {
            (waited + rule.due_at() + rule.grace()).min(LONGEST_STRETCH * rule.time_box)
        })
    }
}
