//! Each site's standing. `testing/dst/tests/inquest` has the standings that only real sabotage brings about.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Time;
use wardround_ledger::Decision;
use wardround_protocol::{AbortReason, Operation, Stage, Standing, Steering};

use crate::rig::*;

fn standing(rig: &Rig, site: usize, now: Time) -> Standing {
    rig.ledger
        .standings(rig.ledger.study(), now)
        .into_iter()
        .find(|(other, ..)| **other == name(site))
        .unwrap()
        .2
}

#[test]
fn a_site_has_the_gravest_standing_that_applies() {
    let mut rig = Rig::new();
    rig.steer(Steering::SpotCheck);
    rig.play_until(Stage::Keys);
    rig.play_until(Stage::Ended);
    // A proof for a spot check is due after two more rounds.
    for _ in 0..2 {
        assert_eq!(standing(&rig, 0, rig.now), Standing::Clear);
        rig.order(Decision::Invite((QUORUM..=INVITED).map(name).collect()));
        rig.order(Decision::Abort(AbortReason::TooFewKeys));
    }
    assert_eq!(standing(&rig, 0, rig.now), Standing::Suspended);
    let far_future = Time(u64::MAX);
    assert_eq!(standing(&rig, 0, far_future), Standing::Expired);
    rig.operate(Operation::Revoke(name(0)));
    assert_eq!(standing(&rig, 0, far_future), Standing::Revoked);
}
