//! Whether the study is healthy, and what it is waiting for, in words.

mod concerns;
mod summary;
#[cfg(test)]
mod tests;

use serde::Serialize;
use wardround_identity::Membership;
use wardround_protocol::{Progress, Stage};

pub use self::summary::Summary;
use crate::history::History;
use crate::look::Look;
use crate::sites::{Site, State};

const MOST_NAMED: usize = 4;

#[derive(Debug, Serialize)]
pub struct Verdict {
    level: Level,
    title: &'static str,
    doing: String,
    /// The gravest first.
    concerns: Vec<Concern>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Level {
    Critical,
    Warning,
    Healthy,
    Neutral,
}

#[derive(Debug, Serialize)]
struct Concern {
    level: Level,
    /// The heading in `docs/runbook.md` that says what to do.
    runbook: &'static str,
    text: String,
}

pub struct Scene<'a> {
    pub look: &'a Look,
    pub sites: &'a [Site],
    pub history: &'a History,
    pub member: &'a Membership,
}

impl Verdict {
    pub fn no_such_study(name: &str) -> Self {
        let doing = format!("No study called “{name}” has been started. Check the address.");
        Self { level: Level::Warning, title: "No such study", doing, concerns: Vec::new() }
    }

    pub fn unknown(trouble: Option<String>) -> Self {
        let (level, title, doing) = match trouble {
            Some(trouble) => (Level::Critical, "No answer", format!("Cannot read the cluster: {trouble}.")),
            None => (Level::Neutral, "Connecting", "Asking the cluster.".into()),
        };
        Self { level, title, doing, concerns: Vec::new() }
    }
}

impl Scene<'_> {
    pub fn verdict(&self, trouble: Option<String>) -> Verdict {
        let (age, status) = (self.look.taken.elapsed(), &self.look.status);
        if self.look.is_stale() {
            let why = trouble.unwrap_or_else(|| "no node answers".into());
            return Verdict::unknown(Some(format!("{why}. What follows is {} s old", age.as_secs())));
        }
        let concerns = self.concerns();
        let (level, title) = match concerns.first().map(|concern| concern.level) {
            Some(Level::Critical) => (Level::Critical, "Stalled"),
            Some(_) => (Level::Warning, "Needs attention"),
            None if status.study.is_none() => (Level::Neutral, "No study"),
            None if self.history.was_stopped(status) => (Level::Neutral, "Stopped"),
            None if status.finished => (Level::Neutral, "Finished"),
            None if status.paused && self.look.progress.is_none() => (Level::Neutral, "Paused"),
            None => (Level::Healthy, "Healthy"),
        };
        Verdict { level, title, doing: self.doing(), concerns }
    }

    fn doing(&self) -> String {
        let status = &self.look.status;
        let missing = status.coverage.as_ref().and_then(|coverage| coverage.describe_never_counted());
        let missing = missing.map(|text| format!(" {text}")).unwrap_or_default();
        let best = status.best.as_ref().map(|best| format!(" The best is {best}.")).unwrap_or_default();
        match &self.look.progress {
            _ if status.study.is_none() => "Start one with `wardround study start`.".into(),
            _ if let Some(version) = status.target_reached_by.filter(|_| status.finished) => {
                format!(
                    "The study has ended. Version {version} is the one that reached its target.{best}{missing}"
                )
            }
            _ if self.history.was_stopped(status) => {
                format!(
                    "An operator stopped the study at version {} of {}.{best}{missing}",
                    status.version, status.rounds
                )
            }
            _ if status.finished => {
                format!("The study ended with version {}.{best}{missing}", status.version)
            }
            _ if !status.in_touch => "Waiting for a majority of the replicas.".into(),
            Some(round) => self.round_waits_for(round),
            None if status.retry_blocked => "Waiting until a retry would expose no site.".into(),
            None if status.spoiled_wait().is_some() => "Waiting for an operator.".into(),
            None if let Some(wait) = status.target_wait() => format!("Waiting, because {wait}."),
            None if status.paused => {
                format!("Paused at version {}. Waiting for `wardround study resume`.", status.version)
            }
            None if status.room_wait.is_some() => "Waiting for room on the disks.".into(),
            None if status.weights_wait().is_some() => "Waiting for sites that balance the heaviest.".into(),
            None if let Some(wait) = status.team_wait() => wait,
            None if let Some(wait) =
                status.site_wait.as_ref().filter(|_| status.sites_online >= status.quorum) =>
            {
                format!("Waiting for {}, since teams are counted whole.", wait.whom())
            }
            None => match status.quorum.saturating_sub(status.sites_online) {
                0 => "The next round is about to begin.".into(),
                short => {
                    format!("The next round is waiting for {} to come online.", some(short, "more site"))
                }
            },
        }
    }

    fn round_waits_for(&self, &Progress { round, stage, arrived, needed, .. }: &Progress) -> String {
        let answer = match stage {
            Stage::Keys => "more public key",
            Stage::Deal => "more answer",
            Stage::Upload => "more update",
            Stage::Confirm => "more confirmation",
            Stage::Reports | Stage::Unmask | Stage::Ended => "more unmasking answer",
        };
        match needed.saturating_sub(arrived) {
            0 if stage > Stage::Upload => format!("Round {round} is unmasking the sum and saving the model."),
            0 => format!("Round {round} has its quorum, and waits for the sites that are still at work."),
            short => {
                let awaited = self.those(|site| matches!(site.state, State::Awaited | State::Silent));
                let from = if awaited.len() > short as usize { "from any of" } else { "from" };
                format!("Round {round} is waiting for {}, {from} {}.", some(short, answer), names(&awaited))
            }
        }
    }

    fn those(&self, test: impl Fn(&Site) -> bool) -> Vec<&Site> {
        self.sites.iter().filter(|site| test(site)).collect()
    }
}

fn some(count: u32, thing: &str) -> String {
    format!("{count} {thing}{}", if count == 1 { "" } else { "s" })
}

fn names(sites: &[&Site]) -> String {
    match sites.len() {
        1..=MOST_NAMED => sites.iter().map(|site| site.name.as_str()).collect::<Vec<_>>().join(", "),
        count => format!("{count} sites"),
    }
}
