//! The only way to durable files.
//!
//! Killing a process loses nothing that it wrote, since the kernel still holds it, so a missing fsync passes
//! every ordinary crash test. All durable writes therefore go through a [`Disk`], whose device can be swapped
//! for one that really forgets: see `testing/faulty-disk`.
//!
//! The rules are those of POSIX: a file's bytes are durable after [`File::sync`], and its name after
//! [`Disk::sync_dir`]. Every call blocks.

mod device;
mod error;
mod file;
mod folder;
mod format;
mod hidden_limits;
mod local;
mod memory;
mod spare_files;
mod volume;
mod waits;

pub use device::{Device, Plain};
pub use error::{Explain, Fault};
pub use file::File;
pub use folder::Disk;
pub use local::create_folder;
pub use volume::{OpenFile, Volume};
pub use waits::Wait;
