//! Tests that play whole rounds. They live inside the crate so that they can act as a coordinator that does more
//! with its shares than the public interface allows.

mod deals;
mod privacy;
mod sums;
mod vectors;

use crate::{
    ByHolderIndex, ByRingIndex, DealTerms, Dealer, EncryptedShares, HolderIndex, MaskKey, Masks, Pass, Ring,
    RingIndex, Secret, Secrets, Share, UnmaskError, Unmasker,
};

const CONTEXT: [u8; 32] = [0xc0; 32];
const WORDS: usize = 2004;
/// It lies inside an AES block.
const FIRST_HISTOGRAM: usize = 1001;

/// A cohort that has dealt. Its first sites are also the committee's holders, so the methods take plain numbers for both.
struct Round {
    ring: Ring,
    holders: u32,
    threshold: u32,
    first_histogram: usize,
    sites: Vec<Site>,
}

struct Site {
    secrets: Secrets,
    binding: [u8; 32],
    terms: DealTerms,
    encrypted_shares: ByHolderIndex<EncryptedShares>,
}

impl Round {
    fn new(ring: Ring, holders: u32, threshold: u32) -> Self {
        let secrets = |ring_index: u32| Secrets::from_seed([ring_index as u8; 32]);
        let committee: Vec<_> = (0..holders).map(|holder_index| secrets(holder_index).share_key()).collect();
        let site = |ring_index| {
            let binding = [0x80 + ring_index as u8; 32];
            let (terms, encrypted_shares) =
                secrets(ring_index).deal(&binding, &committee, threshold).unwrap();
            Site { secrets: secrets(ring_index), binding, terms, encrypted_shares }
        };
        Self {
            ring,
            holders,
            threshold,
            first_histogram: FIRST_HISTOGRAM,
            sites: (0..ring.size()).map(site).collect(),
        }
    }

    fn small() -> Self {
        Self::new(Ring::with_reach(10, 2), 7, 4)
    }

    fn site(&self, ring_index: u32) -> &Site {
        &self.sites[ring_index as usize]
    }

    fn mask_key(&self, ring_index: RingIndex) -> MaskKey {
        self.site(ring_index.0).secrets.mask_key()
    }

    fn upload(&self, context: &[u8; 32], site: u32) -> Vec<u32> {
        let (secrets, update, ring_index) = (&self.site(site).secrets, update(site), RingIndex(site));
        let neighbours: Vec<_> =
            self.ring.neighbours(ring_index).map(|other| (other, self.mask_key(other))).collect();
        let own = secrets.own_masks(context, ring_index, self.first_histogram);
        applied(&own.and(secrets.pairwise_masks(context, ring_index, &neighbours).unwrap()), update)
    }

    fn share(&self, ring_index: u32, holder: u32, which: Secret) -> Share {
        let holder_index = HolderIndex(holder);
        let Site { binding, terms, encrypted_shares, .. } = self.site(ring_index);
        self.site(holder)
            .secrets
            .open(binding, terms, holder_index, &encrypted_shares[holder_index], which)
            .unwrap()
    }

    /// What the coordinator gets in one pass, if every holder answers a seal of `counted`.
    fn release(&self, pass: Pass, counted: &[u32]) -> ByRingIndex<Dealer> {
        let dealer = |(ring_index, site): (u32, &Site)| {
            let counted = counted.contains(&ring_index);
            let share = |holder_index| {
                Some((HolderIndex(holder_index), self.share(ring_index, holder_index, pass.secret(counted)?)))
            };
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
        Unmasker {
            context: CONTEXT,
            ring: self.ring,
            threshold: self.threshold,
            first_histogram: self.first_histogram,
        }
    }

    fn unmask(&self, pass: Pass, dealers: &ByRingIndex<Dealer>) -> Result<Masks, UnmaskError> {
        self.unmasker().unmask(pass, dealers)
    }

    /// The masks of both passes for a seal of `counted`, once `edit` has changed each pass's shares.
    fn unmask_all(&self, counted: &[u32], mut edit: impl FnMut(&mut ByRingIndex<Dealer>)) -> Masks {
        let [first, second] = [Pass::Reports, Pass::Updates].map(|pass| {
            let mut dealers = self.release(pass, counted);
            edit(&mut dealers);
            self.unmask(pass, &dealers).unwrap()
        });
        first.and(second)
    }

    fn masked_sum(&self, counted: &[u32]) -> Vec<u32> {
        sum(counted.iter().map(|&ring_index| self.upload(&CONTEXT, ring_index)))
    }
}

fn update(ring_index: u32) -> Vec<u32> {
    (0..WORDS as u32).map(|index| (ring_index + 1) * 1000 + index).collect()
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
