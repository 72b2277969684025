//! What a command prints: sentences for people, or JSON for scripts. Progress, warnings and errors go to stderr.

use std::fmt::{self, Display};
use std::io::{self, Write};
use std::sync::OnceLock;

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct Output {
    /// Print the result as one line of JSON
    #[arg(long, global = true, display_order = 900)]
    pub json: bool,
}

impl Output {
    pub fn print(self, value: impl Serialize, text: impl Display) -> Result<()> {
        if self.json {
            crate::println!("{}", serde_json::to_string(&value)?);
        } else {
            crate::println!("{text}");
        }
        check_printed()
    }
}

/// Replaces the standard macro, which panics if stdout is closed or full. A command finishes its work all the same, and
/// [`main`](crate::main) then reports the failure, unless only a reader such as `head` has left.
#[macro_export]
macro_rules! print {
    ($($text:tt)*) => { $crate::output::to_stdout(format_args!($($text)*)) };
}

/// Like [`print!`], with a line break.
#[macro_export]
macro_rules! println {
    ($($text:tt)*) => { $crate::output::to_stdout(format_args!("{}\n", format_args!($($text)*))) };
}

/// Replaces the standard macro, which panics if stderr is closed or full.
#[macro_export]
macro_rules! eprintln {
    ($($text:tt)*) => { $crate::output::to_stderr(format_args!("{}\n", format_args!($($text)*))) };
}

/// The first failure to write to stdout.
static UNPRINTED: OnceLock<io::Error> = OnceLock::new();

#[doc(hidden)]
pub fn to_stdout(text: fmt::Arguments) {
    let mut stdout = anstream::stdout().lock();
    if let Err(error) = stdout.write_fmt(text).and_then(|()| stdout.flush())
        && error.kind() != io::ErrorKind::BrokenPipe
    {
        _ = UNPRINTED.set(error);
    }
}

#[doc(hidden)]
pub fn to_stderr(text: fmt::Arguments) {
    _ = anstream::stderr().write_fmt(text);
}

pub(crate) fn check_printed() -> Result<()> {
    match UNPRINTED.get() {
        Some(error) => bail!("cannot write the output: {error}; any change that the command made stands"),
        None => Ok(()),
    }
}

/// Counts it as success when a reader such as `head` has seen enough and left. That suits a command that only prints,
/// and may go on for long.
pub fn until_reader_leaves(outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
        outcome => outcome,
    }
}

/// A bar on stderr, drawn only if that is a terminal, and wiped when dropped.
pub fn progress(what: String, total_bytes: Option<u64>) -> ProgressBar {
    let (bar, template) = match total_bytes {
        Some(total) => (
            ProgressBar::new(total),
            "{msg} {wide_bar} {decimal_bytes} of {decimal_total_bytes}, {decimal_bytes_per_sec}, {eta} left",
        ),
        None => (ProgressBar::no_length(), "{msg} {spinner} {decimal_bytes}, {decimal_bytes_per_sec}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    bar.with_style(style).with_message(what).with_finish(ProgressFinish::AndClear)
}

/// Like [`progress`], for work that is counted in files. The caller sets its message and length.
pub fn progress_in_files() -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {pos} of {len} files").expect("the template is valid");
    ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear)
}
