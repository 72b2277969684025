//! This program's own `clock_gettime` and `getrandom`, which the linker prefers to the C library's.
//!
//! They give the simulation's thread its virtual time and seeded entropy, and pass other threads on to the kernel.

#![allow(unsafe_code, reason = "these replace C functions, whose contracts they keep")]

use libc::{c_int, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};
use wardround_dst::system;

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    let simulated = match clock {
        libc::CLOCK_REALTIME => system::wall_clock(),
        libc::CLOCK_MONOTONIC => system::uptime(),
        _ => None,
    };
    // SAFETY: the caller passes a pointer to a `timespec` that may be written.
    unsafe {
        let Some(now) = simulated else {
            return libc::syscall(libc::SYS_clock_gettime, clock, time) as c_int;
        };
        time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() });
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, len: size_t, flags: c_uint) -> ssize_t {
    let mut bytes = vec![0; len];
    // SAFETY: the caller passes a pointer to `len` bytes that may be written.
    unsafe {
        if len == 0 || system::fill_with_entropy(&mut bytes).is_none() {
            return libc::syscall(libc::SYS_getrandom, buffer, len, flags) as ssize_t;
        }
        buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), len);
    }
    len as ssize_t
}
