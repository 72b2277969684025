//! The operator's own check on a model before it is saved.

use std::io;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use tokio::process::Command;
use tokio::time::timeout;
use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Name;
use wardround_net::blocking;

const TIME_LIMIT: Duration = Duration::from_secs(3600);

/// Runs the operator's command, if there is one.
pub struct Validator {
    pub command: Option<Vec<String>>,
    /// A folder for the file that the command is given.
    pub scratch: Disk,
}

impl Validator {
    /// A command that cannot run, or never ends, rejects the model too: a saved version cannot be withdrawn.
    pub async fn passes(&self, study: &Name, version: u64, model: &Bytes) -> bool {
        let Some((program, arguments)) = self.command.as_deref().and_then(<[_]>::split_first) else {
            return true;
        };
        let mut command = Command::new(program);
        command
            .args(arguments)
            .env("WARDROUND_STUDY", study.as_str())
            .env("WARDROUND_VERSION", version.to_string())
            .stdin(Stdio::null())
            .kill_on_drop(true);
        let verdict = self.run(command, study, model.clone()).await;
        verdict
            .inspect_err(|error| warn!("version {version} of {study} is rejected by `{program}`: {error}"))
            .is_ok()
    }

    async fn run(&self, mut command: Command, study: &Name, model: Bytes) -> io::Result<()> {
        let path = self.scratch.path().join(format!("{study}-candidate.safetensors"));
        let path = tempfile::TempPath::try_from_path(path)?;
        let scratch = self.scratch.clone();
        let path =
            blocking(move || scratch.timed(model.len(), || std::fs::write(&path, &model)).map(|()| path))
                .await?;
        let status = timeout(TIME_LIMIT, command.arg(&path).status()).await??;
        if status.success() { Ok(()) } else { Err(io::Error::other(status.to_string())) }
    }
}
