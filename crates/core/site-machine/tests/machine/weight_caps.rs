use wardround_identity::{Digest, Signed};
use wardround_protocol::{CapPermit, Charter, Risk, SiteEvent, Stage};
use wardround_site_machine::{Effect, Input, Misbehaviour};

use crate::play::*;
use crate::{NOTHING, assert_caught, kinds};

#[test]
fn a_holder_helps_to_open_a_sum_only_under_a_cap_that_hides_its_heaviest_site() {
    let open = |cap| {
        let mut play = with_a_giant(|_| {});
        let formed = under_cap(&play, cap);
        play.upload_all(&formed);
        play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| {
            SiteEvent::Sealed(play.seal(&formed, &[]).into())
        });
        play.tell(0, Stage::Unmask, [SiteEvent::Opened(play.endorsement().into())])
    };
    assert_caught(&open(None), Misbehaviour::LopsidedSum);
    assert_caught(&open(Some(50_000)), Misbehaviour::LopsidedSum);
    assert_eq!(kinds(&open(Some(10))), ["release"]);
}

#[test]
fn a_cap_that_the_root_has_not_signed_for_is_refused() {
    for least in [None, Some(11)] {
        let hold = |permit: fn(&Play, CapPermit) -> Option<Signed<CapPermit>>| {
            let mut play = with_a_giant(|charter| charter.least_weight_cap = least);
            let mut formed = under_cap(&play, Some(10));
            formed.context.cap_permit =
                permit(&play, CapPermit { study: play.approved, least_weight_cap: 10 }).map(Box::new);
            hold(&mut play, &formed)
        };
        assert_eq!(kinds(&hold(|play, permit| Some(play.root.sign(permit)))), NOTHING);
        for effects in [
            hold(|_, _| None),
            hold(|play, permit| Some(play.kits[0].key.sign(permit))),
            hold(|play, permit| Some(play.root.sign(CapPermit { study: Digest::of(b"other"), ..permit }))),
            hold(|play, permit| Some(play.root.sign(CapPermit { least_weight_cap: 11, ..permit }))),
        ] {
            assert_caught(&effects, Misbehaviour::UnsignedCap);
        }
    }
}

#[test]
fn no_cap_is_accepted_in_a_study_that_keeps_the_true_weights() {
    let mut play = with_a_giant(|charter| charter.accepted_risks = [Risk::DominantSite].into());
    let formed = under_cap(&play, Some(10));
    assert_caught(&hold(&mut play, &formed), Misbehaviour::UnsignedCap);
}

/// Every site has dealt. One has 100,000 samples, and the others have 10.
fn with_a_giant(change: impl FnOnce(&mut Charter)) -> Play {
    let mut play = Play::under(|charter| charter.max_weight = 100_000);
    play.sign_charter(change);
    play.step(3, Input::Samples(100_000));
    play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
    play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    play
}

fn under_cap(play: &Play, cap: Option<u32>) -> Formed {
    let mut formed = play.form();
    (formed.context.weights, formed.context.weight_cap) = (formed.cohort.weights(cap), cap);
    formed
}

fn hold(play: &mut Play, formed: &Formed) -> Vec<Effect> {
    play.tell(0, Stage::Upload, [SiteEvent::Holding(play.holding(formed, 0))])
}
