//! What pins a dealer to its deal, so that whoever spoils a share can be named.

use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use wardround_merkle::{Hash, Tree, verify_inclusion};

use crate::secagg::kdf::Label;
use crate::secagg::proof::Purpose;
use crate::secagg::{Disclosure, EncryptedShares, HolderIndex, KeyProof, Secret, ShareKey};

/// The small public part of a deal, which the dealer signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DealTerms {
    holders: u16,
    threshold: u16,
    self_seed_commitment: [u8; 32],
    report_seed_commitment: [u8; 32],
    /// The root of `shares_tree`.
    shares_root: Hash,
    pub ephemeral_key: ShareKey,
    /// The proof that the dealer knows its ephemeral key's secret. Without it a dealer could copy a victim's key, and
    /// honest holders who proved their encrypted shares unreadable would open the victim's.
    ownership: KeyProof,
}

/// A ciphertext with the proof that its dealer made it for one holder index and key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub ciphertext: EncryptedShares,
    pub path: Vec<Hash>,
}

/// Who is in the wrong when a holder complains of a ciphertext. One of the two always is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Culprit {
    Dealer,
    Holder,
}

/// The tree whose root a dealer signs. Each leaf has the holder's key too, so that no other can be claimed for it.
pub fn shares_tree(holders: &[ShareKey], encrypted_shares: &[EncryptedShares]) -> Tree {
    Tree::new(holders.iter().zip(encrypted_shares).map(|(holder, ciphertext)| leaf(holder, ciphertext)))
}

impl DealTerms {
    /// How many shares the dealer says will give back its secret.
    pub fn threshold(&self) -> u32 {
        self.threshold.into()
    }

    /// Whether these terms are for exactly this `shares_tree`. Only its holder can tell whether a ciphertext opens.
    pub fn covers(&self, encrypted_shares: &Tree) -> bool {
        (u64::from(self.holders), self.shares_root) == (encrypted_shares.size(), encrypted_shares.root())
    }

    /// Whether this is the one ciphertext that the dealer made for `holder_index`, and `holder` the key that it made it for.
    pub fn delivers(&self, holder_index: HolderIndex, holder: &ShareKey, delivery: &Delivery) -> bool {
        let (leaf, size) = (leaf(holder, &delivery.ciphertext), self.holders.into());
        verify_inclusion(&leaf, holder_index.into(), size, &delivery.path, &self.shares_root)
    }

    /// Judges what `Secrets::complain` made. The terms must deliver
    /// the ciphertext.
    pub fn judge(
        &self,
        binding: &[u8; 32],
        holder_index: HolderIndex,
        holder: &ShareKey,
        ciphertext: &EncryptedShares,
        disclosure: Option<&Disclosure>,
    ) -> Culprit {
        let Some(ephemeral) = self.owned_key(binding) else { return Culprit::Dealer };
        let purpose = Purpose(Label::Complaint, binding);
        let agreed = disclosure.zip(holder.point()).and_then(|(it, own)| it.agreed(purpose, own, ephemeral));
        match agreed {
            Some(agreed) if ciphertext.open(binding, holder_index, &agreed).is_err() => Culprit::Dealer,
            _ => Culprit::Holder,
        }
    }

    /// Whether this is the dealer's self seed or report seed, as `which` says. The terms hold no commitment to the mask
    /// key's secret, because the public key is one.
    pub fn commits_to(&self, binding: &[u8; 32], which: Secret, seed: &Scalar) -> bool {
        let commitment = seed_commitment(binding, which, seed);
        match which {
            Secret::SelfSeed => self.self_seed_commitment == commitment,
            Secret::ReportSeed => self.report_seed_commitment == commitment,
            Secret::MaskKey => false,
        }
    }

    /// The ephemeral key, if the dealer has shown it to be its own. Only a complaint needs that, so a clean round
    /// never pays for the check.
    pub fn owned_key(&self, binding: &[u8; 32]) -> Option<RistrettoPoint> {
        let purpose = Purpose(Label::Ownership, binding);
        self.ephemeral_key.point().filter(|key| self.ownership.holds(purpose, *key, &[]))
    }
}

fn seed_commitment(binding: &[u8; 32], which: Secret, seed: &Scalar) -> [u8; 32] {
    Label::SeedCommitment.bytes(&[binding, &[which as u8], seed.as_bytes()])
}

fn leaf(holder: &ShareKey, ciphertext: &EncryptedShares) -> Vec<u8> {
    [holder.as_bytes().as_slice(), ciphertext.as_bytes()].concat()
}
