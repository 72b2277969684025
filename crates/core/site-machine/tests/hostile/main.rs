//! A hostile coordinator, with a colluding holder, plays each attack out against a whole cohort of real state machines.
//!
//! `tests/machine` tries each check on one site. Here an attack goes on as far as any site lets it, and ends with a look
//! at all that the coordinator then holds. The last test breaks the sites, to show that the look can fail.

mod again;
mod coordinator;
mod framing;
mod inquest;
mod noise;
mod old_key;
mod open_bugs;
mod plans;
#[path = "../play/mod.rs"]
mod play;
mod repeats;
mod rotations;
mod sums;
mod terms;

use wardround_identity::Digest;
use wardround_plan::{Clipping, Plan};
use wardround_protocol::{Cohort, Committee, Context, Endorsement, Invitation, SiteEvent, Stage};
use wardround_secagg::{HolderIndex, Ring};
use wardround_site_machine::Misbehaviour::{self, *};

use crate::coordinator::{Coordinator, HONEST_HOLDERS, VICTIM, all};
use crate::play::*;

#[test]
fn it_asks_for_both_shares() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let (without, with) = (liar.seal_without_victim(&formed), liar.play.seal(&formed, &[]));
    liar.unmask(&without);
    for holder in HONEST_HOLDERS.step_by(2) {
        liar.reboot(holder, &formed);
    }
    assert_eq!(liar.seal(HONEST_HOLDERS, &with), all(HONEST_HOLDERS, SecondSeal));
    liar.endorse(HONEST_HOLDERS, &liar.endorsement(&with));
    assert_eq!(liar.secrets_of_victim(&formed), (false, true));
    assert!(liar.bare_sites(&formed).is_empty());
}

/// The most even split, with the colluder on both sides. One side reaches the threshold, and the other is one short.
#[test]
fn it_tells_holders_different_sets() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let threshold = liar.play.committee().threshold(COLLUDERS);
    let (first, second) = (1..threshold as usize, threshold as usize..HOLDERS);
    let (without, with) = (liar.seal_without_victim(&formed), liar.play.seal(&formed, &[]));
    assert!(liar.seal(first.clone(), &without).is_empty() && liar.seal(second.clone(), &with).is_empty());
    let (enough, short) = (liar.endorsement(&without), liar.endorsement(&with));
    assert!(liar.endorse(first, &enough).is_empty());

    let (even, odd) = (second.clone().step_by(2), second.skip(1).step_by(2));
    let too_few = TooFewConfirmations { signed: threshold as usize - 1, threshold };
    assert_eq!(liar.endorse(even.clone(), &short), all(even, too_few));
    let padded = Endorsement { signatures: [&short.signatures, &enough.signatures[1..2]].concat() };
    assert_eq!(
        liar.endorse(odd.clone(), &padded),
        all(odd, ForgedConfirmation { holder_index: HolderIndex(1) })
    );
    assert_eq!(liar.secrets_of_victim(&formed), (false, true));
    assert!(liar.bare_sites(&formed).is_empty());
}

/// Shares of report seeds need no endorsement. But the holders that gave them can no longer endorse another set.
#[test]
fn it_collects_a_victims_report_seed_and_then_declares_it_absent() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let threshold = liar.play.committee().threshold(COLLUDERS);
    let (first, second) = (1..threshold as usize, threshold as usize..HOLDERS);
    let (without, with) = (liar.seal_without_victim(&formed), liar.play.seal(&formed, &[]));
    assert!(liar.seal(first.clone(), &with).is_empty() && liar.seal(second.clone(), &without).is_empty());
    assert_eq!(liar.secrets_of_victim(&formed), (true, false));

    assert_eq!(liar.seal(first.clone(), &without), all(first, SecondSeal));
    let too_few = TooFewConfirmations { signed: threshold as usize - 1, threshold };
    assert_eq!(liar.endorse(second.clone(), &liar.endorsement(&without)), all(second, too_few));
    assert_eq!(liar.secrets_of_victim(&formed), (true, false));
    assert!(liar.bare_sites(&formed).is_empty());
}

/// A second committee could release the secret that the first keeps back.
#[test]
fn it_names_different_committees() {
    let mut liar = Coordinator::new(Play::invited());
    let usual = liar.play.committee();
    let other = Committee { holders: (SITES - HOLDERS..SITES).map(|site| liar.play.holder(site)).collect() };
    let shown =
        |site| SiteEvent::Committee(if site == VICTIM { other.clone() } else { usual.clone() }.into());
    assert!(liar.tell(0..SITES, Stage::Deal, |_, site| shown(site)).is_empty());
    assert_eq!(liar.tell([1], Stage::Deal, |_, _| shown(VICTIM)), all([1], SecondCommittee));

    let mut formed = liar.play.form();
    let elsewhere = DealtElsewhere { site: liar.play.kits[VICTIM].name() };
    assert_eq!(liar.hold(2..HOLDERS, &formed), all(2..HOLDERS, elsewhere));
    formed.context.committee = other.digest();
    let neighbour = liar.play.placement(&formed, VICTIM).neighbours[0].member.site().clone();
    assert_eq!(liar.place([VICTIM], &formed), all([VICTIM], DealtElsewhere { site: neighbour }));
    assert!(liar.play.sent.uploads.is_empty());
}

