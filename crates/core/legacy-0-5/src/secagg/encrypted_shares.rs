//! What one dealer sends one holder: three encrypted shares, and a public commitment to each.

use std::fmt;

use aes_gcm::aead::{Aead, Payload};
use aes_gcm::{Aes256Gcm, KeyInit};
use curve25519_dalek::ristretto::CompressedRistretto;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::secagg::kdf::Label;
use crate::secagg::{HolderIndex, Secret, Share};

/// One holder's three shares of one dealer's secrets, which only that holder can open.
///
/// Three commitments, then the AES-GCM ciphertext of three shares. It is one byte string, which serializes as a single
/// copy: a large round logs hundreds of thousands.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedShares(#[serde(with = "serde_bytes")] [u8; EncryptedShares::BYTES]);

/// Why a holder got no share from a ciphertext.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// The ciphertext was damaged, or made for another holder, holder index or binding.
    #[error(
        "the ciphertext does not decrypt for this holder, holder index and round; complain of its dealer"
    )]
    Unreadable,
    /// The dealer encrypted one share and committed to another.
    #[error("the ciphertext holds a share that its dealer did not commit to; complain of that dealer")]
    BrokenCommitment,
}

/// Framing an honest dealer takes a second preimage. A collision only lets a dealer get itself named.
const COMMITMENT_BYTES: usize = 16;
const HEADER_BYTES: usize = 3 * COMMITMENT_BYTES;
const TAG_BYTES: usize = 16;
/// A fixed nonce is safe here, because each key encrypts one plaintext.
const NONCE: [u8; 12] = [0; 12];

impl EncryptedShares {
    /// The size of every ciphertext.
    pub const BYTES: usize = HEADER_BYTES + 3 * Share::BYTES + TAG_BYTES;

    /// The ciphertext's encoding.
    pub fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    /// Whether the dealer gave `holder_index` this share. If not, the holder who released it is at fault.
    pub fn commits_to(
        &self,
        binding: &[u8; 32],
        holder_index: HolderIndex,
        which: Secret,
        share: &Share,
    ) -> bool {
        self.0.as_chunks().0[which as usize] == commitment(binding, holder_index, which, share)
    }

    pub fn open(
        &self,
        binding: &[u8; 32],
        holder_index: HolderIndex,
        agreed: &CompressedRistretto,
    ) -> Result<[Share; 3], OpenError> {
        let (aad, msg) = self.0.split_at(HEADER_BYTES);
        let plaintext = cipher(binding, holder_index, agreed).decrypt(&NONCE.into(), Payload { msg, aad });
        let plaintext = Zeroizing::new(plaintext.map_err(|_| OpenError::Unreadable)?);
        let share = |which| {
            let share = Share::from_bytes(plaintext.as_chunks().0[which as usize]);
            self.commits_to(binding, holder_index, which, &share)
                .then_some(share)
                .ok_or(OpenError::BrokenCommitment)
        };
        Ok([share(Secret::SelfSeed)?, share(Secret::MaskKey)?, share(Secret::ReportSeed)?])
    }
}

impl fmt::Debug for EncryptedShares {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "EncryptedShares({}..)", hex::encode(&self.0[..4]))
    }
}

fn commitment(
    binding: &[u8; 32],
    holder_index: HolderIndex,
    which: Secret,
    share: &Share,
) -> [u8; COMMITMENT_BYTES] {
    Label::ShareCommitment.bytes(&[binding, &holder_index.to_le_bytes(), &[which as u8], share.as_bytes()])
}

fn cipher(binding: &[u8; 32], holder_index: HolderIndex, agreed: &CompressedRistretto) -> Aes256Gcm {
    let key = Zeroizing::new(Label::SharesKey.bytes::<32>(&[
        binding,
        &holder_index.to_le_bytes(),
        agreed.as_bytes(),
    ]));
    Aes256Gcm::new((&*key).into())
}
