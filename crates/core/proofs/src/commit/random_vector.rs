//! The random vector under which a proof opens a secret one.

use rand::CryptoRng;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::Engine;
use crate::group::{Blinder, Scalar};
use crate::layout::Layout;

#[derive(Zeroize, ZeroizeOnDrop)]
pub(crate) struct RandomVector {
    pub values: Zeroizing<Vec<Scalar>>,
    pub blinding: Scalar,
    pub commitment: [u8; 32],
}

impl RandomVector {
    pub fn new(
        engine: Engine,
        blinder: Blinder,
        values: Zeroizing<Vec<Scalar>>,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let committer = engine.committer(values.len().max(Layout::MIN_COLUMNS));
        let (point, blinding) = blinder.draw(rng).hide(committer.random_scalars(&values));
        Self { values, blinding, commitment: point.compress().0 }
    }
}
