//! A deal: a site's two secrets, split among the holders, and the public terms that pin the dealer to it.

use curve25519_dalek::Scalar;
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::kdf::Label;
use crate::{MAX_HOLDERS, Parcel, Secret, Share, ShareKey, shamir};

/// The small public part of a deal, which the dealer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealTerms {
    self_seed_commitment: [u8; 32],
    parcel_digest: [u8; 32],
    pub(crate) ephemeral_key: ShareKey,
    /// An Ed25519 signature by the ephemeral key. Without it a dealer could copy a victim's key, and honest
    /// holders who proved their parcels unreadable would open the victim's.
    ownership: [[u8; 32]; 2],
}

/// Why a site cannot deal to a committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DealError {
    /// The committee is larger than [`MAX_HOLDERS`].
    #[error("a committee of {holders} holders is too large; choose at most {MAX_HOLDERS}")]
    TooManyHolders { holders: usize },
    /// The threshold would give every holder the secret, or could never be met.
    #[error(
        "a threshold of {threshold} is not between 2 and the {holders} holders; choose a larger committee"
    )]
    BadThreshold { threshold: u32, holders: usize },
    /// A holder's key fails [`ShareKey::is_valid`].
    #[error("the holder in seat {seat} has an invalid share key; choose a committee without it")]
    InvalidShareKey { seat: u32 },
}

impl DealTerms {
    /// Whether these terms were made under `binding` for exactly these parcels, by the ephemeral key's owner.
    ///
    /// Only its holder can tell whether a parcel opens. The caller checks that there is one for each seat.
    pub fn covers(&self, binding: &[u8; 32], parcels: &[Parcel]) -> bool {
        self.parcel_digest == parcel_digest(binding, parcels) && self.proves_ownership(binding)
    }

    pub(crate) fn commits_to(&self, binding: &[u8; 32], self_seed: &Scalar) -> bool {
        self.self_seed_commitment == self_seed_commitment(binding, self_seed)
    }

    fn proves_ownership(&self, binding: &[u8; 32]) -> bool {
        let signature = Signature::from_components(self.ownership[0], self.ownership[1]);
        let claim = ownership_claim(binding, &self.self_seed_commitment, &self.parcel_digest);
        VerifyingKey::from_bytes(self.ephemeral_key.as_bytes())
            .is_ok_and(|key| key.verify_strict(&claim, &signature).is_ok())
    }
}

/// A committee that has been checked, and the randomness for dealing to it.
pub(crate) struct Dealing<'a> {
    binding: &'a [u8; 32],
    holders: &'a [ShareKey],
    threshold: u32,
    /// Depends on every argument, so that no parcel key ever encrypts two different plaintexts.
    randomness: Zeroizing<[u8; 32]>,
}

impl<'a> Dealing<'a> {
    pub(crate) fn new(
        seed: &[u8; 32],
        binding: &'a [u8; 32],
        holders: &'a [ShareKey],
        threshold: u32,
    ) -> Result<Self, DealError> {
        if holders.len() > MAX_HOLDERS as usize {
            return Err(DealError::TooManyHolders { holders: holders.len() });
        }
        if !(2..=holders.len()).contains(&(threshold as usize)) {
            return Err(DealError::BadThreshold { threshold, holders: holders.len() });
        }
        let keys: Vec<u8> = holders.iter().flat_map(ShareKey::as_bytes).copied().collect();
        let randomness = Label::Dealing.bytes(&[seed, binding, &threshold.to_le_bytes(), &keys]);
        Ok(Self { binding, holders, threshold, randomness: Zeroizing::new(randomness) })
    }

    pub(crate) fn deal(
        &self,
        self_seed: &Scalar,
        mask_secret: &Scalar,
    ) -> Result<(DealTerms, Vec<Parcel>), DealError> {
        let ephemeral =
            SigningKey::from_bytes(&Zeroizing::new(Label::EphemeralKey.bytes(&[&*self.randomness])));
        let parcels = self.parcels(&Zeroizing::new(ephemeral.to_scalar()), self_seed, mask_secret)?;
        let self_seed_commitment = self_seed_commitment(self.binding, self_seed);
        let parcel_digest = parcel_digest(self.binding, &parcels);
        let signature = ephemeral.sign(&ownership_claim(self.binding, &self_seed_commitment, &parcel_digest));
        let terms = DealTerms {
            self_seed_commitment,
            parcel_digest,
            ephemeral_key: ShareKey::from_bytes(ephemeral.verifying_key().to_bytes()),
            ownership: [*signature.r_bytes(), *signature.s_bytes()],
        };
        Ok((terms, parcels))
    }

    fn parcels(
        &self,
        ephemeral: &Scalar,
        self_seed: &Scalar,
        mask_secret: &Scalar,
    ) -> Result<Vec<Parcel>, DealError> {
        let shares =
            std::iter::zip(self.split(Secret::SelfSeed, self_seed), self.split(Secret::MaskKey, mask_secret));
        (0..)
            .zip(self.holders)
            .zip(shares)
            .map(|((seat, holder), shares)| {
                let holder = holder.point().ok_or(DealError::InvalidShareKey { seat })?;
                Ok(Parcel::pack(self.binding, seat, &Zeroizing::new(holder * ephemeral), &shares.into()))
            })
            .collect()
    }

    fn split(&self, which: Secret, secret: &Scalar) -> Vec<Share> {
        let coefficients = Label::Polynomial.stream(&[&*self.randomness, &[which as u8]]);
        shamir::split(secret, self.threshold as usize, self.holders.len(), coefficients)
    }
}

fn self_seed_commitment(binding: &[u8; 32], self_seed: &Scalar) -> [u8; 32] {
    Label::SelfSeedCommitment.bytes(&[binding, self_seed.as_bytes()])
}

fn parcel_digest(binding: &[u8; 32], parcels: &[Parcel]) -> [u8; 32] {
    let parcels: Vec<_> = parcels.iter().map(|parcel| *parcel.as_bytes()).collect();
    Label::ParcelDigest.bytes(&[binding, parcels.as_flattened()])
}

fn ownership_claim(
    binding: &[u8; 32],
    self_seed_commitment: &[u8; 32],
    parcel_digest: &[u8; 32],
) -> [u8; 32] {
    Label::Ownership.bytes(&[binding, self_seed_commitment, parcel_digest])
}
