//! From released shares to the masks that remain in the sum of the counted uploads.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rayon::prelude::*;
use wardround_proofs::{Layout, Seeds, Side};
use wardround_words::Sign;
use zeroize::Zeroizing;

use crate::masks::{End, Mask, MaskSeed};
use crate::shamir::Weights;
use crate::{
    ByRingIndex, DealTerms, HolderIndex, InvalidMaskKey, MaskKey, Masker, Masks, Pass, Ring, RingIndex,
    Secret, Share,
};

/// Waking a thread costs more than rebuilding fewer secrets than this.
const SECRETS_PER_THREAD: usize = 16;

/// What unmasking needs to know of a round, besides the shares.
#[derive(Clone, Copy, Debug)]
pub struct Unmasker {
    /// The digest to which the round's masks are bound.
    pub context: [u8; 32],
    pub ring: Ring,
    pub threshold: u32,
    /// With noise, the side that is opened.
    pub side: Option<Side>,
}

/// The masks on each counted upload that do not cancel in the sum, as far as the passes have opened them.
#[derive(Clone, Debug, Default)]
pub struct Opened(BTreeMap<RingIndex, Masks>);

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
    /// Shares by holder index, in any order, of the secret that the [pass opens](Pass::secret).
    ///
    /// Pass only those that [`EncryptedShares::commits_to`](crate::EncryptedShares::commits_to) accepts, or a holder's lie is
    /// blamed on the dealer.
    pub shares: Vec<(HolderIndex, Share)>,
}

/// Why the sum cannot be unmasked. If several sites are at fault, it names the same one every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The caller did not pass one dealer for each ring index.
    #[error("got {dealers} dealers for a ring of {ring_indices} sites; pass one for each site, in order")]
    WrongCohortSize { dealers: usize, ring_indices: u32 },
    /// A secret that is needed has too few shares so far.
    #[error(
        "the site at ring index {ring_index} has {shares} of the {threshold} shares needed; wait for more holders"
    )]
    TooFewShares { ring_index: RingIndex, shares: usize, threshold: u32 },
    /// The dealer's shares are not of the secret that it committed to.
    #[error(
        "the site at ring index {ring_index} dealt shares of a wrong secret; abort the round and shut that site out"
    )]
    WrongSecret { ring_index: RingIndex },
    /// A counted site's key fails [`MaskKey::is_valid`].
    #[error(transparent)]
    InvalidMaskKey(#[from] InvalidMaskKey),
}

impl Unmasker {
    /// The masks that one pass opens. Those of the first pass bare the sum of the size reports, and those of
    /// [both](Opened::and) bare the whole sum.
    ///
    /// `dealers` lists the whole cohort by ring index. An absent site with no counted neighbour left nothing in the sum,
    /// and needs no shares.
    pub fn unmask(&self, pass: Pass, dealers: &ByRingIndex<Dealer>) -> Result<Opened, UnmaskError> {
        if dealers.len() != self.ring.size() as usize {
            return Err(UnmaskError::WrongCohortSize {
                dealers: dealers.len(),
                ring_indices: self.ring.size(),
            });
        }
        let cohort =
            Cohort { round: self, dealers, points: dealers.iter().map(|_| OnceLock::new()).collect() };
        let quorums: Vec<_> = self
            .ring
            .indices()
            .filter(|&ring_index| cohort.left_masks(ring_index))
            .filter_map(|ring_index| {
                Some((ring_index, pass.secret(cohort.dealer(ring_index).counted, self.side)?))
            })
            .map(|(ring_index, which)| {
                Ok((which, Quorum::choose(ring_index, cohort.dealer(ring_index), self.threshold)?))
            })
            .collect::<Result<_, UnmaskError>>()?;
        let holder_indices: BTreeSet<_> = quorums.iter().map(|(_, quorum)| &quorum.holder_indices).collect();
        let weights: BTreeMap<_, _> = holder_indices
            .into_par_iter()
            .map(|holder_indices| (holder_indices, Weights::of(holder_indices)))
            .collect();
        let masks: Vec<_> = quorums
            .par_iter()
            .with_min_len(SECRETS_PER_THREAD)
            .map(|(which, quorum)| {
                let secret = weights[&quorum.holder_indices].combine(quorum.shares.iter().copied());
                cohort.open(quorum.ring_index, *which, &secret)
            })
            .collect();
        let counted = self.ring.indices().filter(|&ring_index| dealers[ring_index].counted);
        let mut opened = BTreeMap::from_iter(counted.map(|it| (it, Masks::none(self.context, it))));
        for of_one_secret in masks {
            for (site, mask, seed) in of_one_secret? {
                opened.get_mut(&site).expect("only counted sites' masks are opened").insert(mask, seed);
            }
        }
        Ok(Opened(opened))
    }
}

impl Opened {
    /// These masks, and those of another pass of the same round.
    pub fn and(mut self, other: Self) -> Self {
        for (site, masks) in other.0 {
            match self.0.entry(site) {
                Entry::Occupied(known) => known.into_mut().merge(masks),
                Entry::Vacant(place) => _ = place.insert(masks),
            }
        }
        self
    }

    /// What takes these masks off the rows of the sum. A row other than the size report needs both passes.
    pub fn masker(&self, layout: &Layout) -> Masker {
        Masker::new(layout, self.0.values(), Sign::Minus)
    }

    /// The opened seeds of each counted site, with which the sum is checked against its commitments.
    pub fn seeds(&self) -> Vec<Seeds> {
        self.0.values().map(Masks::seeds).collect()
    }

