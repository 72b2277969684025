//! Ed25519 signatures over typed statements.

use std::fmt;

use ed25519_dalek::Signer;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::fixed_bytes::fixed_bytes;
use crate::{Digest, codec, passes};

/// Something that can be signed.
pub trait Statement: Serialize {
    /// Unique to the type, so that a signature over one kind of statement never passes for another.
    const DOMAIN: &'static str;

    /// What a signature covers. A type overrides this only if one signature is to stand for several statements.
    fn signed_digest(&self) -> Digest {
        Digest::of_value(Self::DOMAIN, &self)
    }

    /// The key that must have signed, for this to count as the word of `authority`. A type overrides this only if the
    /// authority can let another sign it, and must then check that permission.
    fn signer(&self, authority: &PublicKey) -> Result<PublicKey, BadSignature> {
        Ok(*authority)
    }
}

/// A statement and a signature that may or may not be valid: call [`Signed::verify`].
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

/// A party's identity key. It is wiped when dropped.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey([u8; 32]);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Signature([u8; 64]);

fixed_bytes!(PublicKey, 32);
fixed_bytes!(Signature, 64);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the signature does not match the statement and the signer's key")]
pub struct BadSignature;

impl SigningKey {
    pub fn generate() -> Self {
        Self::from_seed(*Zeroizing::new(rand::random()))
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(&seed))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign<T: Statement>(&self, body: T) -> Signed<T> {
        let signature = self.sign_bytes(&message(&body));
        Signed { body, signature }
    }

    /// The private key in the form that TLS libraries read.
    pub fn to_pkcs8(&self) -> Zeroizing<Vec<u8>> {
        Zeroizing::new([PKCS8_HEADER, self.0.as_bytes()].concat())
    }

    /// A secret for one purpose, which lasts as long as this key and tells nothing about it.
    pub fn derive_secret(&self, domain: &str) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(blake3::derive_key(domain, self.0.as_bytes()))
    }

    /// Another key, which only a holder of this one can work out, and which tells nothing about this one.
    pub(crate) fn derive(&self, domain: &str, value: &impl Serialize) -> Self {
        let material = Zeroizing::new([self.seed(), &codec::encode(value)[..]].concat());
        Self::from_seed(*Zeroizing::new(blake3::derive_key(domain, &material)))
    }

    pub(crate) fn seed(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    pub(crate) fn from_pkcs8(der: &[u8]) -> Option<Self> {
        der.strip_prefix(PKCS8_HEADER)?.try_into().ok().map(Self::from_seed)
    }

    pub(crate) fn sign_bytes(&self, bytes: &[u8]) -> Signature {
        Signature(self.0.sign(bytes).to_bytes())
    }
}

impl PublicKey {
    pub(crate) fn verify_bytes(&self, bytes: &[u8], signature: &Signature) -> Result<(), BadSignature> {
        let holds = || {
            ed25519_dalek::VerifyingKey::from_bytes(&self.0)
                .and_then(|key| key.verify_strict(bytes, &ed25519_dalek::Signature::from_bytes(&signature.0)))
                .is_ok()
        };
        let inputs = Digest::of_value("wardround checked signature v1", &(self, signature, bytes));
        passes(inputs, holds).then_some(()).ok_or(BadSignature)
    }
}

impl<T: Statement> Signed<T> {
    /// Strict: weak keys and malleable signatures are refused, so every verifier gives the same answer.
    pub fn verify(&self, signer: &PublicKey) -> Result<&T, BadSignature> {
        self.body.signer(signer)?.verify_bytes(&message(&self.body), &self.signature)?;
        Ok(&self.body)
    }

    /// The index of the first statement that its signer did not sign, if any. Checking many at once takes about half
    /// the time of [`Self::verify`].
    ///
    /// It passes all that `verify` does, and no forgery. But a signer can craft a signature that only this passes, so
    /// it is not for deciding what goes into the log, or what counts as evidence.
    pub fn first_forged(statements: &[(&Self, &PublicKey)]) -> Option<usize> {
        let usable = |key: &PublicKey| {
            ed25519_dalek::VerifyingKey::from_bytes(&key.0).ok().filter(|key| !key.is_weak())
        };
        let keys: Option<Vec<_>> =
            statements.iter().map(|(signed, key)| usable(&signed.body.signer(key).ok()?)).collect();
        let messages: Vec<_> = statements.iter().map(|(signed, _)| message(&signed.body)).collect();
        let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();
        let signatures: Vec<_> = statements
            .iter()
            .map(|(signed, _)| ed25519_dalek::Signature::from_bytes(&signed.signature.0))
            .collect();
        if keys.is_some_and(|keys| ed25519_dalek::verify_batch(&messages, &signatures, &keys).is_ok()) {
            return None;
        }
        statements.iter().position(|(signed, key)| signed.verify(key).is_err())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SigningKey(redacted, public {:.16}..)", self.public())
    }
}

/// What precedes the seed in an Ed25519 private key (RFC 8410, section 10.3).
const PKCS8_HEADER: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// The same key signs TLS 1.3 handshakes, which begin with a space, and certificates, which begin with 0x30.
const PREFIX: &[u8] = b"wardround statement v1\0";

fn message<T: Statement>(body: &T) -> Vec<u8> {
    [PREFIX, body.signed_digest().as_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq, Serialize)]
    struct Yes(u8);
    #[derive(Debug, PartialEq, Serialize)]
    struct No(u8);

    impl Statement for Yes {
        const DOMAIN: &'static str = "yes";
    }
    impl Statement for No {
        const DOMAIN: &'static str = "no";
    }

    #[test]
    fn a_signature_binds_the_signer_the_body_and_the_type() {
        let key = SigningKey::generate();
        let signed = key.sign(Yes(1));
        let signature = signed.signature;
        assert_eq!(signed.verify(&key.public()), Ok(&Yes(1)));
        assert_eq!(signed.verify(&SigningKey::generate().public()), Err(BadSignature));
        assert_eq!(Signed { body: Yes(2), signature }.verify(&key.public()), Err(BadSignature));
        assert_eq!(Signed { body: No(1), signature }.verify(&key.public()), Err(BadSignature));
    }

    #[test]
    fn the_neutral_key_that_would_verify_everything_verifies_nothing() {
        let neutral_point = std::array::from_fn(|index| u8::from(index == 0));
        let signature = Signature(std::array::from_fn(|index| u8::from(index == 0)));
        let (signed, key) = (Signed { body: Yes(1), signature }, PublicKey(neutral_point));
        assert_eq!(signed.verify(&key), Err(BadSignature));
        assert_eq!(Signed::first_forged(&[(&signed, &key)]), Some(0));
    }

    #[test]
    fn a_forgery_among_many_signatures_is_found_wherever_it_is() {
        let signers: Vec<_> = (0..5).map(|index| SigningKey::from_seed([index; 32])).collect();
        let keys: Vec<_> = signers.iter().map(SigningKey::public).collect();
        for forged in (0..5).map(Some).chain([None]) {
            let mut signed: Vec<_> = signers.iter().map(|signer| signer.sign(Yes(1))).collect();
            forged.into_iter().for_each(|index| signed[index].body = Yes(2));
            assert_eq!(Signed::first_forged(&signed.iter().zip(&keys).collect::<Vec<_>>()), forged);
        }
    }

    #[test]
    fn a_key_prints_redacted() {
        let printed = format!("{:?}", SigningKey::from_seed([0xab; 32]));
        assert!(!printed.contains("abab") && !printed.contains("171"));
    }
}