#[test]
fn it_declares_a_victims_neighbours_absent() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let neighbours = formed.context.ring.neighbours(liar.play.ring_index_of(&formed, VICTIM));
    // As many as the quorum can spare, so that only the window rule stands in the way.
    let absent: Vec<_> = neighbours.take(SITES - QUORUM as usize).collect();
    assert!(absent.len() + COLLUDERS as usize >= formed.context.ring.degree() as usize);
    let seal = liar.play.seal(&formed, &absent);
    assert_eq!(liar.seal(HONEST_HOLDERS, &seal), all(HONEST_HOLDERS, WindowRule));
    liar.endorse(HONEST_HOLDERS, &liar.endorsement(&seal));
    assert_eq!(liar.secrets_of_victim(&formed), (false, false));
    assert!(liar.bare_sites(&formed).is_empty());
}

#[test]
fn it_surrounds_a_victim_with_sites_of_its_own_making() {
    let (mut liar, mut members) = (Coordinator::new(Play::dealt()), Play::dealt().members());
    members[VICTIM] = liar.play.members().remove(VICTIM);
    let formed = liar.play.form_of(Cohort::arrange(members));
    let neighbour = liar.play.placement(&formed, VICTIM).neighbours[0].member.site().clone();
    assert_eq!(liar.place([VICTIM], &formed), all([VICTIM], InventedSite { site: neighbour }));
    let first = formed.cohort.members.iter().find(|member| *member.site() != liar.play.kits[VICTIM].name());
    let invented = InventedSite { site: first.unwrap().site().clone() };
    assert_eq!(liar.hold(HONEST_HOLDERS, &formed), all(HONEST_HOLDERS, invented));
    assert!(liar.play.sent.uploads.is_empty());
}

#[test]
fn it_lowers_the_quorum() {
    refused_at_invitation(|it| it.quorum = 3, QuorumBelowCharter { quorum: 3, least: QUORUM });
    refused_in_context(|context| context.quorum = 3, ContextAgainstInvitation);
    let (mut liar, formed) = Coordinator::after_uploads();
    let three = liar.play.seal(&formed, &Vec::from_iter(formed.context.ring.indices().skip(3)));
    let lie = SealBelowQuorum { counted: 3, quorum: QUORUM };
    assert_eq!(liar.seal(HONEST_HOLDERS, &three), all(HONEST_HOLDERS, lie));
    liar.endorse(HONEST_HOLDERS, &liar.endorsement(&three));
    assert!(liar.bare_sites(&formed).is_empty());
}

#[test]
fn it_lowers_the_colluders() {
    refused_at_invitation(|invitation| invitation.charter.body.colluders = 0, UnsignedCharter);
    refused_in_context(|context| context.ring = Ring::for_cohort(SITES as u32, QUORUM, 0), WrongRing);
}

/// With a model that makes all other updates zero, the sum would be the victim's (Pasquini et al., CCS 2022).
#[test]
fn it_shows_a_victim_a_different_model() {
    let craft = |invitation: &mut Invitation| invitation.base.hash = Digest::of(b"a crafted model");
    let (liar, _) = Coordinator::after_other_invitation(VICTIM..SITES, craft);
    let mut crafted = liar.play.invitation.clone();
    craft(&mut crafted);
    two_contexts_give_noise(liar, |context| context.invitation = crafted.digest());
    refused_in_context(|context| context.invitation = crafted.digest(), ContextAgainstInvitation);
}

/// A trainer that is given no time, or no steps, submits zero. If all sites but one did, the sum would be the victim's.
#[test]
fn it_tells_all_sites_but_a_victim_not_to_train() {
    let changes: [fn(&mut Invitation); 3] = [
        |invitation| invitation.expected_training_ms = 1,
        |invitation| invitation.trainer_settings = r#"{"steps":0}"#.into(),
        // The last version that the charter allows. A site refuses a later one at once.
        |invitation| invitation.base.number = invitation.charter.body.max_rounds - 1,
    ];
    for change in changes {
        let (mut liar, usual) = Coordinator::after_other_invitation(0..VICTIM, change);
        assert_eq!(liar.place(0..SITES, &usual), all(0..VICTIM, ContextAgainstInvitation));
        assert!(liar.play.sent.uploads.keys().eq([&VICTIM]));
    }
}

