//! A ciphertext opens for one holder in one round, and whoever alters a deal or a share is caught.

use super::{Round, Site};
use crate::{
    Culprit, DealError, DealTerms, Delivery, EncryptedShares, HolderIndex, OpenError, Secret, Secrets,
    ShareKey, shares_tree,
};

fn committee(holders: u16) -> Vec<ShareKey> {
    let key_of = |holder_index: u16| {
        let [low, high] = holder_index.to_le_bytes();
        let mut seed = [low; 32];
        seed[0] ^= high;
        Secrets::from_seed(seed).share_key()
    };
    (0..holders).map(key_of).collect()
}

fn flipped<const N: usize>(mut bytes: [u8; N], index: usize) -> [u8; N] {
    bytes[index] ^= 1;
    bytes
}

#[test]
fn a_ciphertext_opens_only_for_its_holder_index_binding_and_terms() {
    let round = Round::small();
    let (Site { binding, terms, encrypted_shares, .. }, other) = (round.site(8), round.site(9));
    let open = |holder, binding, terms, holder_index| {
        round
            .site(holder)
            .secrets
            .open(
                binding,
                terms,
                HolderIndex(holder_index),
                &encrypted_shares[HolderIndex(2)],
                Secret::SelfSeed,
            )
            .map(drop)
    };
    assert_eq!(open(2, binding, terms, 2), Ok(()));
    assert_eq!(open(3, binding, terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, &other.binding, terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, binding, &other.terms, 2), Err(OpenError::Unreadable));
    assert_eq!(open(2, binding, terms, 3), Err(OpenError::Unreadable));
}

#[test]
fn a_ciphertext_with_any_byte_changed_is_neither_covered_nor_opened() {
    let round = Round::small();
    let Site { binding, terms, encrypted_shares, .. } = round.site(8);
    for index in 0..EncryptedShares::BYTES {
        let mut encrypted_shares = encrypted_shares.clone();
        encrypted_shares[HolderIndex(2)] =
            EncryptedShares::from_bytes(flipped(*encrypted_shares[HolderIndex(2)].as_bytes(), index));
        assert!(!terms.covers(&shares_tree(&committee(7), &encrypted_shares)));
        let opened = round.site(2).secrets.open(
            binding,
            terms,
            HolderIndex(2),
            &encrypted_shares[HolderIndex(2)],
            Secret::MaskKey,
        );
        assert_eq!(opened, Err(OpenError::Unreadable));
    }
}

#[test]
fn terms_cover_only_their_own_encrypted_shares_and_holders() {
    let round = Round::small();
    let Site { terms, encrypted_shares, .. } = round.site(8);
    let covers = |holders: &[ShareKey], encrypted_shares: &[EncryptedShares]| {
        terms.covers(&shares_tree(holders, encrypted_shares))
    };
    assert!(covers(&committee(7), encrypted_shares));
    assert!(!covers(&committee(8)[1..], encrypted_shares));
    assert!(!covers(&committee(7), &encrypted_shares.as_slice()[..6]));
    assert!(!covers(&committee(7), &encrypted_shares.iter().rev().copied().collect::<Vec<_>>()));
}

#[test]
fn a_ciphertext_is_delivered_only_to_its_own_holder_index_and_key() {
    let (round, keys) = (Round::small(), committee(7));
    let Site { terms, encrypted_shares, .. } = round.site(8);
    let delivery = Delivery {
        ciphertext: encrypted_shares[HolderIndex(2)],
        path: shares_tree(&keys, encrypted_shares).prove(2),
    };
    assert!(terms.delivers(HolderIndex(2), &keys[2], &delivery));
    assert!(!terms.delivers(HolderIndex(3), &keys[2], &delivery));
    assert!(!terms.delivers(HolderIndex(2), &keys[3], &delivery));
    assert!(!round.site(9).terms.delivers(HolderIndex(2), &keys[2], &delivery));
    assert!(!terms.delivers(
        HolderIndex(2),
        &keys[2],
        &Delivery { ciphertext: encrypted_shares[HolderIndex(3)], ..delivery }
    ));
}

#[test]
fn a_complaint_names_the_dealer_only_if_the_true_point_fails_to_open_the_ciphertext() {
    let round = Round::small();
    let Site { binding, terms, encrypted_shares, .. } = round.site(8);
    let judge = |ciphertext, disclosure: Option<_>| {
        terms.judge(binding, HolderIndex(2), &committee(7)[2], ciphertext, disclosure.as_ref())
    };
    let [own, anothers] =
        [2, 3].map(|holder_index| round.site(holder_index).secrets.complain(binding, terms));
    let of_another_dealer = round.site(2).secrets.complain(&round.site(9).binding, &round.site(9).terms);
    assert_eq!(judge(&encrypted_shares[HolderIndex(3)], own), Culprit::Dealer);
    assert_eq!(judge(&encrypted_shares[HolderIndex(2)], own), Culprit::Holder);
    for false_point in [None, anothers, of_another_dealer] {
        assert_eq!(judge(&encrypted_shares[HolderIndex(2)], false_point), Culprit::Holder);
    }
}

#[test]
fn a_dealer_that_borrows_anothers_ephemeral_key_gets_nothing_disclosed_and_is_named() {
    let round = Round::small();
    let (thief, victim) = (round.site(8), round.site(9));
    let [own, stolen] = [thief, victim].map(|site| postcard::to_stdvec(&site.terms).unwrap());
    let terms: DealTerms = postcard::from_bytes(&[&own[..98], &stolen[98..]].concat()).unwrap();
    assert_eq!(terms.ephemeral_key, victim.terms.ephemeral_key);
    assert_eq!(round.site(2).secrets.complain(&thief.binding, &terms), None);
    assert_eq!(
        terms.judge(
            &thief.binding,
            HolderIndex(2),
            &committee(7)[2],
            &thief.encrypted_shares[HolderIndex(2)],
            None
        ),
        Culprit::Dealer
    );
}

#[test]
fn a_wrong_share_names_its_holder() {
    let round = Round::small();
    let Site { binding, encrypted_shares, .. } = round.site(8);
    let accepts =
        |share| encrypted_shares[HolderIndex(2)].commits_to(binding, HolderIndex(2), Secret::MaskKey, &share);
    assert!(accepts(round.share(8, 2, Secret::MaskKey)));
    assert!(!accepts(round.share(8, 2, Secret::SelfSeed)));
    assert!(!accepts(round.share(8, 2, Secret::ReportSeed)));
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
    assert!(deal(&committee(512), 512).is_ok());
    assert_eq!(deal(&committee(513), 300), Err(DealError::TooManyHolders { holders: 513 }));
    for threshold in [0, 1, 6] {
        assert_eq!(deal(&committee(5), threshold), Err(DealError::BadThreshold { threshold, holders: 5 }));
    }
    let (identity, no_point) = ([0; 32], [1; 32]);
    for bytes in [identity, no_point] {
        let key = ShareKey::from_bytes(bytes);
        assert!(!key.is_valid());
        assert_eq!(
            deal(&[committee(2), vec![key]].concat(), 2),
            Err(DealError::InvalidShareKey { holder_index: HolderIndex(2) })
        );
    }
}
