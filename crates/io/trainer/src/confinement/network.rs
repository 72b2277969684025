//! Denies the trainer the network, with a seccomp filter.
//!
//! Landlock's own rules for the network leave out UDP on most kernels, and one DNS query can carry a record.

use std::collections::BTreeMap;
use std::error::Error;
use std::{env, io};

use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

/// On x86-64, each system call has a second number with this bit set, for 32-bit pointers.
const X32_BIT: i64 = 0x4000_0000;

/// Only Unix sockets can be made from here on. PyTorch's data loaders and Python's `multiprocessing` need those.
pub fn deny() -> io::Result<()> {
    install_filter()
        .map_err(|error| io::Error::other(format!("the kernel refuses a seccomp filter: {error}")))
}

fn install_filter() -> Result<(), Box<dyn Error>> {
    let is_not_unix =
        SeccompCondition::new(0, SeccompCmpArgLen::Dword, SeccompCmpOp::Ne, libc::AF_UNIX as u64)?;
    // io_uring can make sockets without the system call.
    let denied =
        [(libc::SYS_socket, vec![SeccompRule::new(vec![is_not_unix])?]), (libc::SYS_io_uring_setup, vec![])];
    let as_x32 = denied.clone().map(|(call, rules)| (call | X32_BIT, rules));
    let filter = SeccompFilter::new(
        BTreeMap::from_iter(denied.into_iter().chain(as_x32)),
        SeccompAction::Allow,
        SeccompAction::Errno(libc::EACCES as u32),
        env::consts::ARCH.try_into()?,
    )?;
    Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
}
