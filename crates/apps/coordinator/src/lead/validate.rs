//! The operator's own check on a model before it is saved.

use std::io::{self, Write};
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use tokio::process::Command;
use tokio::time::timeout;
use tracing::warn;
use wardround_net::blocking;

use crate::node::Node;

const TIME_LIMIT: Duration = Duration::from_secs(3600);

/// A command that cannot run, or never ends, holds the model back too: a saved version cannot be withdrawn.
pub async fn passes(node: &Node, version: u64, model: &Bytes) -> bool {
    let Some((program, arguments)) = node.config.validate.as_deref().and_then(<[_]>::split_first) else {
        return true;
    };
    let mut command = Command::new(program);
    command
        .args(arguments)
        .env("WARDROUND_VERSION", version.to_string())
        .stdin(Stdio::null())
        .kill_on_drop(true);
    let verdict = run(node, command, model.clone()).await;
    verdict.inspect_err(|error| warn!("version {version} is held back by `{program}`: {error}")).is_ok()
}

async fn run(node: &Node, mut command: Command, model: Bytes) -> io::Result<()> {
    let path = node.intake.scratch.join("candidate.safetensors");
    let path = tempfile::TempPath::try_from_path(path)?;
    let mut file = std::fs::File::create(&path)?;
    blocking(move || file.write_all(&model)).await?;
    let status = timeout(TIME_LIMIT, command.arg(&path).status()).await??;
    if status.success() { Ok(()) } else { Err(io::Error::other(status.to_string())) }
}
