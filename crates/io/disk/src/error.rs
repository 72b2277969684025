//! The operating system's errors name no file and no remedy. These do.

use std::io::{self, ErrorKind};
use std::path::Path;

use rustix::io::Errno;

/// What a failed operation says about the disk. Every store acts on it alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The disk, its table of files or a quota is full. The program goes on, and takes on less.
    Full,
    /// The machine lacks memory or file handles. That says nothing about the file, and the work can be tried again.
    Shortage,
    /// The disk cannot be trusted with this file.
    Broken,
}

impl Fault {
    pub fn of(error: &io::Error) -> Self {
        match kind_of(error) {
            ErrorKind::StorageFull => Self::Full,
            ErrorKind::OutOfMemory | ErrorKind::ResourceBusy => Self::Shortage,
            _ => Self::Broken,
        }
    }
}

/// Adds to an error what was being done, to which file, and what to do about it.
pub trait Explain<T> {
    fn explain(self, action: &str, path: &Path) -> io::Result<T>;
}

impl<T> Explain<T> for io::Result<T> {
    fn explain(self, action: &str, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let problem = match error.kind() {
                ErrorKind::QuotaExceeded => {
                    "this user's disk quota is used up; raise it, or free some space".to_owned()
                }
                ErrorKind::StorageFull | ErrorKind::FileTooLarge => {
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
/// It has three kinds for a lack of room, which they need not tell apart.
fn kind_of(error: &io::Error) -> io::ErrorKind {
    match Errno::from_io_error(error) {
        Some(Errno::MFILE | Errno::NFILE) => io::ErrorKind::ResourceBusy,
        _ if matches!(error.kind(), ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge) => {
            ErrorKind::StorageFull
        }
        _ => error.kind(),
    }
}