    /// The opened seeds of one site, if it is counted.
    pub fn seeds_of(&self, ring_index: RingIndex) -> Option<Seeds> {
        self.0.get(&ring_index).map(Masks::seeds)
    }

    #[cfg(test)]
    pub(crate) fn of_one(&self, site: RingIndex) -> Self {
        Self([(site, self.0[&site].clone())].into())
    }
}

/// The index of each dealer whose `threshold` lowest holder indices give another secret than the one that it committed to.
pub fn wrong_dealers(
    threshold: u32,
    pass: Pass,
    side: Option<Side>,
    dealers: &ByRingIndex<Dealer>,
) -> Vec<RingIndex> {
    let mut weights = BTreeMap::new();
    let mut is_wrong = |ring_index, dealer: &Dealer| {
        let Some(which) = pass.secret(dealer.counted, side) else { return false };
        Quorum::choose(ring_index, dealer, threshold).is_ok_and(
            |Quorum { holder_indices, shares, .. }| {
                let weights = weights
                    .entry(holder_indices)
                    .or_insert_with_key(|holder_indices| Weights::of(holder_indices));
                !dealer.committed_to(which, &weights.combine(shares.into_iter()))
            },
        )
    };
    dealers
        .indexed()
        .filter(|(ring_index, dealer)| is_wrong(*ring_index, dealer))
        .map(|(ring_index, _)| ring_index)
        .collect()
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
    ring_index: RingIndex,
    holder_indices: Vec<HolderIndex>,
    shares: Vec<&'a Share>,
}

impl<'a> Quorum<'a> {
    /// Takes the lowest holder indices, so that as many dealers as possible use the same weights.
    fn choose(ring_index: RingIndex, dealer: &'a Dealer, threshold: u32) -> Result<Self, UnmaskError> {
        let by_holder_index: BTreeMap<_, _> =
            dealer.shares.iter().map(|(holder_index, share)| (*holder_index, share)).collect();
        if by_holder_index.len() < threshold as usize {
            return Err(UnmaskError::TooFewShares { ring_index, shares: by_holder_index.len(), threshold });
        }
        let (holder_indices, shares) = by_holder_index.into_iter().take(threshold as usize).unzip();
        Ok(Self { ring_index, holder_indices, shares })
    }
}

struct Cohort<'a> {
    round: &'a Unmasker,
    dealers: &'a ByRingIndex<Dealer>,
    /// The dealers' mask keys, each decoded once, however many absent neighbours it has.
    points: ByRingIndex<OnceLock<Option<RistrettoPoint>>>,
}

impl Cohort<'_> {
    fn left_masks(&self, ring_index: RingIndex) -> bool {
        self.dealer(ring_index).counted || self.counted_neighbours(ring_index).next().is_some()
    }

    /// Checks a rebuilt secret, and returns each mask that it gives, with the counted site whose upload has that mask.
    fn open(
        &self,
        ring_index: RingIndex,
        which: Secret,
        secret: &Scalar,
    ) -> Result<Vec<(RingIndex, Mask, MaskSeed)>, UnmaskError> {
        let context = &self.round.context;
        if !self.dealer(ring_index).committed_to(which, secret) {
            return Err(UnmaskError::WrongSecret { ring_index });
        }
        match which {
            Secret::SelfSeed => Ok(vec![(ring_index, Mask::Own, MaskSeed::own(context, ring_index, secret))]),
            Secret::ReportSeed => {
                let mask = if self.round.side.is_some() { Mask::Own } else { Mask::Report };
                Ok(vec![(ring_index, mask, MaskSeed::report(context, ring_index, secret))])
            }
            Secret::MaskKey => {
                let neighbours = Vec::from_iter(self.counted_neighbours(ring_index));
                let points =
                    neighbours.iter().map(|&other| self.point(other)).collect::<Result<Vec<_>, _>>()?;
                let edge = |(other, agreed)| {
                    (
                        other,
                        Mask::Pair(ring_index),
                        MaskSeed::agreed(context, agreed, self.end(ring_index), self.end(other)),
                    )
                };
                Ok(neighbours.into_iter().zip(agree_with_all(secret, &points).iter()).map(edge).collect())
            }
        }
    }

    fn point(&self, ring_index: RingIndex) -> Result<RistrettoPoint, InvalidMaskKey> {
        let decode = || self.dealer(ring_index).mask_key.point();
        self.points[ring_index].get_or_init(decode).ok_or(InvalidMaskKey { ring_index })
    }

    fn counted_neighbours(&self, ring_index: RingIndex) -> impl Iterator<Item = RingIndex> {
        self.round.ring.neighbours(ring_index).filter(|&other| self.dealer(other).counted)
    }

    fn end(&self, ring_index: RingIndex) -> End {
        End { ring_index, key: self.dealer(ring_index).mask_key }
    }

    fn dealer(&self, ring_index: RingIndex) -> &Dealer {
        &self.dealers[ring_index]
    }
}

/// The Diffie-Hellman result of `secret` with each point. The library can encode many points for the price of one, but
/// only as it doubles them, so this multiplies by half the secret.
fn agree_with_all(secret: &Scalar, points: &[RistrettoPoint]) -> Zeroizing<Vec<CompressedRistretto>> {
    let half = Zeroizing::new(secret.div_by_2());
    let halves = Zeroizing::new(Vec::from_iter(points.iter().map(|point| point * *half)));
    Zeroizing::new(RistrettoPoint::double_and_compress_batch(halves.iter()))
}
