//! Every hash and derivation, each under its own label so that no output can stand in for another.

/// What a hash is for.
#[derive(Clone, Copy)]
pub enum Label {
    Layout,
    Statement,
    ColumnBase,
    BlindingBase,
    RowBlinding,
    EdgeBlinding,
    UploadProof,
    NoiseProof,
    NoisePledge,
    NoiseSign,
    Factors,
    Total,
    Case,
    CarryProof,
    Rotation,
    SharedProof,
    RingLayout,
    RingKey,
    RingBlinding,
    RingStatement,
    RingProof,
}

impl Label {
    /// BLAKE3 in key-derivation mode. Each part follows its length, in eight bytes.
    pub fn hasher(self, parts: &[&[u8]]) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_derive_key(self.text());
        for part in parts {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        hasher
    }

    pub fn digest(self, parts: &[&[u8]]) -> [u8; 32] {
        self.hasher(parts).finalize().into()
    }

    fn text(self) -> &'static str {
        match self {
            Self::Layout => "wardround proofs v1 layout",
            Self::Statement => "wardround proofs v1 statement",
            Self::ColumnBase => "wardround proofs v1 column base",
            Self::BlindingBase => "wardround proofs v1 blinding base",
            Self::RowBlinding => "wardround proofs v1 row blinding",
            Self::EdgeBlinding => "wardround proofs v1 edge blinding",
            Self::UploadProof => "wardround proofs v1 upload proof",
            Self::NoiseProof => "wardround proofs v1 noise proof",
            Self::NoisePledge => "wardround proofs v1 noise pledge",
            Self::NoiseSign => "wardround proofs v1 noise sign",
            Self::Factors => "wardround proofs v1 factors",
            Self::Total => "wardround proofs v1 total",
            Self::Case => "wardround proofs v1 case",
            Self::CarryProof => "wardround proofs v1 carry proof",
            Self::Rotation => "wardround proofs v1 rotation",
            Self::SharedProof => "wardround proofs v1 shared proof",
            Self::RingLayout => "wardround proofs v1 ring layout",
            Self::RingKey => "wardround proofs v1 ring key",
            Self::RingBlinding => "wardround proofs v1 ring blinding",
            Self::RingStatement => "wardround proofs v1 ring statement",
            Self::RingProof => "wardround proofs v1 ring proof",
        }
    }
}
