//! Values as the store's files hold them: in whole pages, under a checksum.

use std::io;

use serde::Serialize;

use crate::codec::{decode, encode};

pub(super) const PAGE_BYTES: usize = 4096;
const FORMAT: u8 = 2;

/// A checksum, the length of what it covers, the format and the value, and zeros up to the end of a page.
pub(super) fn seal(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let body = encode(&(FORMAT, value))?;
    let mut sealed = [blake3::hash(&body).as_bytes(), &(body.len() as u64).to_le_bytes()[..], &body].concat();
    sealed.resize(sealed.len().next_multiple_of(PAGE_BYTES), 0);
    Ok(sealed)
}

/// The value at the start of `bytes`, or `None` if no whole one is there.
pub(super) fn unseal<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<Option<T>> {
    let checked = || {
        let (checksum, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let (len, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u64::from_le_bytes(*len).try_into().ok()?)?;
        body.split_first().filter(|_| blake3::hash(body) == *checksum)
    };
    // A good checksum shows that this is no damage, so the file must not be set aside.
    match checked() {
        None => Ok(None),
        Some((&FORMAT, value)) => decode(value).map(Some).map_err(undecodable),
        Some((..FORMAT, _)) => Err(io::Error::other(
            "an earlier release wrote it; use that release, or convert its node's folder with `wardround migrate`",
        )),
        Some(_) => Err(io::Error::other("a later release wrote it; use that release")),
    }
}

pub(super) fn undecodable(error: io::Error) -> io::Error {
    io::Error::other(format!("a record cannot be read ({error}); run the version that wrote it"))
}
