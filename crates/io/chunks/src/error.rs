use std::io;
use std::path::PathBuf;

use wardround_disk::Fault;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Disk(#[from] io::Error),
    /// The file that was to be stored could not be read. That says nothing about the store's own disk.
    #[error(transparent)]
    Source(io::Error),
    #[error("{len} bytes are more than the {most} that one object may have")]
    TooLarge { len: u64, most: u64 },
    #[error("the list of chunks is not this object's; fetch it from another node")]
    WrongManifest,
    #[error("these bytes are not chunk {0} of this object; fetch it from another node")]
    WrongChunk(usize),
    #[error("its bytes do not match its hash")]
    WrongHash,
    #[error("chunk {0} has not been stored yet")]
    Missing(usize),
    #[error("another transfer is writing {0}; try again when it has ended")]
    Busy(String),
    #[error("the disk failed to sync {0}, so none of it can be trusted; send it again")]
    Unsynced(PathBuf, Fault),
    #[error("chunk {chunk} of {path} is damaged; repair it from another copy")]
    DamagedChunk { path: PathBuf, chunk: usize },
    #[error("{0} is damaged, or a file whose chunks it shares is gone; store it again from another copy")]
    Damaged(PathBuf),
}

impl Error {
    /// What the error says about the store's own disk, if anything.
    pub fn fault(&self) -> Option<Fault> {
        match self {
            Self::Disk(error) => Some(Fault::of(error)),
            Self::Unsynced(_, fault) => Some(*fault),
            _ => None,
        }
    }
}

/// Every error but the disk's own says that some bytes are not what they should be, or are not there yet.
impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        match error {
            Error::Disk(error) | Error::Source(error) => error,
            other => Self::new(io::ErrorKind::InvalidData, other),
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, Error>;
