//! A parcel opens for one holder in one round, and whoever alters a deal or a share is caught.

use curve25519_dalek::constants::EIGHT_TORSION;

use super::{Round, Site};
use crate::{DealError, DealTerms, OpenError, Parcel, Secret, Secrets, ShareKey};

fn committee(holders: u8) -> Vec<ShareKey> {
    (0..holders).map(|seat| Secrets::from_seed([seat; 32]).share_key()).collect()
}

fn flipped<const N: usize>(mut bytes: [u8; N], index: usize) -> [u8; N] {
    bytes[index] ^= 1;
    bytes
}

#[test]
fn a_parcel_opens_only_for_its_holder_seat_binding_and_terms() {
    let round = Round::small();
    let (Site { binding, terms, parcels, .. }, other) = (round.site(8), round.site(9));
    let open = |holder, binding, terms, seat| {
        round.site(holder).secrets.open(binding, terms, seat, &parcels[2], Secret::SelfSeed).map(drop)
    };
    assert_eq!(open(2, binding, terms, 2), Ok(()));
    assert_eq!(open(3, binding, terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, &other.binding, terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, binding, &other.terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, binding, terms, 3), Err(OpenError::Unreadable));
}

#[test]
fn a_parcel_with_any_byte_changed_is_neither_covered_nor_opened() {
    let round = Round::small();
    let Site { binding, terms, parcels, .. } = round.site(8);
    for index in 0..Parcel::BYTES {
        let mut parcels = parcels.clone();
        parcels[2] = Parcel::from_bytes(flipped(*parcels[2].as_bytes(), index));
        assert!(!terms.covers(binding, &parcels));
        let opened = round.site(2).secrets.open(binding, terms, 2, &parcels[2], Secret::MaskKey);
        assert_eq!(opened, Err(OpenError::Unreadable));
    }
}

#[test]
fn terms_cover_only_their_own_parcels_and_binding() {
    let round = Round::small();
    let Site { binding, terms, parcels, .. } = round.site(8);
    assert!(terms.covers(binding, parcels));
    assert!(!terms.covers(&round.site(9).binding, parcels));
    assert!(!terms.covers(binding, &parcels[..6]));
    assert!(!terms.covers(binding, &parcels.iter().rev().copied().collect::<Vec<_>>()));
}

#[test]
fn terms_with_any_byte_changed_cover_nothing() {
    let round = Round::small();
    let Site { binding, terms, parcels, .. } = round.site(8);
    let bytes: [u8; 160] = postcard::to_stdvec(terms).unwrap().try_into().unwrap();
    for index in 0..bytes.len() {
        assert!(!postcard::from_bytes::<DealTerms>(&flipped(bytes, index)).unwrap().covers(binding, parcels));
    }
}

#[test]
fn a_dealer_cannot_borrow_another_dealers_ephemeral_key_and_its_proof() {
    let round = Round::small();
    let (thief, victim) = (round.site(8), round.site(9));
    let [own, stolen] = [thief, victim].map(|site| postcard::to_stdvec(&site.terms).unwrap());
    let terms: DealTerms = postcard::from_bytes(&[&own[..64], &stolen[64..]].concat()).unwrap();
    assert_eq!(terms.ephemeral_key, victim.terms.ephemeral_key);
    assert!(!terms.covers(&thief.binding, &thief.parcels));
}

#[test]
fn a_wrong_share_names_its_holder() {
    let round = Round::small();
    let Site { binding, parcels, .. } = round.site(8);
    let accepts = |share| parcels[2].commits_to(binding, 2, Secret::MaskKey, &share);
    assert!(accepts(round.share(8, 2, Secret::MaskKey)));
    assert!(!accepts(round.share(8, 2, Secret::SelfSeed)));
    assert!(!accepts(round.share(8, 3, Secret::MaskKey)));
    assert!(!accepts(round.share(9, 2, Secret::MaskKey)));
}

#[test]
fn a_rebooted_site_deals_the_same_bytes_and_other_arguments_use_another_key() {
    let secrets = Secrets::from_seed([9; 32]);
    let rebooted: Secrets = postcard::from_bytes(&postcard::to_stdvec(&secrets).unwrap()).unwrap();
    let first = secrets.deal(&[1; 32], &committee(5), 3).unwrap();
    assert_eq!(rebooted.deal(&[1; 32], &committee(5), 3).unwrap(), first);
    for (binding, holders, threshold) in [([2; 32], 5, 3), ([1; 32], 6, 3), ([1; 32], 5, 4)] {
        let (terms, _) = secrets.deal(&binding, &committee(holders), threshold).unwrap();
        assert_ne!(terms.ephemeral_key, first.0.ephemeral_key);
    }
}

#[test]
fn an_unusable_committee_is_refused() {
    let deal =
        |holders: &[ShareKey], threshold| Secrets::from_seed([9; 32]).deal(&[1; 32], holders, threshold);
    assert!(deal(&committee(128), 128).is_ok());
    assert_eq!(deal(&committee(129), 70), Err(DealError::TooManyHolders { holders: 129 }));
    for threshold in [0, 1, 6] {
        assert_eq!(deal(&committee(5), threshold), Err(DealError::BadThreshold { threshold, holders: 5 }));
    }
    let off_the_curve = std::array::from_fn(|index| if index == 0 { 2 } else { 0 });
    for bytes in EIGHT_TORSION.iter().map(|point| point.compress().0).chain([off_the_curve]) {
        let key = ShareKey::from_bytes(bytes);
        assert!(!key.is_valid());
        assert_eq!(deal(&[committee(2), vec![key]].concat(), 2), Err(DealError::InvalidShareKey { seat: 2 }));
    }
}
