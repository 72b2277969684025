//! A deal: a site's three secrets, split among the holders.

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use crate::kdf::Label;
use crate::{
    ByHolderIndex, DealTerms, EncryptedShares, HolderIndex, ListIndex, MAX_HOLDERS, Secret, Share, ShareKey,
    shamir, shares_tree,
};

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
    #[error("holder {holder_index} has an invalid share key; choose a committee without it")]
    InvalidShareKey { holder_index: HolderIndex },
}

/// A committee that has been checked, and the randomness for dealing to it.
pub(crate) struct Dealing<'a> {
    binding: &'a [u8; 32],
    holders: &'a [ShareKey],
    threshold: u32,
    /// Depends on every argument, so that no ciphertext key ever encrypts two different plaintexts.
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

    /// `secrets` is indexed by [`Secret`].
    pub(crate) fn deal(
        &self,
        secrets: [&Scalar; 3],
    ) -> Result<(DealTerms, ByHolderIndex<EncryptedShares>), DealError> {
        let ephemeral = Label::EphemeralKey.scalar(&[&*self.randomness]);
        let encrypted_shares = self.encrypted_shares(&ephemeral, secrets)?;
        let tree = shares_tree(self.holders, &encrypted_shares);
        Ok((DealTerms::new(self.binding, &tree, self.threshold, secrets, &ephemeral), encrypted_shares))
    }

    fn encrypted_shares(
        &self,
        ephemeral: &Scalar,
        secrets: [&Scalar; 3],
    ) -> Result<ByHolderIndex<EncryptedShares>, DealError> {
        let by_secret = Secret::ALL.map(|which| self.split(which, secrets[which as usize]));
        HolderIndex::all()
            .zip(self.holders)
            .map(|(holder_index, holder)| {
                let shares =
                    by_secret.each_ref().map(|by_holder_index| by_holder_index[holder_index].clone());
                let holder = holder.point().ok_or(DealError::InvalidShareKey { holder_index })?;
                let agreed = Zeroizing::new((holder * ephemeral).compress());
                Ok(EncryptedShares::pack(self.binding, holder_index, &agreed, &shares))
            })
            .collect()
    }

    fn split(&self, which: Secret, secret: &Scalar) -> ByHolderIndex<Share> {
        let coefficients = Label::Polynomial.stream(&[&*self.randomness, &[which as u8]]);
        shamir::split(secret, self.threshold as usize, self.holders.len(), coefficients).into()
    }
}
