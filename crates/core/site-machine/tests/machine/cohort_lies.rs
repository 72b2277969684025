use wardround_identity::{Digest, Role, Root, Terms};
use wardround_protocol::{Cohort, Context, Dealing, Member, Placement, SiteEvent, Stage};
use wardround_secagg::{Ring, RingIndex};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::play::*;
use crate::{NOTHING, assert_caught, assert_keys_lost, kinds};

/// A site with no holder index on the committee.
const MEMBER: usize = SITES - 1;

/// A member and a holder both refuse the tampered context.
#[track_caller]
fn refuse_context(tamper: impl FnOnce(&mut Context), lie: Misbehaviour) {
    let mut play = Play::dealt();
    let mut formed = play.form();
    let mut placement = play.placement(&formed, MEMBER);
    tamper(&mut formed.context);
    placement.context = formed.context.clone();
    assert_caught(&play.tell(MEMBER, Stage::Upload, [SiteEvent::Placement(placement)]), lie.clone());
    assert_caught(&hold(&mut play, &formed), lie);
}

/// A neighbour of site 3 and a holder both refuse a cohort in which its entry is tampered with.
#[track_caller]
fn refuse_member(tamper: impl FnOnce(&Play, &mut Member), lie: impl Fn(&Play) -> Misbehaviour) {
    let mut play = Play::dealt();
    let mut members = play.members();
    tamper(&play, &mut members[3]);
    let formed = play.form_of(Cohort::arrange(members));
    let neighbours = formed.context.ring.neighbours(play.ring_index_of(&formed, 3));
    let neighbour = neighbours.map(|ring_index| play.site_at(&formed, ring_index)).max().unwrap();
    let placement = SiteEvent::Placement(play.placement(&formed, neighbour));
    assert_caught(&play.tell(neighbour, Stage::Upload, [placement]), lie(&play));
    assert_caught(&hold(&mut play, &formed), lie(&play));
}

fn sign_again(play: &Play, member: &mut Member, change: impl FnOnce(&mut Dealing)) {
    change(&mut member.dealing.body);
    member.dealing = play.kits[3].key.sign(member.dealing.body.clone());
}

fn place(tamper: impl FnOnce(&mut Placement)) -> Vec<Effect> {
    let mut play = Play::dealt();
    let mut placement = play.placement(&play.form(), MEMBER);
    tamper(&mut placement);
    play.tell(MEMBER, Stage::Upload, [SiteEvent::Placement(placement)])
}

fn hold(play: &mut Play, formed: &Formed) -> Vec<Effect> {
    play.tell(0, Stage::Upload, [SiteEvent::Holding(play.holding(formed, 0))])
}

#[test]
fn a_context_with_a_lowered_quorum_is_refused() {
    refuse_context(|context| context.quorum = 3, Misbehaviour::ContextAgainstInvitation);
}

#[test]
fn a_context_that_alone_says_that_the_round_only_scores_is_refused() {
    refuse_context(|context| context.is_scoring = true, Misbehaviour::ContextAgainstInvitation);
}

#[test]
fn a_context_for_another_invitation_is_refused() {
    refuse_context(
        |context| context.invitation = Digest::of(b"a trap"),
        Misbehaviour::ContextAgainstInvitation,
    );
}

#[test]
fn a_context_for_another_committee_is_refused() {
    refuse_context(|context| context.committee = Digest::default(), Misbehaviour::ContextAgainstCommittee);
}

#[test]
fn a_cohort_below_the_quorum_is_refused() {
    refuse_context(|context| context.ring = Ring::complete(3), Misbehaviour::CohortSize { size: 3 });
}

#[test]
fn a_ring_for_fewer_colluders_is_refused() {
    let narrow = Ring::for_cohort(SITES as u32, QUORUM, 0);
    refuse_context(|context| context.ring = narrow, Misbehaviour::WrongRing);
}

#[test]
fn weights_above_the_cap_are_refused() {
    refuse_context(|context| context.weights.heaviest = 101, Misbehaviour::WrongWeights);
}

/// A member sees only its neighbours, so nothing else would stop these.
#[test]
fn weights_that_no_cohort_of_this_size_could_have_are_refused() {
    refuse_context(|context| context.weights.sites -= 1, Misbehaviour::WrongWeights);
    refuse_context(|context| context.weights.total = SITES as u64 - 1, Misbehaviour::WrongWeights);
    refuse_context(|context| context.weights.total += 1, Misbehaviour::WrongWeights);
}

#[test]
fn an_invented_member_is_refused() {
    let invent = |play: &Play, member: &mut Member| {
        let impostor = Root::generate(Vec::new()).kit(play.kits[3].name(), Role::Site, &Terms::default());
        *member = Member {
            membership: impostor.membership(),
            dealing: impostor.key.sign(member.dealing.body.clone()),
        };
    };
    refuse_member(invent, |play| Misbehaviour::InventedSite { site: play.kits[3].name() });
}

#[test]
fn a_swapped_mask_key_is_refused() {
    refuse_member(
        |play, member| member.dealing.body.mask_key = play.sent.deals[&4].dealing.body.mask_key,
        |play| Misbehaviour::ForgedDealing { site: play.kits[3].name() },
    );
}

#[test]
fn a_dealing_from_an_earlier_round_is_refused() {
    refuse_member(
        |play, member| sign_again(play, member, |dealing| dealing.round -= 1),
        |play| Misbehaviour::ForgedDealing { site: play.kits[3].name() },
    );
}

