//! The system calls that seccomp filters keep from the trainer.

use std::collections::BTreeMap;
use std::error::Error;
use std::{env, io};

use rustix::fs::Mode;
use rustix::process::{getpgrp, umask};
use seccompiler::SeccompCmpOp::{Eq, MaskedEq, Ne};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter, SeccompRule,
};

/// On x86-64, each system call has a second number with this bit set, for 32-bit pointers.
const X32_BIT: i64 = 0x4000_0000;
/// The `errno` with which a call reports success, and does nothing.
const IGNORED: i32 = 0;

// The crate `libc` lacks these. They are the same on x86-64 and Arm.
const SYS_FCHMODAT2: i64 = 452;
const SYS_SETXATTRAT: i64 = 463;
const SYS_REMOVEXATTRAT: i64 = 466;
const F_SETOWN_EX: i32 = 15;
const FIOSETOWN: i32 = 0x8901;
const SIOCSPGRP: i32 = 0x8902;
const IOPRIO_WHO_PROCESS: i32 = 1;
const SOCK_TYPE_MASK: u64 = 0xf;
/// On x86-64, these are `ioctl`, `rt_sigqueueinfo` and `rt_tgsigqueueinfo` for 32-bit pointers, once `X32_BIT` is set.
const X32_SIGNALLING: [i64; 3] = [514, 524, 536];

/// Only Unix sockets can be made from here on. PyTorch's data loaders and Python's `multiprocessing` need those.
///
/// Landlock's own rules for the network leave out UDP on most kernels, and one DNS query can carry a record.
pub fn deny_network() -> io::Result<()> {
    // io_uring can make sockets without the system call.
    intercept(
        &[when(libc::SYS_socket, &[(0, Ne, libc::AF_UNIX)]), always(libc::SYS_io_uring_setup)],
        libc::EACCES,
    )
}

/// Leaves only the sockets that are made as a pair, or that listen. A filter cannot read the address of a connection.
pub fn deny_connecting() -> io::Result<()> {
    let mut cases = vec![always(libc::SYS_connect), always(libc::SYS_io_uring_setup)];
    // These kinds send to any address without connecting.
    for kind in [libc::SOCK_DGRAM, libc::SOCK_RAW] {
        let calls = [libc::SYS_socket, libc::SYS_socketpair];
        cases.extend(calls.map(|call| when(call, &[(1, MaskedEq(SOCK_TYPE_MASK), kind)])));
    }
    intercept(&cases, libc::EACCES)
}

/// Keeps all that the trainer starts in its process group, which is killed when the agent ends.
///
/// The calls that would leave the group report success and do nothing, because Python's `subprocess` raises an error if
/// `start_new_session` fails.
pub fn stay_in_process_group() -> io::Result<()> {
    intercept(&[libc::SYS_setsid, libc::SYS_setpgid].map(always), IGNORED)
}

/// Lets a thread change only its own limits and scheduling, so that it can neither end the agent nor starve the watchdog.
///
/// A filter cannot tell the trainer's other threads from the agent's. OpenMP fails if it cannot pin its threads to cores,
/// so the calls about scheduling report success.
pub fn leave_other_processes_alone() -> io::Result<()> {
    intercept(&[when(libc::SYS_prlimit64, &[(0, Ne, 0)])], libc::EPERM)?;
    let scheduling = [
        libc::SYS_sched_setscheduler,
        libc::SYS_sched_setparam,
        libc::SYS_sched_setattr,
        libc::SYS_sched_setaffinity,
    ];
    let mut cases = Vec::from(scheduling.map(|call| when(call, &[(0, Ne, 0)])));
    for (call, one_process) in
        [(libc::SYS_setpriority, libc::PRIO_PROCESS as i32), (libc::SYS_ioprio_set, IOPRIO_WHO_PROCESS)]
    {
        cases.extend([when(call, &[(0, Ne, one_process)]), when(call, &[(1, Ne, 0)])]);
    }
    intercept(&cases, IGNORED)
}

/// Stops every change of a file's permissions, owner or access list, since Landlock has no rule for those.
///
/// Python's `shutil.copy` raises an error if `chmod` fails, so that reports success. A trainer then cannot make a file
/// private after making it, so its files are private from the start.
pub fn keep_permissions() -> io::Result<()> {
    umask(umask(Mode::empty()) | Mode::RWXG | Mode::RWXO);
    let owners_and_modes = [
        libc::SYS_fchmod,
        libc::SYS_fchmodat,
        SYS_FCHMODAT2,
        libc::SYS_fchown,
        libc::SYS_fchownat,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chown,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_lchown,
    ];
    intercept(&owners_and_modes.map(always), IGNORED)?;
    // An access list is an extended attribute, which io_uring can set too.
    let attributes = [
        libc::SYS_setxattr,
        libc::SYS_lsetxattr,
        libc::SYS_fsetxattr,
        SYS_SETXATTRAT,
        libc::SYS_removexattr,
        libc::SYS_lremovexattr,
        libc::SYS_fremovexattr,
        SYS_REMOVEXATTRAT,
        libc::SYS_io_uring_setup,
    ];
    intercept(&attributes.map(always), libc::EOPNOTSUPP)
}

