//! Moves the trainer into a namespace of process ids, so that nothing which it starts can outlive it.
//!
//! The kernel kills every process in such a namespace when the first one ends. Three processes take part:
//!
//! - The agent's child stays outside. It waits for the trainer, and then ends in the same way.
//! - The namespace's first process only waits for the agent's child to end. It keeps the privileges that the trainer
//!   gives up, so the trainer cannot trace it.
//! - The trainer is the second. It sees no process outside, and has a session of its own, so it can signal none.

use std::io::{self, PipeReader};
use std::process;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use rustix::mount::{MountFlags, mount};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, setsid, waitpid};
use rustix::thread::set_name;

use crate::watchdog::PROCESS_NAME;

/// Returns in a new process, which is to become the trainer. The caller must have one thread, and must have made the
/// namespace and a mount namespace.
pub fn continue_inside() -> io::Result<()> {
    let (lifeline, held_outside) = io::pipe()?;
    // The trainer loses this name when it starts its own program.
    set_name(PROCESS_NAME)?;
    if fork()?.is_none() {
        drop(held_outside);
        keep_namespace_open(lifeline);
    }
    if let Some(trainer) = fork()? {
        return end_like(trainer);
    }
    setsid()?;
    // Libraries such as CUDA look themselves up there by process id.
    Ok(mount("proc", "/proc", "proc", MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC, None)?)
}

#[expect(unsafe_code, reason = "rustix has no safe call that ignores a signal")]
fn keep_namespace_open(mut lifeline: PipeReader) -> ! {
    let_go_of_agents_socket();
    // SAFETY: no handler is installed. With this the kernel reaps the orphans that this process inherits.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    _ = io::copy(&mut lifeline, &mut io::sink());
    process::exit(0)
}

/// Waits for the trainer and ends as it did, so that the agent can tell an error from a kill for want of memory.
#[expect(unsafe_code, reason = "rustix has no safe call that restores a signal's default")]
fn end_like(trainer: Pid) -> io::Result<()> {
    let_go_of_agents_socket();
    pass_on_termination(trainer);
    let (_, status) = waitpid(Some(trainer), WaitOptions::empty())?.ok_or(io::ErrorKind::NotFound)?;
    if let Some(signal) = status.terminating_signal() {
        // SAFETY: no handler is installed, and the signal ends this process.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    process::exit(status.exit_status().unwrap_or(1))
}

/// Sends the trainer each `SIGTERM` that this process gets, such as the watchdog's notice.
#[expect(unsafe_code, reason = "rustix has no safe call that handles a signal")]
fn pass_on_termination(trainer: Pid) {
    static TRAINER: AtomicI32 = AtomicI32::new(0);
    extern "C" fn pass_on(_: i32) {
        _ = Pid::from_raw(TRAINER.load(Relaxed)).map(|trainer| kill_process(trainer, Signal::TERM));
    }
    TRAINER.store(trainer.as_raw_pid(), Relaxed);
    // SAFETY: the handler only reads an atomic and makes one system call.
    unsafe { libc::signal(libc::SIGTERM, pass_on as *const () as libc::sighandler_t) };
}

/// The socket is the standard input. The agent notices that a trainer has closed it only if no other process has it.
#[expect(unsafe_code, reason = "nothing owns the standard input, so nothing can drop it")]
fn let_go_of_agents_socket() {
    // SAFETY: the callers neither read the standard input nor open another file.
    unsafe { libc::close(libc::STDIN_FILENO) };
}

/// Returns the child's id in the parent, and `None` in the child.
#[expect(unsafe_code, reason = "rustix has no safe call that forks")]
fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: the process has one thread, so the child inherits no lock that another thread holds.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        id => Ok(Pid::from_raw(id)),
    }
}
