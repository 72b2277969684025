//! From released shares to the masks that remain in the sum of the counted uploads.

use std::collections::{BTreeMap, BTreeSet};

use curve25519_dalek::Scalar;
use rayon::prelude::*;

use crate::masks::{End, Mask};
use crate::shamir::Weights;
use crate::{DealTerms, InvalidMaskKey, MaskKey, Masks, Pass, Ring, Secret, Share};

/// What unmasking needs to know of a round, besides the shares.
#[derive(Clone, Copy, Debug)]
pub struct Unmasker {
    /// The digest to which the round's masks are bound.
    pub context: [u8; 32],
    pub ring: Ring,
    pub threshold: u32,
    /// The index of the first word of the votes, which are the last words of an upload.
    pub first_vote: usize,
}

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
    /// Shares by seat, in any order, of the secret that the [pass opens](Pass::secret).
    ///
    /// Pass only those that [`Parcel::commits_to`](crate::Parcel::commits_to) accepts, or a holder's lie is
    /// blamed on the dealer.
    pub shares: Vec<(u32, Share)>,
}

/// Why the sum cannot be unmasked. If several sites are at fault, it names the same one every time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The caller did not pass one dealer for each place.
    #[error("got {dealers} dealers for a ring of {places} places; pass one for each place, in order")]
    WrongCohortSize { dealers: usize, places: u32 },
    /// A secret that is needed has too few shares so far.
    #[error("the site at place {place} has {shares} of the {threshold} shares needed; wait for more holders")]
    TooFewShares { place: u32, shares: usize, threshold: u32 },
    /// The dealer's shares are not of the secret that it committed to.
    #[error(
        "the site at place {place} dealt shares of a wrong secret; abort the round and shut that site out"
    )]
    WrongSecret { place: u32 },
    /// A counted site's key fails [`MaskKey::is_valid`].
    #[error(transparent)]
    InvalidMaskKey(#[from] InvalidMaskKey),
}

impl Unmasker {
    /// The masks that one pass takes off the sum of the counted uploads. Those of the first pass bare the sum of the
    /// votes, and those of both bare the whole sum.
    ///
    /// `dealers` lists the whole cohort by place. An absent site with no counted neighbour left nothing in the sum,
    /// and needs no shares.
    pub fn unmask(&self, pass: Pass, dealers: &[Dealer]) -> Result<Masks, UnmaskError> {
        Ok(self.unmask_each(pass, dealers)?.into_iter().fold(Masks::default(), Masks::and))
    }

    /// The same masks, by the place whose upload holds what they cancel. The first pass cancels masks with absent sites
    /// on all words, so use [`Masks::within`] to have the votes alone.
    pub fn unmask_each(&self, pass: Pass, dealers: &[Dealer]) -> Result<Vec<Masks>, UnmaskError> {
        if dealers.len() != self.ring.size() as usize {
            return Err(UnmaskError::WrongCohortSize { dealers: dealers.len(), places: self.ring.size() });
        }
        let cohort = Cohort { round: self, dealers };
        let quorums: Vec<_> = (0..self.ring.size())
            .filter(|&place| cohort.left_masks(place))
            .filter_map(|place| Some((place, pass.secret(cohort.dealer(place).counted)?)))
            .map(|(place, which)| Ok((which, Quorum::choose(place, cohort.dealer(place), self.threshold)?)))
            .collect::<Result<_, UnmaskError>>()?;
        let seats: BTreeSet<_> = quorums.iter().map(|(_, quorum)| &quorum.seats).collect();
        let weights: BTreeMap<_, _> =
            seats.into_par_iter().map(|seats| (seats, Weights::of(seats))).collect();
        let masks: Vec<_> = quorums
            .par_iter()
            .map(|(which, quorum)| {
                let secret = weights[&quorum.seats].combine(quorum.shares.iter().copied());
                cohort.cancel(quorum.place, *which, &secret)
            })
            .collect();
        let mut by_place = vec![Masks::default(); dealers.len()];
        for cancelling in masks {
            cancelling?.into_iter().for_each(|(place, mask)| by_place[place as usize].0.push(mask));
        }
        Ok(by_place)
    }
}