#[test]
fn a_member_that_was_shown_a_different_committee_is_refused() {
    refuse_member(
        |play, member| sign_again(play, member, |dealing| dealing.committee = Digest::default()),
        |play| Misbehaviour::DealtElsewhere { site: play.kits[3].name() },
    );
}

#[test]
fn a_weightless_member_is_refused() {
    refuse_member(
        |play, member| sign_again(play, member, |dealing| dealing.weight = 0),
        |_| Misbehaviour::WrongWeights,
    );
}

#[test]
fn a_member_masks_with_no_fewer_neighbours_than_the_ring_says() {
    assert_caught(&place(|placement| placement.neighbours.truncate(1)), Misbehaviour::WrongNeighbours);
}

#[test]
fn a_neighbour_must_be_proved_at_its_place() {
    let mut first = RingIndex(0);
    let effects = place(|Placement { neighbours, .. }| {
        first = neighbours[0].ring_index;
        let [a, b, ..] = &mut neighbours[..] else { unreachable!() };
        std::mem::swap(&mut a.member, &mut b.member);
    });
    assert_caught(&effects, Misbehaviour::NotInCohort { ring_index: first });
}

#[test]
fn a_member_refuses_anothers_ring_index() {
    let mut play = Play::dealt();
    let effects = play.tell(MEMBER, Stage::Upload, [SiteEvent::Placement(play.placement(&play.form(), 3))]);
    assert_caught(&effects, Misbehaviour::WrongRingIndex { site: play.kits[3].name() });
}

#[test]
fn the_complete_graph_is_accepted_but_not_as_a_second_context() {
    let mut play = Play::dealt();
    let (ring, mut complete) = (play.form(), play.form());
    complete.context.ring = Ring::complete(SITES as u32);
    assert_eq!(
        kinds(&play.tell(0, Stage::Upload, [SiteEvent::Placement(play.placement(&complete, 0))])),
        NOTHING
    );
    assert_caught(&hold(&mut play, &ring), Misbehaviour::SecondContext);
}

#[test]
fn a_holder_refuses_a_colluder_that_fills_two_ring_indices() {
    let mut play = Play::dealt();
    let mut members = play.members();
    members[4] = members[3].clone();
    let formed = play.form_of(Cohort::arrange(members));
    assert_caught(&hold(&mut play, &formed), Misbehaviour::RepeatedSite { site: play.kits[3].name() });
}

#[test]
fn a_holder_refuses_an_order_that_the_coordinator_chose() {
    let mut play = Play::dealt();
    let formed = play.form_of(Cohort { members: play.members().into() });
    assert_caught(&hold(&mut play, &formed), Misbehaviour::ChosenOrder);
}

#[test]
fn a_holder_refuses_another_cohort_than_the_members_were_shown() {
    let mut play = Play::dealt();
    let mut formed = play.form();
    formed.context.cohort = Cohort { members: play.members().into() }.tree().root();
    assert_caught(&hold(&mut play, &formed), Misbehaviour::WrongCohort);
}

#[test]
fn a_holder_refuses_a_total_weight_that_members_cannot_check() {
    let mut play = Play::dealt();
    let mut formed = play.form();
    formed.context.weights.total -= 1;
    assert_caught(&hold(&mut play, &formed), Misbehaviour::WrongWeights);
}

#[test]
fn a_site_without_a_holder_index_holds_nothing() {
    let mut play = Play::dealt();
    let effects = play.tell(MEMBER, Stage::Upload, [SiteEvent::Holding(play.holding(&play.form(), 0))]);
    assert_caught(&effects, Misbehaviour::NotAHolder);
}

#[test]
fn a_holder_refuses_a_cohort_that_comes_with_too_few_encrypted_shares() {
    let mut play = Play::dealt();
    let mut holding = play.holding(&play.form(), 0);
    holding.encrypted_shares.pop();
    assert_caught(&play.tell(0, Stage::Upload, [SiteEvent::Holding(holding)]), Misbehaviour::WrongCohort);
}

/// The context names the tree of the smaller cohort, so only the count can tell.
#[test]
fn a_holder_refuses_a_cohort_that_is_smaller_than_its_ring() {
    let mut play = Play::dealt();
    let (whole, smaller) = (play.form(), Cohort::arrange(play.members()[1..].to_vec()));
    let mut holding = play.holding(&whole, 0);
    (holding.context.cohort, holding.cohort) = (smaller.tree().root(), smaller.into());
    assert_caught(&play.tell(0, Stage::Upload, [SiteEvent::Holding(holding)]), Misbehaviour::WrongCohort);
}

#[test]
fn a_member_does_not_mask_in_a_place_that_another_key_of_its_name_has_signed_for() {
    let mut play = Play::dealt();
    let (mut members, old) =
        (play.members(), play.root.kit(play.kits[3].name(), Role::Site, &Terms::default()));
    let dealing = Dealing { signer: old.key.public(), ..members[3].dealing.body.clone() };
    members[3] = Member { membership: old.membership(), dealing: old.key.sign(dealing) };
    let placement = play.placement(&play.form_of(Cohort::arrange(members)), 3);
    assert_keys_lost(&play.tell(3, Stage::Upload, [SiteEvent::Placement(placement)]));
}
