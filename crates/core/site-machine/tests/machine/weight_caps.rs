use wardround_protocol::{Charter, SiteEvent, Stage};
use wardround_site_machine::{Input, Misbehaviour};

use crate::play::*;
use crate::{assert_caught, kinds};

#[test]
fn a_holder_helps_to_open_a_sum_only_under_a_cap_that_hides_its_heaviest_site() {
    let open = |cap| {
        let mut play = with_a_giant(|charter| charter.max_weight = cap);
        let formed = play.form();
        play.upload_all(&formed);
        play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| {
            SiteEvent::Sealed(play.seal(&formed, &[]).into())
        });
        play.tell(0, Stage::Unmask, [SiteEvent::Opened(play.endorsement().into())])
    };
    assert_caught(&open(100_000), Misbehaviour::LopsidedSum);
    assert_caught(&open(50_000), Misbehaviour::LopsidedSum);
    assert_eq!(kinds(&open(10)), ["release"]);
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
