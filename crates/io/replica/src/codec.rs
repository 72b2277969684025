//! The encoding of all that is stored or sent, which is `postcard`.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(value).map_err(io::Error::other)
}

/// Bytes that are left over are an error too. They may be a field that a later release added, and to pass over it would
/// let this node's state drift from the others'.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(io::Error::new(io::ErrorKind::InvalidData, "it is longer than expected")),
        Err(error) => Err(io::Error::new(io::ErrorKind::InvalidData, error)),
    }
}
