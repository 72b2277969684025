//! What each agent last said of itself: its release, and why it cannot work for a study. This is only shown to people, so
//! it is not in the log.
//!
//! A failure stands until the agent says something else, because an agent that fails may well exit. Each node therefore
//! keeps the failures in a file, which it can do without.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tracing::debug;
use wardround_disk::Disk;
use wardround_identity::{Digest, codec};
use wardround_net::blocking;
use wardround_protocol::StartFailure;
use wardround_protocol::release::Release;

/// For how long a node tells its peers of a call without a failure. They ask several times a second.
const NEWS_LASTS: Duration = Duration::from_secs(3);
const FILE: &str = "agent-failures";

#[derive(Default)]
pub struct AgentReports {
    /// By enrolment number and study. The study is `None` for a call about none that has been started.
    heard: Mutex<BTreeMap<(u32, Option<Digest>), Heard>>,
    failures_changed: Notify,
}

/// One report, as a node passes it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct AgentNews {
    pub site: u32,
    pub study: Option<Digest>,
    release: Release,
    failure: Option<StartFailure>,
    /// `None` if the sender has it from another node. Each hop would make it seem newer, so it then replaces nothing.
    age_ms: Option<u64>,
}

#[derive(Clone, Copy)]
struct Heard {
    release: Release,
    failure: Option<StartFailure>,
    /// `None` is older than any time.
    at: Option<Instant>,
    is_from_the_agent: bool,
}

impl AgentReports {
    pub fn note(&self, site: u32, study: Option<Digest>, release: Release, failure: Option<StartFailure>) {
        let heard = Heard { release, failure, at: Some(Instant::now()), is_from_the_agent: true };
        self.note_change(self.heard.lock().insert((site, study), heard), failure);
    }

    pub fn failure(&self, site: u32, study: Digest) -> Option<StartFailure> {
        self.heard.lock().get(&(site, Some(study)))?.failure
    }

    /// The release of the site's agent for this study, or else of the one that called last.
    pub fn release(&self, site: u32, study: Option<Digest>) -> Option<Release> {
        let reports = self.heard.lock();
        let own = reports.range((site, None)..).take_while(|((number, _), _)| *number == site);
        let best = own.max_by_key(|((_, about), heard)| (study.is_some() && *about == study, heard.at));
        best.map(|(_, heard)| heard.release)
    }

    /// What to tell the peers: the latest calls, and every failure, which a node that has restarted would lack.
    pub fn news(&self) -> Vec<AgentNews> {
        let tell = |(&(site, study), &Heard { release, failure, at, is_from_the_agent }): (&_, &_)| {
            let age = at.filter(|_| is_from_the_agent).map(|at: Instant| at.elapsed());
            let age_ms = age.map(|age| age.as_millis() as u64);
            let is_news = failure.is_some() || age.is_some_and(|age| age < NEWS_LASTS);
            is_news.then_some(AgentNews { site, study, release, failure, age_ms })
        };
        self.heard.lock().iter().filter_map(tell).collect()
    }

    /// The peer told the ages at some time since it was `asked`. An agent's last poll may come just before its last report,
    /// and at another node, so a failure wins in doubt. The next poll undoes that if it was wrong.
    pub fn hear(&self, news: &[AgentNews], asked: Instant) {
        let (mut reports, now) = (self.heard.lock(), Instant::now());
        for &AgentNews { site, study, release, failure, age_ms } in news {
            let told = if failure.is_some() { now } else { asked };
            let at = age_ms.and_then(|ms| told.checked_sub(Duration::from_millis(ms)));
            if reports.get(&(site, study)).is_none_or(|known| known.at < at) {
                let heard = Heard { release, failure, at, is_from_the_agent: false };
                self.note_change(reports.insert((site, study), heard), failure);
            }
        }
    }

    /// Takes up the failures that an earlier process has stored. Any other news replaces them. A torn file has none.
    pub fn read_failures(&self, disk: &Disk) {
        let stored = codec::decode_start::<(Digest, Vec<u8>)>(&disk.read(FILE).unwrap_or_default());
        let sound = stored.ok().filter(|(checksum, bytes)| *checksum == Digest::of(bytes));
        let news: Vec<AgentNews> =
            sound.and_then(|(_, bytes)| codec::decode(&bytes).ok()).unwrap_or_default();
        self.heard.lock().extend(news.into_iter().map(
            |AgentNews { site, study, release, failure, .. }| {
                ((site, study), Heard { release, failure, at: None, is_from_the_agent: false })
            },
        ));
    }

    /// Writes the file whenever the failures have changed, and pauses after each write, since a site can change them at will.
    pub async fn keep_storing_failures(&self, disk: Disk) {
        loop {
            self.failures_changed.notified().await;
            let failures = Vec::from_iter(self.news().into_iter().filter(|it| it.failure.is_some()));
            let (disk, bytes) = (disk.clone(), codec::encode(&failures));
            let write =
                move || disk.open_or_create(FILE)?.write_at(0, &codec::encode(&(Digest::of(&bytes), bytes)));
            if let Err(error) = blocking(write).await {
                debug!(%error, "cannot store the agents' failures");
            }
            sleep(NEWS_LASTS / 10).await;
        }
    }

    fn note_change(&self, before: Option<Heard>, failure: Option<StartFailure>) {
        if before.and_then(|it| it.failure) != failure {
            self.failures_changed.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_failure_outlives_the_node_that_heard_it_and_never_returns_after_the_recovery() {
        let [first, second, restarted]: [AgentReports; 3] = Default::default();
        let study = Digest::of(b"study");
        first.note(0, Some(study), Release::this(), Some(StartFailure::Gpu));
        second.hear(&first.news(), Instant::now());
        tokio::time::advance(100 * NEWS_LASTS).await;
        restarted.hear(&second.news(), Instant::now());
        assert_eq!(restarted.failure(0, study), Some(StartFailure::Gpu));

        restarted.note(0, Some(study), Release([9, 8, 7]), None);
        let all = [&first, &second, &restarted];
        for _ in 0..3 {
            all.iter().for_each(|from| all.iter().for_each(|to| to.hear(&from.news(), Instant::now())));
            tokio::time::advance(NEWS_LASTS).await;
            assert_eq!(all.map(|node| node.failure(0, study)), [None; 3]);
            assert_eq!(all.map(|node| node.release(0, None)), [Some(Release([9, 8, 7])); 3]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slow_news_of_an_agents_last_poll_does_not_undo_its_last_report() {
        let [polled, told, third]: [AgentReports; 3] = Default::default();
        let study = Digest::of(b"study");
        polled.note(0, Some(study), Release::this(), None);
        tokio::time::advance(Duration::from_millis(10)).await;
        told.note(0, Some(study), Release::this(), Some(StartFailure::ChangedCode));
        let answers = [(&told, &third, 5), (&polled, &third, 90), (&polled, &told, 90), (&told, &polled, 5)];
        for (from, to, delay_ms) in answers {
            let asked = Instant::now();
            tokio::time::advance(Duration::from_millis(20)).await;
            let news = from.news();
            tokio::time::advance(Duration::from_millis(delay_ms)).await;
            to.hear(&news, asked);
            assert_eq!(to.failure(0, study), Some(StartFailure::ChangedCode));
        }
    }
}
