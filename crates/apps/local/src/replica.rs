//! The command that starts one node of a local alliance.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use tokio::process::{Child, Command};

/// One node of a local alliance, and how to start it.
#[derive(Debug, Clone, Serialize)]
pub struct Replica {
    pub id: u64,
    pub voter: bool,
    pub url: String,
    pub listen: SocketAddr,
    pub kit: PathBuf,
    pub data: PathBuf,
    pub log: PathBuf,
    /// The program and its arguments.
    pub command: Vec<String>,
}

impl Replica {
    /// Starts the node, which is killed when the child is dropped. Its output is appended to `log`.
    pub fn spawn(&self) -> Result<Child> {
        self.spawn_by(Command::spawn)
    }

    /// The same for a caller that starts its processes in a way of its own.
    pub fn spawn_by(&self, start: impl FnOnce(&mut Command) -> std::io::Result<Child>) -> Result<Child> {
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let (program, arguments) = self.command.split_first().context("the replica has no command")?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).kill_on_drop(true);
        start(&mut command).with_context(|| format!("cannot start {program}"))
    }

    pub(crate) fn new(
        dir: &Path,
        program: &Path,
        id: u64,
        voter: bool,
        port: u16,
        certificate_lifetime: Duration,
    ) -> Self {
        let listen = SocketAddr::from(([127, 0, 0, 1], port));
        let (kit, data) = (dir.join(format!("node-{id}")), dir.join(format!("replica-{id}")));
        let command = vec![
            program.display().to_string(),
            "node".into(),
            "--kit".into(),
            kit.display().to_string(),
            "--data".into(),
            data.display().to_string(),
            format!("--listen={listen}"),
            format!("--certificate-lifetime={}ms", certificate_lifetime.as_millis()),
        ];
        let log = dir.join(format!("replica-{id}.log"));
        Self { id, voter, url: format!("https://{listen}"), listen, kit, data, log, command }
    }
}
