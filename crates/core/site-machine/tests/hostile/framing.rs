//! A coordinator that tries to have an honest site sign what would convict it.

use wardround_protocol::{Cohort, Conviction, Placed, Placement, SiteEvent, Stage};
use wardround_secagg::RingIndex;
use wardround_site_machine::{Effect, Misbehaviour};

use crate::coordinator::VICTIM;
use crate::play::*;

/// A proof is bound to its site's ring index. A site sees only its neighbours, so it cannot tell that a cohort has it twice.
#[test]
fn a_second_place_on_the_ring_that_comes_while_a_site_masks_gets_no_false_proof() {
    let mut play = Play::dealt();
    let (formed, [first, second]) = victim_at_opposite_places(&play);
    play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(first)]);
    let mut masking = None;
    for effect in play.step_only(VICTIM, play.trained(0.5)) {
        match effect {
            Effect::Mask(job) => masking = Some(job),
            Effect::Prepare(_) => play.proof_jobs.push((VICTIM, effect)),
            _ => {}
        }
    }
    let ring_index = second.own.ring_index;
    let effects = play.tell(VICTIM, Stage::Upload, [SiteEvent::Placement(second)]);
    play.step(VICTIM, masking.unwrap().run());
    play.prove(VICTIM);

    let (kit, dealing) = (&play.kits[VICTIM], &play.sent.deals[&VICTIM].dealing.body);
    let conviction = play.sent.uploads.get(&VICTIM).and_then(|sent| {
        let owed = play.format(&formed).obligation(&sent.upload.body, ring_index, dealing);
        let trailer = owed.read(sent.trailer.clone()?, &kit.key.public()).ok()?;
        Some(Conviction::false_proof(kit.membership(), trailer))
    });
    let is_framed = conviction.is_some_and(|it| it.is_proved(&kit.root, &play.invitation.charter.body));
    assert!(!is_framed, "an honest site has signed a false proof");
    assert!(effects.iter().any(|it| matches!(it, Effect::Caught { lie: Misbehaviour::SecondPlace, .. })));
}

/// The victim's dealing also takes the place of the site that is furthest from it.
fn victim_at_opposite_places(play: &Play) -> (Formed, [Placement; 2]) {
    let honest = play.form();
    let own = play.ring_index_of(&honest, VICTIM).0 as usize;
    let (mut members, opposite) = (honest.cohort.members.to_vec(), (own + SITES / 2) % SITES);
    members[opposite] = members[own].clone();
    let formed = play.form_of(Cohort { members: members.into() });
    let tree = formed.cohort.tree();
    let placed = |ring_index: RingIndex| Placed {
        ring_index,
        member: formed.cohort.members[ring_index].clone(),
        path: tree.prove(ring_index.into()),
    };
    let placements = [own, opposite].map(|place| RingIndex(place as u32)).map(|place| Placement {
        context: formed.context.clone(),
        own: placed(place),
        neighbours: formed.context.ring.neighbours(place).map(placed).collect(),
    });
    (formed, placements)
}
