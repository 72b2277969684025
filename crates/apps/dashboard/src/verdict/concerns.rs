//! What an operator should act on. The alert rules in `deploy/monitoring` watch the same things.

use std::time::Duration;

use wardround_identity::{RENEWAL_NOTICE, Time};
use wardround_protocol::{CannotValidate, FailingSite, RECENT_VERSIONS, Standing};

use super::Level::{Critical, Warning};
use super::{Concern, Level, Scene, names, some};
use crate::sites::State;

const DISK_RESERVE_BYTES: u64 = 2 << 30;
pub(super) const MANY_ABORTS: u32 = 3;
const MANY_CLIPPED_VERSIONS: u32 = 3;

impl Scene<'_> {
    pub(super) fn concerns(&self) -> Vec<Concern> {
        let stall = self.no_majority().or_else(|| self.version_lost()).or_else(|| self.version_spoiled());
        let stall = stall.or_else(|| self.retry_blocked()).or_else(|| self.too_few_sites());
        let stall = stall.or_else(|| self.overdue());
        let others = [
            self.aborts(),
            self.unequal_weights(),
            self.left_out(),
            self.clipping(),
            self.nodes_down(),
            self.nodes_sick(),
            self.cannot_validate(),
            self.cannot_finish(),
            self.disks(),
            self.inquests(),
            self.convictions(),
        ];
        let all = [stall].into_iter().chain(self.failing_sites()).chain(others).chain(self.memberships());
        let mut concerns = Vec::from_iter(all.flatten());
        concerns.sort_by_key(|concern| concern.level);
        concerns
    }

    fn no_majority(&self) -> Option<Concern> {
        let text = "No majority of the replicas is in touch, so nothing can be accepted or saved.";
        let level = if self.look.out_of_touch_for > self.look.timing.outage() { Critical } else { Warning };
        concern(!self.look.status.in_touch, level, "NoLeader", text.into())
    }

    fn version_lost(&self) -> Option<Concern> {
        let file = self.look.lost.iter().find(|file| self.look.status.study.as_ref() == Some(&file.study))?;
        let text =
            format!("No node that answers has a sound copy of {file}. `wardround status` says what to do.");
        concern(true, Critical, "The newest version is lost", text)
    }

    fn version_spoiled(&self) -> Option<Concern> {
        concern(true, Critical, "VersionSpoiled", self.look.status.spoiled_wait()?)
    }

    fn retry_blocked(&self) -> Option<Concern> {
        let wait = self.look.status.retry_wait.as_ref().filter(|_| !self.look.status.paused)?;
        concern(true, Critical, "RetryBlocked", wait.to_string())
    }

    fn too_few_sites(&self) -> Option<Concern> {
        let status = &self.look.status;
        let Some(round) = &self.look.progress else {
            let running = status.study.is_some() && !status.finished && !status.paused;
            let text =
                format!("{} online, and the quorum is {}.", some(status.sites_online, "site"), status.quorum);
            return concern(running && status.sites_online < status.quorum, Critical, "TooFewSites", text);
        };
        let within_reach = round.arrived as usize + self.those(|site| site.state == State::Awaited).len();
        let gone = match &self.those(|site| site.state == State::Silent)[..] {
            [] => String::new(),
            silent => format!(" Offline: {}.", names(silent)),
        };
        let text = format!(
            "The round needs {} answers, and only {within_reach} are within reach.{gone}",
            round.needed
        );
        let stuck = within_reach < round.needed as usize
            && self.look.clock.since(round.began) > self.look.timing.outage();
        concern(stuck, Critical, "TooFewSites", text)
    }

    fn overdue(&self) -> Option<Concern> {
        let round = self.look.progress.as_ref()?;
        let overdue = self.look.clock.since(round.began)
            > 3 * Duration::from_millis(round.time_box_ms) + self.look.timing.outage();
        let text = format!("Round {} has run for more than three times its time box.", round.round);
        concern(overdue, Warning, "StudyStalled", text)
    }

    fn failing_sites(&self) -> impl Iterator<Item = Option<Concern>> {
        let lasting = self.look.status.failing_sites.iter().filter(|it| it.failure.is_lasting());
        FailingSite::describe_all(lasting)
            .into_iter()
            .map(|text| concern(true, Warning, "SiteFailing", text + "."))
    }

    fn aborts(&self) -> Option<Concern> {
        let aborts = self.look.status.aborts.as_ref().filter(|_| !self.look.status.finished)?;
        concern(aborts.rounds >= MANY_ABORTS, Warning, "RoundsKeepAborting", aborts.to_string())
    }

    fn nodes_sick(&self) -> Option<Concern> {
        let sick = &self.look.status.sick_nodes;
        let sentences =
            sick.iter().map(|sick| format!("Node {} has stepped aside, because {}.", sick.node, sick.detail));
        concern(!sick.is_empty(), Warning, "NodeSick", Vec::from_iter(sentences).join(" "))
    }

    fn cannot_validate(&self) -> Option<Concern> {
        let status = &self.look.status;
        let sentence = |unable: &CannotValidate| {
            format!("Node {} cannot validate, because {}.", unable.node, unable.reason)
        };
        let text = Vec::from_iter(status.cannot_validate.iter().map(sentence)).join(" ");
        match status.validation_wait() {
            Some(_) => concern(true, Critical, "StudyStalled", text),
            None => concern(!text.is_empty(), Warning, "NodeSick", text),
        }
    }

    fn cannot_finish(&self) -> Option<Concern> {
        let unable = self.look.status.cannot_finish.iter();
        let sentences =
            unable.map(|it| format!("Node {} keeps failing to finish this round: {}.", it.node, it.error));
        let text = Vec::from_iter(sentences).join(" ");
        concern(!text.is_empty(), Critical, "StudyStalled", text)
    }

    fn unequal_weights(&self) -> Option<Concern> {
        concern(true, Critical, "UnequalWeights", self.look.status.weights_wait()?)
    }

    fn left_out(&self) -> Option<Concern> {
        let text = self.look.status.coverage.as_ref()?.warning()?;
        concern(!self.look.status.finished, Warning, "SitesLeftOut", text)
    }

    fn clipping(&self) -> Option<Concern> {
        let status = &self.look.status;
        let count = status.encoding.recently_clipped_versions;
        let text = format!(
            "{count} of the last {RECENT_VERSIONS} versions clipped a site whose update was far larger than the rest."
        );
        concern(count >= MANY_CLIPPED_VERSIONS && !status.finished, Warning, "SitesKeepBeingClipped", text)
    }

    fn nodes_down(&self) -> Option<Concern> {
        let down = self.look.nodes.iter().filter(|node| node.away_for > self.look.timing.outage());
        let down = listed(down.map(|node| node.id))?;
        concern(true, Warning, "NodeDown", format!("Down or cut off: {down}."))
    }

    fn disks(&self) -> Option<Concern> {
        if let Some(wait) = &self.look.status.room_wait {
            return concern(true, Critical, "DiskWillFill", wait.to_string());
        }
        let short = self.look.healths().filter(|health| {
            health
                .disk_free_bytes
                .is_some_and(|free| free < health.bytes_to_come.saturating_add(DISK_RESERVE_BYTES))
        });
        let short = listed(short.map(|health| health.node))?;
        concern(true, Warning, "DiskWillFill", format!("Too little disk for the rest of the study: {short}."))
    }

    fn inquests(&self) -> Option<Concern> {
        let mut inquests = self.history.inquests.iter();
        let inquest = inquests.rfind(|inquest| inquest.open)?;
        let text = format!("An inquest is seeking the site that spoiled round {}.", inquest.round);
        concern(true, Warning, "SitesShutOut", text)
    }

    fn convictions(&self) -> Option<Concern> {
        let convicted = self.those(|site| site.standing == Standing::Convicted);
        let text = format!("Convicted, and neither reinstated nor revoked: {}.", names(&convicted));
        concern(!convicted.is_empty(), Warning, "SitesShutOut", text)
    }

    fn memberships(&self) -> [Option<Concern>; 2] {
        let soon = |end: Time| end < self.look.clock + RENEWAL_NOTICE;
        let sites = self.those(|site| site.standing.refusal().is_none() && soon(site.not_after));
        let nodes =
            self.look.healths().map(|health| health.membership_not_after.min(health.cluster_key_not_after));
        let own = nodes.chain([self.member.not_after]).any(soon);
        let of_sites = format!("Memberships that end within 30 days: {}.", names(&sites));
        let of_own = "A membership of the nodes, or your own, ends within 30 days.";
        [
            concern(!sites.is_empty(), Warning, "MembershipEnding", of_sites),
            concern(own, Warning, "MembershipEnding", of_own.into()),
        ]
    }
}

fn concern(holds: bool, level: Level, runbook: &'static str, text: String) -> Option<Concern> {
    holds.then_some(Concern { level, runbook, text })
}

fn listed(nodes: impl Iterator<Item = u64>) -> Option<String> {
    nodes.map(|id| format!("node {id}")).reduce(|list, node| format!("{list}, {node}"))
}
