//! Each site's standing. `testing/dst/tests/inquest` has the standings that only real sabotage brings about.

use wardround_fixtures::CurrentStudy;
use wardround_identity::Time;
use wardround_protocol::{Operation, Standing};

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
    for owed in [Standing::Suspended, Standing::Suspect] {
        rig.spoil_a_sum_of(0..QUORUM);
        assert_eq!([0, QUORUM].map(|site| standing(&rig, site, rig.now)), [owed, Standing::Clear]);
    }
    let far_future = Time(u64::MAX);
    assert_eq!(standing(&rig, 0, far_future), Standing::Expired);
    rig.operate(Operation::Revoke(name(0)));
    assert_eq!(standing(&rig, 0, far_future), Standing::Revoked);
}
