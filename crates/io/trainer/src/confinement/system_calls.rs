//! The system calls that seccomp filters keep from the trainer.

use std::error::Error;
use std::{env, io};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

/// On x86-64, each system call has a second number with this bit set, for 32-bit pointers.
const X32_BIT: i64 = 0x4000_0000;

/// Only Unix sockets can be made from here on. PyTorch's data loaders and Python's `multiprocessing` need those.
///
/// Landlock's own rules for the network leave out UDP on most kernels, and one DNS query can carry a record.
pub fn deny_network() -> io::Result<()> {
    let is_not_unix =
        SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, libc::AF_UNIX as u64)
            .and_then(|condition| SeccompRule::new(vec![condition]))
            .map_err(io::Error::other)?;
    // io_uring can make sockets without the system call.
    intercept(&[(libc::SYS_socket, vec![is_not_unix]), (libc::SYS_io_uring_setup, vec![])], libc::EACCES)
}

/// Keeps all that the trainer starts in its process group, which is killed when the agent ends.
///
/// The calls that would leave the group report success and do nothing, because Python's `subprocess` raises an error if
/// `start_new_session` fails.
pub fn stay_in_process_group() -> io::Result<()> {
    intercept(&[(libc::SYS_setsid, vec![]), (libc::SYS_setpgid, vec![])], 0)
}

/// Has each of the `calls` return `errno` without running. A call that has rules is intercepted only if one matches.
fn intercept(calls: &[(i64, Vec<SeccompRule>)], errno: i32) -> io::Result<()> {
    let install = || -> Result<(), Box<dyn Error>> {
        let numbered =
            calls.iter().flat_map(|(call, rules)| [*call, call | X32_BIT].map(|call| (call, rules.clone())));
        let (on_match, arch) = (SeccompAction::Errno(errno as u32), env::consts::ARCH.try_into()?);
        let filter = SeccompFilter::new(numbered.collect(), SeccompAction::Allow, on_match, arch)?;
        Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
    };
    install().map_err(|error| io::Error::other(format!("the kernel refuses a seccomp filter: {error}")))
}
