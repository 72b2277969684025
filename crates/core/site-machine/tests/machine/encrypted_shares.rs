//! A holder complains of a ciphertext that its dealer spoiled, and never of one that the coordinator did.

use wardround_identity::codec;
use wardround_protocol::{SiteEvent, Stage};
use wardround_secagg::{Culprit, EncryptedShares, HolderIndex, Secret, shares_tree};
use wardround_site_machine::Misbehaviour;

use crate::play::{HOLDERS, Play, SITES};
use crate::{assert_caught, kinds};

const DEALER: usize = SITES - 1;

#[test]
fn an_unreadable_shares_brings_a_complaint_that_names_its_dealer_and_costs_only_its_own_share() {
    let mut play = Play::dealt();
    spoil_first_ciphertext(&mut play);
    let formed = play.form();
    let told = play.tell(0, Stage::Upload, [SiteEvent::Holding(play.holding(&formed, 0))]);
    assert_eq!(kinds(&told), ["complain"]);
    play.upload_all(&formed);
    play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| SiteEvent::Sealed(play.seal(&formed, &[]).into()));
    play.tell(0, Stage::Unmask, [SiteEvent::Opened(play.endorsement().into())]);

    let (deal, ring_index) = (&play.sent.deals[&DEALER], play.ring_index_of(&formed, DEALER));
    let (dealing, complaint) = (&deal.dealing.body, &play.sent.complaints[0].body);
    assert!(
        play.sent
            .complaints
            .iter()
            .all(|it| (it.body.holder_index, it.body.ring_index) == (HolderIndex(0), ring_index))
    );
    let (binding, key) = (dealing.binding(), play.committee().share_key(HolderIndex(0)));
    let culprit = dealing.terms.judge(
        binding.as_bytes(),
        HolderIndex(0),
        &key,
        &deal.encrypted_shares[HolderIndex(0)],
        complaint.disclosure.as_ref(),
    );
    assert_eq!(culprit, Culprit::Dealer);
    for secret in [Secret::ReportSeed, Secret::SelfSeed] {
        let shares = &play.sent.releases[&(0, secret)].body.shares;
        assert!(shares.indexed().all(|(other, share)| share.is_some() == (other != ring_index)));
    }
}

#[test]
fn a_ciphertext_that_the_coordinator_damaged_brings_no_complaint_that_would_open_the_true_one() {
    let mut play = Play::dealt();
    let formed = play.form();
    let mut holding = play.holding(&formed, 0);
    holding.encrypted_shares[play.ring_index_of(&formed, DEALER)].ciphertext =
        EncryptedShares::from_bytes([0; EncryptedShares::BYTES]);
    let lie = Misbehaviour::ForgedShares { site: play.kits[DEALER].name() };
    assert_caught(&play.tell(0, Stage::Upload, [SiteEvent::Holding(holding)]), lie);
}

/// Its share would be honest, and yet contradict the ciphertext that the dealer signed.
#[test]
fn a_readable_ciphertext_that_the_dealer_did_not_sign_for_is_refused() {
    let mut play = Play::dealt();
    let readable = play.sent.deals[&DEALER].encrypted_shares[HolderIndex(0)];
    spoil_first_ciphertext(&mut play);
    let formed = play.form();
    let mut holding = play.holding(&formed, 0);
    holding.encrypted_shares[play.ring_index_of(&formed, DEALER)].ciphertext = readable;
    let lie = Misbehaviour::ForgedShares { site: play.kits[DEALER].name() };
    assert_caught(&play.tell(0, Stage::Upload, [SiteEvent::Holding(holding)]), lie);
}

fn spoil_first_ciphertext(play: &mut Play) {
    let keys = play.committee().share_keys();
    let deal = play.sent.deals.get_mut(&DEALER).unwrap();
    deal.encrypted_shares[HolderIndex(0)] = EncryptedShares::from_bytes([0; EncryptedShares::BYTES]);
    let mut dealing = deal.dealing.body.clone();
    let mut terms = codec::encode(&dealing.terms);
    terms[66..98].copy_from_slice(&codec::encode(&shares_tree(&keys, &deal.encrypted_shares).root()));
    dealing.terms = codec::decode(&terms).unwrap();
    deal.dealing = play.kits[DEALER].key.sign(dealing);
}
