//! `wardround study stop`: ends a study, after the round under way or at once.

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use wardround_program::output::Output;
use wardround_protocol::{Operation, Steering};

use crate::session::StudySession;

/// How often the command asks whether the study has ended.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run(now: bool, session: &StudySession, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    let client = client.through_a_majority();
    let act = if now { Steering::Stop } else { Steering::StopAfterRound };
    client.operate(&Operation::Steer { study, act }).await?;
    let mut status = client.status().await?;
    if !status.finished {
        eprintln!(
            "Waiting for round {} to end. The study then stops, even if you interrupt this command. To abort that round, \
             run it again with --now.",
            status.round
        );
    }
    while !status.finished {
        tokio::time::sleep(POLL_INTERVAL).await;
        status = client.status().await?;
    }
    let version = status.version;
    output.print(
        json!({ "done": true, "version": version }),
        format!("The study has ended with version {version}."),
    )
}
