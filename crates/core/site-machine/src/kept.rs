//! A site's last upload, as it is kept for a reboot and for an inquest.
//!
//! On disk it is the masked words, and then the *record* of the trailer. It needs no checksum, because the site has
//! signed the hashes of both.

use std::sync::Arc;

use bytes::Bytes;
use wardround_identity::{Digest, PublicKey, codec};
use wardround_model::{ReadRange, Stored};
use wardround_protocol::Trailer;

use crate::MaskedWords;

/// An upload whose words and trailer the site has both signed.
#[derive(Clone)]
pub(crate) struct Kept {
    pub round: u64,
    pub words: MaskedWords,
    pub trailer: Trailer,
}

/// Far more than any record has. It keeps a damaged length from filling the memory.
const LONGEST_RECORD: usize = 64 << 20;

impl Kept {
    /// What follows the words on disk: the encoded trailer with its statement, and then the length of that.
    pub fn record(&self) -> Bytes {
        let mut record = codec::encode(&self.trailer);
        record.extend((record.len() as u64).to_le_bytes());
        record.into()
    }

    /// Reads the words and the record, if both are whole and this key has signed them.
    pub fn read(file: Arc<dyn Stored>, signer: &PublicKey) -> Option<Self> {
        let (read, end) = (|range| (&*file).read(range).ok(), (file.size() as usize).checked_sub(8)?);
        let length = u64::from_le_bytes(read(end..end + 8)?.try_into().ok()?) as usize;
        let end_of_words = end.checked_sub(length).filter(|_| length <= LONGEST_RECORD)?;
        let trailer: Trailer = codec::decode(&read(end_of_words..end)?).ok()?;
        let mut hasher = blake3::Hasher::new();
        file.visit(0..end_of_words as u64, &mut |bytes| _ = hasher.update(bytes)).ok()?;
        let (words, signed) = (MaskedWords::in_file(file, end_of_words as u64), &trailer.signed.body);
        let is_whole = trailer.is_signed_by(signer) && Digest::from(hasher.finalize()) == signed.words;
        is_whole.then_some(Self { round: signed.round, words, trailer })
    }
}
