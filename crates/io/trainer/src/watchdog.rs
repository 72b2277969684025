//! Ties other processes to this one's life.

use std::io;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};

/// Leads a process group, and kills the group when its input closes. The kernel closes that however this process
/// ends, and dropping the watchdog kills the group at once. So even a process that is stuck in native code cannot outlive a parent that was killed.
pub struct Watchdog {
    group: i32,
    _shell: Child,
}

impl Watchdog {
    pub fn start() -> io::Result<Self> {
        let shell = Command::new("/bin/sh")
            .args(["-c", "trap '' HUP INT TERM; read _; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        let group = shell.id().and_then(|id| i32::try_from(id).ok()).ok_or(io::ErrorKind::NotFound)?;
        Ok(Self { group, _shell: shell })
    }

    /// Starts `command` in the watched group.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.group).kill_on_drop(true).spawn()
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // The number still names our group, because nothing has collected the shell yet.
        _ = Pid::from_raw(self.group).map(|group| kill_process_group(group, Signal::KILL));
    }
}
