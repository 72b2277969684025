//! A coordinator that lies about the plan, in order to learn the size of an update from what a site does with it.

use wardround_plan::{Clipping, LIFT, Levels, Plan, Size, Words};
use wardround_protocol::{SiteEvent, Stage};
use wardround_site_machine::{Effect, Misbehaviour};

use crate::coordinator::{Coordinator, VICTIM, all};
use crate::play::*;

/// Plans under which the updates below wrap many times, are rounded away, need further digits, or are clipped.
pub fn lying_plans() -> Vec<Plan> {
    let shown = |level: f64, extra_bits| {
        Words::Shown(Levels { pieces: vec![Size::at_least(level * LIFT); 9], extra_bits })
    };
    let words = [(shown(1e-9, 0), 0), (shown(1e9, 0), 0), (shown(1e-60, 12), 0), (Words::Wide, u8::MAX)];
    let mut plans =
        Vec::from_iter(words.map(|(words, digits)| Plan { words, digits: vec![digits], ..Plan::default() }));
    for bound in [0, 255] {
        plans.push(Plan {
            clipping: Clipping { bound: Some(bound), ..Clipping::default() },
            words: shown(1e-4, 0),
            ..Plan::default()
        });
    }
    plans.push(Plan { words: Words::Samples, ..Plan::default() });
    plans
}

#[test]
fn under_any_plan_a_site_sends_as_many_bytes_and_a_true_proof_whatever_the_size_of_its_update() {
    for plan in lying_plans() {
        let mut play = Play::with_parameters(wardround_plan::SMALL_MODEL + 1);
        play.invite_and_deal();
        let mut formed = play.form();
        formed.context.plan = Plan { rotation: formed.context.plan.rotation, ..plan.clone() };
        let mut seen = Vec::new();
        for (site, value) in [0.0, 1e-30, 1e-4, 1.0].into_iter().enumerate() {
            let mut effects =
                play.tell(site, Stage::Upload, [SiteEvent::Placement(play.placement(&formed, site))]);
            effects.extend(play.train(site, value));
            effects.extend(play.prove(site));
            assert!(
                matches!(effects[..], [Effect::Persist(_), Effect::Upload(_), Effect::Trailer { .. }]),
                "{plan:?}, {value}: {effects:?}"
            );
            assert!(play.trailer(&formed, site).verify().is_ok(), "{plan:?}, {value}");
            let outgoing = &play.sent.uploads[&site];
            let lengths = [&outgoing.words, &outgoing.trailer].map(|it| it.as_ref().unwrap().len() as u64);
            assert_eq!(lengths[0] + lengths[1], outgoing.size);
            seen.push(lengths);
        }
        assert!(seen.iter().all(|lengths| *lengths == seen[0]), "{plan:?}: {seen:?}");
    }
}

#[test]
fn a_plan_beyond_the_public_limits_is_refused_by_every_site_whatever_its_update() {
    let mut liar = Coordinator::new(Play::dealt());
    let mut formed = liar.play.form();
    formed.context.plan.digits = vec![0; 2];
    assert_eq!(liar.place(0..SITES, &formed), all(0..SITES, Misbehaviour::UnusableEncoding));
    assert!(liar.play.sent.uploads.is_empty());
}

#[test]
fn no_site_turns_its_update_by_a_seed_of_the_coordinators_choice() {
    let mut play = Play::with_parameters(wardround_plan::SMALL_MODEL + 1);
    play.invite_and_deal();
    let mut liar = Coordinator::new(play);
    let mut formed = liar.play.form();
    formed.context.plan.rotation[0] ^= 1;
    assert_eq!(liar.place(0..SITES, &formed), all(0..SITES, Misbehaviour::UnusableEncoding));
}

/// The same update under two units and one mask would give both words away.
#[test]
fn a_second_plan_gets_no_second_upload() {
    let (mut liar, mut formed) = Coordinator::after_uploads();
    let first = liar.play.sent.uploads[&VICTIM].words.clone();
    formed.context.plan = lying_plans().remove(0);
    assert_eq!(liar.place([VICTIM], &formed), all([VICTIM], Misbehaviour::SecondContext));
    assert_eq!(liar.play.sent.uploads[&VICTIM].words, first);
    assert!(liar.play.prove(VICTIM).is_empty());
}
