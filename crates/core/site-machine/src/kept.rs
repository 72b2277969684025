//! A site's last upload, as it is kept for a reboot and for an inquest.
//!
//! On disk it is the masked words, and then the *record* of the trailer. It needs no checksum, because the site has
//! signed the hashes of both.

use bytes::Bytes;
use wardround_identity::{Digest, PublicKey, codec};
use wardround_protocol::Trailer;

use crate::wraps::Wraps;

/// An upload whose words and trailer the site has both signed.
#[derive(Clone)]
pub(crate) struct Kept {
    pub round: u64,
    pub words: Bytes,
    pub trailer: Trailer,
    /// In memory only.
    pub wraps: Wraps,
}

impl Kept {
    /// What follows the words on disk: the encoded trailer with its statement, and then the length of that.
    pub fn record(&self) -> Bytes {
        let mut record = codec::encode(&self.trailer);
        record.extend((record.len() as u64).to_le_bytes());
        record.into()
    }

    /// Reads the words and the record, if both are whole and this key has signed them.
    pub fn read(file: &Bytes, signer: &PublicKey) -> Option<Self> {
        let (rest, length) = file.split_last_chunk()?;
        let end_of_words = rest.len().checked_sub(u64::from_le_bytes(*length).try_into().ok()?)?;
        let trailer: Trailer = codec::decode(&rest[end_of_words..]).ok()?;
        let (words, signed) = (file.slice(..end_of_words), &trailer.signed.body);
        let is_whole = trailer.is_signed_by(signer) && Digest::of(&words) == signed.words;
        is_whole.then_some(Self { round: signed.round, words, trailer, wraps: Wraps::default() })
    }
}
