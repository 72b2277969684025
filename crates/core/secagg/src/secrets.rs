//! One site's secrets for one round, and all that a site does with them.

use std::fmt;

use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::deal::Dealing;
use crate::kdf::Label;
use crate::masks::{End, Mask, MaskSeed};
use crate::proof::Purpose;
use crate::{
    ByHolderIndex, DealError, DealTerms, Disclosure, EncryptedShares, HiddenSide, HolderIndex,
    InvalidMaskKey, KeyProof, MaskKey, Masks, OpenError, Pads, RingIndex, Secret, Share, ShareKey,
};

/// One site's secrets for one round. A site that stores them survives a reboot.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Zeroize, ZeroizeOnDrop)]
pub struct Secrets {
    seed: [u8; 32],
    /// The seed of the share key. It is the same, unless that key was sent before the round.
    share_seed: [u8; 32],
}

/// Four steps make a strong pseudorandom permutation (Luby and Rackoff, 1988).
const FEISTEL_STEPS: u8 = 4;

impl Secrets {
    /// The seed must be uniformly random and serve one round only.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { seed, share_seed: seed }
    }

    /// Takes over the share key of `earlier`, which must serve for nothing else.
    pub fn adopt_share_key(&mut self, earlier: Self) {
        self.share_seed = earlier.share_seed;
    }

    /// Makes all secrets but the share key depend on the committee with this digest. Call it once, before dealing.
    ///
    /// A site that is resumed from a snapshot may deal to a second committee, and then gives it unrelated secrets.
    pub fn bind_to_committee(&mut self, committee: &[u8; 32]) {
        self.seed = Label::CommitteeSeed.bytes(&[&self.seed, committee]);
    }

    /// Encrypts both seeds for storage. They are the halves of a Feistel network, which needs no nonce and no more room.
    pub fn encrypt(&mut self, key: &[u8; 32]) {
        (0..FEISTEL_STEPS).for_each(|step| self.feistel_step(key, step));
    }

    /// Undoes [`Self::encrypt`].
    pub fn decrypt(&mut self, key: &[u8; 32]) {
        (0..FEISTEL_STEPS).rev().for_each(|step| self.feistel_step(key, step));
    }

    /// The public key for pairwise masks.
    pub fn mask_key(&self) -> MaskKey {
        MaskKey::of(&self.mask_secret())
    }

    /// Makes the proof that [`MaskKey::is_owned`] checks.
    pub fn prove_mask_key(&self, binding: &[u8; 32]) -> KeyProof {
        KeyProof::new(Purpose(Label::Possession, binding), &self.mask_secret(), &[])
    }

    /// Makes the mask shared with one neighbour public, and no other. That neighbour must own its key.
    pub fn open_edge(&self, context: &[u8; 32], other: &MaskKey) -> Option<Disclosure> {
        Some(Disclosure::new(Purpose(Label::EdgeOpening, context), &self.mask_secret(), other.point()?))
    }

    /// The public key for receiving shares.
    pub fn share_key(&self) -> ShareKey {
        ShareKey::of(&self.share_secret())
    }

    /// Shares all three secrets among `holders`, and returns a ciphertext for each holder index. The same arguments give the same
    /// bytes.
    ///
    /// `binding` must name the study, round, committee and dealer. Deal to one committee only: two committees
    /// could each release a different secret.
    pub fn deal(
        &self,
        binding: &[u8; 32],
        holders: &[ShareKey],
        threshold: u32,
    ) -> Result<(DealTerms, ByHolderIndex<EncryptedShares>), DealError> {
        Dealing::new(&self.seed, binding, holders, threshold)?.deal([
            &self.self_seed(),
            &self.mask_secret(),
            &self.report_seed(),
        ])
    }

    /// As the holder in `holder_index`, takes the shares out of a dealer's ciphertext. All match their commitments, and are
    /// indexed by [`Secret`].
    pub fn unpack(
        &self,
        binding: &[u8; 32],
        terms: &DealTerms,
        holder_index: HolderIndex,
        ciphertext: &EncryptedShares,
    ) -> Result<[Share; 3], OpenError> {
        let ephemeral = terms.ephemeral_key.point().ok_or(OpenError::Unreadable)?;
        ciphertext.open(binding, holder_index, &Zeroizing::new((ephemeral * *self.share_secret()).compress()))
    }

    /// One of the shares that [`Self::unpack`] gives.
    pub fn open(
        &self,
        binding: &[u8; 32],
        terms: &DealTerms,
        holder_index: HolderIndex,
        ciphertext: &EncryptedShares,
        which: Secret,
    ) -> Result<Share, OpenError> {
        Ok(self.unpack(binding, terms, holder_index, ciphertext)?[which as usize].clone())
    }

    /// Lets anyone open this holder's ciphertext from one dealer, for [`DealTerms::judge`]. It discloses nothing if the
    /// dealer's key may be another's, which is an offence in itself.
    ///
    /// Complain only of a ciphertext that the terms [deliver](DealTerms::delivers). Otherwise a coordinator could damage
    /// an honest dealer's, and have the true one opened.
    pub fn complain(&self, binding: &[u8; 32], terms: &DealTerms) -> Option<Disclosure> {
        let purpose = Purpose(Label::Complaint, binding);
        Some(Disclosure::new(purpose, &self.share_secret(), terms.owned_key(binding)?))
    }

    /// As a holder in a noised round: an ephemeral key, and the pads that lock each [side](crate::Side)'s shares. The same
    /// arguments give the same bytes. There are none unless the hidden side [is valid](HiddenSide::is_valid).
    pub fn side_pads(&self, context: &[u8; 32], side: &HiddenSide) -> Option<(ShareKey, [Pads; 2])> {
        let ephemeral = Label::LockingKey.scalar(&[&self.seed, context, side.as_bytes()]);
        Some((ShareKey::of(&ephemeral), side.pads(context, &ephemeral)?))
    }

    /// All the masks of the site at `ring_index`: its self mask, its report mask, and one for each of its neighbours.
    ///
    /// `context` must name all that sites have to agree on. Those shown different contexts sum to noise. One set
    /// of masks covers one update: two updates masked alike reveal their difference.
    pub fn masks(
        &self,
        context: &[u8; 32],
        ring_index: RingIndex,
        neighbours: &[(RingIndex, MaskKey)],
    ) -> Result<Masks, InvalidMaskKey> {
        let (secret, own) = (self.mask_secret(), End { ring_index, key: self.mask_key() });
        let mut masks = Masks::none(*context, ring_index);
        masks.insert(Mask::Own, MaskSeed::own(context, ring_index, &self.self_seed()));
        masks.insert(Mask::Report, MaskSeed::report(context, ring_index, &self.report_seed()));
        for &(ring_index, key) in neighbours {
            let point = key.point().filter(|_| ring_index != own.ring_index);
            let agreed = Zeroizing::new((point.ok_or(InvalidMaskKey { ring_index })? * *secret).compress());
            masks.insert(
                Mask::Pair(ring_index),
                MaskSeed::agreed(context, &agreed, own, End { ring_index, key }),
            );
        }
        Ok(masks)
    }

    /// The secret from which the site draws its move marks in this round.
    pub fn mark_key(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Label::MarkKey.bytes(&[&self.seed]))
    }

    /// The secret with which the site rounds its update in this round, in a study with differential privacy.
    pub fn rounding_key(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Label::RoundingKey.bytes(&[&self.seed]))
    }

    fn feistel_step(&mut self, key: &[u8; 32], step: u8) {
        let Self { seed, share_seed } = self;
        let (changed, other) = if step.is_multiple_of(2) { (seed, share_seed) } else { (share_seed, seed) };
        let pad = Zeroizing::new(Label::StoredSecrets.bytes::<32>(&[key, &[step], other]));
        changed.iter_mut().zip(pad.iter()).for_each(|(byte, pad)| *byte ^= pad);
    }

    fn mask_secret(&self) -> Zeroizing<Scalar> {
        Label::MaskSecret.scalar(&[&self.seed])
    }

    fn share_secret(&self) -> Zeroizing<Scalar> {
        Label::ShareSecret.scalar(&[&self.share_seed])
    }

    fn self_seed(&self) -> Zeroizing<Scalar> {
        Label::SelfSeed.scalar(&[&self.seed])
    }

    fn report_seed(&self) -> Zeroizing<Scalar> {
        Label::ReportSeed.scalar(&[&self.seed])
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secrets(redacted)")
    }
}
