//! Stops the trainer from typing into the terminal at which its agent was started.
//!
//! A process may push keys into its controlling terminal with `TIOCSTI`, and the administrator's shell would run them
//! unconfined. The trainer can still print there. In a namespace it has a new session, and so no terminal to give up.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

/// Gives up the controlling terminal, if there is one. It takes privileges to get it back from the shell's session.
#[expect(unsafe_code, reason = "rustix has no safe call that gives up a terminal")]
pub fn leave() -> io::Result<()> {
    let has_none = [libc::ENXIO, libc::ENOENT, libc::EACCES, libc::EPERM].map(Some);
    let terminal = match File::open("/dev/tty") {
        Err(error) if has_none.contains(&error.raw_os_error()) => return Ok(()),
        // Any other error may be an earlier trainer's doing, since it can lock the terminal.
        opened => opened?,
    };
    // SAFETY: the file is open, and this request takes no argument.
    match unsafe { libc::ioctl(terminal.as_raw_fd(), libc::TIOCNOTTY) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
