//! Values as the store's files hold them: in whole pages, under a checksum.

use std::io;

use serde::Serialize;

use crate::codec::{decode, encode};

pub(super) const PAGE_BYTES: usize = 4096;
const FORMAT: u8 = 1;

/// A checksum, the length of what it covers, the format and the value, and zeros up to the end of a page.
pub(super) fn seal(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let body = encode(&(FORMAT, value))?;
    let mut sealed = [blake3::hash(&body).as_bytes(), &(body.len() as u64).to_le_bytes()[..], &body].concat();
    sealed.resize(sealed.len().next_multiple_of(PAGE_BYTES), 0);
    Ok(sealed)
}

/// The value at the start of `bytes` and the room that it takes, or `None` if no whole one is there.
pub(super) fn unseal<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<Option<(T, usize)>> {
    let checked = || {
        let (checksum, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let (len, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*len).try_into().ok()?)?;
        let room = (bytes.len() - rest.len()).next_multiple_of(PAGE_BYTES);
        Some((body.split_first().filter(|_| blake3::hash(body) == *checksum)?, room))
    };
    match checked() {
        None => Ok(None),
        // The checksum shows that this is no damage, so the file must not be set aside.
        Some(((&FORMAT, value), room)) => decode(value).map(|value| Some((value, room))).map_err(|error| {
            io::Error::other(format!("a record cannot be read ({error}); run the version that wrote it"))
        }),
        Some(((other, _), _)) => {
            Err(io::Error::other(format!("it has format {other}; run the version that wrote it")))
        }
    }
}
