//! Every hash and key derivation, each under its own label so that no output can stand in for another.

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

/// What a derived value is for.
#[derive(Clone, Copy)]
pub enum Label {
    MaskSecret,
    ShareSecret,
    SelfSeed,
    ReportSeed,
    Dealing,
    EphemeralKey,
    Ownership,
    Polynomial,
    SeedCommitment,
    ShareCommitment,
    SharesKey,
    Complaint,
    SelfMask,
    ReportMask,
    PairMask,
    MarkKey,
    RoundingKey,
    ProofNonce,
    Possession,
    EdgeOpening,
    SideCoin,
    SideSecret,
    SideKeysSum,
    LockingKey,
    SidePads,
    SharePad,
    CommitteeSeed,
    StoredSecrets,
}

impl Label {
    /// BLAKE3 in key-derivation mode over the concatenated `parts`.
    ///
    /// No lengths are needed: under each label, every part but a final list has a fixed size.
    pub fn stream(self, parts: &[&[u8]]) -> blake3::OutputReader {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(self.text()));
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize_xof()
    }

    pub fn bytes<const N: usize>(self, parts: &[&[u8]]) -> [u8; N] {
        let mut bytes = [0; N];
        Zeroizing::new(self.stream(parts)).fill(&mut bytes);
        bytes
    }

    pub fn scalar(self, parts: &[&[u8]]) -> Zeroizing<Scalar> {
        Zeroizing::new(Scalar::from_bytes_mod_order_wide(&Zeroizing::new(self.bytes(parts))))
    }

    fn text(self) -> &'static str {
        match self {
            Self::MaskSecret => "wardround secagg v1 mask secret",
            Self::ShareSecret => "wardround secagg v1 share secret",
            Self::SelfSeed => "wardround secagg v1 self seed",
            Self::ReportSeed => "wardround secagg v1 report seed",
            Self::Dealing => "wardround secagg v1 dealing",
            Self::EphemeralKey => "wardround secagg v1 ephemeral key",
            Self::Ownership => "wardround secagg v1 ownership",
            Self::Polynomial => "wardround secagg v1 polynomial",
            Self::SeedCommitment => "wardround secagg v1 seed commitment",
            Self::ShareCommitment => "wardround secagg v1 share commitment",
            Self::SharesKey => "wardround secagg v1 parcel key",
            Self::Complaint => "wardround secagg v1 complaint",
            Self::SelfMask => "wardround secagg v1 self mask",
            Self::ReportMask => "wardround secagg v1 report mask",
            Self::PairMask => "wardround secagg v1 pair mask",
            Self::MarkKey => "wardround secagg v1 mark key",
            Self::RoundingKey => "wardround secagg v1 rounding key",
            Self::ProofNonce => "wardround secagg v1 proof nonce",
            Self::Possession => "wardround secagg v1 possession",
            Self::EdgeOpening => "wardround secagg v1 edge opening",
            Self::SideCoin => "wardround secagg v1 side coin",
            Self::SideSecret => "wardround secagg v1 side secret",
            Self::SideKeysSum => "wardround secagg v1 sum of side keys",
            Self::LockingKey => "wardround secagg v1 locking key",
            Self::SidePads => "wardround secagg v1 side pads",
            Self::SharePad => "wardround secagg v1 share pad",
            Self::CommitteeSeed => "wardround secagg v1 committee seed",
            Self::StoredSecrets => "wardround secagg v1 stored secrets",
        }
    }
}
