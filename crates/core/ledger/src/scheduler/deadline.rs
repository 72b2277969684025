//! When the next rounds will really close.
//!
//! If some sites' transfers outlast the time box, the closing rule may wait for them. The invitation then names a later
//! deadline, so that the other sites train meanwhile. It follows from the sites' transfers alone. A deadline that followed
//! the length of earlier rounds could only grow, since sites train until it.

use std::time::Duration;

use wardround_disclosure::Mates;
use wardround_identity::Name;
use wardround_protocol::Work;

use super::closing::{AtWork, ClosingRule, Tally};
use super::context::SchedulerContext;
use crate::Deadline;

/// The share of the time box for which the slowest awaited site may train. `journal/true-deadline.md` compares others.
const TRAINING_SHARE: f64 = 0.72;
/// So many slow sites, if they are also 4% of all, are awaited for up to twice as long as the quorum needs.
const LEAST_REGION: usize = 3;
/// A deadline is logged anew once it is off by this share, and by a round trip.
const TOLERANCE: f64 = 0.02;

/// What the deadline depends on, for one site.
#[derive(Clone, Copy, Debug)]
pub struct SiteLink {
    pub records: u32,
    /// The time that its download and its upload take together.
    pub transfers: Duration,
}

impl ClosingRule {
    /// The deadline for these sites, of which `quorum` are needed. The last two arguments are from the charter.
    ///
    /// It plays the closing rule on paper, so no site alone can move the deadline further than that rule would wait for it.
    pub fn deadline_for(
        &self,
        mut sites: Vec<SiteLink>,
        quorum: usize,
        least_training: Duration,
        longest_extension: Duration,
    ) -> Deadline {
        let rule = Self { deadline: Deadline::default(), ..*self };
        let time_box = self.time_box;
        let earliest = |site: &SiteLink| site.transfers + least_training;
        // A site that barely overruns the box gets less than its share, so that the deadline does not leap when a link
        // becomes slightly slower.
        let wanted = |site: &SiteLink| {
            let overrun = earliest(site).saturating_sub(time_box);
            time_box + overrun + overrun.min(time_box.mul_f64(TRAINING_SHARE).saturating_sub(least_training))
        };
        sites.sort_by_key(|site| site.transfers);
        let needed = &sites[..quorum.min(sites.len())];
        let quorum_at = needed.last().map_or(time_box, earliest).max(time_box);
        let for_quorum = needed.last().map_or(time_box, wanted);
        let mut counted = needed.len().max(sites.partition_point(|site| earliest(site) <= quorum_at));
        let (mut last_upload_at, mut longest_patience, mut closes_at) = (quorum_at, for_quorum, for_quorum);
        loop {
            let (accepted, owing) = sites.split_at(counted);
            let at_work = owing.iter().map(|site| AtWork { records: site.records, work: Work::Uploading });
            let patience = rule.closes_at(&Tally {
                quorum_at,
                last_upload_at,
                led_since: Duration::ZERO,
                records: accepted.iter().map(|site| u64::from(site.records)).sum(),
                at_work: &Vec::from_iter(at_work),
            });
            // Only the faster half is taken at once, so that the slowest site is not awaited on the worth of the others.
            let in_time = &owing[..owing.partition_point(|site| earliest(site) <= patience).div_ceil(2)];
            let Some(last) = in_time.last() else { break };
            counted += in_time.len();
            longest_patience = longest_patience.max(patience);
            (last_upload_at, closes_at) = (earliest(last), wanted(last).min(longest_patience));
        }
        // The closing rule weighs one round at a time, so it could leave the same thin region out of every version.
        let within_reach = sites.partition_point(|site| earliest(site) <= 2 * quorum_at);
        if self.inclusion > 0.0
            && let Some(index) = within_reach.checked_sub(LEAST_REGION.max(sites.len() / 25))
        {
            closes_at = closes_at.max(wanted(&sites[index]));
        }
        let extension = (closes_at - time_box).min(longest_extension);
        // So short an overrun is latency and noise, and no trainer would gain by it.
        if extension < self.timing.prompt_answer() {
            return Deadline::default();
        }
        Deadline { extension, beyond_quorum: extension.saturating_sub(for_quorum - time_box) }
    }
}

impl<'a> SchedulerContext<'a> {
    /// The deadline that the sites' reports call for, if the study's is too far from it.
    ///
    /// Nobody knows yet whom the next round invites. Invitations go by turns, so all online sites stand in for those.
    pub(super) fn better_deadline(&self) -> Option<Deadline> {
        let (study, times) = (self.study, (self.liveness.times)());
        let online = study.sites_in_good_standing(self.roster, self.liveness.wall_clock);
        let online = online.filter(|(_, site)| (self.liveness.online)(site.number)).map(|(name, _)| name);
        let teams = study.counting().teams_among(online);
        let number = |site: &Name| self.roster.get(site).map(|site| site.number);
        // A team is as slow as its slowest site.
        let slowest = |team: &Mates| {
            let transfers =
                team.sites.iter().filter_map(|site| Some(times.get(&number(site)?)?.transfers_ms));
            Duration::from_millis(transfers.max().unwrap_or(0).into())
        };
        let with_transfers =
            |team: &'_ Mates<'a>| team.sites.clone().into_iter().zip(std::iter::repeat(slowest(team)));
        let online = Vec::from_iter(teams.iter().flat_map(with_transfers));
        // A leader that has just started has heard too little to overrule the last one.
        if times.is_empty() || online.len() < study.settings().quorum as usize {
            return None;
        }
        let declared = |site: &Name| *self.liveness.weights.get(number(site)? as usize)?;
        let weight = |site: &Name| {
            study
                .teams()
                .weight_of(site)
                .or_else(|| declared(site))
                .unwrap_or(1)
                .min(study.charter.body.max_weight)
        };
        let total: u64 = online.iter().map(|(site, _)| u64::from(weight(site))).sum();
        let links = online.iter().map(|&(site, transfers)| SiteLink {
            records: self.awaited_records(site, weight(site), total / online.len() as u64),
            transfers,
        });
        let spare = (study.settings().invite as usize).min(online.len()) - study.settings().quorum as usize;
        let spare = spare * online.len() / (study.settings().invite as usize).min(online.len());
        // A site that others could replace is not needed, even if the quorum is all who are invited.
        let quorum = online.len() - spare.max(usize::from(online.len() > study.settings().quorum as usize));

        let (rule, charter) = (self.closing_rule(study.rounds().deadline()), &study.charter.body);
        let least_training = Duration::from_millis(charter.least_training_ms);
        let better = rule.deadline_for(
            links.collect(),
            quorum,
            least_training,
            charter.longest_extension(rule.time_box),
        );
        let error = (better.extension.abs_diff(study.rounds().deadline().extension))
            .max(better.beyond_quorum.abs_diff(study.rounds().deadline().beyond_quorum));
        (error > (rule.time_box + better.extension).mul_f64(TOLERANCE).max(self.timing.round_trip()))
            .then_some(better)
    }
}
