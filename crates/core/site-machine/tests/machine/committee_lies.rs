use wardround_identity::{Membership, Name, Role, Root, Terms, Time};
use wardround_protocol::{Committee, Holder, Keys, SiteEvent, Stage};
use wardround_secagg::{MAX_HOLDERS, ShareKey};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::play::*;
use crate::{assert_caught, assert_keys_lost};

fn name(site: usize) -> Name {
    format!("site-{site:02}").parse().unwrap()
}

/// What site 0 does when shown a tampered committee.
fn show(play: &mut Play, tamper: impl FnOnce(&Play, &mut Vec<Holder>)) -> Vec<Effect> {
    let mut holders = play.committee().holders;
    tamper(play, &mut holders);
    play.tell(0, Stage::Deal, [SiteEvent::Committee(Committee { holders }.into())])
}

#[test]
fn a_site_never_deals_to_a_second_committee_even_after_a_reboot() {
    let mut play = Play::dealt();
    play.reboot(0);
    play.tell(0, Stage::Keys, [play.invitation()]);
    let effects = show(&mut play, |play, holders| holders[HOLDERS - 1] = play.holder(HOLDERS));
    assert_caught(&effects, Misbehaviour::SecondCommittee);
    assert!(play.stored[0].secrets().is_none());
}

#[test]
fn a_small_committee_is_refused() {
    let effects = show(&mut Play::invited(), |_, holders| holders.truncate(HOLDERS - 1));
    assert_caught(
        &effects,
        Misbehaviour::CommitteeSize { size: HOLDERS - 1, least: QUORUM, most: MAX_HOLDERS },
    );
}

#[test]
fn an_invented_holder_is_refused() {
    let effects = show(&mut Play::invited(), |_, holders| {
        let impostor = Root::generate(Vec::new()).kit(name(3), Role::Site, &Terms::default());
        holders[3] = Holder {
            membership: impostor.membership(),
            keys: impostor.key.sign(holders[3].keys.body.clone()),
        };
    });
    assert_caught(&effects, Misbehaviour::InventedSite { site: name(3) });
}

#[test]
fn a_verified_name_does_not_vouch_for_another_key_in_a_later_round() {
    let mut play = Play::dealt();
    play.next_round();
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    let effects = show(&mut play, |play, holders| {
        let colluder = &play.kits[SITES - 1].key;
        holders[3].membership.body.key = colluder.public();
        holders[3].keys = colluder.sign(holders[3].keys.body.clone());
    });
    assert_caught(&effects, Misbehaviour::InventedSite { site: name(3) });
}

#[test]
fn a_site_that_the_charter_does_not_name_cannot_hold_shares() {
    let all_but_one = (0..SITES).filter(|&site| site != 3).map(name).collect();
    let mut play = Play::under(|charter| charter.members.sites = Some(all_but_one));
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    assert_caught(&show(&mut play, |_, _| {}), Misbehaviour::SiteOfAnotherStudy { site: name(3) });
}

/// The same hospitals work for both studies, whose rounds have the same number.
#[test]
fn keys_that_were_sent_for_another_study_cannot_make_a_committee() {
    let mut play = Play::invited();
    let of_another_study = play.sent.keys.clone();
    play.stored.fill(Default::default());
    play.sign_charter(|charter| charter.name = "stroke".parse().unwrap());
    play.tell(0, Stage::Keys, [play.invitation()]);
    play.sent.keys.extend(of_another_study.into_iter().skip(1));
    assert_caught(&show(&mut play, |_, _| {}), Misbehaviour::ForgedKeys { site: name(1) });
}

#[test]
fn a_member_in_another_role_cannot_hold_shares() {
    let effects = show(&mut Play::invited(), |play, holders| {
        holders[3].membership =
            play.root.sign(Membership { role: Role::Operator, ..holders[3].membership.body.clone() });
    });
    assert_caught(&effects, Misbehaviour::InventedSite { site: name(3) });
}

