//! Tests that play whole rounds. They live inside the crate so that they can act as a coordinator that does more
//! with its shares than the public interface allows.

mod deals;
mod privacy;
mod sums;
mod vectors;

use crate::{DealTerms, Dealer, Masks, Parcel, Pass, Ring, Secret, Secrets, Share, UnmaskError, Unmasker};

const CONTEXT: [u8; 32] = [0xc0; 32];
const WORDS: usize = 2004;
/// It lies inside an AES block.
const FIRST_VOTE: usize = 1001;

/// A cohort that has dealt. Its first places are also the committee's seats.
struct Round {
    ring: Ring,
    holders: u32,
    threshold: u32,
    first_vote: usize,
    sites: Vec<Site>,
}

struct Site {
    secrets: Secrets,
    binding: [u8; 32],
    terms: DealTerms,
    parcels: Vec<Parcel>,
}

impl Round {
    fn new(ring: Ring, holders: u32, threshold: u32) -> Self {
        let secrets = |place: u32| Secrets::from_seed([place as u8; 32]);
        let committee: Vec<_> = (0..holders).map(|seat| secrets(seat).share_key()).collect();
        let site = |place| {
            let binding = [0x80 + place as u8; 32];
            let (terms, parcels) = secrets(place).deal(&binding, &committee, threshold).unwrap();
            Site { secrets: secrets(place), binding, terms, parcels }
        };
        Self { ring, holders, threshold, first_vote: FIRST_VOTE, sites: (0..ring.size()).map(site).collect() }
    }

    fn small() -> Self {
        Self::new(Ring::with_reach(10, 2), 7, 4)
    }

    fn site(&self, place: u32) -> &Site {
        &self.sites[place as usize]
    }

    fn upload(&self, context: &[u8; 32], place: u32) -> Vec<u32> {
        let neighbours: Vec<_> =
            self.ring.neighbours(place).map(|other| (other, self.site(other).secrets.mask_key())).collect();
        let secrets = &self.site(place).secrets;
        let own = secrets.own_masks(context, place, self.first_vote);
        applied(&own.and(secrets.pairwise_masks(context, place, &neighbours).unwrap()), update(place))
    }

    fn share(&self, place: u32, seat: u32, which: Secret) -> Share {
        let Site { binding, terms, parcels, .. } = self.site(place);
        self.site(seat).secrets.open(binding, terms, seat, &parcels[seat as usize], which).unwrap()
    }

    /// What the coordinator gets in one pass, if every holder answers a seal of `counted`.
    fn release(&self, pass: Pass, counted: &[u32]) -> Vec<Dealer> {
        let dealer = |(place, site): (u32, &Site)| {
            let counted = counted.contains(&place);
            let share = |seat| Some((seat, self.share(place, seat, pass.secret(counted)?)));
            let shares = (0..self.holders).filter_map(share).collect();
            Dealer {
                mask_key: site.secrets.mask_key(),
                terms: site.terms,
                binding: site.binding,
                counted,
                shares,
            }
        };
        (0..).zip(&self.sites).map(dealer).collect()
    }

    fn unmasker(&self) -> Unmasker {
        Unmasker { context: CONTEXT, ring: self.ring, threshold: self.threshold, first_vote: self.first_vote }
    }

    fn unmask(&self, pass: Pass, dealers: &[Dealer]) -> Result<Masks, UnmaskError> {
        self.unmasker().unmask(pass, dealers)
    }

    /// The masks of both passes for a seal of `counted`, once `edit` has changed each pass's shares.
    fn unmask_all(&self, counted: &[u32], mut edit: impl FnMut(&mut [Dealer])) -> Masks {
        let [first, second] = [Pass::Votes, Pass::Updates].map(|pass| {
            let mut dealers = self.release(pass, counted);
            edit(&mut dealers);
            self.unmask(pass, &dealers).unwrap()
        });
        first.and(second)
    }

    fn masked_sum(&self, counted: &[u32]) -> Vec<u32> {
        sum(counted.iter().map(|&place| self.upload(&CONTEXT, place)))
    }
}

fn update(place: u32) -> Vec<u32> {
    (0..WORDS as u32).map(|index| (place + 1) * 1000 + index).collect()
}

fn plain_sum(counted: &[u32]) -> Vec<u32> {
    sum(counted.iter().copied().map(update))
}

fn sum(vectors: impl IntoIterator<Item = Vec<u32>>) -> Vec<u32> {
    let add =
        |total: Vec<u32>, vector| total.into_iter().zip(vector).map(|(a, b)| a.wrapping_add(b)).collect();
    vectors.into_iter().fold(vec![0; WORDS], add)
}

fn applied(masks: &Masks, mut words: Vec<u32>) -> Vec<u32> {
    masks.apply(0, &mut words);
    words
}

/// Every bit of the difference must be set about half of the time: within six standard deviations.
#[track_caller]
fn assert_noise(seen: &[u32], truth: &[u32]) {
    for bit in 0..32 {
        let set =
            seen.iter().zip(truth).filter(|(seen, truth)| seen.wrapping_sub(**truth) >> bit & 1 == 1).count();
        let words = seen.len();
        assert!(set.abs_diff(words / 2) < 3 * words.isqrt(), "bit {bit} is set in {set} of {words} words");
    }
}
