//! Child processes: starting, freezing and killing them.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use anyhow::Context;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};

use crate::control::Role;
use crate::own_failures;
use crate::usage::Usage;

/// With more sites than this, several share a process.
pub const MOST_PROCESSES: usize = 400;

/// A command line that ends up in [`crate::Child::run`], with one more argument appended.
#[derive(Clone, Debug)]
pub struct Launcher {
    pub program: PathBuf,
    pub arguments: Vec<OsString>,
}

/// Killed when dropped.
pub struct Process(Child);

impl Launcher {
    pub fn spawn(&self, role: &Role, log: &Path) -> anyhow::Result<Process> {
        let log = File::options().append(true).create(true).open(log)?;
        let mut command = Command::new(&self.program);
        command.args(&self.arguments).arg(serde_json::to_string(role)?).kill_on_drop(true);
        // In the runner's group, a frozen node would be hung up on when the shell that started the runner exits.
        command.process_group(0);
        let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).spawn();
        child.map(Process).with_context(|| format!("cannot start {}", self.program.display()))
    }
}

impl Process {
    pub fn take_pipes(&mut self) -> Option<(ChildStdin, ChildStdout)> {
        self.0.stdin.take().zip(self.0.stdout.take())
    }

    pub fn id(&self) -> Option<u32> {
        self.0.id()
    }

    pub fn set_frozen(&self, frozen: bool) {
        if let Some(pid) = self.0.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            let _ = kill_process(pid, if frozen { Signal::STOP } else { Signal::CONT });
        }
    }

    /// Freezes it first, so that it does nothing more while its usage is read. Returns once it is gone.
    pub async fn kill(mut self) -> Usage {
        self.set_frozen(true);
        let usage = self.usage();
        let _ = self.0.kill().await;
        usage
    }

    pub async fn wait(&mut self) -> std::io::Result<ExitStatus> {
        self.0.wait().await
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    pub fn usage(&self) -> Usage {
        self.id().map(Usage::of).unwrap_or_default()
    }
}

/// Notes a failure of the simulator's own if a process that ended unasked was killed from outside, has a full disk,
/// or has logged that it met the limit on open files, which it inherits from the simulator.
pub fn note_if_the_machine_ended(process: &str, status: ExitStatus, log: &Path) {
    const NEARLY_FULL_BYTES: u64 = 256 << 20;
    let no_files = std::io::Error::from(Errno::MFILE);
    if status.signal() == Some(Signal::KILL.as_raw()) {
        own_failures::note(format!(
            "{process} was killed from outside, most likely because the machine ran out of memory"
        ));
    } else if rustix::fs::statvfs(log).is_ok_and(|disk| disk.f_bavail * disk.f_frsize < NEARLY_FULL_BYTES) {
        own_failures::note(format!("the run's disk was full when {process} ended"));
    } else {
        match fs::read_to_string(log) {
            Ok(text) if text.contains(&no_files.to_string()) => {
                _ = own_failures::note_if_shortage(process, &no_files)
            }
            Ok(_) => {}
            Err(error) => _ = own_failures::note_if_shortage("the runner", &error),
        }
    }
}
