//! The unmasked sum is exact, or the error names who is at fault.

use rand::prelude::*;
use wardround_words::Words;

use super::{CONTEXT, Round, applied};
use crate::masks::Mask;
use crate::{
    End, HolderIndex, InvalidMaskKey, MaskKey, Pass, Ring, RingIndex, Secret, UnmaskError, mask_words,
    wrong_dealers,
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
                round.without(&masks, round.masked_sum(&counted)),
                round.plain_sum(&counted),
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
        assert_eq!(round.without(&masks, round.masked_sum(&counted)), round.plain_sum(&counted));
    }
}

#[test]
fn an_absent_site_with_no_counted_neighbour_needs_no_shares_and_costs_no_mask() {
    let (round, counted) = (Round::small(), [0, 1, 2, 3, 4]);
    let masks = round.unmask_all(&counted, |dealers| dealers[RingIndex(7)].shares.clear());
    assert_eq!(
        masks.masker(&round.layout).masks_on_values(),
        counted.len() + 6,
        "three edges cross each end of the gap"
    );
    assert_eq!(round.without(&masks, round.masked_sum(&counted)), round.plain_sum(&counted));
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
        let right = pass.secret(dealers[RingIndex(ring_index)].counted, None);
        for wrong in Secret::ALL.into_iter().filter(|&secret| Some(secret) != right) {
            dealers[RingIndex(ring_index)].shares =
                (0..4).map(|holder| (HolderIndex(holder), round.share(ring_index, holder, wrong))).collect();
            let ring_index = RingIndex(ring_index);
            assert_eq!(round.unmask(pass, &dealers).unwrap_err(), UnmaskError::WrongSecret { ring_index });
            assert_eq!(wrong_dealers(round.threshold, pass, None, &dealers), [ring_index]);
        }
    }
}

#[test]
fn a_sites_opened_masks_leave_its_upload_under_its_masks_with_counted_sites_alone() {
    let (round, counted) = (Round::small(), [0, 2, 3, 6, 7, 9]);
    let opened = round.unmask_all(&counted, |_| ());
    for site in counted {
        let closed = round
            .masks(&CONTEXT, site)
            .only(|mask| matches!(mask, Mask::Pair(it) if counted.contains(&it.0)));
        assert_eq!(
            round.without(&opened.of_one(RingIndex(site)), round.upload(&CONTEXT, site)),
            applied(&closed.masker(&round.layout), round.update(site))
        );
    }
}

#[test]
fn an_invalid_mask_key_names_its_site() {
    let round = Round::small();
    for key in [[0; 32], [0xff; 32]].map(MaskKey::from_bytes) {
        assert!(!key.is_valid());
        let refused = round.site(0).secrets.masks(&CONTEXT, RingIndex(0), &[(RingIndex(2), key)]);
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
fn either_end_discloses_the_seed_whose_words_are_their_mask_and_no_other_seed() {
    let round = Round::small();
    let [low, high, third] = [2, 3, 4].map(|site| round.end(site));
    let disclose =
        |own: End, other: End| round.site(own.ring_index.0).secrets.open_edge(&CONTEXT, &other.key).unwrap();
    let seed = disclose(low, high).edge_seed(&CONTEXT, (low, high)).unwrap();
    assert_eq!(disclose(high, low).edge_seed(&CONTEXT, (high, low)), Some(seed));
    assert_eq!(disclose(low, high).edge_seed(&CONTEXT, (low, third)), None);
    assert_eq!(disclose(low, high).edge_seed(&[0xc1; 32], (low, high)), None);

    let mask = round.masks(&CONTEXT, 2).only(|mask| mask == Mask::Pair(RingIndex(3)));
    let masked = applied(&mask.masker(&round.layout), round.plain_sum(&[]));
    for (row, masked) in round.layout.rows().zip(masked) {
        let mut words = vec![0; row.len];
        mask_words(&seed, &row, &mut words);
        assert_eq!(Words::from_signed(masked.width(), bytemuck::cast_slice(&words)), masked);
    }
}
