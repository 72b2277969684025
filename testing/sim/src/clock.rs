//! The error of a node's wall clock, which the `shift_clock` fault sets.
//!
//! The runner writes it to a file, and the node's process reads that. The program's `interpose` module then adds it to
//! every reading of the wall clock, so the node's own code needs no seam.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

static ERROR_S: AtomicI64 = AtomicI64::new(0);

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// How many seconds this process's wall clock is ahead.
pub fn error_s() -> i64 {
    ERROR_S.load(Relaxed)
}

/// Puts the clock of the process that follows `file` this far ahead.
pub(crate) fn set(file: &Path, hours: f64) -> io::Result<()> {
    fs::write(file, ((hours * 3600.0).round() as i64).to_string())
}

/// Keeps this process's clock as wrong as `file` says, from now on.
pub(crate) fn follow(file: PathBuf) {
    let look = move || {
        // The file is missing before the first fault, and empty for a moment while it is written.
        if let Some(error_s) = fs::read_to_string(&file).ok().and_then(|text| text.parse().ok()) {
            ERROR_S.store(error_s, Relaxed);
        }
    };
    look();
    thread::spawn(move || {
        loop {
            thread::sleep(LOOK_INTERVAL);
            look();
        }
    });
}