/// The index of each dealer whose `threshold` lowest seats give another secret than the one that it committed to.
pub fn wrong_dealers(threshold: u32, pass: Pass, dealers: &[Dealer]) -> Vec<u32> {
    let mut weights = BTreeMap::new();
    let mut is_wrong = |place, dealer: &Dealer| {
        let Some(which) = pass.secret(dealer.counted) else { return false };
        Quorum::choose(place, dealer, threshold).is_ok_and(|Quorum { seats, shares, .. }| {
            let weights = weights.entry(seats).or_insert_with_key(|seats| Weights::of(seats));
            !dealer.committed_to(which, &weights.combine(shares.into_iter()))
        })
    };
    (0..).zip(dealers).filter(|(place, dealer)| is_wrong(*place, dealer)).map(|(place, _)| place).collect()
}

impl Dealer {
    fn committed_to(&self, which: Secret, secret: &Scalar) -> bool {
        match which {
            Secret::MaskKey => MaskKey::of(secret) == self.mask_key,
            Secret::SelfSeed | Secret::VoteSeed => self.terms.commits_to(&self.binding, which, secret),
        }
    }
}

/// The shares from which one dealer's secret is rebuilt.
struct Quorum<'a> {
    place: u32,
    seats: Vec<u32>,
    shares: Vec<&'a Share>,
}

impl<'a> Quorum<'a> {
    /// Takes the lowest seats, so that as many dealers as possible use the same weights.
    fn choose(place: u32, dealer: &'a Dealer, threshold: u32) -> Result<Self, UnmaskError> {
        let by_seat: BTreeMap<_, _> = dealer.shares.iter().map(|(seat, share)| (*seat, share)).collect();
        if by_seat.len() < threshold as usize {
            return Err(UnmaskError::TooFewShares { place, shares: by_seat.len(), threshold });
        }
        let (seats, shares) = by_seat.into_iter().take(threshold as usize).unzip();
        Ok(Self { place, seats, shares })
    }
}

struct Cohort<'a> {
    round: &'a Unmasker,
    dealers: &'a [Dealer],
}

impl Cohort<'_> {
    fn left_masks(&self, place: u32) -> bool {
        self.dealer(place).counted || self.counted_neighbours(place).next().is_some()
    }

    /// Checks a rebuilt secret, and returns the masks that cancel what it left in each counted upload.
    fn cancel(&self, place: u32, which: Secret, secret: &Scalar) -> Result<Vec<(u32, Mask)>, UnmaskError> {
        let Unmasker { ref context, first_vote, .. } = *self.round;
        if !self.dealer(place).committed_to(which, secret) {
            return Err(UnmaskError::WrongSecret { place });
        }
        match which {
            Secret::SelfSeed => Ok(vec![(place, Mask::own(context, place, secret, first_vote).negated())]),
            Secret::VoteSeed => Ok(vec![(place, Mask::vote(context, place, secret, first_vote).negated())]),
            Secret::MaskKey => {
                // Each counted neighbour's mask is cancelled by the one that the absent site would have added.
                let edge = |other| {
                    Mask::pairwise(context, secret, self.end(place), self.end(other))
                        .map(|mask| (other, mask))
                };
                Ok(self.counted_neighbours(place).map(edge).collect::<Result<_, _>>()?)
            }
        }
    }

    fn counted_neighbours(&self, place: u32) -> impl Iterator<Item = u32> {
        self.round.ring.neighbours(place).filter(|&other| self.dealer(other).counted)
    }

    fn end(&self, place: u32) -> End {
        End { place, key: self.dealer(place).mask_key }
    }

    fn dealer(&self, place: u32) -> &Dealer {
        &self.dealers[place as usize]
    }
}
