//! The time that a node's failure costs its sites is given back to them.
//!
//! Such a site must notice the failure, reach another node, and send part of its upload again. Nobody knows for certain
//! which sites a node had, so every online site gets that time. Only the latest failure counts, and one that comes late
//! counts as if it had come sooner, so a node that keeps failing holds a round for twice that time at most. A long time box
//! has room for more: failures count in full until it is half as long again. A site that has trained is not hung, so for
//! its sake they count until the round reaches its ten boxes.

use std::time::Duration;

use wardround_protocol::Work;

use super::closing::{AtWork, ClosingRule, LONGEST_STRETCH};
use super::context::SchedulerContext;

impl SchedulerContext<'_> {
    /// Whether an online site that has not dealt may still be on its way from a failed node.
    pub(super) fn keeps_cohort_open_after_a_failure(&self) -> bool {
        self.is_making_up_for_a_failure(Duration::ZERO, self.waits.open_cohort + self.waits.node_failure)
    }

    /// Whether a failure has put the round's deadline and its grace off beyond the present.
    pub(super) fn keeps_box_open_after_a_failure(&self, rule: &ClosingRule, at_work: &[AtWork]) -> bool {
        let (usual_end, lost) = (rule.due_at() + rule.grace(), self.waits.node_failure);
        let mut latest = usual_end + lost.max(usual_end / 2);
        if at_work.iter().any(|site| site.work >= Work::Trained) {
            latest = latest.max((LONGEST_STRETCH * rule.time_box).saturating_sub(lost));
        }
        self.is_making_up_for_a_failure(usual_end, latest)
    }

    /// The lost time is counted from the failure, but from an age between `earliest` and `latest`.
    fn is_making_up_for_a_failure(&self, earliest: Duration, latest: Duration) -> bool {
        let Some(since) = self.liveness.since_node_failure else { return false };
        let (age, lost) = (self.liveness.round_age, self.waits.node_failure);
        // Sites may have begun to move before the round did.
        let lost_in_this_round = lost.saturating_sub(since.saturating_sub(age));
        let from = age.saturating_sub(since).clamp(earliest, latest);
        !self.is_round_as_old_as(from + lost_in_this_round)
    }
}
