//! Reports two kinds of panic as plain errors, because they come from the machine and not from a bug.
//!
//! The standard library, Tokio and Rayon panic if a thread cannot be started, and `println!` does if the output cannot
//! be written. They offer no other way to learn of it, so this goes by their messages.

use std::panic;

/// What to say when a thread cannot be started.
pub const LACK_OF_THREADS: &str =
    "cannot start a thread (free some memory, or raise `ulimit -u` or the service's TasksMax)";
const NO_THREAD: [&str; 3] = ["spawn worker thread", "failed to spawn thread", "ThreadPoolBuildError"];
const NO_OUTPUT: [&str; 2] = ["failed printing to stdout: ", "failed printing to stderr: "];

/// From now on such a panic ends the program at once, which is as safe as a crash. `report` is given the error.
pub(crate) fn report_those_of_the_machine(report: fn(&str)) {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| match info.payload_as_str().and_then(in_plain_words) {
        Some(error) => {
            report(&error);
            std::process::exit(1)
        }
        None => usual(info),
    }));
}

fn in_plain_words(message: &str) -> Option<String> {
    if let Some(cause) = NO_OUTPUT.iter().find_map(|start| message.strip_prefix(start)) {
        return Some(format!("cannot write the output: {cause}"));
    }
    NO_THREAD.iter().any(|words| message.contains(words)).then(|| format!("{LACK_OF_THREADS}: {message}"))
}
