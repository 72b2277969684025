//! Bulletproofs+ that committed values have few bits.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;

use tari_bulletproofs_plus::Transcript;

use tari_bulletproofs_plus::range_parameters::RangeParameters;
use tari_bulletproofs_plus::range_proof::VerifyAction;
use tari_bulletproofs_plus::range_statement::RangeStatement;

use tari_bulletproofs_plus::ristretto::RistrettoRangeProof;

use super::edge::generators;

/// The library keeps 20 KiB of tables for each bit of a proof, so one proof of everything would take 160 MiB.
const VALUES_PER_PROOF: usize = 16;

/// How many bits each value has. The values that do not fill a last proof must number a power of two.
#[derive(Clone, Copy)]
pub(super) enum Width {
    Bits16 = 16,
    Bits32 = 32,
}

impl Width {
    pub fn proofs_for(values: usize) -> usize {
        values.div_ceil(VALUES_PER_PROOF)
    }

    pub fn holds(self, binding: &[u8; 32], points: &[RistrettoPoint], proofs: &[&[u8]]) -> bool {
        let verify = || {
            let statements = points.chunks(VALUES_PER_PROOF).map(|points| self.statement(points));
            let statements: Vec<_> = statements.collect::<Option<_>>()?;
            let proofs = proofs.iter().map(|bytes| RistrettoRangeProof::from_bytes(bytes).ok());
            let proofs: Vec<_> = proofs.collect::<Option<_>>()?;
            let mut transcripts = Vec::from_iter((0..proofs.len()).map(|index| transcript(binding, index)));
            RistrettoRangeProof::verify_batch(
                &mut transcripts,
                &statements,
                &proofs,
                VerifyAction::VerifyOnly,
            )
            .ok()
        };
        proofs.len() == Self::proofs_for(points.len()) && verify().is_some()
    }

    fn statement(self, points: &[RistrettoPoint]) -> Option<RangeStatement<RistrettoPoint>> {
        type Tables = LazyLock<RangeParameters<RistrettoPoint>>;
        static FOR_16: Tables = LazyLock::new(|| Width::Bits16.tables());
        static FOR_32: Tables = LazyLock::new(|| Width::Bits32.tables());
        let tables = match self {
            Self::Bits16 => FOR_16.clone(),
            Self::Bits32 => FOR_32.clone(),
        };
        RangeStatement::init(tables, points.to_vec(), vec![None; points.len()], None).ok()
    }

    fn tables(self) -> RangeParameters<RistrettoPoint> {
        RangeParameters::init(self as usize, VALUES_PER_PROOF, generators())
            .expect("both numbers are powers of two")
    }
}

fn transcript(binding: &[u8; 32], index: usize) -> Transcript {
    let mut transcript = Transcript::new(b"wardround secagg v1 smallness");
    transcript.append_message(b"binding", binding);
    transcript.append_u64(b"index", index as u64);
    transcript
}
