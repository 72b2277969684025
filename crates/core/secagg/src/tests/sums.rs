//! The unmasked sum is exact, or the error names who is at fault.

use rand::prelude::*;

use super::{CONTEXT, FIRST_HISTOGRAM, Round, WORDS, applied, plain_sum, update};
use crate::{
    HolderIndex, InvalidMaskKey, MaskKey, Pass, Ring, RingIndex, Secret, UnmaskError, wrong_dealers,
};

#[test]
fn the_sum_is_exact_for_every_set_of_dropouts() {
    for ring in [Ring::with_reach(7, 1), Ring::with_reach(7, 2), Ring::complete(6), Ring::complete(5)] {
        let round = Round::new(ring, 3, 2);
        for pattern in 0..1u32 << ring.size() {
            let counted: Vec<_> =
                (0..ring.size()).filter(|ring_index| pattern >> ring_index & 1 == 1).collect();
            let masks = round.unmask_all(&counted, |_| ());
            assert_eq!(
                applied(&masks, round.masked_sum(&counted)),
                plain_sum(&counted),
                "{ring:?} {counted:?}"
            );
        }
    }
}

#[test]
fn any_threshold_of_holders_will_do_and_they_may_differ_between_dealers() {
    let (round, counted) = (Round::small(), [0, 2, 3, 6, 7, 9]);
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..20 {
        let masks = round.unmask_all(&counted, |dealers| {
            for dealer in dealers.iter_mut() {
                dealer.shares.shuffle(&mut rng);
                dealer.shares.truncate(round.threshold as usize);
            }
        });
        assert_eq!(applied(&masks, round.masked_sum(&counted)), plain_sum(&counted));
    }
}

#[test]
fn an_absent_site_with_no_counted_neighbour_needs_no_shares_and_costs_no_mask() {
    let (round, counted) = (Round::small(), [0, 1, 2, 3, 4]);
    let masks = round.unmask_all(&counted, |dealers| dealers[RingIndex(7)].shares.clear());
    assert_eq!(masks.len(), 2 * counted.len() + 6, "three edges cross each end of the gap");
    assert_eq!(applied(&masks, round.masked_sum(&counted)), plain_sum(&counted));
}

#[test]
fn a_holder_index_that_answers_twice_counts_once() {
    let round = Round::small();
    let mut dealers = round.release(Pass::Updates, &[0, 1, 2]);
    dealers[RingIndex(2)].shares.truncate(3);
    dealers[RingIndex(2)].shares.push((HolderIndex(0), round.share(2, 0, Secret::SelfSeed)));
    assert_eq!(
        round.unmask(Pass::Updates, &dealers).unwrap_err(),
        UnmaskError::TooFewShares { ring_index: RingIndex(2), shares: 3, threshold: 4 }
    );
}

#[test]
fn shares_of_the_wrong_secret_name_their_dealer() {
    let round = Round::small();
    for (pass, ring_index) in [(Pass::Reports, 1), (Pass::Reports, 3), (Pass::Updates, 1)] {
        let mut dealers = round.release(pass, &[0, 1, 2]);
        let right = pass.secret(dealers[RingIndex(ring_index)].counted);
        for wrong in Secret::ALL.into_iter().filter(|&secret| Some(secret) != right) {
            dealers[RingIndex(ring_index)].shares =
                (0..4).map(|holder| (HolderIndex(holder), round.share(ring_index, holder, wrong))).collect();
            let ring_index = RingIndex(ring_index);
            assert_eq!(round.unmask(pass, &dealers).unwrap_err(), UnmaskError::WrongSecret { ring_index });
            assert_eq!(wrong_dealers(round.threshold, pass, &dealers), [ring_index]);
        }
    }
}

#[test]
fn the_first_pass_leaves_each_sites_histograms_under_its_masks_with_counted_sites_alone() {
    let (round, counted) = (Round::small(), [0, 2, 3, 6, 7, 9]);
    let by_ring_index =
        round.unmasker().unmask_each(Pass::Reports, &round.release(Pass::Reports, &counted)).unwrap();
    for site in counted {
        let (upload, ring_index) = (round.upload(&CONTEXT, site), RingIndex(site));
        let stripped =
            applied(&by_ring_index[ring_index].clone().within(FIRST_HISTOGRAM..WORDS), upload.clone());
        let neighbours = round.ring.neighbours(ring_index).filter(|other| counted.contains(&other.0));
        let keys: Vec<_> = neighbours.map(|other| (other, round.mask_key(other))).collect();
        let closed = round.site(site).secrets.pairwise_masks(&CONTEXT, ring_index, &keys).unwrap();
        assert_eq!(stripped[FIRST_HISTOGRAM..], applied(&closed, update(site))[FIRST_HISTOGRAM..]);
        assert_eq!(stripped[..FIRST_HISTOGRAM], upload[..FIRST_HISTOGRAM]);
    }
}

#[test]
fn an_invalid_mask_key_names_its_site() {
    let round = Round::small();
    for key in [[0; 32], [0xff; 32]].map(MaskKey::from_bytes) {
        assert!(!key.is_valid());
        let refused = round.site(0).secrets.pairwise_masks(&CONTEXT, RingIndex(0), &[(RingIndex(2), key)]);
        assert_eq!(refused.unwrap_err(), InvalidMaskKey { ring_index: RingIndex(2) });
        let mut dealers = round.release(Pass::Reports, &[0, 1, 2]);
        dealers[RingIndex(2)].mask_key = key;
        assert_eq!(
            round.unmask(Pass::Reports, &dealers).unwrap_err(),
            InvalidMaskKey { ring_index: RingIndex(2) }.into()
        );
    }
}

#[test]
fn a_cohort_that_does_not_fill_the_ring_is_refused() {
    let round = Round::small();
    let mut dealers = round.release(Pass::Reports, &[0]);
    dealers.truncate(9);
    let refused = round.unmask(Pass::Reports, &dealers);
    assert_eq!(refused.unwrap_err(), UnmaskError::WrongCohortSize { dealers: 9, ring_indices: 10 });
}

#[test]
fn a_vector_may_be_masked_in_pieces_cut_anywhere() {
    let round = Round::small();
    let masks = round.unmask_all(&[0, 1], |_| ());
    let whole = applied(&masks, vec![0; 9000]);
    let cuts = [0, 1, 2, 3, 4, 5, 7, 1000, FIRST_HISTOGRAM, 1002, 1023, 1024, 1025, 1027, 2049, 8999, 9000];
    for (start, end) in cuts.iter().flat_map(|&start| cuts.map(|end| (start, end))).filter(|(a, b)| a <= b) {
        let mut piece = vec![0; end - start];
        masks.apply(start, &mut piece);
        assert_eq!(piece, whole[start..end], "{start}..{end}");
    }
}
