//! Every hash and key derivation, each under its own label so that no output can stand in for another.

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

/// What a derived value is for.
#[derive(Clone, Copy)]
pub(crate) enum Label {
    Ownership,
    SeedCommitment,
    ShareCommitment,
    SharesKey,
    Complaint,
    PairMask,
    Possession,
    EdgeOpening,
    Projection,
    Coins,
    EdgeBlindings,
    Blinding,
    RowBase,
    LengthRanges,
    Squares,
}

impl Label {
    /// BLAKE3 in key-derivation mode over the concatenated `parts`.
    ///
    /// No lengths are needed: under each label, every part but a final list has a fixed size.
    pub(crate) fn stream(self, parts: &[&[u8]]) -> blake3::OutputReader {
        let mut hasher = Zeroizing::new(blake3::Hasher::new_derive_key(self.text()));
        for part in parts {
            hasher.update(part);
        }
        hasher.finalize_xof()
    }

    pub(crate) fn bytes<const N: usize>(self, parts: &[&[u8]]) -> [u8; N] {
        let mut bytes = [0; N];
        Zeroizing::new(self.stream(parts)).fill(&mut bytes);
        bytes
    }

    pub(crate) fn scalar(self, parts: &[&[u8]]) -> Zeroizing<Scalar> {
        Zeroizing::new(Scalar::from_bytes_mod_order_wide(&Zeroizing::new(self.bytes(parts))))
    }

    fn text(self) -> &'static str {
        match self {
            Self::Ownership => "wardround secagg v1 ownership",
            Self::SeedCommitment => "wardround secagg v1 seed commitment",
            Self::ShareCommitment => "wardround secagg v1 share commitment",
            Self::SharesKey => "wardround secagg v1 parcel key",
            Self::Complaint => "wardround secagg v1 complaint",
            Self::PairMask => "wardround secagg v1 pair mask",
            Self::Possession => "wardround secagg v1 possession",
            Self::EdgeOpening => "wardround secagg v1 edge opening",
            Self::Projection => "wardround secagg v1 projection",
            Self::Coins => "wardround secagg v1 coins",
            Self::EdgeBlindings => "wardround secagg v1 edge blindings",
            Self::Blinding => "wardround secagg v1 blinding",
            Self::RowBase => "wardround secagg v1 row base",
            Self::LengthRanges => "wardround secagg v1 length ranges",
            Self::Squares => "wardround secagg v1 squares",
        }
    }
}
