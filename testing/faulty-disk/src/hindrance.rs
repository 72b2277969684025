//! Writes that hang, or take many times as long as they should.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

/// The least time that a sync is taken to need, which is about an SSD's. A file system in memory needs none.
pub(super) const QUICKEST_SYNC: Duration = Duration::from_millis(1);
/// How often a waiting write looks whether the hindrance has ended.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// What holds up the changes to a disk. Reads are not held up, as the kernel's cache would serve most of them.
#[derive(Clone, Debug, PartialEq)]
pub struct Hindrance {
    /// The subfolders in which no change returns. The empty name stands for the whole disk.
    pub hanging: Vec<String>,
    /// Every change takes this many times as long as it otherwise would.
    pub slowdown: f64,
}

/// The file through which another process sets a disk's [`Hindrance`].
#[derive(Debug)]
pub(super) struct Marker {
    pub file: PathBuf,
}

/// What a change is made to.
#[derive(Clone, Copy)]
pub(super) enum Target<'a> {
    Name(&'a Path),
    File(&'a fs::File),
}

impl Marker {
    pub fn set(&self, hindrance: &Hindrance) -> io::Result<()> {
        if hindrance.hanging.is_empty() && hindrance.slowdown <= 1.0 {
            return super::unless_missing(fs::remove_file(&self.file));
        }
        let hanging: String = hindrance.hanging.iter().map(|folder| format!("{folder}\n")).collect();
        let draft = self.file.with_added_extension("draft");
        fs::write(&draft, format!("{}\n{hanging}", hindrance.slowdown))?;
        fs::rename(draft, &self.file)
    }

    /// Returns once `target` does not hang.
    pub fn wait_while_hanging(&self, target: Target) {
        let hangs = |hindrance: Hindrance| {
            let path = match target {
                Target::Name(path) => path.to_owned(),
                Target::File(file) => {
                    fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap_or_default()
                }
            };
            // The target is a file in the subfolder, or the subfolder itself.
            let is_in = |folder: &String| {
                folder.is_empty() || path.iter().rev().take(2).any(|name| name == &**folder)
            };
            hindrance.hanging.iter().any(is_in)
        };
        while self.get().is_some_and(hangs) {
            std::thread::sleep(LOOK_INTERVAL);
        }
    }

    /// Makes a change, and then waits until it has taken as long as on the slower disk. It is taken to need `least`.
    pub fn slowly<T>(&self, least: Duration, change: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let done = change();
        let needed = began.elapsed().max(least);
        while let Some(hindrance) = self.get()
            && let Some(left) = needed.mul_f64(hindrance.slowdown).checked_sub(began.elapsed())
        {
            std::thread::sleep(left.min(LOOK_INTERVAL));
        }
        done
    }

    pub fn get(&self) -> Option<Hindrance> {
        let text = fs::read_to_string(&self.file).ok()?;
        let mut lines = text.lines();
        Some(Hindrance { slowdown: lines.next()?.parse().ok()?, hanging: lines.map(String::from).collect() })
    }
}
