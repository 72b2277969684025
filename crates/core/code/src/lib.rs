//! A study's *signed code*: the files of its trainer, which the charter names by the hash of their archive.
//!
//! [`Selection`] chooses the files in a data scientist's folder. [`Code`] is those files with their archive, and unpacks
//! them at a hospital. [`Package`] is something that the code needs and that the hospital installs.

mod archive;
mod package;
mod selection;

pub use archive::{BadCode, Code, MAX_CODE_BYTES, MAX_FILES};
pub use package::{BadPackage, Package};
pub use selection::{BadFolder, Selected, Selection};
