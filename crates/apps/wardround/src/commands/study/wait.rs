//! `wardround study wait`: returns once a study has done its work, and fails if it will not.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tokio::time::{Instant, sleep};
use wardround_client::Client;
use wardround_identity::Time;
use wardround_program::output::Output;
use wardround_protocol::{FailingSite, Status};

use super::amend::signed_terms;
use crate::commands::status;
use crate::session::StudySession;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// Wait only until this version is saved
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Fail after this time [default: never]
    #[arg(long, value_parser = humantime::parse_duration, value_name = "TIME")]
    within: Option<Duration>,
    /// Fail once so many rounds in a row have been aborted
    #[arg(long, default_value_t = 10, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    max_aborts: u32,
    #[command(flatten)]
    session: StudySession,
}

pub async fn run(Args { version: wanted, within, max_aborts, session }: Args, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    // A node that lags could still call a study finished that has just been given more rounds.
    let (client, began, mut shown) = (client.through_a_majority(), Instant::now(), String::new());
    loop {
        let status = client.status().await?;
        session.session.remember(&client)?;
        let Status { version, rounds, finished, .. } = status;
        let is_at_its_goal = status.target_wait().is_some()
            || finished
                && (version >= rounds || status.patience_ran_out || status.target_reached_by.is_some());
        if wanted.map_or(is_at_its_goal, |wanted| version >= wanted) {
            return output
                .print(&status, format!("{study} has version {version}, and is {}", state(&status)));
        }
        if finished {
            let (cause, goal) = (why_it_ended(&client, is_at_its_goal).await, wanted.unwrap_or(rounds));
            bail!("{study} has ended with version {version}, before version {goal}, because {cause}");
        }
        ensure!(!is_at_its_goal, "{study} is {}", state(&status));
        let now = describe(&status);
        let aborted = status.aborts.as_ref().map_or(0, |aborts| aborts.rounds);
        ensure!(aborted < max_aborts, "{study} saves no version, but has not been stopped. It has {now}");
        ensure!(
            within.is_none_or(|it| began.elapsed() < it),
            "the time is up, but {study} goes on. It has {now}"
        );
        if shown != now {
            eprintln!("{study}: {now}");
            shown = now;
        }
        sleep(POLL_INTERVAL).await;
    }
}

fn state(status: &Status) -> String {
    if status.finished || status.paused { status::activity(status) } else { "running".into() }
}

/// The version, and whatever holds the study up. It leaves out what changes within a healthy round.
fn describe(status: &Status) -> String {
    let revision = status.revision.as_ref().filter(|it| it.awaited_sites > 0 || !it.in_force);
    let lines = (status::standstill(status).into_iter())
        .chain(status.aborts.as_ref().map(ToString::to_string))
        .chain(revision.map(ToString::to_string))
        .chain(FailingSite::describe_all(&status.failing_sites));
    lines.fold(format!("version {} of {}", status.version, status.rounds), |text, line| text + "\n  " + &line)
}

async fn why_it_ended(client: &Client, is_at_its_goal: bool) -> String {
    let charter = signed_terms(client).await.ok();
    match charter.as_ref().and_then(|it| it.mandate()).filter(|it| it.expires_at <= Time::now()) {
        _ if is_at_its_goal => "it had nothing left to do".into(),
        Some(mandate) => {
            format!("its lead's mandate expired at {}, or it was stopped before", mandate.expires_at)
        }
        None => "it was stopped".into(),
    }
}
