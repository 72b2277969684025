//! A coordinator cannot open a lopsided sum, and still have a log that verifies.

use wardround_audit::Flaw;
use wardround_protocol::Event;

use crate::story::*;

/// The other three sites weigh 100 each.
#[test]
fn a_lopsided_sum_is_rejected() {
    for (heaviest, flaw) in [(1799, None), (1800, Some(Flaw::LopsidedSum(3)))] {
        let mut story = Story::new();
        let Event::Accepted { weight, .. } = story.event("3 accept a") else { unreachable!() };
        *weight = heaviest;
        assert_eq!(story.flaw(), flaw);
    }
}
