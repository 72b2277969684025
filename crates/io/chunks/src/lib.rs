//! One store of hash-checked chunks for every large object: uploads, sums, models, steps and optimizer state.
//!
//! An [`Object`] is named by the plain BLAKE3 hash of its bytes. Its chunks are subtrees of that hash, so a [`Manifest`]
//! of their hashes can be checked against the name, and each chunk against the manifest. Nothing is ever held whole.
//!
//! An object begins as a [`Draft`], which takes chunks in any order and from any number of threads. A draft outlives its
//! process, so a transfer goes on from its last good chunk. A draft that has a *base*, such as the version before it,
//! stores only the chunks that differ from a stored copy.
//!
//! An upload or a sum is needed only during its round, and is copied before its hash is known. It is a [`Spool`].
//!
//! Every call blocks. `journal/chunk-store.md` has the design.
//!
//! ```
//! use wardround_chunks::{ChunkStore, Chunking, Manifest};
//! use wardround_disk::Disk;
//!
//! let folder = tempfile::tempdir()?;
//! let here = ChunkStore::open(Disk::open(folder.path().join("here"))?)?;
//! let there = ChunkStore::open(Disk::open(folder.path().join("there"))?)?;
//! let (bytes, chunking) = (vec![7; 1_000_000], Chunking::new(1_000_000)?);
//! let draft = here.draft("made", chunking, None)?;
//! draft.fill_from(&bytes[..])?;
//! let object = draft.finish()?;
//!
//! // The receiver needs to trust only the object's hash.
//! let mut copy = there.draft("fetched", chunking, None)?;
//! copy.expect(&Manifest::parse(object.hash(), chunking, object.manifest().as_bytes())?)?;
//! for chunk in copy.missing() {
//!     copy.put(chunk, &object.chunk(chunk)?)?;
//! }
//! assert_eq!(copy.finish()?.hash(), wardround_identity::Digest::of(&bytes));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod catalogue;
mod chunking;
mod draft;
mod error;
mod file;
mod manifest;
mod object;
mod room;
mod salvage;
mod sketch;
mod spool;
mod store;

pub use chunking::Chunking;
pub use draft::Draft;
pub use error::Error;
pub use manifest::Manifest;
pub use object::Object;
pub use room::check_room;
pub use salvage::Salvage;
pub use spool::{Chunk, Spool};
pub use store::ChunkStore;
