//! The trainer's processes, tied to the agent's life.

use std::ffi::OsString;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;

use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{SocketAddrUnix, bind};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};

use crate::diagnosis::Errors;
use crate::link_key::LinkKey;
use crate::wire::{self, LAST_WORDS, PROTOCOL, Reader, Writer};
use crate::{Failure, StartFailure, Watchdog, output};

/// A running trainer. Dropping this kills it, and everything that it started.
pub(crate) struct Process {
    child: Child,
    _watchdog: Watchdog,
    /// Set if its standard error is read.
    errors: Option<Errors>,
}

impl Process {
    /// Starts `program` with a socket as its standard input, which wrappers such as shell scripts pass on.
    /// A launcher such as `srun` copies from it instead, and the answers then come on the standard output.
    pub fn spawn(
        program: &OsString,
        args: &[OsString],
        variables: &[(&str, String)],
        reads_errors: bool,
    ) -> io::Result<(Self, Reader, Writer)> {
        let mut watchdog = Watchdog::start()?;
        // If `srun` is killed outright, its job keeps its GPUs until the time limit. No other trainer gets notice, since a
        // confined one must not outlive its agent. Slurm's job is not confined anyway.
        if args.iter().chain([program]).any(|word| Path::new(word).ends_with("srun")) {
            watchdog.give_notice()?;
        }
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        give_name(&ours)?;
        // With the usual buffers, the two processes would take turns instead of working side by side.
        [&ours, &theirs].into_iter().try_for_each(|end| set_socket_send_buffer_size(end, 1 << 20))?;
        let mut command = Command::new(program);
        command.envs(variables.iter().cloned());
        command.args(args).env("WARDROUND_TRAINER", PROTOCOL.to_string()).stdin(OwnedFd::from(theirs));
        let key = LinkKey::generate()?;
        let link_key = key.public_text();
        let (prints, log) = wardround_program::log_queue::relay()?;
        let (stderr, errors) = match reads_errors {
            true => Errors::tap(log).map(|(stderr, errors)| (stderr, Some(errors)))?,
            false => (log.into(), None),
        };
        let (stdout, piped) = output::open(prints, key)?;
        piped.set_nonblocking(true)?;
        command.stdout(stdout).stderr(stderr);
        let child = watchdog.spawn(&mut command)?;
        let (reader, writer) =
            wire::split(UnixStream::from_std(ours)?, Some(UnixStream::from_std(piped)?), link_key);
        Ok((Self { child, _watchdog: watchdog, errors }, reader, writer))
    }

    /// Runs `talk` unless the trainer exits first. The socket alone would not show that, because the
    /// trainer's own children may hold it open.
    pub async fn during<T>(&mut self, talk: impl Future<Output = io::Result<T>>) -> Result<T, Failure> {
        tokio::pin!(talk);
        let trouble = tokio::select! {
            result = &mut talk => match result {
                Ok(value) => return Ok(value),
                Err(error) => error,
            },
            exit = self.exit() => {
                // It may have answered just before it exited.
                return tokio::time::timeout(LAST_WORDS, talk).await.ok().and_then(Result::ok).ok_or(exit);
            }
        };
        let exit = tokio::time::timeout(LAST_WORDS, self.exit()).await;
        Err(exit.unwrap_or_else(|_| Failure::Crashed(format!("broke its link to the agent ({trouble})"))))
    }

    /// Whether the trainer has exited with status 0.
    pub fn has_succeeded(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(Some(status)) if status.success())
    }

    /// Ends a process that has failed to start, and returns the cause if its output or its end shows one.
    pub async fn diagnose(mut self) -> Option<StartFailure> {
        // A shell and the confinement give a signal as 128 more than its number.
        let status = self.child.try_wait().ok().flatten();
        let by_status = match status.and_then(|it| it.code().or(it.signal().map(|signal| 128 + signal))) {
            Some(NO_SUCH_COMMAND) => Some(StartFailure::MissingPackage),
            Some(KILLED) => Some(StartFailure::Memory),
            _ => None,
        };
        let errors = self.errors.take();
        drop(self);
        match errors {
            Some(errors) => errors.cause().await.or(by_status),
            None => by_status,
        }
    }

    /// Waits for the trainer to exit.
    pub async fn exit(&mut self) -> Failure {
        Failure::Crashed(match self.child.wait().await {
            Ok(status) => format!("ended before the study did ({status})"),
            Err(error) => format!("could not be waited for ({error})"),
        })
    }
}

/// Names the agent's end of the socket, so that a trainer knows it even if a launcher has dropped `WARDROUND_TRAINER`.
///
/// Nothing can connect to that name, since the socket does not listen. Its random part keeps it unique on this machine.
fn give_name(socket: &std::os::unix::net::UnixStream) -> io::Result<()> {
    let name = format!("wardround-trainer/{PROTOCOL}/{:016x}", RandomState::new().hash_one(()));
    Ok(bind(socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?)
}

/// The exit status of a shell that cannot find a command.
const NO_SUCH_COMMAND: i32 = 127;
/// That of a process which got SIGKILL, as one does when the kernel or a container runs out of memory.
const KILLED: i32 = 128 + libc::SIGKILL;