#[test]
fn a_former_member_cannot_hold_shares() {
    let effects = show(&mut Play::invited(), |play, holders| {
        holders[3].membership =
            play.root.sign(Membership { not_after: Time(1), ..holders[3].membership.body.clone() });
    });
    assert_caught(&effects, Misbehaviour::FormerSite { site: name(3) });
}

#[test]
fn one_site_cannot_take_two_holder_indices() {
    let effects = show(&mut Play::invited(), |play, holders| holders[4] = play.holder(3));
    assert_caught(&effects, Misbehaviour::RepeatedSite { site: name(3) });
}

#[test]
fn one_key_cannot_take_two_holder_indices_under_two_names() {
    let effects = show(&mut Play::invited(), |play, holders| {
        let key = &play.kits[3].key;
        holders[4].membership = play.root.admit(name(4), Role::Site, key.public(), &Terms::default());
        holders[4].keys = key.sign(holders[4].keys.body.clone());
    });
    assert_caught(&effects, Misbehaviour::RepeatedSite { site: name(4) });
}

#[test]
fn an_unsorted_committee_is_refused() {
    assert_caught(
        &show(&mut Play::invited(), |_, holders| holders.swap(3, 4)),
        Misbehaviour::UnsortedCommittee,
    );
}

#[test]
fn a_swapped_share_key_is_refused() {
    let effects = show(&mut Play::invited(), |_, holders| {
        holders[3].keys.body.share_key = holders[4].keys.body.share_key
    });
    assert_caught(&effects, Misbehaviour::ForgedKeys { site: name(3) });
}

#[test]
fn keys_from_an_earlier_round_are_refused() {
    let effects = show(&mut Play::invited(), |play, holders| {
        holders[3].keys = play.kits[3].key.sign(Keys { round: ROUND - 1, ..holders[3].keys.body.clone() });
    });
    assert_caught(&effects, Misbehaviour::ForgedKeys { site: name(3) });
}

#[test]
fn a_share_key_that_hides_nothing_is_refused() {
    let effects = show(&mut Play::invited(), |play, holders| {
        let share_key = ShareKey::from_bytes([0; 32]);
        holders[3].keys = play.kits[3].key.sign(Keys { share_key, ..holders[3].keys.body.clone() });
    });
    assert_caught(&effects, Misbehaviour::UnusableCommittee);
}

#[test]
fn one_site_cannot_hold_shares_under_anothers_name() {
    let effects = show(&mut Play::invited(), |play, holders| {
        let colluder = &play.kits[SITES - 1];
        holders[3] = Holder {
            membership: colluder.membership(),
            keys: colluder.key.sign(holders[3].keys.body.clone()),
        };
    });
    assert_caught(&effects, Misbehaviour::InventedSite { site: name(3) });
}

#[test]
fn one_site_cannot_take_two_holder_indices_with_an_old_key_and_a_new_one() {
    let effects = show(&mut Play::invited(), |play, holders| holders[4] = under_another_key(play, 3));
    assert_caught(&effects, Misbehaviour::RepeatedSite { site: name(3) });
}

#[test]
fn a_site_sits_out_if_its_own_holder_index_has_another_identity_key() {
    assert_keys_lost(&show(&mut Play::invited(), |play, holders| holders[0] = under_another_key(play, 0)));
}

#[test]
fn a_site_sits_out_if_its_own_holder_index_has_the_share_key_of_a_state_that_it_lost() {
    let mut play = Play::invited();
    let before_the_loss = play.holder(0);
    play.wipe(0);
    play.tell(0, Stage::Keys, [play.invitation()]);
    assert_keys_lost(&show(&mut play, |_, holders| holders[0] = before_the_loss));
}

/// The site's share key, signed by a second identity key that the root has admitted under the same name.
fn under_another_key(play: &Play, site: usize) -> Holder {
    let kit = play.root.kit(name(site), Role::Site, &Terms::default());
    Holder { membership: kit.membership(), keys: kit.key.sign(play.sent.keys[&site].body.clone()) }
}
