//! The operating system's errors name no file and no remedy. These do.

use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::io::Errno;

/// Adds to an error what was being done, to which file, and what to do about it.
pub trait Explain<T> {
    fn explain(self, action: &str, path: &Path) -> io::Result<T>;
}

impl<T> Explain<T> for io::Result<T> {
    fn explain(self, action: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let problem = match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
                    "the disk is full; free some space or move the folder to a larger disk, then start again"
                        .to_owned()
                }
                ErrorKind::PermissionDenied => format!("{error}; run as the user who owns the folder"),
                _ => error.to_string(),
            };
            io::Error::new(kind_of(&error), format!("cannot {action} {}: {problem}", path.display()))
        })
    }
}

/// The standard library has no kind for running out of file handles, which callers must tell from a failing disk.
fn kind_of(error: &io::Error) -> io::ErrorKind {
    match Errno::from_io_error(error) {
        Some(Errno::MFILE | Errno::NFILE) => io::ErrorKind::ResourceBusy,
        _ => error.kind(),
    }
}
