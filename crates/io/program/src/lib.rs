//! What the `wardround` and `wardround-sim` programs share, so that they print, log and allocate alike.

#[cfg(target_os = "linux")]
pub mod allocator;
pub mod files;
pub mod log_queue;
pub mod output;
mod panics;

use std::io::{self, IsTerminal, Write};
use std::process::ExitCode;

use anstream::adapter::strip_str;
use anyhow::Result;
use tracing_subscriber::EnvFilter;

pub use crate::panics::LACK_OF_THREADS;

/// Sets up the allocator and the log, runs the program's `body`, and reports its error if it fails.
///
/// Call it before any thread starts.
pub fn main(body: impl FnOnce() -> Result<()>) -> ExitCode {
    #[cfg(target_os = "linux")]
    allocator::limit_hoarding();
    start_logging();
    panics::report_those_of_the_machine(report);
    let outcome = body().and_then(|()| output::check_printed());
    log_queue::drain();
    let Err(error) = outcome else { return ExitCode::SUCCESS };
    report(&format!("{error:#}"));
    ExitCode::FAILURE
}

fn report(error: &str) {
    if logs_json() {
        tracing::error!("{error}");
    } else {
        let line = strip_str(&format!("error: {error}\n")).to_string();
        _ = log_queue::Writer.write_all(line.as_bytes());
    }
    log_queue::drain();
}

fn start_logging() {
    let filter = EnvFilter::try_from_env("WARDROUND_LOG")
        .unwrap_or_else(|_| "warn,openraft=off,wardround=info".into());
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_target(false);
    let logs = logs.with_writer(|| log_queue::Writer).log_internal_errors(false);
    if logs_json() {
        logs.json().flatten_event(true).init();
    } else {
        logs.with_ansi(io::stderr().is_terminal()).init();
    }
}

fn logs_json() -> bool {
    std::env::var("WARDROUND_LOG_FORMAT").is_ok_and(|format| format == "json")
}
