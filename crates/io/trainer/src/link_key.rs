//! Decrypts the messages that a trainer sends through a launcher, which may store them or carry them over a network.
//!
//! An encrypted message is a new X25519 public key, followed by *records* of AES-256-GCM. Each message has its own key,
//! since any child process of the script may send one. `spec/trainer-link.md` specifies them.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::error::Unspecified;
use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use base64::prelude::{BASE64_STANDARD, Engine};

const PUBLIC_KEY_BYTES: usize = 32;
/// The length of every record but a message's last, with its tag.
const RECORD_BYTES: usize = (1 << 16) + 16;
const LABEL: &[u8] = b"wardround link v1";

/// The agent's key pair for one trainer process. It is never stored.
pub(crate) struct LinkKey {
    private: PrivateKey,
    public: Vec<u8>,
}

/// The state of one message that is being decrypted.
#[derive(Default)]
pub(crate) struct Decryption {
    cipher: Option<LessSafeKey>,
    records: u64,
    /// The start of the sender's key, or of the next record.
    begun: Vec<u8>,
}

impl LinkKey {
    pub fn generate() -> io::Result<Self> {
        let private = PrivateKey::generate(&X25519).map_err(io::Error::other)?;
        let public = private.compute_public_key().map_err(io::Error::other)?.as_ref().to_vec();
        Ok(Self { private, public })
    }

    /// The public key, as a task gives it.
    pub fn public_text(&self) -> String {
        BASE64_STANDARD.encode(&self.public)
    }

    fn cipher_for(&self, sender: &[u8]) -> Result<LessSafeKey, Unspecified> {
        agree(&self.private, UnparsedPublicKey::new(&X25519, sender), Unspecified, |shared| {
            let (secret, info) = (Salt::new(HKDF_SHA256, LABEL).extract(shared), [sender, &self.public]);
            Ok(LessSafeKey::new(UnboundKey::from(secret.expand(&info, &AES_256_GCM)?)))
        })
    }
}

impl Decryption {
    /// Takes the message's next bytes, and returns what can be decrypted so far. `None` if the message is damaged.
    pub fn take(&mut self, key: &LinkKey, bytes: &[u8], is_the_end: bool) -> Option<Vec<u8>> {
        self.begun.extend_from_slice(bytes);
        if self.cipher.is_none() && (self.begun.len() >= PUBLIC_KEY_BYTES || is_the_end) {
            self.cipher = Some(key.cipher_for(self.begun.get(..PUBLIC_KEY_BYTES)?).ok()?);
            self.begun.drain(..PUBLIC_KEY_BYTES);
        }
        let mut plain = Vec::new();
        while self.begun.len() >= RECORD_BYTES || (is_the_end && !self.begun.is_empty()) {
            let (length, mut nonce) = (self.begun.len().min(RECORD_BYTES), [0; NONCE_LEN]);
            nonce[..8].copy_from_slice(&self.records.to_le_bytes());
            let (nonce, record) = (Nonce::assume_unique_for_key(nonce), &mut self.begun[..length]);
            plain.extend_from_slice(self.cipher.as_ref()?.open_in_place(nonce, Aad::empty(), record).ok()?);
            self.begun.drain(..length);
            self.records += 1;
        }
        Some(plain)
    }
}
