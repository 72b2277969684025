//! Sorts a trainer's failure to start into one of a few causes, by the errors that it has printed.
//!
//! A script often fails before it has imported our package, and may not be Python at all, so it cannot be asked. Its
//! standard error is read only after a start has failed. A trainer that starts at once keeps the agent's own.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use wardround_program::log_queue;
use wardround_protocol::StartFailure;

use crate::output;

/// How much of the output's end is kept. A launcher prints a report of its own after the script's traceback.
const KEPT_BYTES: usize = 32 << 10;
/// How long the output may take to end once the trainer has been killed.
const LAST_WAIT: Duration = Duration::from_secs(2);

/// What an error's line has for each cause, in lower case. The first that fits counts, so a GPU's library or memory is the GPU.
const SIGNS: [(StartFailure, &[&str]); 5] = [
    (
        StartFailure::MissingPackage,
        &["modulenotfounderror", "packagenotfounderror", "there is no package called"],
    ),
    (
        StartFailure::File,
        &["filenotfounderror", "permissionerror", "isadirectoryerror", "notadirectoryerror"],
    ),
    (StartFailure::Gpu, &["cuda", "cudnn", "cublas", "nccl", "nvidia", "nvml", "rocm", "gpu"]),
    (
        StartFailure::Memory,
        &[
            "memoryerror",
            "arraymemoryerror",
            "outofmemoryerror",
            "cannot allocate",
            "can't allocate",
            "out of memory",
        ],
    ),
    (StartFailure::MissingPackage, &["importerror", "cannot open shared object file"]),
];
const SIGNS_OF_A_FILE: [&str; 5] = [
    "no such file",
    "permission denied",
    "read-only file system",
    "no space left",
    "cannot open the connection",
];

/// The end of what a trainer has written to its standard error.
pub(crate) struct Errors(watch::Receiver<Vec<u8>>);

impl Errors {
    /// Returns a standard error for a trainer. All that it writes there is passed on to `log`.
    pub fn tap(mut log: File) -> io::Result<(OwnedFd, Self)> {
        let (ours, theirs) = output::stream_like(&log)?;
        let (kept, errors) = watch::channel(Vec::new());
        log_queue::spawn_relay(move || {
            let (mut ours, mut piece) = (File::from(ours), [0; 8 << 10]);
            loop {
                let piece = match ours.read(&mut piece) {
                    Ok(count @ 1..) => &piece[..count],
                    Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                    _ => break,
                };
                _ = log.write_all(piece);
                kept.send_modify(|kept| {
                    kept.extend_from_slice(piece);
                    kept.drain(..kept.len().saturating_sub(KEPT_BYTES));
                });
            }
        });
        Ok((theirs, Self(errors)))
    }

    /// Waits for the end of the output, and returns the cause that it shows, if any.
    pub async fn cause(mut self) -> Option<StartFailure> {
        _ = timeout(LAST_WAIT, async { while self.0.changed().await.is_ok() {} }).await;
        cause_in(&String::from_utf8_lossy(&self.0.borrow()))
    }
}

/// Only the lines of errors count, the last first. Warnings and quoted source often speak of GPUs and files too.
fn cause_in(output: &str) -> Option<StartFailure> {
    let mut lines = output.lines().rev().map(without_rank).filter(|line| is_an_error(line));
    lines.find_map(|line| {
        let line = line.to_lowercase();
        let has_any = |signs: &[&str]| signs.iter().any(|sign| has_words(&line, sign));
        let found = SIGNS.iter().find(|(_, signs)| has_any(signs)).map(|&(cause, _)| cause);
        found.or(has_any(&SIGNS_OF_A_FILE).then_some(StartFailure::File))
    })
}

/// `torchrun` puts `[rank0]: ` before each line of a traceback, and `srun --label` puts `0: `.
fn without_rank(line: &str) -> &str {
    let is_a_rank = |label: &str| label.starts_with("[rank") || label.trim().parse::<u32>().is_ok();
    line.split_once(": ").filter(|(label, _)| is_a_rank(label)).map_or(line, |(_, rest)| rest)
}

/// Python's last line begins with the exception's name, and R's with `Error`. Python also says when it cannot open the script.
fn is_an_error(line: &str) -> bool {
    let first_word = line.split([' ', ':']).next().unwrap_or_default();
    first_word.ends_with("Error") || first_word.ends_with("Exception") || line.contains(": can't open file ")
}

/// Whether the line has these words with no letter before them, as in `torch.cuda` or `libcuda.so` but not `barracuda`.
fn has_words(line: &str, words: &str) -> bool {
    let begins_a_word = |before: &str| !before.trim_end_matches("lib").ends_with(char::is_alphabetic);
    line.match_indices(words).any(|(at, _)| begins_a_word(&line[..at]))
}

#[cfg(test)]
mod tests {
    use StartFailure::*;
    use wardround_fuzz::{Shape, fuzz};

    use super::*;

    #[test]
    fn the_last_error_decides_and_no_warning_or_line_of_source_does() {
        for (output, cause) in [
            ("ModuleNotFoundError: No module named 'nvidia'", Some(MissingPackage)),
            ("ImportError: cannot import name 'A' from 'monai'", Some(MissingPackage)),
            ("Error in library(glmnet) : there is no package called ‘glmnet’", Some(MissingPackage)),
            ("FileNotFoundError: [Errno 2] No such file or directory: '/gpu/a.csv'", Some(File)),
            ("python: can't open file '/a/train.py': [Errno 2] No such file or directory", Some(File)),
            ("OSError: [Errno 30] Read-only file system: 'cache'", Some(File)),
            ("numpy._core._exceptions._ArrayMemoryError: Unable to allocate 7 TiB", Some(Memory)),
            ("RuntimeError: DefaultCPUAllocator: can't allocate memory", Some(Memory)),
            ("ImportError: libcudnn.so.9: cannot open shared object file", Some(Gpu)),
            ("AssertionError: Torch not compiled with CUDA enabled", Some(Gpu)),
            (
                "[rank1]: torch.OutOfMemoryError: CUDA out of memory\ntorch.ChildFailedError: \n====",
                Some(Gpu),
            ),
            ("ImportError: no apex\nDuring handling, another exception occurred:\nMemoryError", Some(Memory)),
            ("W Could not find cuda drivers\n    raise FileNotFoundError(path)\nKeyError: 'barracuda'", None),
        ] {
            assert_eq!(cause_in(output), cause, "{output}");
        }
    }

    #[test]
    fn nothing_that_a_trainer_prints_upsets_the_diagnosis() {
        fuzz("diagnosis", Shape::Text, &["[rank0]: OSError: İ libcuda.so\n".into()], |bytes| {
            cause_in(&String::from_utf8_lossy(bytes)).is_some()
        });
    }
}
