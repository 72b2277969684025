//! `cluster backup --follow`: makes another run whenever the cluster has something that the folder lacks.
//!
//! It asks only for the status meanwhile, which writes nothing to the log. So an idle cluster stays idle.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep};
use tracing::warn;
use wardround_client::{Client, Error};
use wardround_program::output::Output;
use wardround_protocol::{BackupStatus, Refusal};

use super::folder::{Folder, OtherHistory};
use super::run::Backer;
use crate::session::Session;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// How long refusals and the lines of an open round may wait for a run.
const LONGEST_LAG: Duration = Duration::from_secs(5 * 60);
/// Each run that fails writes audit lines too, so the pause after one doubles, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);
/// The same while the cluster has news, which a run may be able to save although it lacks an old version.
const LONGEST_PAUSE_WITH_NEWS: Duration = Duration::from_secs(30);

/// Returns when the process is told to stop. It fails only if no later run could succeed either.
pub async fn follow(session: &Session, path: &Path, output: Output) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    Folder::open(path)?.begin_following()?;
    let mut backer = Backer::new(session, path);
    backer.follows_deletions = true;
    let outcome = tokio::select! {
        Err(error) = keep_current(session, &backer, output) => Err(error),
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    };
    _ = backer.holds.report(session).await;
    outcome
}

async fn keep_current(session: &Session, backer: &Backer<'_>, output: Output) -> Result<Infallible> {
    let (mut watcher, mut last) = (Watcher { session, client: None }, None::<Run>);
    loop {
        let (now, was_away) = watcher.look().await?;
        if was_away {
            last.take_if(|run| run.pause.is_some());
        }
        if last.as_ref().is_none_or(|run| run.is_another_due(now, run.ended_at.elapsed())) {
            let began = Instant::now();
            let (saw, pause) = match backer.back_up(output).await {
                Ok(snapshot) => (snapshot.backup_status(), None),
                Err(error) if is_for_good(&error) => return Err(error),
                Err(error) => {
                    warn!("the backup is not current, and will be tried again: {error:#}");
                    let before = last.and_then(|run| run.pause);
                    (now, Some(before.map_or(LOOK_INTERVAL, |pause| (2 * pause).min(LONGEST_PAUSE))))
                }
            };
            last = Some(Run { saw, ended_at: Instant::now(), took: began.elapsed(), pause });
        }
        _ = backer.holds.report(session).await;
        sleep(LOOK_INTERVAL).await;
    }
}

/// The last run.
struct Run {
    saw: BackupStatus,
    ended_at: Instant,
    took: Duration,
    /// The pause that follows it, if it has failed.
    pause: Option<Duration>,
}

impl Run {
    /// The counts fall if the cluster goes back in time, so any difference is news.
    fn is_another_due(&self, now: BackupStatus, idle: Duration) -> bool {
        let has_news = now.urgent_lines != self.saw.urgent_lines;
        match self.pause {
            Some(pause) => idle >= if has_news { pause.min(LONGEST_PAUSE_WITH_NEWS) } else { pause },
            // Quick rounds must not keep the nodes busy with backups all the time.
            None if has_news => idle >= self.took.min(LONGEST_PAUSE_WITH_NEWS),
            None => now.lines_due != self.saw.lines_due && idle >= LONGEST_LAG,
        }
    }
}

struct Watcher<'a> {
    session: &'a Session,
    client: Option<Client>,
}

impl Watcher<'_> {
    /// Waits for a node that is in touch with a majority. Returns what it says, and whether none was at first.
    async fn look(&mut self) -> Result<(BackupStatus, bool)> {
        let mut was_away = false;
        loop {
            // A new client has forgotten the versions that it has seen, so that it does not wait for ever after a restore.
            // It has no founding ticket, since a service is nobody's act.
            let client = match self.client.take() {
                Some(client) => client,
                None => self
                    .session
                    .client()?
                    .with_ticket(None)
                    .having_seen([].into())
                    .with_timeout(Duration::ZERO),
            };
            let trouble = match client.status().await {
                Ok(status) if status.in_touch => {
                    self.client = Some(client);
                    let forbidden = Error::Refused { reason: Refusal::Forbidden, seq: None };
                    return Ok((status.backup.ok_or(forbidden)?, was_away));
                }
                Ok(status) => format!("node {} is not in touch with a majority", status.node),
                Err(Error::Unavailable(trouble)) => trouble,
                Err(verdict) => return Err(verdict.into()),
            };
            if !std::mem::replace(&mut was_away, true) {
                warn!("the backup waits for the cluster: {trouble}");
            }
            sleep(LOOK_INTERVAL).await;
        }
    }
}

fn is_for_good(error: &anyhow::Error) -> bool {
    error.is::<OtherHistory>() || matches!(error.downcast_ref(), Some(Error::Refused { .. }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_is_due_at_once_for_news_late_for_other_lines_and_never_for_none() {
        let lines = |urgent_lines, lines_due| BackupStatus { urgent_lines, lines_due, ..Default::default() };
        let run = |pause| Run { saw: lines(5, 7), ended_at: Instant::now(), took: LOOK_INTERVAL, pause };
        let (whole, failed) = (run(None), run(Some(LONGEST_PAUSE)));
        assert!(whole.is_another_due(lines(8, 8), LOOK_INTERVAL));
        assert!(whole.is_another_due(lines(3, 3), LOOK_INTERVAL), "the cluster has gone back");
        assert!(!whole.is_another_due(lines(5, 9), LONGEST_LAG / 2));
        assert!(whole.is_another_due(lines(5, 9), LONGEST_LAG));
        assert!(!whole.is_another_due(lines(5, 7), Duration::MAX));
        assert!(!failed.is_another_due(lines(5, 7), LONGEST_PAUSE / 2));
        assert!(failed.is_another_due(lines(5, 7), LONGEST_PAUSE));
        assert!(failed.is_another_due(lines(8, 8), LONGEST_PAUSE_WITH_NEWS));
    }
}
