//! A coordinator cannot choose its cap on weights, or open a lopsided sum, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_identity::SigningKey;
use wardround_protocol::{CapPermit, Charter, Event};

use crate::retries::retry;
use crate::story::*;

#[test]
fn only_the_third_heaviest_of_lopsided_weights_is_a_lawful_cap() {
    let flaw = |weight, cap| lowered(Story::new(), weight, cap).flaw();
    assert_eq!(flaw(1800, 100), None);
    for (weight, cap) in [(1799, 100), (1800, 101), (1800, 99)] {
        assert_eq!(flaw(weight, cap), Some(Flaw::NeedlessCap));
    }
}

#[test]
fn a_lopsided_sum_and_a_version_with_another_cap_are_rejected() {
    let mut story = lowered(Story::new(), 1800, 100);
    story.remove("new");
    assert_eq!(story.flaw(), Some(Flaw::LopsidedSum(3)));
    set_weight_of_a(&mut story, 100);
    assert_eq!(story.flaw(), Some(Flaw::WrongCap));
}

#[test]
fn a_cap_for_a_weight_that_the_site_did_not_declare_is_rejected() {
    let mut story = lowered(Story::new(), 1800, 100);
    set_weight_of_a(&mut story, 100);
    assert_eq!(story.flaw(), Some(Flaw::TwoWeights(name("a"))));
}

/// Site d never uploads, so no other line has its weight.
#[test]
fn a_cap_for_the_invented_weight_of_an_absent_site_is_rejected() {
    let mut story = lowered(Story::new(), 100, 100);
    let position = story.position("3 cohort") - 1;
    let Step::Record(event) = &mut story.events[position].1 else { unreachable!() };
    let Event::CapLowered { weights, .. } = &mut **event else { unreachable!() };
    weights.insert(name("d"), 5000);
    assert_eq!(story.flaw(), Some(Flaw::UnsignedWeight(name("d"))));
}

#[test]
fn a_cap_that_changes_between_two_sums_on_one_model_is_rejected() {
    let story = lowered(retry("a b c e", |_| Vec::new()), 1800, 100);
    assert_eq!(story.flaw(), Some(Flaw::CapChangedOnOneModel));
}

#[test]
fn a_cap_needs_the_roots_signature_in_the_charter_or_in_a_permit() {
    for least_weight_cap in [None, Some(101)] {
        let (mut story, charter) =
            (lowered(Story::new(), 1800, 100), Charter { least_weight_cap, ..charter() });
        let permit = CapPermit { study: charter.digest(), least_weight_cap: 100 };
        *story.event("new") = cap_lowered(charter.digest(), 3, 100, "a b c e", &[1800, 100, 100, 100]);
        story.start_under(charter);
        assert_eq!(story.flaw(), Some(Flaw::UnsignedCap));
        let flaw_with = |permit| {
            let mut story = story.clone();
            story.insert_before("3 invite", Event::CapAllowed { permit, by: name("operator") });
            story.flaw()
        };
        assert_eq!(flaw_with(story.root.sign(permit.clone())), None);
        assert_eq!(
            flaw_with(story.root.sign(CapPermit { study: model(0), ..permit })),
            Some(Flaw::UnsignedCap)
        );
        assert_eq!(flaw_with(SigningKey::from_seed([1; 32]).sign(permit)), Some(Flaw::UnsignedCap));
    }
}

/// In round 3, site a declares `weight` beside three sites of 100, and the cap is lowered.
fn lowered(mut story: Story, weight: u32, cap: u32) -> Story {
    story.insert_before(
        "3 cohort",
        cap_lowered(charter().digest(), 3, cap, "a b c e", &[weight, 100, 100, 100]),
    );
    set_weight_of_a(&mut story, weight);
    let Event::Saved { weight_cap, .. } = story.event("3 save") else { unreachable!() };
    *weight_cap = Some(cap);
    story
}

fn set_weight_of_a(story: &mut Story, to: u32) {
    let Event::Accepted { weight, .. } = story.event("3 accept a") else { unreachable!() };
    *weight = to;
}