/// Landlock lets any file be opened for neither reading nor writing. A lease on it would hold up whoever opens it next.
pub fn deny_leases() -> io::Result<()> {
    intercept(&[when(libc::SYS_fcntl, &[(1, Eq, libc::F_SETLEASE)])], libc::EACCES)
}

/// For a Landlock that cannot deny truncation. The trainer can still cut a file short that it has opened.
pub fn deny_truncation_by_name() -> io::Result<()> {
    // Landlock lets any file be opened in this mode, which allows neither reading nor writing, but does allow `O_TRUNC`.
    let without_access = |flags| [(flags, MaskedEq(libc::O_ACCMODE as u64), libc::O_ACCMODE)];
    let cases = [
        always(libc::SYS_truncate),
        when(libc::SYS_openat, &without_access(2)),
        #[cfg(target_arch = "x86_64")]
        when(libc::SYS_open, &without_access(1)),
    ];
    intercept(&cases, libc::EACCES)?;
    // A filter cannot read the flags of this call. Its callers fall back on `openat`.
    intercept(&[always(libc::SYS_openat2)], libc::ENOSYS)
}

/// For a Landlock that cannot deny signals. The trainer can send none to the watchdog, which leads its process group.
pub fn spare_watchdog() -> io::Result<()> {
    let watchdog = getpgrp().as_raw_pid();
    let by_id = [libc::SYS_tkill, libc::SYS_tgkill, libc::SYS_rt_sigqueueinfo, libc::SYS_rt_tgsigqueueinfo];
    let mut cases = Vec::from(by_id.map(|call| when(call, &[(0, Eq, watchdog)])));
    cases.extend([watchdog, -watchdog, 0, -1].map(|target| when(libc::SYS_kill, &[(0, Eq, target)])));
    // These have the kernel send a signal when a file becomes ready.
    cases.extend([libc::F_SETOWN, F_SETOWN_EX].map(|command| when(libc::SYS_fcntl, &[(1, Eq, command)])));
    cases.extend([FIOSETOWN, SIOCSPGRP].map(|request| when(libc::SYS_ioctl, &[(1, Eq, request)])));
    cases.extend(X32_SIGNALLING.map(always));
    intercept(&cases, libc::EPERM)?;
    intercept(&[always(libc::SYS_pidfd_send_signal)], libc::ENOSYS)
}

/// A system call, with the conditions on its arguments under which it is intercepted.
struct Case {
    call: i64,
    conditions: Vec<Condition>,
}

/// The position of an argument, a comparison, and the value to compare with.
type Condition = (u8, SeccompCmpOp, i32);

fn always(call: i64) -> Case {
    when(call, &[])
}

fn when(call: i64, conditions: &[Condition]) -> Case {
    Case { call, conditions: conditions.into() }
}

/// Has a call return `errno` without running, in each of these `cases`. One that is `always` must be its call's only case.
fn intercept(cases: &[Case], errno: i32) -> io::Result<()> {
    let install = || -> Result<(), Box<dyn Error>> {
        let mut rules = BTreeMap::<i64, Vec<SeccompRule>>::new();
        for Case { call, conditions } in cases {
            let conditions = conditions.iter().cloned().map(|(position, comparison, value)| {
                SeccompCondition::new(position, SeccompCmpArgLen::Dword, comparison, (value as u32).into())
            });
            let conditions: Vec<_> = conditions.collect::<Result<_, _>>()?;
            let rule = (!conditions.is_empty()).then(|| SeccompRule::new(conditions)).transpose()?;
            for number in [*call, call | X32_BIT] {
                rules.entry(number).or_default().extend(rule.clone());
            }
        }
        let (on_match, arch) = (SeccompAction::Errno(errno as u32), env::consts::ARCH.try_into()?);
        let filter = SeccompFilter::new(rules, SeccompAction::Allow, on_match, arch)?;
        Ok(seccompiler::apply_filter(&BpfProgram::try_from(filter)?)?)
    };
    install().map_err(|error| io::Error::other(format!("the kernel refuses a seccomp filter: {error}")))
}
