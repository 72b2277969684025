//! This program's own `clock_gettime`, `getrandom` and `syscall`, which the linker prefers to the C library's.
//!
//! They give the simulation's thread its virtual time and seeded entropy, and pass other threads on to the kernel.

#![allow(unsafe_code, reason = "these replace C functions, whose contracts they keep")]

use std::sync::atomic::{AtomicPtr, Ordering};

use libc::{c_int, c_long, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};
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
            return real_syscall()(libc::SYS_clock_gettime, clock, time) as c_int;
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
            return real_syscall()(libc::SYS_getrandom, buffer, len, flags) as ssize_t;
        }
        buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), len);
    }
    len as ssize_t
}

/// The generator of the noise asks for its key this way. On Linux, a variadic function takes its integers as this one does.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    // SAFETY: the caller's arguments go to the call that it asked for.
    unsafe {
        match number {
            libc::SYS_getrandom => getrandom(a as *mut c_void, b as size_t, c as c_uint) as c_long,
            _ => real_syscall()(number, a, b, c, d, e, f),
        }
    }
}

/// The C library's `syscall`. A lock cannot guard it, because locks make system calls through it.
fn real_syscall() -> unsafe extern "C" fn(c_long, ...) -> c_long {
    static FOUND: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());
    // SAFETY: every C library on Linux has this function, with this signature.
    unsafe {
        if FOUND.load(Ordering::Relaxed).is_null() {
            FOUND.store(libc::dlsym(libc::RTLD_NEXT, c"syscall".as_ptr()), Ordering::Relaxed);
        }
        std::mem::transmute(FOUND.load(Ordering::Relaxed))
    }
}
