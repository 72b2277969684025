//! Tests that play whole rounds. They live inside the crate so that they can act as a coordinator that does more
//! with its shares than the public interface allows.

mod commitments;
mod deals;
mod privacy;
mod sums;
mod vectors;

use wardround_proofs::{Layout, Run};
use wardround_words::{Width, Words};

use crate::{
    ByHolderIndex, ByRingIndex, DealTerms, Dealer, EncryptedShares, End, HolderIndex, MaskKey, Masker, Masks,
    Opened, Pass, Ring, RingIndex, Secret, Secrets, Share, UnmaskError, Unmasker,
};

const CONTEXT: [u8; 32] = [0xc0; 32];

/// The rows of an upload: those of a layout, and then one that nothing commits to.
type Rows = Vec<Words>;

/// A cohort that has dealt. Its first sites are also the committee's holders, so the methods take plain numbers for both.
struct Round {
    ring: Ring,
    holders: u32,
    threshold: u32,
    layout: Layout,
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
            layout: layout(1001, Layout::MAX_CLASSES),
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

    fn end(&self, site: u32) -> End {
        End { ring_index: RingIndex(site), key: self.mask_key(RingIndex(site)) }
    }

    fn masks(&self, context: &[u8; 32], site: u32) -> Masks {
        let neighbours = self.ring.neighbours(RingIndex(site)).map(|other| (other, self.mask_key(other)));
        self.site(site).secrets.masks(context, RingIndex(site), &Vec::from_iter(neighbours)).unwrap()
    }

    fn update(&self, site: u32) -> Rows {
        let shapes =
            self.layout.rows().map(|row| (row.word_bits, row.len)).chain([(32, self.layout.classes())]);
        let row = |(bits, len): (u8, usize)| {
            let values =
                Vec::from_iter((0..len as i64).map(|index| i64::from(site + 1) * 1000 - 3000 + index));
            Words::from_signed(Width::new(bits).unwrap(), &values)
        };
        shapes.map(row).collect()
    }

    fn upload(&self, context: &[u8; 32], site: u32) -> Rows {
        applied(&self.masks(context, site).masker(&self.layout), self.update(site))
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
                Some((
                    HolderIndex(holder_index),
                    self.share(ring_index, holder_index, pass.secret(counted, None)?),
                ))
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
        Unmasker { context: CONTEXT, ring: self.ring, threshold: self.threshold, side: None }
    }

    fn unmask(&self, pass: Pass, dealers: &ByRingIndex<Dealer>) -> Result<Opened, UnmaskError> {
        self.unmasker().unmask(pass, dealers)
    }

    /// The masks of both passes for a seal of `counted`, once `edit` has changed each pass's shares.
    fn unmask_all(&self, counted: &[u32], mut edit: impl FnMut(&mut ByRingIndex<Dealer>)) -> Opened {
        let [first, second] = [Pass::Reports, Pass::Updates].map(|pass| {
            let mut dealers = self.release(pass, counted);
            edit(&mut dealers);
            self.unmask(pass, &dealers).unwrap()
        });
        first.and(second)
    }

    fn masked_sum(&self, counted: &[u32]) -> Rows {
        self.sum(counted.iter().map(|&site| self.upload(&CONTEXT, site)))
    }

    fn plain_sum(&self, counted: &[u32]) -> Rows {
        self.sum(counted.iter().map(|&site| self.update(site)))
    }

    fn sum(&self, uploads: impl IntoIterator<Item = Rows>) -> Rows {
        let mut total = Vec::from_iter(self.update(0).iter().map(|row| Words::zeros(row.width(), row.len())));
        for upload in uploads {
            total.iter_mut().zip(&upload).for_each(|(sum, row)| sum.add(row));
        }
        total
    }

    fn without(&self, opened: &Opened, rows: Rows) -> Rows {
        applied(&opened.masker(&self.layout), rows)
    }
}

/// So many words of 17 bits, as many of 64 bits, and a size report.
fn layout(values: u64, classes: usize) -> Layout {
    let runs = [17, 64].map(|word_bits| Run { values, word_bits, value_bits: 64, weight: 1 });
    Layout::new(&[runs.to_vec()], classes).unwrap()
}

fn applied(masker: &Masker, mut rows: Rows) -> Rows {
    rows.iter_mut().enumerate().for_each(|(index, words)| masker.apply(index, words));
    rows
}

/// Every bit of the difference must be set about half of the time, in each row and in all rows of one width together:
/// within six standard deviations. No two rows may differ from the truth alike.
#[track_caller]
fn assert_noise(seen: &[Words], truth: &[Words]) {
    let mut differences = seen.to_vec();
    differences.iter_mut().zip(truth).for_each(|(seen, truth)| seen.subtract(truth));
    for (index, row) in differences.iter().enumerate() {
        assert!(!differences[..index].contains(row), "row {index} has the mask of an earlier row");
        let alike =
            differences.iter().filter(|other| other.width() == row.width()).flat_map(Words::to_signed);
        for words in [row.to_signed(), alike.collect()] {
            for bit in 0..row.width().bits() {
                let (set, words) = (words.iter().filter(|&word| word >> bit & 1 == 1).count(), words.len());
                assert!(
                    set.abs_diff(words / 2) < 3 * words.isqrt(),
                    "bit {bit} is set in {set} of {words} words"
                );
            }
        }
    }
}