/// With a far finer scale, the victim's update would stand out from the sum.
#[test]
fn it_shows_a_victim_different_scales() {
    let finer = Plan { clipping: Clipping { bound: Some(80), ..Clipping::default() }, ..Plan::default() };
    two_contexts_give_noise(Coordinator::new(Play::dealt()), |context| context.plan = finer);
}

#[test]
fn it_replays_an_earlier_round() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let (committee, seal) = (liar.play.committee(), liar.seal_without_victim(&formed));
    liar.unmask(&seal);
    for site in 0..SITES {
        liar.play.tell(site, Stage::Ended, []);
        if site % 2 == 0 {
            liar.play.reboot(site);
        }
    }
    let replayed = liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation());
    assert_eq!(replayed, all(0..SITES, ReplayedRound { round: ROUND }));
    liar.seal(HONEST_HOLDERS, &liar.play.seal(&formed, &[]));
    assert_eq!(liar.secrets_of_victim(&formed), (false, true));

    // Nor does any piece of it pass in the next round.
    let old_endorsement = liar.endorsement(&seal);
    liar.play.next_round();
    assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
    liar.deal();
    let (next, first) = (liar.play.form(), liar.play.kits[0].name());
    liar.play.upload_all(&next);
    assert_eq!(liar.hold([2], &formed), all([2], ContextAgainstInvitation));
    assert!(matches!(liar.seal([3], &seal)[&3], ForgedUpload { .. }));
    assert!(liar.seal(4..HOLDERS, &liar.play.seal(&next, &[])).is_empty());
    assert_eq!(
        liar.endorse(4..HOLDERS, &old_endorsement),
        all(4..HOLDERS, ForgedConfirmation { holder_index: HolderIndex(0) })
    );

    liar.play.next_round();
    assert!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()).is_empty());
    let old_keys = liar.tell(0..SITES, Stage::Deal, |_, _| SiteEvent::Committee(committee.clone().into()));
    assert_eq!(old_keys, all(0..SITES, ForgedKeys { site: first }));
}

/// Why a state folder must never be restored from a backup.
#[test]
#[should_panic(expected = "known issue: restored-site-forgets")]
fn holders_that_are_restored_to_before_they_confirmed_bare_no_victim() {
    let (mut liar, formed) = Coordinator::after_uploads();
    let backups = liar.play.stored.clone();
    liar.unmask(&liar.seal_without_victim(&formed));
    liar.play.stored = backups;
    HONEST_HOLDERS.for_each(|holder| liar.reboot(holder, &formed));
    liar.unmask(&liar.play.seal(&formed, &[]));
    let bare = liar.bare_sites(&formed);
    assert!(bare.iter().all(|&site| site == VICTIM), "{bare:?}");
    assert!(
        bare.is_empty(),
        "known issue: restored-site-forgets: they released both of the victim's secrets"
    );
}

/// Every site masks, since none can tell. But the victim's upload cannot be counted, and would not cancel if it were.
fn two_contexts_give_noise(mut liar: Coordinator, change: impl FnOnce(&mut Context)) {
    let usual = liar.play.form();
    let mut victims = usual.clone();
    change(&mut victims.context);
    assert!(liar.place(0..VICTIM, &usual).is_empty() && liar.place([VICTIM], &victims).is_empty());
    assert!(liar.hold(HONEST_HOLDERS, &usual).is_empty());
    let shown = |site| if site == VICTIM { &victims } else { &usual };
    assert!(sums::is_noise(&sums::less_self_masks(&liar.play, shown)));

    let seal = liar.play.seal(&usual, &[]);
    let lie = ForgedUpload { site: liar.play.kits[VICTIM].name() };
    assert_eq!(liar.seal(HONEST_HOLDERS, &seal), all(HONEST_HOLDERS, lie));
    liar.endorse(HONEST_HOLDERS, &liar.endorsement(&seal));
    assert_eq!(liar.secrets_of_victim(&usual), (false, false));
}

fn refused_at_invitation(change: impl FnOnce(&mut Invitation), lie: Misbehaviour) {
    let mut liar = Coordinator::new(Play::new());
    change(&mut liar.play.invitation);
    assert_eq!(liar.tell(0..SITES, Stage::Keys, |play, _| play.invitation()), all(0..SITES, lie));
    assert!(liar.play.sent.keys.is_empty());
}

fn refused_in_context(change: impl FnOnce(&mut Context), lie: Misbehaviour) {
    let mut liar = Coordinator::new(Play::dealt());
    let mut formed = liar.play.form();
    change(&mut formed.context);
    assert_eq!(liar.place(0..SITES, &formed), all(0..SITES, lie));
    assert!(liar.play.sent.uploads.is_empty());
}
