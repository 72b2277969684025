//! Ties other processes to this one's life.

use std::ffi::CStr;
use std::io::{self, PipeWriter, Read, Write};
use std::process::Stdio;
use std::sync::OnceLock;
use std::time::Duration;

use rustix::process::{DumpableBehavior, Pid, Signal, getpid, kill_process_group, set_dumpable_behavior};
use tokio::process::{Child, Command};

/// The process name of a trainer's group leader, and of the first process in its namespace. A script whose launcher has
/// dropped both the socket and the variables can tell by it that it runs under an agent.
pub(crate) const PROCESS_NAME: &CStr = c"wardround-watch";

/// A shell needs less memory than this program, and a trial has hundreds of watchdogs.
const SHELL: &[&str] = &[
    "/bin/sh",
    "-c",
    "trap '' HUP INT TERM; printf wardround-watch > /proc/self/comm; \
     read _ && { read _; kill -s TERM 0; sleep 2; }; kill -s KILL 0",
];
/// The time between `SIGTERM` and `SIGKILL`, as in [`SHELL`].
const NOTICE: Duration = Duration::from_secs(2);
static SHIELDED: OnceLock<&[&str]> = OnceLock::new();

/// Leads a process group, and kills the group when its input closes. The kernel closes that however this process
/// ends, and dropping the watchdog kills the group at once. So even a process that is stuck in native code cannot outlive a parent that was killed.
pub struct Watchdog {
    group: i32,
    gives_notice: bool,
    input: PipeWriter,
    _leader: Child,
}

impl Watchdog {
    pub fn start() -> io::Result<Self> {
        let (words, (mut ready, output)) = (*SHIELDED.get().unwrap_or(&SHELL), io::pipe()?);
        let (leaders_input, input) = io::pipe()?;
        let leader = Command::new(words[0])
            .args(&words[1..])
            .stdin(leaders_input)
            .stdout(output)
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        if words != SHELL {
            ready.read_exact(&mut [0])?;
        }
        let group = leader.id().and_then(|id| i32::try_from(id).ok()).ok_or(io::ErrorKind::NotFound)?;
        Ok(Self { group, gives_notice: false, input, _leader: leader })
    }

    /// From now on, the group gets `SIGTERM` and two seconds before it is killed. A line on the leader's input says so.
    pub(crate) fn give_notice(&mut self) -> io::Result<()> {
        self.input.write_all(b"\n")?;
        self.gives_notice = true;
        Ok(())
    }

    /// Gives root the files in `/proc` of this process and of its later watchdogs. A trainer that sees them could
    /// otherwise raise their `oom_score_adj`, and have the kernel kill them by filling the memory.
    ///
    /// Starting a program undoes that, so each watchdog must do it for itself. `command` must call [`Self::keep_watch`].
    pub fn shield(command: &'static [&'static str]) -> io::Result<()> {
        SHIELDED.get_or_init(|| command);
        Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
    }

    /// The work of a shielded watchdog. It prints a line once no trainer can harm it.
    #[expect(unsafe_code, reason = "rustix has no safe call that ignores a signal")]
    pub fn keep_watch() -> io::Result<()> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        rustix::thread::set_name(PROCESS_NAME)?;
        for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGTERM] {
            // SAFETY: no handler is installed.
            unsafe { libc::signal(signal, libc::SIG_IGN) };
        }
        io::stdout().write_all(b"\n")?;
        if let Ok(1..) = io::copy(&mut io::stdin(), &mut io::sink()) {
            _ = kill_process_group(getpid(), Signal::TERM);
            std::thread::sleep(NOTICE);
        }
        Ok(kill_process_group(getpid(), Signal::KILL)?)
    }

    /// Starts `command` in the watched group.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        command.process_group(self.group).kill_on_drop(!self.gives_notice).spawn()
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        if self.gives_notice {
            return;
        }
        // The number still names our group, because nothing has collected its leader yet.
        _ = Pid::from_raw(self.group).map(|group| kill_process_group(group, Signal::KILL));
    }
}
