//! From released shares to the masks that remain in the sum of the counted uploads.

use std::collections::BTreeMap;

use crate::proofs::Side;

use curve25519_dalek::Scalar;

use crate::secagg::shamir::Weights;
use crate::secagg::{ByRingIndex, DealTerms, HolderIndex, MaskKey, Pass, RingIndex, Secret, Share};

/// What is known about one site of the cohort once the holders have answered a pass.
#[derive(Clone, Debug)]
pub struct Dealer {
    /// The key that it announced.
    pub mask_key: MaskKey,
    /// The terms that it signed.
    pub terms: DealTerms,
    /// The binding under which it dealt.
    pub binding: [u8; 32],
    /// Whether its upload is in the sum.
    pub counted: bool,
    /// Shares by holder index, in any order, of the secret that the pass opens.
    ///
    /// Pass only those that `EncryptedShares::commits_to` accepts, or a holder's lie is
    /// blamed on the dealer.
    pub shares: Vec<(HolderIndex, Share)>,
}

/// The index of each dealer whose `threshold` lowest holder indices give another secret than the one that it committed to.
pub fn wrong_dealers(
    threshold: u32,
    pass: Pass,
    side: Option<Side>,
    dealers: &ByRingIndex<Dealer>,
) -> Vec<RingIndex> {
    let mut weights = BTreeMap::new();
    let mut is_wrong = |dealer: &Dealer| {
        let Some(which) = pass.secret(dealer.counted, side) else { return false };
        Quorum::choose(dealer, threshold).is_some_and(|Quorum { holder_indices, shares }| {
            let weights = weights
                .entry(holder_indices)
                .or_insert_with_key(|holder_indices| Weights::of(holder_indices));
            !dealer.committed_to(which, &weights.combine(shares.into_iter()))
        })
    };
    dealers.indexed().filter(|(_, dealer)| is_wrong(dealer)).map(|(ring_index, _)| ring_index).collect()
}

impl Dealer {
    fn committed_to(&self, which: Secret, secret: &Scalar) -> bool {
        match which {
            Secret::MaskKey => MaskKey::of(secret) == self.mask_key,
            Secret::SelfSeed | Secret::ReportSeed => self.terms.commits_to(&self.binding, which, secret),
        }
    }
}

/// The shares from which one dealer's secret is rebuilt.
struct Quorum<'a> {
    holder_indices: Vec<HolderIndex>,
    shares: Vec<&'a Share>,
}

impl<'a> Quorum<'a> {
    /// Takes the lowest holder indices, so that as many dealers as possible use the same weights.
    fn choose(dealer: &'a Dealer, threshold: u32) -> Option<Self> {
        let by_holder_index: BTreeMap<_, _> =
            dealer.shares.iter().map(|(holder_index, share)| (*holder_index, share)).collect();
        if by_holder_index.len() < threshold as usize {
            return None;
        }
        let (holder_indices, shares) = by_holder_index.into_iter().take(threshold as usize).unzip();
        Some(Self { holder_indices, shares })
    }
}
