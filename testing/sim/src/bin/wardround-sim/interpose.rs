//! This program's own `clock_gettime`, which the linker prefers to the C library's. It adds the error that a scenario
//! has given this process's wall clock.

#![allow(unsafe_code, reason = "this replaces a C function, whose contract it keeps")]

use std::sync::LazyLock;

use libc::{c_int, c_void, clockid_t, timespec};

type ClockGettime = unsafe extern "C" fn(clockid_t, *mut timespec) -> c_int;

/// The C library's function. A system call in its place would be much slower, and so change what the simulator measures.
static REAL: LazyLock<ClockGettime> = LazyLock::new(|| {
    // SAFETY: the name is a C string, and the C library's function of that name has this type.
    unsafe {
        let found = libc::dlsym(libc::RTLD_NEXT, c"clock_gettime".as_ptr());
        std::mem::transmute::<*mut c_void, Option<ClockGettime>>(found)
            .expect("the C library is linked dynamically")
    }
});

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    // SAFETY: the caller passes a pointer to a `timespec` that may be written, and a call that succeeds has filled it.
    unsafe {
        let result = REAL(clock, time);
        if result == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += wardround_sim::clock::error_s();
        }
        result
    }
}
