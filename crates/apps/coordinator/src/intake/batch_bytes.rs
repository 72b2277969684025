//! The bytes of a batch: the sum of its uploads' words, each upload's commitments, and a hash of all that.
//!
//! The words lie as they do in an upload, so a range of rows is a range of bytes. The commitments are in the order of the
//! batch's sites in the log. The hash is made once, by the batch's maker, and goes wherever the batch goes. So a node can
//! tell a bit that flipped in its own memory or disk from a site's fault.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use wardround_identity::Digest;
use wardround_protocol::UploadFormat;

use super::buffers::Buffer;

const HASH_BYTES: usize = 32;

/// A batch that matched its hash when it came here.
pub struct BatchBytes(Buffer);

impl BatchBytes {
    /// The length of a batch of so many uploads.
    pub fn len_for(format: &UploadFormat, uploads: usize) -> usize {
        Self::commitments(format, uploads).end + HASH_BYTES
    }

    /// Where a batch of so many uploads has their commitments.
    pub fn commitments(format: &UploadFormat, uploads: usize) -> Range<usize> {
        let start = format.word_bytes() as usize;
        start..start + uploads * format.commitment_bytes() as usize
    }

    /// Writes the hash of a new batch into its last bytes.
    pub fn finish(mut buffer: Buffer) -> Self {
        let (content, hash) =
            buffer.split_last_chunk_mut::<HASH_BYTES>().expect("a batch has room for its hash");
        *hash = *Digest::of_large(content).as_bytes();
        Self(buffer)
    }

    /// Takes a batch from a peer or a disk, unless it is damaged.
    pub fn checked(buffer: Buffer) -> Option<Self> {
        Some(Self(buffer)).filter(Self::is_sound)
    }

    /// Whether it still matches its hash. This reads all of it.
    pub fn is_sound(&self) -> bool {
        let parts = self.0.split_last_chunk::<HASH_BYTES>();
        parts.is_some_and(|(content, hash)| Digest::of_large(content).as_bytes() == hash)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    /// The bytes without a copy. They keep the buffer out of its pool for as long as they live.
    pub fn share(self: &Arc<Self>) -> Bytes {
        struct Shared(Arc<BatchBytes>);
        impl AsRef<[u8]> for Shared {
            fn as_ref(&self) -> &[u8] {
                self.0.bytes()
            }
        }
        Bytes::from_owner(Shared(self.clone()))
    }

    /// A copy in `buffer` that `change` has seen, and that need not match its hash.
    pub fn changed_copy(&self, mut buffer: Buffer, change: impl FnOnce(&mut [u8])) -> Self {
        buffer.copy_from_slice(self.bytes());
        change(&mut buffer);
        Self(buffer)
    }
}
