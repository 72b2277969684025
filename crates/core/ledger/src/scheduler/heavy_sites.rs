//! What the leader does if one site outweighs the accepted ones, so that their sum could not be opened.
//!
//! It waits for the sites at work that would mend that. If there are none, the round is sealed and then aborted. After a
//! few such attempts, the leader takes the heavy sites' uploads out of the round if the others make a quorum. It goes by the
//! weights of the accepted uploads, so a site gains nothing by coming and going, or by a weight that it does not deliver.

use wardround_identity::Name;
use wardround_secagg::encoding::is_lopsided;

use super::context::SchedulerContext;
use crate::round::Intake;
use crate::{Decision, Round};

impl SchedulerContext<'_> {
    /// Whether the `late` sites would balance the heavy ones, or would let the round do without those.
    pub(super) fn may_even_out_weights(&self, round: &Round, intake: &Intake, late: &[&Name]) -> bool {
        let all = || intake.accepted.keys().chain(late.iter().copied());
        let could_do_without = || {
            self.study.may_leave_out_heavy_sites()
                && !late.is_empty()
                && intake.without_heavy_sites(all()).len() >= round.quorum()
                && self.leave_out_heavy_sites(round, intake).is_none()
        };
        is_outweighed(intake, intake.accepted.keys()) && (!is_outweighed(intake, all()) || could_do_without())
    }

    pub(super) fn leave_out_heavy_sites(&self, round: &Round, intake: &Intake) -> Option<Decision> {
        if !self.study.may_leave_out_heavy_sites() || !is_outweighed(intake, intake.accepted.keys()) {
            return None;
        }
        let others = intake.without_heavy_sites(intake.accepted.keys());
        self.keep_only(
            round,
            intake,
            |site| others.contains(&site),
            |kept| !is_outweighed(intake, kept.iter().copied()),
        )
    }
}

fn is_outweighed<'a>(intake: &Intake, sites: impl Iterator<Item = &'a Name>) -> bool {
    is_lopsided(sites.map(|site| intake.dealt.weight_of(site)))
}
