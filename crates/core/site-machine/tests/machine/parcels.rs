//! A holder complains of a parcel that its dealer spoiled, and never of one that the coordinator did.

use wardround_identity::codec;
use wardround_protocol::{Notice, Stage};
use wardround_secagg::{Culprit, Parcel, Secret, parcel_tree};
use wardround_site_machine::Misbehaviour;

use crate::play::{HOLDERS, Play, SITES};
use crate::{assert_caught, kinds};

const DEALER: usize = SITES - 1;

#[test]
fn an_unreadable_parcel_brings_a_complaint_that_names_its_dealer_and_costs_only_its_own_share() {
    let mut play = Play::dealt();
    spoil_first_parcel(&mut play);
    let formed = play.form();
    let told = play.tell(0, Stage::Upload, [Notice::Holding(play.holding(&formed, 0))]);
    assert_eq!(kinds(&told), ["complain"]);
    play.upload_all(&formed);
    play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| Notice::Sealed(play.seal(&formed, &[]).into()));
    play.tell(0, Stage::Unmask, [Notice::Opened(play.endorsement().into())]);

    let (deal, place) = (&play.sent.deals[&DEALER], play.place_of(&formed, DEALER));
    let (dealing, complaint) = (&deal.dealing.body, &play.sent.complaints[0].body);
    assert!(play.sent.complaints.iter().all(|it| (it.body.seat, it.body.place) == (0, place as u32)));
    let (binding, key) = (dealing.binding(), play.committee().share_key(0));
    let culprit =
        dealing.terms.judge(binding.as_bytes(), 0, &key, &deal.parcels[0], complaint.disclosure.as_ref());
    assert_eq!(culprit, Culprit::Dealer);
    for secret in [Secret::VoteSeed, Secret::SelfSeed] {
        let shares = &play.sent.releases[&(0, secret)].body.shares;
        assert!(shares.iter().enumerate().all(|(other, share)| share.is_some() == (other != place)));
    }
}

#[test]
fn a_parcel_that_the_coordinator_damaged_brings_no_complaint_that_would_open_the_true_one() {
    let mut play = Play::dealt();
    let formed = play.form();
    let mut holding = play.holding(&formed, 0);
    holding.parcels[play.place_of(&formed, DEALER)].parcel = Parcel::from_bytes([0; Parcel::BYTES]);
    let lie = Misbehaviour::ForgedParcel { site: play.kits[DEALER].name() };
    assert_caught(&play.tell(0, Stage::Upload, [Notice::Holding(holding)]), lie);
}

/// Its share would be honest, and yet contradict the parcel that the dealer signed.
#[test]
fn a_readable_parcel_that_the_dealer_did_not_sign_for_is_refused() {
    let mut play = Play::dealt();
    let readable = play.sent.deals[&DEALER].parcels[0];
    spoil_first_parcel(&mut play);
    let formed = play.form();
    let mut holding = play.holding(&formed, 0);
    holding.parcels[play.place_of(&formed, DEALER)].parcel = readable;
    let lie = Misbehaviour::ForgedParcel { site: play.kits[DEALER].name() };
    assert_caught(&play.tell(0, Stage::Upload, [Notice::Holding(holding)]), lie);
}

fn spoil_first_parcel(play: &mut Play) {
    let keys = play.committee().share_keys();
    let deal = play.sent.deals.get_mut(&DEALER).unwrap();
    deal.parcels[0] = Parcel::from_bytes([0; Parcel::BYTES]);
    let mut dealing = deal.dealing.body.clone();
    let mut terms = codec::encode(&dealing.terms);
    terms[66..98].copy_from_slice(&codec::encode(&parcel_tree(&keys, &deal.parcels).root()));
    dealing.terms = codec::decode(&terms).unwrap();
    deal.dealing = play.kits[DEALER].key.sign(dealing);
}
