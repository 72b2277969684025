//! Release 0.4.0 did not record how many sites were idle in a sum.

use crate::gate::{lose_a_sum, saves};
use crate::rig::*;

#[test]
fn a_sum_of_format_8_does_not_let_two_later_ones_differ_by_a_site_that_stopped_or_began_to_move() {
    for (first, then) in [(0.0, 0.25), (0.25, 0.0), (0.0, 0.0)] {
        let mut rig = Rig::signed_in_format_8(5, 5, |_| {});
        rig.updates.insert(0, first);
        lose_a_sum(&mut rig, &[60; 5], 0..5);
        rig.upgrade();
        lose_a_sum(&mut rig, &[60; 5], 0..5);
        rig.updates.insert(0, then);
        assert_eq!(saves(&mut rig, &[60; 5], 0..5), first == then);
    }
}
